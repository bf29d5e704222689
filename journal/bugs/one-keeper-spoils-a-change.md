# One faulty keeper could block a change of keepers, or leave a newcomer no share

**Found by** a model tester, on real processes with a mock in front of one keeper: the first two below. The model that fixed them found the other two by reading, and showed them only in tests.

| how it showed | cause | fix |
| --- | --- | --- |
| A keeper answered `Reshare` with another's deal. `keepers remove` said "too few deals", three times of three. | The command checked that a deal was authentic, but not whose it was. | A deal counts only from its dealer. |
| A keeper repeated the operator's `Prepare` with padding, and came first. With the escrows, the stored handover passed the 1 MiB that a newcomer fetches. | The operator signs only the roster's hash, and keepers stored all the rest. | A keeper stores only the deals that count, the hashed parts of the roster, and the escrows. So it does after a fetch. |
| From 12 keepers on, sound escrows alone can pass 1 MiB, and any keeper can have them made and stored. | The fetch had the limit of any answer. | It allows 2 MiB. An escrow of every piece among 15 keepers takes 1.7 MB. |
| A keeper could complain of its own deal, and give no answer. That ruled out every handover, even those without that deal. | Nothing tied a complaint to the handover. | It counts only against one of the handover's deals. |

**The padded handover came from a fix:** that of [bug 89c](89c-a-bad-dealer-among-four.md), which raised the size limit of `Prepare` to 1 MiB for the escrows.

**Weighed.** Refusing a padded handover would be one more guard that a sound command might meet. Trimming refuses nothing that opened before.

**Cost.** Each `Prepare` checks the deals' signatures once more. No format changes. A keeper of 42241152 still stores padding. The largest handover needs a link of 600 kbit/s, not 400.

**Tests.** In the table's order: `TestOneFaultyKeeperThatCopiesADealBlocksNoChange`, `TestAKeeperStoresNoPaddingOfAHandover`, `TestAKeeperFetchesAHandoverWithAnEscrowOfEveryPiece` and `TestAComplaintCountsOnlyAgainstADealInUse`.
