# Bug 40a: `explain` and the explorer crashed on an upgraded epoch

**Found by** a model's independent test of the operator's tools.

**How it showed.** If a claim had been called before its second committee when the network was upgraded, `assay explain` and the claim's
page dereferenced nil. That held for as long as the record lived. Five of eight upgrades during voting had such claims.

**Cause.** `vote.NewRound` answered two questions with one value: whether votes can still be cast in a round, and how the round was
drawn. For inherited votes it gave nil, which is right for the ledger. Readers took it for the second question. One of them checked for
nil, and so silently left out the validator's second-round duties.

**Fix.** `vote.RecordedRound` gives readers every round that the record can show. The duties are listed again too.

**Tests.** `TestASecondCommitteeThatSatBeforeAnUpgradeIsTold` in `internal/inspect/explain` and `...IsDrawn` in `internal/inspect/explorer`.
Both panic with `NewRound` in its place. The first try at them used a committee of 16, which no network can have, and so reached only
the check of the settings and not the bug.

**Cost.** None.
