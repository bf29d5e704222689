# Bug 45b: Replacing a relay cut its hosts off

**Found by** a model's independent test of the clients. The variant with one address came from reading the fix against the documented remedy for a lost key folder.

**How it showed.** With the keepers' ports private, the operator added a relay and removed the old one within 25 s. The old one had the new list, and refused its hosts for good without showing it to them.

**Cause.** Only an answer carried the list. A new list woke no poll, and a refusal carried nothing.

**Fix.**

- A new list ends the polls of clients that lack it. That holds for 2 s only, so a client that never takes it cannot spin.
- A relay that the keepers refuse fetches their list, and answers with it alone. Hosts of earlier releases take the list before they check the answer, so they follow too.
- A relay that is removed and added again has the same address and another key, which its hosts refused. A client that finds a stranger at a relay's address now asks it for the list, which is signed, and for nothing else.

**A wrong turn.** At first the search asked at every relay's address. Two existing tests showed what that costs when all relays are merely slow: dials rose with the number of relays.

**Tests.** `TestARemovedRelaySendsItsHostsToTheNext`, `TestANewListOfRelaysEndsThePollsOfHostsThatLackIt`, `TestAHostFindsTheRelayThatTookItsOwnRelaysAddress`.

**Cost.** Each change of the list makes every host poll once, as a new phase does.
