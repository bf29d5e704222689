# Two hung keepers left a look-up to one keeper's word

**Found by** two model testers, at 8b4c0e86.

**How it showed.** With two of five keepers paused, look-ups took a median of 2.6 s in place of 0.4 s. Of 78, three took one keeper's word, and warned that no other could be reached.

**Cause.** The second look-up tried keepers one after another, so two that hung could use up its 3 s.

**Fix.** If the second keeper takes 0.5 s longer than the first, the client asks all at once. One's word stands only if none of them answers in 3 s more.

**Cost.** Five times the look-ups while the second keeper is that slow.

**Test.** `TestKeepersThatHangLeaveNoLookUpToOneKeepersWord` fails without the fix.
