# Bug 20a: too long a period outlasted its correction

**Found by** a model's independent test of money and settings.

**How it showed.** An epoch ran with a period of 50 minutes for 6 s. The operator ordered the old value, and added `--at-once` after the settlement. That exited with 0, and the next epoch stayed due in 49 minutes.

**Cause.** The next epoch's time comes from the last one's period, and `at_once` did nothing when the settings were already the open epoch's.

**Fix.** It also acts on a waiting epoch that is due over one of its own periods after its checkpoint, which no epoch under those settings can be. A repeat still changes nothing.

**Test.** `TestAnOrderAtOnceEndsTheWaitThatALongerPeriodLeftBehind`.

**Cost.** One condition in the rules. A period that was too long by less than the work and validation windows is still waited out, once.
