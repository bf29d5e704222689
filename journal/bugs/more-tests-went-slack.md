# More tests had become less strict under version 4

**Found by** a model's comparison of the tests with those of the last release.

**Cause.** Each followed a change of the rules by dropping a check, or by taking the record's word for the new field.

| what was lost | now |
| --- | --- |
| `TestACheckEndsAtASampleThatFailed`, deleted with its behaviour | Such a claim must now be checked whole. `TestACheckThatMeetsAFailedSampleIsSetAsideAndThenFinished` wants it put behind the others, and every vote valid. |
| the owners' property test only bounded earnings by holdings | It also works them out from the lines: exactly, unless a loss may have met the floor of 0. |
| no test of the refusal of a forgotten ID before a recall | `TestAnIDThatRules3ForgotIsRefusedBeforeTheRecall`, through `Transfer` and a mock keeper |
| the second verifier saw no breach of the two rules on rosters | Invented logs must have a roster that a join has overtaken, one in which keepers move, and one of other keepers. |
| real networks ran a light module in place of the example | `verifier/test/matmul.test.ts` runs the example with the former hosts and cheats. It lets keepers decide what votes have no time for, so that it times no machine. |
| the test network's checker took `unused_overtime_ms` and `FAILED_UNIT` on trust | It holds them against the claim's stamp in the export, and the outputs that the host sent. The upgrade tests work the pace out from the log. |

A second comparison, of the later fixes, found three cases that had been dropped or moved.

| what was lost | now |
| --- | --- |
| the backup of a keeper that joined, with the network's first file | `TestTheFirstFileOfANetworkThatGrewConfirmsNoBackup` is back, beside the cases of the first keeper. |
| a debit that leaves a host only its safe and closing posts | `TestHostRaisesToWhatADebitNearTheSealLeaves` debits on either side of the reserve post, and wants 99% of what is covered, where it wanted 95%. |
| a sheet with keys under `host`, a split amount and no `epoch` | It is a case again, and must be refused. |

**A wrong guess.** The first form of the validator's test failed once in 30 runs: with equal weights, that validator sometimes met no failed sample.

**Cost.** One more network of about 40 s in the verifier's tests. Two tests stay less strict than they were, since a sample now takes two engines:

- The network of `docs/benchmarks.md` runs at cost 1 with a validation window of 20 s. It had cost 18 and 6 s.
- `matmul.test.ts` has a window of 24 s, where `modules.test.ts` has 6 s. It counts an upheld claim as a passed one, and a rejected one as a failed one, so it does not show that votes decide them. `modules.test.ts` shows that votes pass claims, on a light module.
