# Short cuts deposed a sound leader

**Found by** a model tester, at 42241152.

**How it showed.** Two followers in turn could not dial the leader for 8 s, and it was deposed.

**Cause.** A proposal counts as passed over after three tries. But a repeat counted as a try even if it was not sent, and none is sent during a cut. So one lost message accused the leader.

**Fix.** Until a proposal is logged, only a repeat that is sent counts. One is also sent once a later proposal is logged, so a leader gains nothing by withholding probes. Excusing every unsound link lost, since a leader can feign one. A censor can last a few seconds longer, within its tests' unchanged limits.

**Test.** `TestAShortOneWayCutAccusesNoLeader`.
