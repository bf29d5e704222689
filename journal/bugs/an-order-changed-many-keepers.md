# An order could change several keepers at once

**Found by** a model that read the fix for [the group key](37-group-key-off-the-record.md).

**How it showed.** Only in tests of the ledger: it carried out a roster with two new keepers, with two fewer, or with other keys for a keeper that stays. The first newcomer's join then put the roster in force with the second absent, which is [the state that costs a fault](24-a-change-cost-a-fault.md).

**Cause.** The limit of one keeper at a time was checked when shares were dealt, and not when the roster was ordered. A program with the operator's key could skip the dealing. And an honest change that was dealt while another waited was compared with a roster that a join could replace before the order.

**Fix.** Under rules 4 the ledger makes the same check, against the roster in force at that entry.

**Set aside.** A check before logging needs no rule, but misses the race with a join.

**Tests.** `TestAnOrderedRosterChangesOneKeeperAtATime` and `TestAChangeIsRefusedIfAJoinHasMadeItOneOfTwoKeepers`. The simulation and the ledger's random tests made changes of any size, and now reach the same rosters step by step.

That showed a fault of the simulated operator, in schedule 599. It switched a leaving keeper off as soon as the leader had applied the removal. The leader's disk was then lost, and the two others still counted four voters. It now waits for every member, as `assay status --wait` does.

**Cost.** A change of the rules. The ledger still cannot tell whether a roster's shares were dealt, so the operator's key can stop the seeds, as it can hold the network.
