# Bug 51c: with relays listed, nothing could be read without a quorum

**Found by** a model's independent test of clients and relays.

**How it showed.** One keeper of three was up and gave epoch 1's verdict. Through a relay, the explorer gave 503 and `assay results --epoch 1` failed.

**Cause.** Four guards in a row asked for a keeper in service: the relay's own, and at the keeper the list of relays, the wait for the revision, and the batch's view.

**Fix.** A relay that no keeper serves passes each look-up on once, and a keeper out of service answers it as it would a client's. Anything else is refused as before, so hosts move on. Falling back to the keepers' ports would not have helped where those are private.

**Tests.** `TestARelayServesWhatOneKeeperCan` in `internal/relay`.

**Cost.** A keeper without a quorum goes by its own list of relays, so it may answer a removed relay's look-ups, which are public. A look-up that needs a quorum is refused a little later.
