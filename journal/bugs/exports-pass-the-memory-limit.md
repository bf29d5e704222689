# Ordinary exports took a keeper and a relay past their memory limit

**Found by** a model's independent test of clients, owners and relays, at 12f23fd. It is a fourth way beside [bug 39](39a-unread-bodies.md)'s three, and needs only `assay export`.

**How it showed.** With a million accounts, 12 exports at once took a keeper with a limit of 4 GiB to 7.0 GiB, and four took a relay with 1 GiB to 1.2 GiB.

**Cause.** An export reserved 16 MiB, and decoded two whole checkpoints of about 300 bytes an account. The relay joined each checkpoint
from its parts, only to split it again.

**Fix.** Exports wait for room in a budget of their own, a tenth of the limit, and one that is larger runs alone. The relay passes the
parts on as they come. All 12 exports then succeeded, and the keeper peaked at 3,576 MiB. The relay peaked at 607.

**What lost.** Reserving the 600 MB in the shared pool would never admit such an export, since that pool then has about 100 MB. Letting it
take most of the pool would let one slow reader keep orders out for an hour.

**Test.** `TestExportsOfLargeCheckpointsTakeTurns` in `internal/serve`. The relay's half has no test of its own memory: it takes a
million accounts to show, and was checked with the finder's script.

**Cost.** In a very large network exports go one at a time, and a slow reader delays the others at that keeper. The estimate uses the
open epoch's accounts, so it is too low for an old epoch of a network that has since shrunk a lot.
