# A fake with some zeros that opened at the last moment paid only the base fee

**Found by** a model's independent test of the core, in [the fix for slow failures](slow-failures-hold-an-epoch.md).

**How it showed.** Under a sound module, a claim with no work and a quarter of zeros was opened under 80 ms before the time of abandonment. It paid 1,000, where unopened it pays 200,000.

**Cause.** The rules give up a claim with a failed sample at that time, and any opened claim paid the base fee. The claimant chooses both the zeros and the moment.

**Fix.** If such a claim was opened after the midpoint, it pays the unopened fee. So opening late gains nothing over not opening, and risks the bond.

**Test.** `TestAClaimWithZerosThatOpensTooLateToBeCheckedPaysAsIfItHadNot`.

**Cost.** An honest claim with a failed sample pays the larger fee too, if it opens after the midpoint and is not checked in time.
