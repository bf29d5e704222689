# Two hung keepers left a look-up to one keeper's word

**Found by** two model testers, at 8b4c0e86.

**How it showed.** With two of five keepers paused, look-ups took a median of 2.6 s in place of 0.4 s. Of 78, three took one keeper's word, and warned that no other could be reached.

**Cause.** The second look-up tried keepers one after another, so two that hung could use up its 3 s.

**Fix.** If the second keeper takes 0.5 s longer than the first, the client asks all at once. One's word stands only if none of them answers in 3 s more.

A first version also waited for twice the first look-up's time. That time includes keepers that hang, so the wait could outlast the patience, and the only keeper's word was lost (`TestTheOnlyKeeperThatAnswersIsBelievedThoughItIsTheLastChoice`). Now that keeper must answer twice.

**Cost.** Five times the look-ups while the second keeper is that slow. With two paused, none of 30 commands warned. Their median was 1.3 s, against 0.3 s with no second look-up.

**Test.** `TestKeepersThatHangLeaveNoLookUpToOneKeepersWord` fails without the fix.

## They still made commands slow

With two of five keepers paused, 24 commands took 0.3 to 9.4 s, with a median of 1.1 s. A new client first asks all keepers for the roster, and so knows which are silent. It then called those all the same, and waited as long as a crowd of hosts must. Its look-ups and orders now begin at a keeper that has answered. The same commands took 0.3 to 0.4 s. A follower still [holds its reads once for 1 s](96a-stale-look-ups.md) when others fall silent.

`TestTwoKeepersThatHangCostALookUpLessThanASecond` took 3 s of virtual time without the fix.
