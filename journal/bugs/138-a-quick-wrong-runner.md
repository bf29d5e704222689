# 138: two keepers with a wrong runner outran four sound ones

**Found by** a tester of version 7, which is a model, with `two_keepers_runner_outruns_four_sound_keepers.py`.

**How it showed.** With units of 400 ms, a claim with half of its samples wrong was upheld and paid, once against 128 invalid votes.

**Cause.** Any two keepers cover any sample, and a keeper stands in for a slow one after a second. A sound keeper that meets a wrong sample says nothing for about 28 units, while it confirms that in two engines. Two keepers with a runner had covered all six stripes by then.

**Fix.** A stand-in for a keeper that is up runs those samples in the module too (`inPlaceOfLive`). If the module and the runner differ, two engines decide, and the runner is dropped. A keeper that is down is stood in for at the runner's speed, as before.

| other option | why not |
| --- | --- |
| Accuse as soon as one engine differs | Two stand-ins run the same samples. With one wrong runner they would both accuse, and burn an honest bond. |
| Wait for the owner's progress | A sound keeper shows none while it confirms, and a faulty one can show a little for ever. It also gives up the sharing of a backlog, which a bad day needs. |
| Tell the others of a doubt, outside the log | A keeper with a backlog has not met the wrong sample yet. |
| Two engines for every stand-in | It costs nine times as much where no keeper has a runner, and gains nothing there. |

None of these was built.

**Cost.** Nothing without runners. With them, a keeper that is up but hangs costs its stand-ins the module's time for its stripe, which can make the epoch late until that keeper is stopped. A checker of version 7 ignores the new field `in_module`.

**Tests.** `TestKeepersWithAWrongRunnerDoNotOutrunASoundOne` plays two to five wrong runners, at 1 ms and 1 s a unit: all eight fail without the fix. `TestARunnersWordIsNotEnoughForASampleThatMustRunInTheModule` has a real module. `TestRunnersStandInAtOnceForAKeeperThatIsDown` and `TestKeepersStandInForOneThatHangsWithoutTheirRunners` test the other way.

**The first fix had a hole.** To spare a late epoch, runners counted again after half the validation window. A tester, which is a model, saw that a backlog of that length is just what a bad day brings. `TestKeepersWithAWrongRunnerDoNotOutrunASoundOneLateInTheWindow` then paid a claim with 124 wrong samples. The bound is gone, with the test that asserted it: a fault may cost time, but not a right answer.

**The case itself** passed with units of 0.4 s, where the fakes were rejected after 25 and 28 s. With 0.8 s it got no outcome in its 70 s, on busy cores: every keeper had named another wrong sample, and ran both bonded samples again before it seconded one. They now run once for a claim (`TestAKeeperRunsTheBondedSamplesOnceForAllOfAClaimsWrongOnes`). Its next play, again on busy cores, still got no outcome in time. On 32 idle cores, fakes were rejected after 21 and 28 s with 0.8 s, and after 13 s with 0.4 s, and the control passed. There 89479f2f upheld one.

## A checker that passed everything

A checker is shown the claimant's outputs, so that it can confirm any that differ. One that repeated them was never found. The keeper now makes some up (`checkers/decoy.go`): one in each claim until the checker has caught one, and then one sample in 512. A sound checker confirms each in two engines, which by arithmetic costs 2%. Running again some samples that a checker has passed would find it only on a false claim. Test: `TestACheckerThatPassesEverythingIsFoundOut`.

## Left open

A bug that all engines share is still bounded by secret samples alone, and less tightly in a large class. The README lists it.
