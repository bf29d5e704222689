# A removed keeper that crashed could keep its old share

**Found by** reading, in a model's independent test of power cuts.

**How it showed.** In the test, a keeper started with `share-1.key.old` in its folder, as a crash inside `destroy` leaves it. The share stayed whole. Only the next roster that the keeper took up would have finished the job, and a removed keeper may never hear of one.

**Cause.** Files were renamed and overwritten one at a time, and only `Retire` looked for renamed ones.

**Fix.** `Retire` renames all obsolete files before it overwrites any, and every start destroys what has been renamed. A second name of a file in force is still only unlinked.

**Test.** `TestAStartDestroysAShareThatACrashLeftCondemned` fails without the fix.

**What is left.** A keeper that goes down before its renames are durable, or is never started again, can keep its share, as one that is removed while down does.

**Cost.** One listing of the key folder at each start.
