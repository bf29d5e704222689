# A new reader's trial of the manual, and a check of its cuts

**Result.** A model that had read nothing else got from the README to a paid host on a module of its own, at the first try and with no command refused. The cut from 72,800 words to 60,000 had lost eight limits that still hold, and they are back.

Words are counted by `cat docs/*.md | wc -w`, which includes code and the bars of tables.

## The trial

The reader was a model, so this does not show how a person would fare. It had the README at `17ebeac`, the pages that it links, and `--help`. It read four pages: the overview, deployment, benchmarks and hosts.

It wrote a module in C, founded five keepers by invitation with no hosts, joined as a stranger by the explorer's URL, and was credited with a limited key. After two epochs, a payout took 431,994 to its signed address. That took 106 s by the machine's clock, of which 70 were a wait for epochs of 24 s.

| where it stumbled or guessed | what became of it |
| --- | --- |
| No one page goes from a module to a payout. The benchmark's page ends at a reward, and the guide has a built-in puzzle and goes on through every routine task. | Each now says where to join the other, and the guide says where a first payout ends. |
| The check's advice is for a work phase of 10 minutes. Only `--help` named `--work`. | The page names it. |
| The host's page said that the URL must be HTTPS, while the guide uses HTTP. | That holds except on loopback, and the page says so. |
| The host's first three commands left out `assay host address`, without which nothing is paid. `assay host join` did say it. | It is the third of four. |
| The page shows `outcome=passed`. A new network gives `undecided` and `upheld`, which looks like a fault, and was explained only under classes. | The host's page says it. |
| The log and `assay results` give `earned` beside a lower `reward`, and none of the four pages said which is paid. | The host's page does. |
| `assay host address` says "5s or more after the last", with no noun. In `assay results`, "(not settled)" puts the columns out of line. `assay puzzle check` advises keepers of 8 cores for hosts with 2 in all. | These are the program's, and were reported. |

## The limits

Each sentence of the README and of seven pages at `6be6c20` that no longer stands word for word was read beside today's docs. The pages were security, faults, limits, operations, hosts, benchmarks and relays. The others were not compared. Most such sentences were reworded, had moved to the journal, or were ended by version 5. These were lost:

| limit | shown to hold by | now in |
| --- | --- | --- |
| A claim with no place is refunded, and earns nothing. | the protocol, which alone still said it | hosts |
| A host whose compiler gets its own sample wrong loses the claim. | `checkOwn` in `internal/host` | benchmarks |
| A host runs no more copies of a runner than it has cores. | `internal/host/session.go` | benchmarks |
| Some split numbers and subtotals pass an import unseen. | [bug 62](bugs/62-control-totals.md) | operations |
| Lost orders that are repeated in another order can pay earnings twice. | A plain debit takes earnings first, and [a network with no backup](backup-before-money.md) still pays. | operations |
| A leaked key signs again if its replacement was lost. | the same page | operations |
| A refounded network serves no old epoch. | It counts epochs from 1. | operations |
| A backup's archive cannot be pruned. | [stored checkpoints](stored-checkpoints.md) | operations |

Those were checked by reading, and none was played. One limit was in no page of the docs: three keepers of five [run 1.4 times the samples](target-on-one-machine.md#what-binds), so they settle 43% as many claims.

## The changelog

Its steps were followed from `6be6c20` to `499e60e`, with three keepers, two old hosts and one new. One of each was looked up, and had full pay in all six epochs. The deployment guide of `6be6c20` also ran to its end with the new program.

The two programs' commands, flags and defaults were compared, and so were their schemas, documented metrics, and public Go functions. That found no break that was not listed. The steps lacked the backup and `assay backups close`, and came before the rows that change them.

## The figures

Those of earlier versions [moved here](figures-of-versions-3-and-4.md). Two sums had been made with the old interpreter's speed: a module's average sample takes 1.1 units, not 1.4, and a host's checks 1.4 s, not 2.

`bench/timing` had been broken since [a debit that may undo a credit](bugs/65-safe-orders.md) needs a flag, and a long list of keyless hosts [a total](bugs/62-control-totals.md). No test runs it.
