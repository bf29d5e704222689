# Quick tests by default

**Decision.** `go test ./...` runs the tests that take under half a second of CPU and 3 s in all, a few that play the main job and the stored formats, and a few seeds of each sweep. `ASSAY_TESTS=full` runs everything. CI sets it, and fails if a test is then skipped.

## The problem

At f0e808ab the suite took 35 minutes on two cores. On a busy machine it took 4,795 s of CPU, of which `virtual` had 1,019, `sim` 792, `keeper` 418 and `host` 362.

## Options

Each of the 2,333 tests in the 43 slowest packages ran alone, once, on that busy machine.

| keep tests of at most | tests | CPU, s | wall, s |
| --- | --- | --- | --- |
| 0.3 s of CPU, 1 s in all | 1,402 | 129 | 165 |
| **0.5 s, 3 s** | **1,636** | **219** | **363** |
| 1 s, 3 s | 1,816 | 346 | 537 |
| 2 s, 6 s | 2,007 | 579 | 1,036 |

Five minutes of two cores are 600 s, and a first run must compile too. We had guessed that a limit of 2 s would do.

- **A line in each slow test** was chosen. It is 650 lines, but a reader sees it, and a rename keeps it.
- A list of names for each package would go stale silently.
- Skipping inside the helper that starts a cluster would leave no cluster in the quick set, though many such tests take 0.1 s.
- `-short` is opt-in, so the README's command would not be the plain one.

One sweep cannot be cut: with 2 seeds of 60, the test of flipped bits fails its own check that every sort of message was hit. It runs only in full.

## Measured

At aa6670ae, on two cores of an otherwise idle machine, with the modules downloaded. The runs went side by side on different cores.

| build cache | `go test ./...` |
| --- | --- |
| warm | 181 s |
| empty | 377, 375 and 376 s |

So a first run misses the goal of 5 minutes, and half of it is compiling. The slowest packages are `keeper` with 26 s, `virtual` with 22, `ledger` with 19 and `host` with 18. Still to try: a limit of 0.3 s, which by the table above saves up to 100 s.

## Bug 128: tests that could not fail

- **Seven tests of known issues passed either way.** `WantByChance` is gone. A bug of chance is played until it shows, and the test fails if no try shows it. Seed 56 showed its loss in 1 of 6 runs. Its one fault alone showed it in 3 of 10 at half the cost, and more loss of packets made it no surer: 2 of 10 at both 50% and 70%.
- **That test also passed if a promise broke.** It now excuses only the lost pay.
- **The soak ran hosts at nice 10,** and then failed a schedule for their lost claims. They now have the keepers' priority, with which [100 of 100 had passed](overload.md). This was not played again.
- **Most of the ledger's tests ran only under the newest rules.** CI now runs its quick tests under rules 5 and 6 too. Of about 400, 19 need rules 7 and 33 more need rules 6.
- `TestKeepersThatHangLeaveNoLookUpToOneKeepersWord` plays all 30 orders of keepers again, since [one function](one-confirm.md) confirms every answer.

## The upgrade tests' clock crawled after a pause

`TestAnOpenEpochFinishesAfterAnUpgrade` gave up after 3 minutes in two busy runs of CI, with an epoch just short of its deadline. We first took it for a storm of heartbeats that version 7 had caused, as the log had 21,000 entries.

Pausing the test's process at random, for up to 3 s, showed the same crawl on f0e808ab. The test moves the keepers' clock by hand. After a pause, record time is ahead of that clock, and the keepers' heartbeats wait for it. The test took them to be behind, and added only a millisecond a look.

After 300 such looks the clock now runs on, no faster than a real one, for up to 7 s. No limit or assertion changed. Our first form had no such bound, and a second reader, a model, saw that it would hide a stall of minutes.

| build, under random pauses | runs over 60 s |
| --- | --- |
| f0e808ab | 4 of 8 |
| version 7 | 2 of 8 |
| version 7, with the clock that runs on | 0 of 24; the longest took 39 s |

The paused runs showed no storm, so the 21,000 entries are not explained. Our guess is a heartbeat for each millisecond of the crawl.

**That mend counted looks, and a busy machine makes few.** `TestTheFolderOfEveryFormatReachesSignedVotes` then gave up in the same way. A trace under random pauses showed a look taking half a second in validation, since it lists the hosts. So the 300 looks took minutes, and the clock then ran at a fiftieth of a real one.

The trace also showed the storm, at 30 entries a second. A keeper whose record time stands ahead of the leader's stamp repeats its heartbeat until the stamp gets there. With real clocks the leader's time runs on, and ends that.

| option | why not, or why |
| --- | --- |
| Let the clock run in real time after 3 s | Keepers that are merely slow would have it run past a deadline that their test stops short of. |
| Set it to record time at every look | Record time is nearly always a little ahead, so the clock would run for as long as any stall lasts. |
| **Put it forward to record time once a second, by 7 s at most in one wait** | It reaches no time that the record has not, but for one tick past a deadline that a keeper awaits. The bound is the old one. |

That is in `keepertest.CatchUp`, so every test with such a clock has it. The upgrade tests also look at their keepers in the process while they wait, which asks them nothing.
Twelve paused runs took 55 to 106 s before, and 54 to 77 s after, on a busy machine. None of the first twelve reached the limit of 3 minutes, so the failure itself was not repeated, only its crawl.

`TestAReleasedBackupRestoresAKeeper` failed in the same run of CI, when a starved keeper went out of service between two exports. We suspected the [new client](one-scheduler.md). But the test used `At`, which makes each call once in version 6 too. It now uses `PatientlyAt`, and still wants the same bytes from each keeper.

The set-up of `TestKnownIssueNoBulletinsComeWhileAChangeWaitsAndAKeeperIsDown` also failed once on a busy machine: no bulletin came while all keepers ran. Its clock stood still, so no new entry was signed. We had it move the clock while it waited, on a guess. [Certified rosters](certified-rosters.md) then made it an ordinary test, with its first set-up.
