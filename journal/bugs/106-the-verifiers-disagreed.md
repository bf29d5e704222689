# The verifiers failed honest epochs, and passed a damaged one

Model testers found the first three on real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| With far keepers and an early stall, the second verifier failed an epoch that the audit passed. | It measured the outage from the challenge's stamp, and keepers from `work_at`. The protocol page had a third rule. | Records follow the keepers, so the verifier and the page now do. | `TestBothVerifiersPassEpochsWithFarKeepersAndOutages` |
| An export that was joined as `docs/api.md` said failed the audit. | The page left `classes` out of the parts' lists. | It names them. | none; the tester's script reads the page |
| Both passed an export whose first item had a damaged list of keepers. | Nothing compared it with the roster. | Both do, from version 2. | `TestEachPlantedChangeIsNamed`, `TestTheSecondVerifierRefusesADamagedListOfKeepers` |

Reading for the first find showed a fourth. The second verifier lacked the rule of version 6 that an outage well before the seal adds no time, so it would have failed every such epoch. Its invented networks did not show that. The new test plays 44 epochs on the real ledger, with outages on each side of each bound, under rules 5 and 6.

Its own tests then showed two more under rules 6. It took the repeat of an enrolment for a refusal, and it took a batch of version 6 before those rules were active.
The new random logs also reached a disagreement that version 5 has: for a leased host with a spoilt claim, the verifier and the page added excused weight, and keepers did not. They now follow the keepers.
