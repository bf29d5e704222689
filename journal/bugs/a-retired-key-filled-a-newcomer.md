# A liar and a retired key filled a newcomer with their own record

**Found by** [a tester of the floor](../testers-of-the-fixes.md#the-floor), which is a model. It has shown only in the simulation.

**How it showed.** Keepers 1 and 2 were once a pair. The network grew to six, and keeper 2 was replaced. Keeper 1 gave a newcomer a true snapshot from the pair's time, and then commits that it had signed with keeper 2's old key. The newcomer applied them.

**Cause.** A newcomer has no [floor](../floor.md), so it believes each old roster on its way. It wanted a second word only in a lone keeper's generation. But one faulty keeper can also sign for any generation in which it and the keepers that have left are a majority.

**Fix.** In such a generation a newcomer takes no votes, and takes a commit only if two keepers that have not left show one of the same entry. Sound keepers that are further on all show the closing's, so no message is new, and keepers of version 7 serve it. Of two views it takes the lower, since a false one could outrank the closing. The number of retired keys does not matter.

To take any *other* keeper's word, as for a lone keeper, lost. In a former trio either stayer may be the liar, and if only those two are up, the newcomer would wait for a third.

**Tests.** `TestALiarAndARetiredKeyFillNoNewcomerAsAFormerPair` was the known issue, and now also sees the newcomer filled by the sound keepers. `TestANewcomerPassesARetiredKeysRostersBesideAKeeperThatIsDown` has no liar, slow links and one keeper down, and stalls if no commit is ever seconded. Both new guards have a planted bug.

1,300 schedules with a past had no fork and no stall, 1,000 of them with six keepers, a liar and an old disk.

Real processes grew from a pair of version 7 through five changes in a held epoch, with one keeper killed and one frozen. Each newcomer took as long as before. The attack itself was not played on real processes.

## Under four keepers

There the present quorum can be one keeper that stays and one that is leaving, and the network file names neither a leaver nor a retired keeper. So the same rule would stop a sound replacement in a trio that has one keeper down. The engine would have to be told which roster is in force. That was not built, since one liar can fork a trio anyway, and is the only source for the second keeper of a pair.
