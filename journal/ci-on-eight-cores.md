# CI on eight cores

**Decision.** `.ci/run` has every test, the linters and the fault check, in stages that never put heavy work beside keepers on the real clock. `.ci/large` has the race detector, the simulation's planted bugs and the faulty builds, unchanged, for 32 cores.

## The problem

`.ci/run` took 30 to 42 minutes on 32 cores, and refused two submissions of four, each for a test that failed by chance. It now has 8 cores and 40 minutes.

It started everything at once, and lowered the priority of the heavy packages. A priority counts for each thread, so 200 threads at `nice 10` still outweigh twenty at the normal one. Keepers on the real clock take a starved second for an outage.

## The question for a 32-core machine

Which checks need the larger machine? We ran each candidate there once, and counted its CPU. Packages marked * were counted on the 8 cores.

| check | CPU, s | where it is now |
| --- | --- | --- |
| the simulation's planted bugs | 4,935 | `.ci/large` |
| the race detector: compiling; the rules; virtual time | 476; 1,417; 504 | `.ci/large` |
| the faulty builds | not counted: stopped after 7 minutes, unfinished | `.ci/large` |
| the full tests of `virtual`; `sim`; `host`; `upgrade`*; `keeper`*; `tournament` | 1,684; 779; 584; 543; 285; 277 | `.ci/run` |
| compiling every test, with an empty cache | 675 | `.ci/run` |
| the linter, and each other system, with an empty cache | 361, and 420 | `.ci/run` |
| the engine's planted bugs | 65 | `.ci/run` |

Eight cores have 19,200 s in 40 minutes, and the tests on the real clock must leave most of theirs idle.

## Options

| option | why not, or why |
| --- | --- |
| Fewer seeds | The tests would be looser. |
| Heavy work in the scheduler's idle class, beside the rest | It would starve in turn, and a module's unit has a limit of 10 s on the real clock. So only the four simulations run there, and only beside the stages that mostly wait. That came later, as the stages alone took 42 to 50 minutes. |
| **Stages, one after another** | It costs idle cores, and removes the cause. |

A stage that fails no longer ends the run, so one run shows all that is wrong.

## The second question

Do the checks of `.ci/large` and the sweeps in virtual time pass on the fixes of rank 1, and do 100,000 schedules with old rosters have no fork or stall? Those are about nine hours of CPU, so they run on one machine of 32 cores.

The sweeps passed. `.ci/large` took 27 minutes, and found three faults that `.ci/run` cannot see, so it must run after any change to the keeper or the simulation:

- `TestAKeptSignatureCountsOnlyWholeAndForItsOwnHead` had a race of its own, also at 89479f2f. It swapped a keeper's table while that still answered a request which the other two had met. The table's weight is now atomic.
- The fix of a flood of log lines hid another warning, and the faulty build `junk` failed. [That is mended](bugs/three-small-faults.md).
- No random schedule caught the planted bug of a banned owner's enrolment any more, nor did three times as many. It takes a newcomer's first enrolment in an epoch for all of which its owner is banned. The old schedules stay, and one more begins with the ban.

## Tests that failed under a load of 80 to 150

The tests on the real clock ran on 8 overloaded cores, before and after the fixes. Those of 89479f2f all passed, though its `external` ones were not run. After the fixes, one failed by chance: `TestKeepersTakeNoAddressOnceAGrantHasRunOut` moved the keepers' clock and posted at once, before record time had followed. It now waits for that.

Six more failed for a reason. Three did not know format 7's fixtures, one looked for old words, and two ran a second keeper on the first one's floor. Their limits are unchanged, but no second reader has seen these mends.

## The first run on quiet cores

- The fault check failed by chance, for [a fault of the product](bugs/a-replaced-key-repeated-a-sealed-claim.md) that takes a late post.
- The planted bug `seal-is-a-members` was not caught, since a new guard also stops its test's false snapshot at an empty keeper. The test now also sends it to a keeper that has its floor.
- `TestALostPayoutIsTakenAgainThoughItsAddressAndWithdrawalAreLostToo` failed every time. A late mend withheld the addresses of a debit that is redone, so its rows no longer equalled its receipt, and the command exited with 3. They now keep the receipt's addresses.

## The second run on quiet cores

`TestBrowserAgreesWithTheCommandsUnderClassesPoolsAndLeases` failed. Its first mend, of the words that it looks for, had not been run. Behind those words was a true fault of the fix of bug 139: `assay explain` priced a leased host's epoch by its excused weight, and the page by its faded one. Both now use `usualWeight`.

A second run of `.ci/large` failed only in the faulty build `forger that leads`. No keeper logged a forgery, so the fault seems not to have struck. It had passed in the first run, and is not traced.

Schedules with old rosters had no fork in 79,707. The three settings of four and six keepers passed 25,000 each. That of two keepers stopped at its third stall, after 4,707. Seeds 4380 and 4637 lack a second seal, as in the known issue of a pair. Seed 3202 is not traced.
