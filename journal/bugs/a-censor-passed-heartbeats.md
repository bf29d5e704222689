# A leader that passed heartbeats could censor for good

**Found by** a model that tested the system with a faulty build of its own. The leader dropped each batch with an honest claim, passed all others, and echoed no probe.
Honest hosts earned nothing, epoch after epoch, and no keeper lagged.

**Cause.** A missing echo was an excuse, and the leader decides what it echoes. The limit of 160 s on excuses started again at *any* commit, so each heartbeat renewed it.
The one test of that limit had a leader that dropped everything.

**Fix.** A small proposal is passed over, whatever the excuse, once it has been tried for 4 s and one that was first made after that is committed.
The limit starts again only when the *oldest* waiting proposal is committed, which bounds the censoring of large ones.

**Test.** `TestOneFaultyLeaderThatFeignsASlowLinkAndPassesSomeProposalsIsDeposed`, for both sizes.

## One victim

With 3 or 20 honest hosts that was enough. With one, and a work phase of 20 s, the host once lost three epochs in a row. Its post is at one follower
at a time, and that follower's complaint ended soon after it gave the post up, so two complaints had to meet by luck.

A complaint of a proposal that was passed over now counts for 10 minutes. The follower still lags only while it has such a proposal, so it can serve again.
Keeping the complaint for the whole term would let two mishaps that are weeks apart depose a sound leader.

`TestOneFaultyLeaderThatCensorsFollowersInTurnIsDeposed` fails without this. Runs on processes show little: six passed with it, but so did one without it.
The leader is deposed only once the host has tried a second follower, so a short work phase can still cost it an epoch.

## Every proposal late

The tester's next leader echoed no probe, and held every proposal for 20 s, in order. It still led after 261 s, with epoch 1 unsealed. Nothing was
overtaken, and each late commit of the oldest proposal started the limit of 160 s again. Keepers give a post up after 15 s, so no host was served.

Calling a link without echoes unsound was not built: the leader can feign the other excuses too. The limit now has no restart. A follower counts up while its
oldest proposal is over 5 s old, plus three writes of the quickest majority, and down otherwise. It complains at 160 s. The price is that a sound leader
which is that late for that long, to two followers, is deposed too.

`TestOneFaultyLeaderThatFeignsASlowLinkAndCommitsEverythingLateIsDeposed` has that leader, and one that commits once a minute.
As a process, the first was deposed after 170 s.
