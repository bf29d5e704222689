# A keeper that had lost its archive said that it was ready

**Found by** a model's independent test of the fixes to the keepers' storage. It was a bug in the fix of bug 10.

**How it showed.** Three keepers each lost `archive/` in turn and kept their log, the next only once `/readyz` gave 200. Each was ready
with about 80 of 200 epochs, and in 2 runs of 3 epoch 1, whose results had been read, ended up on no keeper. 12f23fd refused to start. With
only old files gone, `status --wait` succeeded too, as it also did at 12f23fd.

**Cause.** So that one bad file would not halt a keeper, a start now passed over a missing last epoch. Readiness covered only the retained
openings, and the repair knew only of what the slow scan had reached. The test that had guarded against a start with no archive was
changed along with the halt, and nothing took its place. The model that was asked to check that change said so.

**Fix.** A keeper lists its archive when it has caught up, has every missing epoch repaired, and is not ready until each has come or every
other keeper has said that it lacks it. In the finder's case each keeper is now ready with 200 of 200, by either gate.

**Test.** `TestAKeeperThatLacksAnEpochIsNotReadyWhileAnotherMayHaveIt` in `internal/keeper` fails without the fix. Its first form hung in half of
its runs: it played an epoch, and the fixture waits for a leader that is ready, while the keeper under test may itself lead.

**Cost.** One listing of the archive at each start. A keeper that lacks an epoch stays unready, though it serves, while another keeper is down.

**What is left.** During such a repair the keeper wrongly logs that sound peers have a damaged file: it checks their openings against a record that it lacks.
