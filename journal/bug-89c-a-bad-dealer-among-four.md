# A bad dealer left a sound keeper no share

**Found by** a model, while it fixed [bug 89b](bug-89b-false-news-kept-hosts-unpaid.md).

**How it showed.** One of four keepers spoilt another's piece, and rejected every handover without its deal. The change went through with that deal, after which no seed could be made without the faulty keeper.

**Cause.** Only its receiver can read a piece, so the command could not tell a bad dealer from a false accuser. With one spare deal it cannot leave out both.

**Fix.** The receiver signs a complaint. The dealer answers with the seed of that piece's encryption, which it derives from its old share, and the command encrypts the piece again. It uses no deal against which a complaint stands. If that leaves too few, it changes nothing and names the dealer, who could as well have refused to deal. Deals keep their format.

**Weighed.** The receiver could reveal its shared secret instead. That needs a proof over X25519, and a dealer that copies another message's ephemeral key would have that message decrypted. Refusing every disputed change would let one keeper block it.

**Cost.** Two more calls for each rejection, and a second library's HPKE for deals, since Go's own takes no seed. A keeper of 42241152 makes no complaint, so it is guarded only as before. It gives no answer either, so a false complaint leaves its deal out. A liar can thus block a change during an upgrade, but not its own removal.

**What stays.** A keeper that is down cannot complain (`TestKnownIssueABadDealerLeavesAnAbsentKeeperNoShare`). Its log then names the dealer, whose removal gives it a share. Closing that takes deals that anybody can check, which is a new format and was not tried.

**Tests.** `TestOneFaultyDealerAmongFourLeavesEveryKeeperAShare` and `TestOneFaultyDealerThatCannotBeSparedIsNamed` run real keepers, and fail without the fix. `TestOnlyASoundDealerRefutesAComplaint` has the false accuser.
