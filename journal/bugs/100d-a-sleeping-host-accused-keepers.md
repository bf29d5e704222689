# A host that had slept accused sound keepers

**Outdated.** The checks that this mended [are deleted](../pushed-news.md).

**Found by** a model tester, at 42241152.

**How it showed.** After a suspension of 2 s or more, hosts logged that two keepers contradict a third, and shunned it.

**Cause.** A keeper's time was compared with a later one by the host's own clock, which had stood still.

**Fix.** It must now also contradict the second opinion before it, and those two must fit each other. A clock that counts suspensions lost, as it would miss a paused virtual machine and a jump of record time. A false time that falls in the same interval as a sleep is caught one answer later. A sleep before a host's first second opinion, about 2 s after its start, can still accuse a keeper.

**Tests.** `TestAHostThatHasSleptAccusesNoKeeper`, `TestOneFaultyKeepersClockIsLeftAfterATruthfulStart`.
