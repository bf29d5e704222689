# Last copies that block a refill

**Found by** a model tester, on real processes. Both bugs are open. Neither gave a wrong answer.

| how it showed | cause | way out | test |
| --- | --- | --- | --- |
| With 300 idle accounts and record 3 lost everywhere, index 5 was not made anew. If one keeper still had it, a refill never ended. | An index without two keepers' word takes a replay. A record that holds only changes starts from the one before, which was lost. | Copy the index by hand. | `TestKnownIssueALostRecordBlocksLaterIndexes` |
| Two keepers lacked a record, and the third's was damaged. The two stayed unready, and a refill never ended. | A file is lost only if the others say that they lack it. A damaged copy is a failed fetch. | Replace the copy, or move it away. | `TestKnownIssueADamagedLastCopyOfARecordBlocksARefill` |

**No fix was tried,** for lack of time to test one. Each would change when a refill may give a file up.

- A refill could leave such an index to the repairs. To make it anew, the keeper needs the checkpoint that was lost with the record.
- A damaged copy could count as none. But the fetcher cannot tell damage on the donor's disk from a bad transfer, so the donor should be the one to say so.
