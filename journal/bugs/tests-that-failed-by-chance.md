# Tests that failed by chance

**Found by** running the whole of `go test ./...` again and again on an overloaded machine, after [one such failure](a-common-violation-hid-a-rare-one.md) had held back a merge.
In each case in the tables, the test raced the system, and the system was right. No limit, workload or assertion was loosened.

| test | cause | fix |
| --- | --- | --- |
| `TestABodyOfUnstatedLengthIsDroppedPastItsLimit` | It takes HTTP/2's window for a sign that bodies are held. Bytes that arrive between the handler's read and its close are dropped, but Go gives their window back only when the stream ends. Our first guess, a handler that starts late, did not reproduce it; a pause before the close did, every time. | The bulk is sent after the answer's head. It still fails without `readAhead`. |
| `TestAnOpenEpochFinishesAfterAnUpgrade` | It took the first status under the new rules for the upgraded epoch, which could have settled by then. | It reads that epoch by its number, and checks its rules. |
| `TestAFullPoolRefusesTheNewestWithATimeAndSparesOtherConnections` | It sent a poll every 5 ms, however slow the server was. With a poll every 20 µs it failed within 40 runs: its first error was no refusal, as when a client that piles up refusals is cut off. The log of the first failure is lost, so that may have been another. | It sends each poll once the last waits or is refused. |
| `TestAReleasedBackupRestoresAKeeper` | It asked a keeper that was still starting, once. | It waits for the keeper's first answer. |
| `TestAnOpenEpochFinishesAfterAnUpgrade`, again | It hung once, with its process paused at random. A keeper takes the others' clocks to have run on since their last beat, so a stall of 2 s moves record time although the test's clock stands still. A claim then opened after the midpoint, and the test waited for a committee that it cannot have. Moving the clock that far hangs it the same way. | It waits for such a claim's acceptance. Every other must still pass with all its votes, and all hosts must get full pay. |
| `TestCloseEndsTheComparisonOfAnAbandonedCall` | It took a call that is under way at `Close` to end at the second relay. About once in 600 runs, `Close` got to that relay after the call had, and the call went on to the third. Its dial counted as a rival's. | The relay at which the call ended is no rival. It still fails if a comparison ignores `Close`. |
| `TestUnfinishedBodiesFromTheSameAddressKeepNoHostOut` | Its flood is meant for four connections, but Go's transport dialled up to 21,000. With its room for 4,369 full, the keeper dropped the address's longest idle one, as documented. That was the hosts', and in 2 runs of 32 a post with no retry was just going out on it. Our first guess, an eviction for stalling, was wrong. | Each flooder has one connection at a time, and sends the same posts. 73 runs of 73 passed. The test no longer floods with connections by accident. |

A model's review found three more races by reading. None of them showed in repeated runs on an overloaded machine, even with the process paused at random.

| test | cause | fix |
| --- | --- | --- |
| `TestAMachineIsToldToAskItsOwnerForFunds` | It timed the machine for 10 ms, and a stall then changes the exit code and the advice. | It times it until it reaches the score that it is capped at. |
| `TestOnlyAKeeperOfALaterSignedRosterStopsALoneKeeper`, `TestTheFirstKeepersOldDiskIsStoppedBeforeTheOthersMissIt` | They took a keeper that gave no status within a second for one that had stopped. | They wait for its end. |
| those that read a roster, a stamp or an ID from one status | A status that took over a second read as empty. | They wait for the answer. |
| `TestStatusWarnsOfADiskThatIsAnOldCopy`, `TestALoneKeeperNamesItsDamagedFileAndGoesOn`, `TestAChangeWhoseNewKeeperNeverStartsIsUndone`, `TestAKeeperIsNotReadyWhileAnotherMayHaveTheLastCopyOfAProof` | The same, found in a second reading. | The same. |

**Cost.** None.

## One in which the test was right

`TestClientWithoutAQuorumWaitsAsItIsToldOnOneConnection` failed about 5 times in 300, with "keeper 2 was asked again after 0s".
To get past a cut-off leader, a call that is refused just after a move may leave at once for any open connection.
The keeper that it has just left counts as open while anything else still uses its link, such as the background check for a later roster.
The call then went straight back to it, although it had been told to wait 2 s.
A call now remembers who has refused it, and cuts no stay short for them. The test is unchanged, and passed 600 runs of 600.
`TestAnOpenConnectionDoesNotLeadACallBackToAKeeperThatRefusedIt` holds that connection open, so it needs no luck to fail without the fix.

## A log line that came from a stand-in

The upgrade tests logged "RoundTripper returned a response & error; ignoring response", which looked like a fault in a keeper's transport.
Some of the lines were dated 2000, so they came from virtual time. Two stand-ins for the keepers' peer ports, in `mendtest` and in the tests of `shelving`,
returned their recorded answer together with the error of a cancelled request. They now return the error alone. No keeper or client was at fault.

`TestOneFaultyKeepersBatchOfEmptyOrdersEntersNoLog` failed once in its set-up, at a load of 160 on 32 cores: an election came just as it proposed the batch. It now waits for a leader. Its checks are the same.

## A faulty follower that came to lead

`TestOneFaultyKeepersRulingsStopAtItsRation` failed at a load of 280, with 69,492,702 bytes in the log against a limit of 66 MiB. The leader had fallen silent, and the test's faulty keeper was the next in line.
That is within the promise: a leader passes on for all, so it has the ration times the number of keepers, here 320 MiB. `TestALeaderFillsNoDiskAndIsDeposed` holds it to that.
Nothing can keep a keeper from its turn, since after three failed views even an unfit one gets it. So the faulty keeper is now the last in line, and a flood counts until its turn comes.
The test then begins again with new keepers, and fails unless one of five floods is whole. Its batches and its limit are the same, and any excess as a follower fails it at once.

## Three more, in one run of CI

| test | cause | change |
| --- | --- | --- |
| `AStoreThatFailsLaterIsReportedAndNothingIsLost`, 13 times in 120 | A read through a wrong store succeeded, as it did 7 times in 80 at 69e14467. We first guessed that it had missed the changed bits, but with 32 times as many it failed as often. The other keepers still had the file in memory, and could mend it. | All keepers restart, not just the reader. It then passed 140 of 140. |
| `TheOperatorsTransfersWaitForTheNextEpochOnceTheyFillTheirMemory`, once | It took the server's passing lack of room for a call as the refusal that it awaits. By reading, the call before still held its memory. | It repeats such a call. Its limits are the same. |
| `WhenRoomIsShortAStalledUploadIsEvictedAndASlowOneIsNot`, once | It ran at the lowest priority on a full machine, where a slow upload probably did stall. | The test is unchanged, and runs at normal priority. |
