# An owner's orders were counted, but not their size

**Found by** a model tester, at 42241152.

**How it showed.** Ten keys with a balance of 1 left 20 MiB of refused orders in the archive, for nothing. One owner booked 1.5 million lines in an epoch.

**Cause.** Limits counted orders and refusals, and each can name 4,096 machines.

**Fix.** From version 6, an epoch's changes are bounded by the owner's machines. An order about far more machines than the owner has is not logged. [The fleet's growth voids it](91r-one-rule-of-cutoffs.md), so its refusal is final all the same.

**Cost.** An owner can change its whole fleet four times in an epoch. It can still have 16 refusals of the size of its fleet logged for nothing.

**Tests.** `TestAnOwnersChangesAreBoundedByItsMachines`.
