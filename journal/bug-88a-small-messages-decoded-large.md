# One message killed keepers or hosts

**Found by** a model tester, at 42241152.

**How it showed.** 64 MiB of empty entries, eight batches of empty orders, or a relay's roster of empty keepers ended their readers with "out of memory".

**Cause.** Only bytes were bounded, and two bytes decode to a whole struct.

**Fix.** `internal/support/bounded` adds up the structs by the schema before decoding. Keepers drop a message with a proposal that is too heavy, so it enters no log. Skipping such an entry in the ledger lost: that is a change of rules, and two releases would keep two records. The cost is one more pass over each message, and it is not timed yet.

Still open: a keeper can fill the others' disks (`TestKnownIssueOneKeeperFillsDisks`). The rows of archive files from other keepers are not yet decoded within a room.

**Tests.** `TestNoListOfAnyMessageOutgrowsItsRoom`, `TestTheLargestSoundMessagesFit`, `TestAMessageOfEmptyEntriesIsNotDecoded`, `TestASignedAnswerOfEmptyPartsIsNotDecoded`. The case `entries_of_one_keeper_kill_all_others` waits for the entries to be logged, so it no longer finishes. A model that did not write `TestOneFaultyKeepersBatchOfEmptyOrdersEntersNoLog` found that less strict: it sends one small batch, and bounds no memory. A full replacement is still owed.
