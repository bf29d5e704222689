# A goodbye's copy ended a later allowance

**Found by** a model tester, in [the fix that let a later allowance stand](91r-one-rule-of-cutoffs.md).

**Showed.** A machine left, and its owner funded it again in that epoch. A first try of the goodbye had stalled on a link, and landed then. The settlement took the allowance away.

**Cause.** Rules 6 counted a second goodbye after an allowance. All goodbyes of a key in an epoch have the same bytes, so any copy counted.

**Fix.** A repeat changes nothing, as under rules 5.

Another model tester then left, funded and left again in one epoch. `assay host leave --now` said that the key leaves, and the machine kept 600,000. So a goodbye can now name the entry of the allowance that it ends, which the host's standing gives. No earlier copy has that.

**Cost.** Two fields. After a second goodbye from a program that lacks them, a machine keeps the allowance until it says goodbye in a later epoch, or its owner takes it back.

**Test.** `TestTheLaterOfAFirstGoodbyeAndAnAllowanceStands` fails without the first part, and `TestAMachineThatWasFundedAgainCanLeaveAgainAtOnce` without the second. `TestBothVerifiersLetAGoodbyeEndOnlyTheAllowanceThatItNames`.
