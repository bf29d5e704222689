# A restarted keeper called needless second committees

**Found by** a model's independent test of second committees and outages.

**How it showed.** With 30% of the weight silent, a follower was restarted near the end of the first round. It called 48 of 120 claims, and acceptance came no sooner.

**Cause.** A keeper calls only if it would take longer alone than the first round took. It timed that round from when its own process first saw the seed, so after a restart the round seemed to have taken no time.

**Fix.** The planner dates the seed by the record's stamps when it first sees the epoch, and again while it replays.

**Tests.** `TestARestartedKeeperCallsNoNeedlessCommittee`. The finder's case calls 0 of 120.

**Cost.** Votes that a keeper finds already logged are dated at the last stamp. After a late restart it so overrates the first round, and does more itself than it would have.

**What remains.** Keepers that are short of cores still overrun the period when half the weight is silent: by 4.3 s of 16 in the finder's case, where they ran 2,805 samples on one busy core. No schedule can mend that.
Too few validators are left to cover a sample, in either committee, so keepers must run 117 samples of each claim, and that time grows with the claims and falls only with cores.
To end on time they would have to accept claims unchecked, which breaks the stated odds, or abandon honest ones, which costs their hosts' pay. A late epoch loses nothing and gives no wrong verdict.
[Security](../../docs/security.md#how-large-a-network-settles-within-its-period) gives the sizes.
