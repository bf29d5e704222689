# Two sound keepers of three elected nobody after a missed replacement

**Found by** a model tester, on real processes, in two runs. No keeper lies.

**How it showed.** Keeper 3 misses the replacement of keeper 2 by keeper 4. Keeper 1, the leader, logs large orders that keeper 4 does not get. Keeper 3 returns on a thin link and is vouched for, and keeper 1 dies after its first append of 1 MiB. Keepers 3 and 4 then heard each other, but nothing committed until keeper 1 returned. In virtual time, a missed removal did the same, and so did a replacement among five.

**Cause.** Keeper 3 holds both keeper 4's promotion and keeper 2's removal, but no entry of the leader's new term, so it has proved no commit. [The guard against hidden changes](96r-two-hidden-changes.md) let it commit only the earlier of two changes. So it counted four voters, heard two, and did not stand. Keeper 4 counted three, but could not win with its shorter log.

**Fix.**

- A keeper that has no leader and cannot stand commits the last change too, once two keepers' beats show it as committed, with its hash.
- One keeper's beats will do if the two make a quorum. A liar gains nothing by that: it could claim a longer log, be elected by this keeper, and commit the same entries as its leader.
- A keeper with no leader shows its [attestations](90b-a-missed-removal.md) to one that has missed a change. Only leaders did, so keeper 3 might never learn that keeper 4 has a vote.

The last two are for a keeper that restarts, and so forgets the lost leader's word.

**Cost.** While there is no leader, each beat of a keeper that is behind a change or a snapshot is answered with up to one small message for each other keeper. No message or file has changed.

**On real processes,** one run each: no commit in 40 s before, and both keepers ready after 0.9 s now, or 1.1 s with a restart of keeper 3.

**Tests.** `TestAKeeperThatIsCatchingUpOnAChangeOutlivesItsLeader` failed in all its eight cases, and `TestTwoOfFiveThatMissedAReplacementOutliveTheirLeader` failed too. `TestOneFaultyKeepersWordCommitsNoChange` fails if any one word is enough.

**A test was wrong.** `TestKeepersThatLeftLongAgoStopNoBareMajority` failed with the fix. Its rig replayed old changes under the latest roster, which no real keeper does, so keeper 5 skipped two removals. It had passed because its one commit came with the backlog: a second failed on the old code too. It now replays each entry under its own roster, and wants the second commit and the right voters.

## Open: among five, with a restart

Two of the three that are left have missed the change, and the one with the longest log restarts before it has heard the third (`TestKnownIssueARestartAfterAMissedReplacementStopsElections`). It then has one word, from a keeper that is no quorum with it. By reasoning, the same holds if the leader dies between its commit and its next beat. The stop ends when any keeper that knows of the commit returns. A model tester also showed it among three, in 4 of 4 runs, with a leader and a newcomer of 42241152, which give no attestations.

| option | why not |
| --- | --- |
| Take that one word. | A liar could fork one cut-off keeper of five, where it now needs two. |
| Count an attestation as the second word. | It names no hash. The keeper may hold the same change from a term that was overwritten. |
| Store the leader's word, or put the log's hash into attestations. | Either changes a stored format. The second is left to try. |
