# Damage within the last sync was cut off as a torn tail

> **Later:** A segment now has [three marks, each in its own page](70a-torn-sector.md).

**Found by** the log's own design notes, which listed it as a limit. A model's independent test of durability across power loss showed it on ext4.

**How it showed.** A lone keeper acknowledged a credit and lost power. One byte of that entry was then changed. The keeper started, said that it was ready, and had no such credit.

**Cause.** A segment's header says how much of it is synced, which tells damage from a torn write. That mark was written after the sync, and became durable only with the next one. So after a power cut it was one sync behind, just where the newest acknowledged entries lie.

**Fix.** The mark is synced too, before anything is acknowledged.

**Options that lost.** With one sync, a bad record at the end is either a write that never finished or damage to one that did, and nothing on the disk says which. Taking every such end for damage would stop keepers after ordinary power cuts. Syncing twice only on a lone keeper would leave the others spending their margin of one old disk unseen, and an operator could vouch for such a disk in good faith.

**Test.** `TestDamageToTheLastSyncIsAnErrorAfterAPowerCut` fails without the fix. `TestReadsDoNotWaitForASync` hung at first: its gate let only one sync in.

**Cost.** Every write of the log waits for two syncs, not one. Entries that arrive meanwhile share the next pair, so this adds a sync's time to each acknowledgement (about 0.3 ms on the disk of [the log's page](../wal.md)), and matters most on slow disks. It was not measured again.
