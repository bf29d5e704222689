# Bug 103: running hosts lost pay at the seal, in an outage and on leaving

Model testers showed these on real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A host that restarted in an outage got 58% of its pay. | It waited for a keeper's answer. | Its folder keeps the challenge. It works on that, and posts nothing until a keeper answers. | `TestAHostThatRestartsInAnOutageWorksOn` |
| `assay host leave` before the first post forfeited the epoch. | Only a posted claim was finished. | Work that has begun is finished. | `TestAHostThatLeavesBeforeItsFirstPostIsPaidForTheEpoch` |
| Under a module, a restarted host still idled in an outage, and got 71%. | Only keepers had the module. | The folder keeps it under its hash. | `TestAHostKeepsItsModuleForARestartInAnOutage` |
| Leaving still forfeited the epoch if the host or the work restarted. | Only the term knew that work had begun. | The folder keeps the epoch's number. | `TestAHostThatLeavesFinishesItsEpochThoughItOrTheWorkRestarts` |
| A restart with another `--class` in an outage raised a false alarm, and lost the saved outputs. | Work on the saved challenge counted as the process's first claim. | Only a claim that has seen the record does. | `TestARestartInAnotherClassDuringAnOutageRaisesNoAlarm` |
| After such a restart, an outage of a quarter of a phase still lost the saved outputs. | The other class's first save replaced them. | Until a keeper has answered, no save replaces the same job's outputs in another class. | `TestARestartInAnotherClassKeepsTheClaimsOutputsThroughALongOutage` |
| `assay host leave --now` exited with 0, but a host that was then switched off never left. | To save the first claim, it left the goodbye to the host. | It says goodbye at once again, and tells if that gives up the reward. Waiting for the seal kept the pay, but broke the promise to return at once. | `TestLeaveNowSaysTheGoodbyeOfAHostAtWork` |
| A module that the market went back to was not in the folder. | Only a fetch saved one, and it was still compiled. | Each claim sees to it that the folder has its module. | `TestAHostKeepsAModuleThatWasCompiledBefore` |
| An outage that ended just before two phases were up cost a host with hooks 2 to 4%. | The job's turn cut off a runner's request, and the last step ran past it. | Requests and steps end by that turn. Four runs then lost under 0.1%. | `TestAnOutageThatEndsJustBeforeTheJobsTurnCostsARunnerNoPay` |
| Keepers that paused for 1.2 s across the seal cost every host 4%. | The pause counted as served, but the claims that waited were late. | Across the seal, 250 ms of standing still is a break. | `TestAShortPauseMovesTheSealOnlyIfItSpansIt` |
| A leader that froze at the challenge seemed to cost every host 1.4%. | The work had begun again, and each runner was still busy with an old request. | The host restarts a runner if that is over three times as quick as waiting. | `TestWorkThatBeginsAgainWaitsForNoOldRequest` |

The last was first put down to a quorum read in `Watch`, which has none. It always showed at the second try, and it showed as well with no leader frozen.

**Cost.** A host writes two small files in each epoch. Starved keepers move the seal more often. A host that starts with a saved challenge and no keeper in reach works, and pauses a customer's job, even if that epoch is over.

Outages in a row [needed a rule](103s-outages-in-a-row.md).

**Yielding in a second outage.** A host with hooks then kept the raise that it made after the first, which lacked the runner's request that was under way. That cost 3% and 6% in two runs. It now raises once more, as soon as those requests are answered, and other copies' requests are sized to end by then (`TestYieldingInASecondOutageCostsNoRequestOfARunner`). An outage so takes two of a quarter's eight raises. If the keepers serve for less time than that request takes, it is still lost. Short requests throughout an outage would save it, but by arithmetic cost a runner with 0.1 s of latency 12% in place of 3%.

[Another page](103c-late-challenges.md) has crowds and the cold start.

**`leave --now` gave up pay for no reason.** A model tester found that the rules do take a claim after a goodbye, though the command said otherwise. Only the host stayed out, if it saw the goodbye before its first post: 5 of 5 got nothing for work of 120 s. Work that has begun now outweighs a goodbye, the sentence is gone, and the same case pays all five in full. Test: `TestAGoodbyeBeforeTheFirstPostCostsNoPay`.
