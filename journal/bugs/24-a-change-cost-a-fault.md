# During a change of keepers, one crash abandoned every honest claim

**Found by** two models' independent tests, of the clients' history and of the keepers' storage. A third, which followed up leads, found the network of one that a second keeper could end.

**How it showed.** After `assay keepers replace` or `add`, and before the new keeper had started, one crash of three (two of five) left the log running and nothing else. A crash before the seed stalled the epoch. One after it had every opening refused, so all honest claims were abandoned and charged, while the keepers said that they were ready. If the second keeper of a network of one never started, no epoch ever began again, and the change could not be undone.

**Cause.** "The keepers" was five lists. The roster, the seed shares, the proofs' holders and the addresses changed at the order. Only Raft's voters waited for the successor. So an absent keeper was counted on, and the leaving one destroyed its share.

**Fix.** Under rules 4 a roster with a new keeper waits in the ledger, and the old one stays in force for everything. The leader fills the newcomer as a learner. Once it has caught up and holds the deals for its share, the newcomer logs a join. That puts the roster in force, and the proofs and voters follow as before, now with every keeper able to do its part. Clients follow the waiting roster at once, as they did, since they need only one keeper that stays.

A later roster replaces a waiting one, which is how a change is undone. It takes a new generation, because clients and the newcomer's certificate have used the old one. A new operator's key cancels a waiting roster: it would otherwise come into force with the old key's successions, and it may be a thief's.

**Set aside.**

| idea | why not |
| --- | --- |
| The command waits for the newcomer, and orders the roster afterwards | The documented steps start the newcomer after the command has ended. |
| Keepers hold a signed order outside the log, and post it when the newcomer is ready | They could disagree on which change is pending, and the order could expire or be void by then. |
| Count proofs on Raft's voters, and keep the old shares | Shares of two generations do not combine, and the ledger takes only the roster's. |
| Stop record time while no proof can be stored | It saves the claims, and is now done for other reasons. But the network would still stop at a fault that it should bear. |

**Tests.** `TestUntilItsNewKeeperStartsAChangeCostsNoFault` with 1, 3 and 5 keepers, `TestAChangeWhoseNewKeeperNeverStartsIsUndone`, and the ledger's `roster_test.go`. In the simulation a quarter of the changes now have newcomers that never start: the record must settle through all its faults without them, and the change is then undone. The planted bug "count on a keeper that never started" is the old rule.

**Cost.** A change of the rules: a checkpoint can have `next_roster`, and there is one more command. A replaced keeper now keeps its share until its successor runs, so one whose keys were stolen should be removed, not replaced. Only one newcomer can be awaited at a time, so two dead keepers are replaced one after the other. A change that was ordered under rules 3 is in force already, and bears fewer faults until its newcomer starts.
