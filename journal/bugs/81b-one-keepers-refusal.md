# One keeper's refusal was believed

**Found by** a model tester that read [the fix before](81-one-keepers-word.md), with a mock that held one keeper's keys.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A withdrawal was served twice. | All refusals of a post counted as alike, and the first keeper's reason was returned. Its false `CONFLICT` passed for proof that an earlier try never counted. | Two keepers must give the same reason. | `TestOneFaultyKeeperChoosesNoReason` |
| Debits were carried out and exited with 2, and a host earned nothing. | A refusal with no reason passed for the client's own error, which nobody confirms. | It counts as an unavailable server. | `TestARefusalWithNoReasonIsNoAnswer` |
| An auditor never saw a false deposit. | Its keeper refused each export, and only `NOT_FOUND` sent it to others. | Any refusal does. | `TestOneKeeperWithholdsNoExport` |

Another tester found that a busy granted key kept far keepers from agreeing on the settings, so that no order could be dated. Rules 6 had added a stamp that was not listed as moving. `TestSoundKeepersThatAreUnequallyFarAgree` now has it.

**Cost.** Keepers that refuse for different reasons are asked again.
