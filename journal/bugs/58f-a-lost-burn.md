# A burn that a backup lacked could not be made good

Nobody makes good by hand any more: a refounding now [replays the log](../backup-before-money.md).

**Found by** reading, in a model's independent test of the operator's tools.

**How it showed.** After a refounding, the manual says to debit the burns of the lost epochs. A host that backed a false claim loses the bond behind its weight too. The new network locks that bond again, so no debit can reach it. Every offender also got its weight back.

**Cause.** No order ends a weight or frees a bond, and the genesis took both from the backup as they were.

**Fix.** `assay init --from-backup --offender HOST` founds the network with that host's weight at 0, which leaves all its funds free for the debit. An order for it would have been a change of the rules, and a new power for the operator's key.

**Test.** `TestAnOffendersBondIsFreeToBeDebitedInANewNetwork`.

**What is left.** The operator must know the offenders when it founds the network.

**Cost.** One more flag.
