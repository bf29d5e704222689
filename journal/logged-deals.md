# A change's deals are on the record

**Decision.** From rules 7 on, the order that changes the keepers carries the deals, and the ledger keeps them with the roster. Each keeper either confirms its pieces or gets escrows that anybody can check. There are no complaints, and no keeper fetches deals from another.

## The problem

Each keeper stored the deals that it was first shown, and gave them to others. [Three rounds](bugs/89c-a-bad-dealer-among-four.md) [of patches](bugs/twin-deals-and-false-complaints.md) left four known issues.

| one faulty keeper could | because |
| --- | --- |
| spoil the stored deals with a twin of its own | nothing signed the encrypted pieces, and each keeper had its own copy |
| keep out a keeper that knew none of the living | that keeper believed a roster only if it could open its own piece |
| leave an absent keeper no share under rules 5 | it could pass for a release that gives no escrows |
| block a change during an upgrade | an earlier release cannot refute a complaint |

The first is the design's fault: there was no one list of deals. The last two came from serving two releases at once.

## The options

Only the chosen one was built. Sizes are for six keepers.

| option | result |
| --- | --- |
| Keepers log their deals and complaints, and the rules judge them | The operator must still sign the commits that result, so the round trips stay. Both verifiers would need the ceremony's cryptography. And an absent keeper cannot complain, so escrows would be needed as well. |
| An escrow for every piece | No confirmations and no loop. But it is 340 KB, and 1.7 MB among 15, in the order and in every checkpoint. |
| Only the deals' hash on the record | It ends the twin, and keeps the deals private. But the path between keepers stays, with its timeouts for thin links. |
| **The order carries the deals, and escrows for those who did not confirm** | 4 KB, and 57 KB for each such keeper. A newcomer is always one. |

**Complaints turned out to be needless.** An escrow is a better answer to a complaint than the revealed seed was, and needs no accuser. So a keeper that rejects a deal is treated like one that is down. A dealer is left out only for failing to give its own escrow, and a false complaint costs 57 KB. The search over choices of deals became one loop, and offline keys sign two drafts whatever a faulty keeper does.

**Escrows do not stay in the checkpoints.** A keeper that finds its plain pieces sound logs a confirmation, and the ledger drops its escrows. Without that, each replacement would add 1 GB a year to the archive.

**The rules do not read the deals.** The operator's signature covers them, so no keeper can swap one. `Order.prepared` covers them too. Otherwise a thief of the operator's key could have keepers confirm the true deals, order junk, and so ruin the group key before a recovery.

**A stranger's roster** is now believed if its deals add up to the group key. Each is signed with the share that it splits, so that takes a majority of shares, and needs no sound piece.

Nothing here depends on how the log is ordered. When a roster comes into force, the same ledger already has all that its keepers need.

## What it costs

- **Deals are public for good.** [The first design](membership.md#where-the-deals-live) avoided that: a keeper's signing key opens its pieces, so destroying an old share no longer helps by itself. A retired keeper's keys must be destroyed, which the docs asked before too. A thief of one key folder always got that roster's deals, so the new exposure is the disks of keepers that left in good order. A keeper could destroy its own key when it leaves. That was not built, since it may have to restart and vote until the log has dropped it.
- **No change of keepers under earlier rules.** Serving those would have kept the old path and its bugs. Activation needs two keepers of three, or four of five, so one dead keeper does not block it. With more, the earlier release must remove them first.
- **A roster from before rules 7 has no deals on the record.** Its keepers have their own copies. One that has lost its share and its copy, or that has not joined yet, needs the file from another keeper.

A lone keeper still stores the handover that it confirms. It is the only dealer, and that file is [what lets it start alone](bugs/25c-lone-keeper-restart.md).

## Tests

| known issue | now |
| --- | --- |
| `ATwinDealSpoilsTheStoredHandovers` | `TestATwinDealSpoilsNoKeepersShare` |
| `ABadPieceKeepsOutAKeeperThatKnowsNoneOfTheLiving` | `TestABadPieceKeepsOutNoKeeperThatKnowsNoneOfTheLiving` |
| `ABadDealerLeavesAnAbsentKeeperNoShareUnderRules5` | `TestKeepersChangeOnlyOnceRules7AreActive`, which has a keeper down throughout |
| `AFalseComplaintBlocksAChangeDuringAnUpgrade` | `TestAFalseComplaintBlocksNoChange`, and the one above |
