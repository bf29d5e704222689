# One message killed keepers or hosts

**Found by** a model tester, at 42241152.

**How it showed.** 64 MiB of empty entries, eight batches of empty orders, or a relay's roster of empty keepers ended their readers with "out of memory".

**Cause.** Only bytes were bounded, and two bytes decode to a whole struct.

**Fix.** `internal/support/bounded` adds up the structs by the schema before decoding. Keepers drop a message with a proposal that is too heavy, so it enters no log. Skipping such an entry in the ledger lost: that is a change of rules, and two releases would keep two records. The cost is one more pass over each message, and it is not timed yet.

A model that read the fix had two leads, and both were right.

- Up to 18 entries were read ahead, each with 16 MiB of room. One that needs over 4 MiB is now read in its turn (`TestOneFaultyKeepersHeavyEntriesAreDecodedOneAtATime`).
- A keeper drops a heavy entry that an earlier release has logged, and the leader kept its whole log for that keeper, for ever. Any follower could have had it do so. It now keeps nothing from before its previous snapshot, so that keeper is refilled within two epochs (`TestAKeeperThatDropsALoggedEntryCatchesUpByASnapshot`). Until then it counts as down.

[Floods of the disk](88c-one-keeper-filled-disks.md) and [the rows of archive files](88r-rows-were-decoded-unbounded.md) have their own pages.

**Tests.** `TestNoListOfAnyMessageOutgrowsItsRoom`, `TestTheLargestSoundMessagesFit`, `TestAMessageOfEmptyEntriesIsNotDecoded`, `TestASignedAnswerOfEmptyPartsIsNotDecoded`. The case `entries_of_one_keeper_kill_all_others` waits for the entries to be logged, so it no longer finishes. A model that did not write `TestOneFaultyKeepersBatchOfEmptyOrdersEntersNoLog` found that less strict: it sends one small batch, and bounds no memory. `TestOneFaultyKeepersLargestEntriesAreRefusedWithinMemory` replaces it: eight unsigned entries of 8 MiB, each seen to be refused, then an order, within 1 GiB for five keepers together.
