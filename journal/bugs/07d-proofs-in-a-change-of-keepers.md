# A change of keepers could leave a proof behind

**Found by** the design notes on proofs, which listed both ways as limits. No test of real processes had shown either.

**How it could show.** A handover went on after 30 s without proofs that it could not get, even if their holder was only slow. And it covers the openings that are logged when it starts, so it missed one whose proof was saved on the old keepers and logged later.

**Fix.** The 30 s now start again whenever a keeper that still answers probes leaves a fetch unanswered. So only a keeper that is gone is given up, and a proof that all have denied holds up nothing. An opening that is logged under another roster than it was saved under is saved again before it is acknowledged.

**Tests.** `TestAHandoverWaitsForASlowKeeperButNotForOneThatIsGone` and `TestAnOpeningThatIsLoggedAfterAChangeOfKeepersIsSavedAgain`.

**Cost.** A leaving keeper whose reads hang while its writes work holds up the change until it is stopped, if it may have the only copy of a proof.

**What is left.** If that second save fails, the host is refused and posts again, and the repeat is acknowledged from the log with no save.
