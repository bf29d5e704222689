# The recall took old fees and burns out of later rewards

> **Later:** `assay recall` is gone. Keepers do that work in [the step to version 5](../version-5-step.md#the-recall).

**Found by** a model's independent test of the fixes to orders and money. It came with the recall, which mends bug 17.

**How it showed.** Under rules 1 a host crashed after its claim and lost its bond, and then earned 25,500 in three epochs. `assay recall` gave it 0, and cannot be run twice.

**Cause.** The sum over the statement could go below 0. Earnings never do: a loss that they do not cover comes out of the deposit. The upgrade test added up in the same way, so it agreed.

**Fix.** Each sum is raised to 0 after each settlement or order. It cannot be done line by line, since a fee's line comes before its reward's.

**A bug in the fix.** The case of bug 17 then listed 195 too much for a newcomer. Rules 2 paid its first reward an epoch late, so that epoch's fee seemed to come out of the deposit. Fees that no reward covered are now taken from back pay. Our first try forgot them at the next reward, whose line comes before the back pay's.

**Test.** `TestAFeeOrBurnIsNotTakenFromLaterRewards`, and the upgrade test's own sum. The finder's script passes. **Cost.** None.
