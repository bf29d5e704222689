# An election of 15 ms failed a change of keepers

**Found by** our own CI, in which `TestKeeperThatIsGoneIsReplacedAndItsIDIsNeverReused` failed once on a busy machine.

**How it showed.** A stall of half a second made a keeper doubt its leader, just as it was asked to confirm its new share. The command ended with "nothing was changed". That was true, and a repeat would have worked.

**Cause.** Dealing and confirming each asked every keeper once.

**Fix.** Each is repeated for 3 s while too few keepers take it. We left the test as it was.

**Test.** `TestAStepOfAChangeOutlastsAnElectionButNoOutage` covers the repeating alone, in virtual time. `TestAChangeOutlastsAnElectionAtEachStep` has a keeper refuse each step for 2 s, and fails if either is not repeated.

**A flaw of the fix.** An interruption gave the last refusal. It is now reported as such: `TestAnInterruptedStepOfAChangeSaysSo`.

**Cost.** A change for which too few keepers run is refused 3 s later. Keepers may deal more than once for one proposal.
