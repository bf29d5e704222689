# `host leave` said "has left" of a machine that had said no goodbye

**Found by** a model's independent test of hosts and clients: 2 of 292 random leaves, and then a case that repeats it.

**How it showed.** An owner's machine with no bond was stopped, and an epoch settled in the command's first second. The command ended, and the machine kept its allowance.

**Cause.** A network's last validator keeps its weight after a goodbye, so the command also takes "an epoch has settled, and nothing is locked" for the end. That is true of any machine with no bond.

**Fix.** That case also needs the allowance to be gone, which a goodbye brings about.

**Test.** `TestLeaveWaitsForTheGoodbyeOfAMachineWithNoBond`.

**Cost.** None.
