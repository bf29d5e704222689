# Four small bugs in the fixes of hosts

**Found by** two model testers, on real processes at 8d0a9013. None lost funds.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A host that had left in epoch 2 paused its customer's job, staked and claimed in epoch 2 of a refounded network. | The file `begun` had only the epoch's number, and a new network counts from 1. | It has the network's ID too. | `TestWorkOnOneNetworkBindsAHostOnNoOther` |
| With 40 s between work phases, an `--after-work` of 32 s never finished. | The next pause threw the doubled patience away. | Only a success lowers it. | `TestASlowResumeFinishesThoughPausesInterruptItsTries` |
| A machine left, was funded, and left again in one epoch. Without `--now`, its funds came free an epoch later than the command said. | Only `--now` sent the second goodbye. | The command sends it either way. A running host must not, or it would undo an `assay owner fund` that comes before `assay host join`. | `TestAMachineThatWasFundedAgainLeavesWhenTheCommandSays` |
| After `leave --now`, `join` and a restart before the first post, a host earned nothing for its work. | It read `begun` only if its folder said that it leaves, and the goodbye was on the record. | It reads the file either way. | `TestAGoodbyeBeforeTheFirstPostCostsNoPay` |
