# Replacing the only relay stranded its hosts

**Found by** a model's independent test of the fixes to clients. It is a remainder of bug 45.

**How it showed.** With the keepers' ports private, the operator removed the only relay and added another. Running hosts and subscribers never came back, not even after a restart. A host that had been switched off did.

**Cause.** The removed relay gave its clients the empty list at once. They then called only keepers, which they could not reach, and a search for a later list began only when a relay failed. Hosts stored the empty list.

**Fix.** While the list is empty, a client keeps the addresses of the last relays, and a host stores them. If it reaches no keeper for 10 s, it searches as it does for lost relays, and asks at those addresses too. It takes nothing there but a signed list or roster, so the addresses need no signature. The TypeScript examples do the same.

**Set aside.** Ignoring an empty list until a keeper answers would tie hosts to a relay that serves nothing, where the ports are open.

**Test.** `TestAClientFindsTheRelayThatFollowsAnEmptyList`.

**Cost.** One field in a host's `followed` file. In a network that has given up its relays, a client that reaches no keeper dials their addresses every 30 s.
