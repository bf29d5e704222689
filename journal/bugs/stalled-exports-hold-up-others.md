# Readers that stalled held up every export at a keeper

**Found by** a model's independent test of clients and connectors. It came from [our own fix](exports-pass-the-memory-limit.md), whose page called it a cost.

**How it showed.** With 1 GiB and 70,000 accounts, two exports into a pipe that nobody read left a third waiting for over 150 s, with no message. With 95,000 accounts one was enough. At 12f23fd the third took 0.4 s.

**Cause.** The room for exports' checkpoints was a bare semaphore, which the eviction of stalled clients did not see. A holder kept it for the export's whole hour.

**Fix.** While another export waits, one whose reader has stalled for 5 s is ended. Only its stream ends, since the connection may be a relay's. The Go client goes on where it was.

**What lost.** Refusing a waiting export as overloaded would move clients on, but twelve ordinary exports of a very large network would then fail where they now take turns.

**Test.** `TestAStalledExportMakesWayAndItsConnectionGoesOn`.

**What is left.** A reader that takes 64 KiB every 5 s has not stalled, and keeps its turn.
