# Exports of a larger past took a keeper beyond its memory limit

**Found by** a model's independent test of clients and connectors. [The first fix](exports-pass-the-memory-limit.md) had noted the gap and left it.

**How it showed.** A network once had 400,000 accounts, since closed. Eight exports of that epoch took a keeper with a limit of 1 GiB to 1,961 MiB.

**Cause.** An export reserved room by the accounts of the open epoch, and counted no order IDs or cutoffs.

**Fix.** It reserves by the rows of the exported epoch's own checkpoints. They are counted once after each start, one epoch at a time.

**What lost.** A count in the index would not cover epochs that are already stored. The size of the record's file says little, as most of it is the log, and its checkpoint may be in an earlier file.

**Test.** `TestAnEpochIsSizedByItsOwnAccountsAndOrders` covers the count. The peak takes 400,000 accounts to show, and was checked with the finder's script.

**Cost.** The first export of an epoch decodes its checkpoints twice, and the count holds one more pair outside the room.
