# A keeper stayed out after its link was mended

**Found by** a model tester, at 42241152.

**How it showed.** Two of five keepers could not dial the rest for three minutes, and one of them restarted. The other then followed no leader until the next election.

**Cause.** Both counted their late proposals against the leader, and left it. Leaving was for the whole term, but the leader never saw two complaints, so the term did not end.

**Fix.** Lateness does not count while a keeper reaches no majority, which a leader cannot feign. A keeper follows again once fewer than two complain.

Two that cannot reach the leader [have the lead passed on](96c-a-slow-leader-is-relieved.md).

**Missed clocks.** Two followers that missed a time in which most clocks ran ahead, and then got its stamps, deposed the leader too. They see just what they would see of a liar, so they must refuse. But while the leader is needed for a majority, all who could bear it out may be down, and no other can win without its vote. So that refusal, like one for its ration, is now no complaint, and the status says what the keeper waits for. `TestFollowersThatMissedWrongClocksAccuseNoLeader` was the known issue. The cost is that a liar is not named while it is needed.

**What stays.** Those three commit nothing until a fourth returns, as before (`TestKnownIssueMissedWrongClocksStopABareMajority`). A signed and stored ceiling could end that, but a follower cannot tell how far it has run on since it was signed. It was not tried.

**Tests.** `TestKeepersThatReachNoMajorityAccuseNoLeader`, `TestAKeeperFollowsAgainOnceItsComplaintIsAlone`. The simulation now fails if a keeper is deposed with no flipped bits and no time in which all clocks ran ahead. Those clocks deposed one in 2 of 600 schedules. It also plays two and six keepers now (`TestTwoAndSixKeepersBearStorms`). A soak or a bad day fails if any keeper's status ever accuses one.
