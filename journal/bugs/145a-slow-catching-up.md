# 145. Catching up was slow, and a settlement put a slower keeper out of service

**Found by** a tester, which is a model, with 100,000 hosts at 89479f2f.

**How it showed.** After a cut of 25 s, two keepers took 53 s to serve again, at 7 to 10 MB/s. At one settlement two sound keepers left the service, and the leader resigned.

**Cause.** A keeper had one ask of 4 MiB open at a time. And it took itself to hang once it was 2 s behind most others, however long they had needed for the entry.

**Fix.** Each prompt answer allows one more ask ahead, up to eight in all. A slow or short one ends that, so a thin link and a faulty source get one as before. A keeper may take 2 s and four times the others' time over an entry.

**Tests.** `TestABacklogIsFetchedBySeveralAsksAtOnce` and `TestAKeeperMayTakeAMultipleOfTheOthersTimeOverAnEntry`.

**Cost.** A keeper that really hangs in a settlement of 3.5 s is noticed after 16 s, not 5.5.

**Left.** Neither was played at full size, so the peak of 5 GB is not known to have fallen. The settlement's own pause is [mended apart](145e-a-settlement-stopped-every-keeper.md).

## Constants that size or age would cross

These are of the log and the links between keepers, by reading. None grows with the length of the history, since the log is cut at each settlement.

| constant | value | crossed by | what then happens |
| --- | --- | --- | --- |
| `answerBytes`, one ask open | 4 MiB a round trip | 100,000 hosts at 80 ms | Mended above. |
| `stuckTicks`, `behindTicks` | 2 s, 10 s | a settlement of 100,000 hosts | Mended above. |
| `hungTicks` | 60 s for one entry | 200,000 hosts settled on under one core | The keeper lags until it is done. |
| `stoppedTicks`, and the core's `stuckAfter` | 7 s, 2 s | a settlement of 200,000 hosts | `/readyz` says so, and the leader proposes no ticks meanwhile. |
| `rationBytes`, `maxPendingBytes` | 64 and 128 MiB a keeper | a follower that is some seconds behind at the peak | It drops batches, and fetches them later. Five full pools are 640 MiB. |
| `maxPendingItems` | 8,192 a keeper | a stall of minutes; batches are given up after 15 s | Not crossed. |
| `windowBytes` | 32 MiB uncommitted | 200 MB/s at commits of 160 ms | Not crossed: 200,000 hosts send about 80. |
| `maxAnswerLinks` | 16,384 | an epoch's entries | One more round trip for each so many. |
| `maxFetchedBytes`, `maxUnwrittenBytes` | 256 MiB each | any long backlog | Fetching waits for the disk. |
| `abandonTicks`, `submitLife`, a lane's `longestWait` | 15 s | a log that is that far behind | Posts are given up and sent again. Thin links now hold them back before that. |
| `snapshotTicks`, `arrivingSnapshotTicks` | 1.5 s to begin, 45 s to arrive | a snapshot of 200,000 accounts on under about 10 Mbit/s | It is asked of another keeper, and the wait doubles. |
| `MaxBulkBytes` | 512 MiB a message | a snapshot of some millions of accounts | Not crossed. No keeper could then be refilled. |
| `frozenMs` | 5 s | hashing such a snapshot on a starved core | The keeper says that it lags. |
| `changeTicks` | 30 s | handing over 200,000 proofs | The leader is replaced, and the next waits twice as long. |
| `mostNonces`, `MostRounds` | 4,096 and 2 | 100,000 requests a second at one server, at 80 ms | They wait for a later round. |
| a keeper's marks | 256 bytes an entry | a hold of a year, at one entry in 5 s | 1.6 GB, since only a settlement cuts the log. **Open.** |
| the log's padding | 8.5 KiB a block | the same hold | 55 GB. **Open.** |
