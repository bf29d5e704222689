# Bug 104: a customer's job stayed paused

A model tester found these on real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A pause under `timeout` landed after the resume. | Killing a hook ends only its process group. | After a first hook that did not succeed, the resume is repeated for an hour. | `TestAPauseThatLandsAfterItsHookWasKilledIsUndone` |
| With a hung `TMPDIR` no hook ran, and no alert fired. | Each hook waited for a file there. The host never missed a report. | The hook goes without the file after a second. A report that is 15 s overdue counts as a failure. | `TestAProgramRunsThoughTheTemporaryFolderHangs`, `TestAGuardThatSaysNothingAfterAPauseCountsAsFailing` |
| A stopped host's guard gave up after eight tries. | It could not tell whether a new host had paused the job. | A guard holds a shared lock on the host's folder while its host runs. One with no host goes on until it sees another's lock. | `TestAGuardWithNoHostGoesOnUntilAnotherTakesOver` |

A second tester restarted the host while a pause was still to land, and the old guard gave way. Now a guard that finds another at its start takes over the repeats (`TestAGuardThatRelievesAnotherRepeatsTheResume`).

Letting the first hook finish would keep the job paused for as long as that hangs. A file in memory would grow with the output of a job that a hook starts.

**Cost.** A guard can outlive its host by an hour, or for as long as the resume fails. A late pause lasts for up to a minute. One that lands after an hour, or after the guard has been killed, lasts until the next work ends.

## An earlier guard undid the next pause

A model tester killed a host and started it again at once. The old guard's slow resume landed after the new guard's pause, so the job ran through the work. A guard now pauses only once earlier ones have finished, and those finish within 50 ms of their last hook. Killing that hook could have left the job half resumed. `TestAPauseWaitsForAnEarlierGuardUnlessThatIsFrozen` shows it.
