# A leader that passed heartbeats could censor for good

**Found by** a model that tested the system with a faulty build of its own. The leader dropped each batch with an honest claim, passed all others, and echoed no probe.
Honest hosts earned nothing, epoch after epoch, and no keeper lagged.

**Cause.** A missing echo was an excuse, and the leader decides what it echoes. The limit of 160 s on excuses started again at *any* commit, so each heartbeat renewed it.
The one test of that limit had a leader that dropped everything.

**Fix.** A small proposal is passed over, whatever the excuse, once it has been tried for 4 s and one that was first made after that is committed.
The limit starts again only when the *oldest* waiting proposal is committed, which bounds the censoring of large ones.

**Test.** `TestOneFaultyLeaderThatFeignsASlowLinkAndPassesSomeProposalsIsDeposed`, for both sizes.
