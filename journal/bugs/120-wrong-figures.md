# Bugs 120 and 126: figures that were not true

Model testers found these by using the product as a new market would.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Hosts imported with weights 3, 9 and 27 and no balances were paid nearly alike. The largest went from 69% of the weight to 47%. | Each was funded for the minimum score, and funds limit scores. | `init` refuses such a file, and names both ways out. | `TestInitFundsNoHostsAlikeWhoseWeightsDiffer` |
| `explain` said that no host lost pay, while one was paid 9,280 of 10,000. | A loss with no known cause was skipped. | Every shortfall counts, and a weight under the pace is a cause. | `TestAnEpochCountsWhatAFadedWeightCosts` |
| A frozen host had "earnings 0". | Only the payable part was shown. | Both are. | `TestAFrozenHostsEarningsAreShownThoughNoneCanBePaid` |
| A reward went from 0 to 100,000 with no `--force`. | The guard compares two rewards. | A first reward shows what an epoch would cost, and needs `--force`. | `TestAFirstRewardShowsItsCostAndNeedsForce` |
| The explorer said "All was well" after an outage, and "All is well" while 36% were silent. | It looked only at the counts, after the deadline. | It reports restarts, outages and a slow seed, and a silent third from the midpoint on. | `internal/inspect/explorer/health_test.go` |
| Invalid votes had the words of silence. | A payout only counts the slots that were done. | The census counts invalid votes on sound claims. | `TestTheListOfHostsGivesTheSlotsThatWerePaid` |
| A bucket's secret was cut at `#`. | minio reads the file with ini's defaults. | We read it with the same library, and comments need a space. `credential_process` and SSO, which the manual never offered, are gone with that. | `TestASecretInAFileIsReadWholeAndMayChange` |

## Funding imported hosts

| option | result |
| --- | --- |
| Scale all weights until the lightest reaches the minimum score | Not built. One faded host of weight 1, among weights that are scores, would multiply everyone's funds by 65,536, and funds can be withdrawn. |
| Take a flag for the score of a unit of weight | Not built. It does what multiplying the column does. |
| Let `--force` pass it | Not built. A network in shadow gives that flag for its reward of 0, and would be flattened unwarned. |
| **Refuse** | Chosen. Equal weights still pass, as no share can shift. |

## What `explain` had hidden

We expected the new cause to show only after an absence. In an old test it also showed for 12 hosts that did everything: one short claim had scaled all weights to 987 under a pace of 1,024, which cost each 74. The test had asserted that they lost nothing.

## A leased newcomer and `AssayWorkFell`

A lease excuses a host's weight, which for a newcomer is under its pace. [The earlier page](a-leased-newcomer-and-two-messages.md) wanted a new rule that keeps the pace. None is needed: the fault was in the peak.

| option | result |
| --- | --- |
| Count only work that has weight behind it | Not built. Replacing a tenth of the machines by new keys would then page, though no work is lost. |
| **Compare all work with the peak of the work that has weight** | Chosen. A lease keeps at least that part. |

The cost is that new work is guarded only as its weight grows, by a fifth of the gap each epoch. Noise also lowers the peak a little, since each host counts with the lesser of weight and pace.

## The explorer without a quorum

It asked the keeper that claimed most of the record, and showed its word. It now puts each look-up, and each batch of verdicts, to the other keepers that answer. It shows nothing that one gainsays, unless another agrees.

Leaving it all to the client was not tried: that moves on from a keeper with no quorum even to one that hangs, and does not second facts unless two keepers serve.

**What is left.** A keeper that is behind has no opinion, so what only one keeper has is still its word, as are the open epoch's phase and counts. Only signed statements can end that.

## Not done

- A new class's reward has no guard against a typo, as its units are its own.
- An outage between two epochs leaves nothing in either's record that tells it from a hold.
- `/books` did not plot the time to a verdict, which would take every epoch's facts. Later, an epoch's stored figures got its median and 99th percentile, from rules 7 on, so the plot costs no further read.
