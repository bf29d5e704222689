# A keeper stayed out after its link was mended

**Found by** a model tester, at 42241152.

**How it showed.** Two of five keepers could not dial the rest for three minutes, and one of them restarted. The other then followed no leader until the next election.

**Cause.** Both counted their late proposals against the leader, and left it. Leaving was for the whole term, but the leader never saw two complaints, so the term did not end.

**Fix.** Lateness does not count while a keeper reaches no majority, which a leader cannot feign. A keeper follows again once fewer than two complain.

**What stays.** Two followers that missed a time in which most clocks ran ahead, and then get its stamps, still depose the leader (`TestKnownIssueMissedWrongClocksDeposeASoundLeader`). They see just what they would see of a liar. Two that cannot reach it [have the lead passed on](bug-96c-a-slow-leader-is-relieved.md).

**Tests.** `TestKeepersThatReachNoMajorityAccuseNoLeader`, `TestAKeeperFollowsAgainOnceItsComplaintIsAlone`. The simulation now fails if a keeper is deposed with no flipped bits and no time in which all clocks ran ahead. Those clocks deposed one in 2 of 600 schedules. It also plays two and six keepers now (`TestTwoAndSixKeepersBearStorms`). A soak or a bad day fails if any keeper's status ever accuses one.
