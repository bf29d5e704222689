# `host test` ignored settings that were ordered

**Found by** reading, in a model's test of plain use by the documents.

**How it showed.** After the operator raised the bond, `host test` still said that 61,000 was needed "in every epoch". From the next epoch on it was 1,841,000.

**Cause.** It took the open epoch's settings.

**Fix.** It takes the next epoch's, for the puzzle that it times too.

**Test.** `TestAHostsSelfTestGoesByTheSettingsThatAreOrdered` fails without the fix.

**Cost.** One more call. If a bond is about to fall, the advice can be too low for the open epoch, in which the host then claims what it can cover.
