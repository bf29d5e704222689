# Bug 17b: earnings from before rules 3, and those that rules 3 forgot, were never listed

> **Later:** `assay recall` is gone. Keepers do that work in [the step to version 5](../version-5-step.md#the-recall).

**Found by** a model's independent tests of the rules and money, and of the operator's tools.

**How it showed.** After an upgrade from version 2, a host's statement showed 68,635 earned and nothing debited. `assay earnings` listed 19,610.

**Cause.** Rules 1 and 2 kept no earnings, and rules 3 [cut them](17-earnings-forgotten.md). No checkpoint has those sums. Only the archive does, which the rules cannot read.

**Fix.** On a network that began before version 4, `assay earnings` adds up the statements, an owner's with its machines', and lists what the record lacks too.
`assay recall` puts that on the record, in an order that moves no funds. Until then `earnings --out` refuses, since its rows would be short.
The sum is held against today's earnings, so it does not matter when the network was upgraded, or whether an earlier run was cut short. Two runs at once meet at one order ID.

A line does not say whether its order moved earnings or the deposit. So no credit counts and every debit does: the sum can be too low after a `debit --deposit`, and never too high.

| rejected | why |
| --- | --- |
| the upgrade's entry carries the sums | The record would wait for a scan of the whole archive, and for ever if a file is lost. |
| a keeper logs them later | One keeper's word would turn deposits into pay, and no audit of one epoch could check it. |
| the payments key recalls, within the payout | A thief with it could have deposits paid out. |
| a credit with `earnings` and a debit with `deposit` | The changelog advised it at first. A model's independent test of the operator's tools found that the debit fails while the funds are with a machine or in a bond, so the credit stood and was paid twice. |

**A wrong guess.** The first journal entry said that no rule could bring these back, and left the sums to the operator. No rule can *find* them; an order can carry them.

**Tests.** `TestEarningsThatEarlierRulesForgotAreListedAndPaidOnce` in `internal/lab/upgrade`, on the files of releases 1 and 2, `TestANetworkFoundedFromAnOldBackupHasTheEarningsOfItsStatements` beside it, and
`TestARecallPutsBackEarningsAndIDsAndMovesNoFunds` in `internal/ledger`.

**Cost.** One step in the upgrade. Until it is done, `assay earnings` reads every statement each time. A plain debit of forgotten earnings in the moment between
the recall's reading and its order would be missed, so the step says to give none.
A new network has no old statements, so `init --from-backup` does the recall itself if it is due, and then reads the whole backup.
