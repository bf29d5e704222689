# A runner starts before the challenge

**Decision.** A host starts, tests and tries its runner while the epoch waits, and keeps it for as long as the puzzle and the cost stay. The hosts of a swarm take turns at one set of copies.
