# A bad dealer left a sound keeper no share

> **Later:** A change's deals are [on the record](../logged-deals.md). There are no complaints, and keepers fetch no handover from each other.

**Found by** a model, while it fixed [bug 89b](89b-false-news-kept-hosts-unpaid.md).

**How it showed.** One of four keepers spoilt another's piece, and rejected every handover without its deal. The change went through with that deal, after which no seed could be made without the faulty keeper.

**Cause.** Only its receiver can read a piece, so the command could not tell a bad dealer from a false accuser. With one spare deal it cannot leave out both.

**Fix.** The receiver signs a complaint. The dealer answers with the seed of that piece's encryption, which it derives from its old share, and the command encrypts the piece again. It uses no deal against which a complaint stands. If that leaves too few, it changes nothing and names the dealer, who could as well have refused to deal. Deals keep their format.

**Weighed.** The receiver could reveal its shared secret instead. That needs a proof over X25519, and a dealer that copies another message's ephemeral key would have that message decrypted. Refusing every disputed change would let one keeper block it.

**Cost.** Two more calls for each rejection, and a second library's HPKE for deals, since Go's own takes no seed. A keeper of 42241152 makes no complaint, so it is guarded only as before. It gives no answer either, so a false complaint leaves its deal out. A liar can thus block a change during an upgrade, but not its own removal.

**An absent keeper** cannot complain, and was still left with no share. Under rules 6 the command now gets an *escrow* from each dealer for each keeper that has not confirmed, a newcomer included. That is the piece under a cut-and-choose proof, which works with the keys that keepers have. A dealer that gives none is left out or named. The others store the escrows with the handover, and check each, since a liar can repeat the operator's call with other contents.

| option | why not |
| --- | --- |
| The dealer reveals the absent keeper's piece. | The command would learn that keeper's share, and could call any keeper absent. |
| The others rebuild the share later. | That takes a majority of shares, so among three it needs the liar. |
| Escrows for all keepers. | The work grows with the square of their number, at every change. |

An escrow has 14 KB, and takes 256 encryptions to make and 128 to check. `Prepare` is called twice, and its limit rose to 1 MiB for 15 keepers. Under rules 5 a liar could pass for a release that gives none, so none is asked for. [A handover that strangers show](90f-two-missed-replacements.md) has no room for them, so a keeper with a bad piece that also knows none of the living stays out.

**A reading of this,** by a model that wrote none of it. It read the proof's code, and found no flaw. The challenge covers the ceremony, both keepers, the commitments and every pair, so a dealer must guess 128 bits to spoil them all. The halves follow from a secret seed that covers the same, so a repeated request opens no second half. Secrecy also needs the hash to act as a random oracle, since each half seeds its own encryption. This is no cryptographer's review. The two cases that stay open have `TestKnownIssueABadDealerLeavesAnAbsentKeeperNoShareUnderRules5` and `TestKnownIssueABadPieceKeepsOutAKeeperThatKnowsNoneOfTheLiving`.

**A dealer that was not reached** was said not to show that its deal is sound, since the call's error was dropped. The message now gives that error (`TestADealerThatCannotBeReachedIsNotBlamedForItsDeal`).

**Escrows slowed sound changes,** as a model tester showed on real processes.

- A dealer that was paused after its deal took a change from 7 s to 50 s, since each choice of deals waited for it again. Now a keeper that is unavailable is asked to confirm once, and its deal is left out if the rest are enough. That took 8.8 s (`TestAKeeperThatHangsAfterItsDealIsWaitedForOnce`).
- A newcomer on a link of 400 kbit/s never got its share. It fetched the handover, with its escrows, from all keepers at once within 3 s. Now it asks in turn, those that it hears first, and doubles the time up to 24 s (`TestAHandoverCrossesAThinLink`). Each that hangs costs it one turn.

**Tests.** `TestOneFaultyDealerAmongFourLeavesEveryKeeperAShare` and `TestOneFaultyDealerThatCannotBeSparedIsNamed` run real keepers, and fail without the fix. `TestOnlyASoundDealerRefutesAComplaint` has the false accuser.

The second of those now has the absent keeper too, which was the known issue. `TestAnAbsentKeeperGetsItsShareFromTheStoredEscrows` and `TestOnlyAnEscrowThatGivesThePieceIsAccepted` have the escrows.
