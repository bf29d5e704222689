# `host leave` with another network's file said that the host had left

**Found by** a model's independent test of a new user's first steps.

**How it showed.** With the rehearsal's network file, the command said at once that the key had left. The real account had 61,000 locked. The host was stopped as advised, and lost the epoch's pay.

**Cause.** A key with no account holds nothing, and so counted as gone.

**Fix.** The command refuses a network in which the key has neither an account nor a statement. A rehearsal may fund the same keys, so a host also notes its network in `network.id`, and the command refuses any other while that host runs. Both checks come before the host is told to leave, unless the keepers take over 3 s.

**Tests.** `TestLeaveRefusesANetworkThatNeverKnewTheKey` and `TestLeaveRefusesAnotherNetworkThanTheRunningHosts`.

**Tried or weighed.** Refusing another network when no host runs would lock out a key whose network was founded again.

**Cost.** One more file in the host's folder. A key that was never funded now gets exit code 2.
