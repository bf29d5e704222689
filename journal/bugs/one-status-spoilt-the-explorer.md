# One false status spoilt an explorer until it restarted

**Found by** a model tester, whose mock of one keeper of five said once that the open epoch was 1,000,000.

**How it showed.** Beside a full quorum, the epochs and the books were not found, and the ranking led to epoch 999,999.

**Cause.** The explorer kept the highest epoch of any answer, and a status is one keeper's word.

**Fix.** The open epoch that two keepers confirm decides, downwards too. A status counts only while there is no such answer. It costs nothing.

**Test.** `TestOneFalseStatusSpoilsNoPageBesideAQuorum` fails without the fix.
