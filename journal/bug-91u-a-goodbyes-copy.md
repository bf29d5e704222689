# A goodbye's copy ended a later allowance

**Found by** a model tester, in [the fix that let a later allowance stand](bug-91r-one-rule-of-cutoffs.md).

**Showed.** A machine left, and its owner funded it again in that epoch. A first try of the goodbye had stalled on a link, and landed then. The settlement took the allowance away.

**Cause.** Rules 6 counted a second goodbye after an allowance. All goodbyes of a key in an epoch have the same bytes, so any copy counted.

**Fix.** A repeat changes nothing, as under rules 5. A date in the goodbye would tell the two apart, but needs new fields in it and in the host's look-up. It was not built.

**Cost.** A machine that leaves, is funded and leaves again in one epoch keeps that allowance until it says goodbye in a later one, or its owner takes it back. Its locked funds come free as before.

**Test.** `TestTheLaterOfAFirstGoodbyeAndAnAllowanceStands` fails without the fix.
