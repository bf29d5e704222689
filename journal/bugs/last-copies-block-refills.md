# Last copies that block a refill

**Found by** a model tester, on real processes. Neither gave a wrong answer.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| With 300 idle accounts and record 3 lost everywhere, one keeper still had index 5, and a refill never ended. | An index without two keepers' word takes a replay. A record that holds only changes starts from the one before, which was lost. | The refill leaves that index to the repairs. The keeper is ready, and `status --wait` names the file until it is copied by hand. | `TestAnIndexThatCannotBeCheckedHoldsUpNoRefillAndIsNamed` |
| Two keepers lacked a record, and the third's was damaged. The two stayed unready, and a refill never ended. | A file was lost only if the others said that they lack it. A damaged copy was a failed fetch. | After a bad copy, the fetcher asks the donor to read its own. One that finds damage counts as having none. | `TestADamagedLastCopyOfARecordCountsAsNone` |
| A refill from a single keeper put 40 epochs on a disk with room for 30. | No file had a second keeper's word, so the trace fetched them all, and it never looked at the room. | An epoch moves to the bucket once the trace has left it. | `TestARefillOnOneKeepersWordStaysWithinItsRoom` |
| For 30 days after an epoch was lost everywhere, a plain debit exited with 3. | The check for slips reads that epoch's credits. Only keepers with a bucket kept a copy of those. | Every keeper does, in one small file an epoch. | `TestALostEpochBlocksNoPlainDebit` |

Each was a known issue whose test failed before its fix.

**Weighed, not built.**

- The fetcher could call any bad copy damaged. But it cannot tell that from a bad transfer, and would give up a file that a keeper has. A donor's word costs no trust: it could already say that it lacks the file.
- A donor could read each file through before it sends it. That doubles the reading in every refill, and a large file would look like a stall.
- The check for slips could pass over a lost epoch. A debit that undoes one of its credits would then take earnings in silence.
- The trace could share the copy's list of epochs to move. But it may replace any of those, and a move could then put the bad file's stub over the good one.

## What no fix can mend

Each takes the loss of a file at every keeper, in every bucket and in every backup.

- **An index after a lost record** (`TestKnownIssueALostRecordBlocksLaterIndexes`). Its replay needs the accounts as the epoch found them. The lost record had them, and later ones have only what the epoch left. Whole checkpoints in every record would end that, at the cost that storing changes was meant to remove.
- **An index of rules 1 or 2** (`TestKnownIssueAnIndexOfRules1Or2IsNotRebuilt`). Only that index has the hashes of the openings' outputs.
- **A lost epoch's credits,** if every keeper has also lost `statements/`. A plain debit then needs a flag that says what it is.
