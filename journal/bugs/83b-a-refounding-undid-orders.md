# A refounding undid orders, and carried out a refused one

**Found by** a model tester, on real processes.

**How it showed.** A setting, a class, a lease and a revocation exited with 0 while the backup was away, and the new network lacked them. A revoked token came back. A lone survivor brought a debit that the others had refused.

**Cause.** Only orders on funds waited for the backup. A repeat of `owner revoke` is answered from a look-up, which never waits. A disk cannot know whether its last entries were committed.

**Fix.** Each order whose effect passes on waits for the backup. Tokens end with their network, as grants do. Sending a revocation for a token that is not listed would instead have confirmed a mistyped key. `init` does not guess about a doubtful order: see below.

**Test.** `TestEveryKindOfOrderWaitsForTheBackupOrEndsWithItsNetwork`, which fails for a new field of an order; `TestNoTokenOutlivesItsNetwork`; `TestEveryKindOfOrderThatSucceededIsInANewNetworkOrIsNamed`, which refounds before and after each command. That failed once, since `init` spoke of the recovery key only if the backup had one, and an appointment does not wait. It now always does.

**Cost, and what is left.** While a backup is away, those orders take effect and exit with 3. Owners make new tokens after a refounding.

## Doubtful orders

The first fix only named the orders in a survivor's last entries, and carried them out. The disk is the same whether the lost keepers confirmed or refused them, and leaving them out [lost confirmed debits](../backup-before-money.md#wrong-guesses). But there are three cases, and only one has any doubt.

| what is left | why | `init` |
| --- | --- | --- |
| the listed backup | Refusals waited for it, so a tail that continues its log has no refused order. | replays them |
| a majority's disks | A refusal is a committed entry, which the disk that would win an election has. | replays them |
| neither | Only the operator's own logs know. | refuses, lists the orders by entry, and takes `--last-entry` |

**Test.** `TestADoubtfulOrderTakesAMajorityOfSurvivorsOrTheOperatorsWord`, which fails without the refusal. It replaces two tests whose lone survivor was a whole network of one, and so knew all.

**Cost.** One more run of `init` in that case. The operator must ask owners and hosts about their own last orders.

A model tester saw that `--last-entry` can cut off a confirmed order that follows a failed one. Four runs did not show it. `init` now says to repeat such an order.
