# A removed keeper that still ran stopped a bare majority

**Found by** a model, with new schedules of the simulation: 3 of the first 140.

**How it showed.** Keeper 1 of three missed the replacement of keeper 3, and then keeper 2 was lost. The successor was elected again and again, and nothing committed.

**Cause.** A keeper [counted by a later roster](90b-a-missed-removal.md) only while it heard no quorum of the voters that it knew. The removed keeper made one.

**Fix.** A majority of the voters that another keeper has attested is a quorum, whoever else is heard.

**Test.** `TestAReplacedKeeperThatStillRunsStopsNoBareMajority` fails without it. 500 of those schedules pass.

## Why no rig had seen it

Both rigs checked that nobody is accused, and that the record runs again. But they first brought every keeper back, so one that had missed a change was never needed. The soak had no one-way cut and no change of keepers.

| rig | new schedules, of 1 to 7 keepers | planted bugs that it catches |
| --- | --- | --- |
| `TestABareMajorityRunsAfterAMissedChange` | Up to two keepers join and two leave, during an upgrade. A minority is cut off one way or both, and has a wrong clock. It must then settle an epoch in a bare majority. | "count only by the voters that it knows"; the storms catch "depose with no complaint" |
| `assay soak --majorities` | A pause, a one-way cut and a wrong clock. From four keepers on, a missed removal and then a bare majority. It takes `--upgrade-from`. | both, in `TestTheSoakCatchesAStoppedMajorityAndAFalseAccusation` with `-soak` |

The soak adds no keeper. The simulation's storms still end with all keepers back, and excuse a deposing after all clocks ran ahead.

Of the soak's seeds 1 to 7, all kept every promise. Seed 6 failed, since 3 of 516 honest claims came too late: its leader was paused for most of the work, while other tests crowded its four cores. It passed on free cores. Seed 1 of the plain soak lost 108 claims beside such a load, which was not traced.
