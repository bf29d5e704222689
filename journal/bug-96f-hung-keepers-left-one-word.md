# Two hung keepers left a look-up to one keeper's word

**Found by** two model testers, at 8b4c0e86.

**How it showed.** With two of five keepers paused, look-ups took a median of 2.6 s in place of 0.4 s. Of 78, three took one keeper's word, and warned that no other could be reached.

**Cause.** The second look-up tried keepers one after another, so two that hung could use up its 3 s.

**Fix.** If the second keeper takes 0.5 s longer than the first, the client asks all at once. One's word stands only if none of them answers in 3 s more.

A first version also waited for twice the first look-up's time. That time includes keepers that hang, so the wait could outlast the patience, and the only keeper's word was lost (`TestTheOnlyKeeperThatAnswersIsBelievedThoughItIsTheLastChoice`). Now that keeper must answer twice.

**Cost.** Five times the look-ups while the second keeper is that slow. With two paused, none of 30 commands warned. Their median was 1.3 s, against 0.3 s with no second look-up.

**Test.** `TestKeepersThatHangLeaveNoLookUpToOneKeepersWord` fails without the fix.
