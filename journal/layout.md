# The keeper's layout, which of its heuristics stay, and the count of lines

## The problem

At ad5cdd3 the keeper's top package had 3,374 lines. `Keeper` had 65 methods and nine types embedded it, so every handler could reach every field, and nothing showed what one depended on.
Its health could be tested only on a whole cluster, on the wall clock. Modules and statements were about to add more handlers there.

## The split

| option | judgement |
| --- | --- |
| more files in one package | That is what there was. The compiler enforces nothing between files. |
| one package for all handlers, over one interface | Not built. The interface would need most of the keeper's methods, which is the same object under another name. |
| health in the top package, and an interface to it in each part | Not built. Go has no generic methods, so the two generic helpers for reads need a package anyway, and six parts would each repeat the interface. |
| **one package for each job, which lists what it needs** | built |

The top package now has 669 lines, and `Keeper` has 13 methods. The nine parts have 94 to 634 lines each; [the guide](../CONTRIBUTING.md#inside-the-keeper) lists them.
Health and the waits for briefs are now tested in virtual time, with no disk or socket.

**It made the code longer, not shorter:** by 287 lines, where the aim was fewer. The parts' import blocks alone are 323 lines.
We expected to win that back from logic that was written twice. But a search of the whole tree for repeats found little but imports and generated code, and the clean-up below gave back 12 lines.

Ten pairs of the commits before and after the split ran side by side on `direct.toml`. The ratio of keepers' CPU time a host had a median of 0.97 (0.79 to 1.22), and that of the p99 1.04 (0.84 to 1.44).

## Each piece of logic once

| question | where it is answered | what it replaced |
| --- | --- | --- |
| Is this keeper ready? | `health.Monitor` | methods in three files, one of whose loops also paced newcomers |
| Is this epoch held? | `protocol.Held`, `protocol.KeptWaiting` | copies in the explorer, `assay status` and the host |
| Is this claim final, and accepted? | `protocol.FinalFact`, `protocol.ClaimAccepted` | three copies. `serve.IsFinal` asked something else, and is now `CannotChange`. |
| What do all keepers say? | `setup.AskEach` | three loops, in the operator's tools and the keeper |
| Wait, unless cancelled or woken. | `internal/support/wake` | copies in the keeper, the prover, the host and `assay watch` |

`protocol.Known` and `vote.Checker` were already the only ones of their kind. The checkers of promises keep their own versions on purpose.

Two settings that only tests changed are gone: the audit's way to combine shares, and the host's switch for receipts.
Silent and offline hosts need no hook either: the lab hides their seats in the answers to `Watch`. With 60 such hosts of 300, two epochs had 270 and 240 ballots both before and after.

**The host still has hooks for cheats:** `Plan.Work` and `Plan.Vote`, and tests replace its checker. From outside, the lab would need a second validator, or would have to rewrite each claim and ballot on its way out.
By our estimate either is twice the code that it removes, and both change the workload. Lazy hosts would compute the checks that they are meant to skip, or slow ones would no longer run the real host's queue. Neither was built.

## Heuristics, with and without

[`experiments/keeper-heuristics`](../experiments/keeper-heuristics) has the patch that switches each off, the scenarios and the script.
The machine had 32 cores and load averages of 23 to 440, so only large differences mean anything. Each cell is a median, with the range. Every run kept all promises.

### The collector

`headroom` sets the collector's percentage after each collection. The two plain ways are Go's default under the keeper's memory limit, and no percentage at all under a tight limit (`GOGC=off GOMEMLIMIT=900MiB`).

| scenario | collector | keepers' CPU a host, ms | a keeper's peak, MB |
| --- | --- | --- | --- |
| `direct.toml`, 5,000 hosts, 5 runs | **`headroom`** | 1.06 (1.00 to 1.23) | 294 |
| | Go's default | 1.37 (1.11 to 1.56) | 194 |
| | only a limit | 1.20 (0.92 to 1.27) | 495 |
| `relayed.toml`, 20,000 hosts, 4 runs | **`headroom`** | 0.99 (0.94 to 1.14) | 442 |
| | Go's default | 1.01 (0.96 to 1.29) | 330 |
| | only a limit | 1.07 (0.83 to 1.43) | 856 |

It stays. It saves about a fifth of the CPU time after the seal while the heap is small, for 100 MB, and nothing at 20,000 hosts.
A plain limit is no faster, and fills whatever it is given. By default that would be three quarters of the machine.

Preparing the heap before the seal made no difference at 20,000 hosts: 1.02 ms without and 1.08 ms with, in five runs side by side. It could hardly do so there, since the room that it asks for is less than the usual allowance for garbage.
It stays for larger epochs, where [a keeper grew by 450 MB in 1.6 s](keeper-cpu.md#each-step). **Its gain there is still not measured.**

### The rest

| heuristic | with | without | result |
| --- | --- | --- | --- |
| Newcomers wait during a flood. | known hosts' p99 0.63 s (0.40 to 1.07) | 1.88 s (1.05 to 2.35) | stays |
| Posts are queued by class. | as above | 1.12 s (0.96 to 1.58), with no wait either | stays, since the wait needs the classes |
| One thread is spare. | an echo from another process takes 1.1 ms on a busy core | 20 ms | stays |
| A validator that waits for a brief looks ever more rarely. | 14 looks during 2,000 entries | 2,002 | stays |
| A post is previewed again if its key had one applied meanwhile. | a copy stays out of the log | it is logged | stays |
| Claims' progress is worked out once for all who ask. | one pass for all who wait | 0.75 ms a call | stays |
| Relays' feeds share their marks. | at most a tenth of a core | 1.6 ms a message | stays |
| A feed tries the table's next row before it searches. | 16 ms for each relay, at the seal | 40 ms | stays |
| A feed sends at most every 25 ms. | 40 messages a second, of 0.07 ms each | one for each entry | stays; see below |
| Batches are spaced by those under way. | 1.06 ms a host (1.00 to 1.23) | 1.18 ms (0.99 to 1.43) | stays; the gain is within the noise |
| A subscriber is sent facts at most every 5 ms. | 1.06 ms a host (1.00 to 1.23) | 1.12 ms (1.00 to 1.14) | **deleted** |

The first two rows are four runs of `flood.toml`, and the last two are five of `direct.toml`. The costs of a pass or a message are for 100,000 claims, from `BenchmarkPasses`.
The spare thread, the waiters' gaps, the shared progress and the feed's three made no clear difference to a whole run. These scenarios have cheap checks, and are too small for work that grows with claims times waiters.

The gap between facts delayed every verdict by up to 5 ms. It protected nothing: subscribers already take turns at the readers' gate, and one that falls behind gets fuller messages.

With all of these but the spare thread switched off at once, only the tests of newcomers and of batches failed. The classes, the second preview, the waiters' gaps and the shared marks now have tests too. No test would notice the absence of the feed's gap, the next row, the shared progress or the spare thread.

The rules for [a keeper that lags](lagging.md), [the queue](pacing.md#how-much-may-be-under-way) and [the keepers' checks](keeper-checks.md#each-change-by-itself) were measured when they were made, and not again.

## Wrong guesses

- In the first four rounds, feeds with no gap looked better: 0.83 ms a host against 0.99. Run side by side, they took 1.20 ms against 1.08. Runs in turn mostly measured the machine's load.
- The first test of the spare thread showed no gain, because the other process answered before the reader had gone to sleep. A delay of 1 ms showed the 20 ms.

## Lines before and after

`bench/lines` counts Go without generated files. Each package of ad5cdd3 is counted under the folder that it has now.

| folder | code, ad5cdd3 | code, da5a8ef | tests, ad5cdd3 | tests, da5a8ef |
| --- | --- | --- | --- | --- |
| `bench`, `experiments` | 6,643 | 2,598 | 571 | 334 |
| `client` | 2,724 | 2,653 | 1,749 | 1,995 |
| `cmd` | 3,966 | 3,989 | 1,370 | 1,379 |
| `internal/consensus` | 4,460 | 4,478 | 2,807 | 2,847 |
| `internal/host` | 3,508 | 3,497 | 2,543 | 2,541 |
| `internal/keeper` | 6,949 | 7,394 | 4,290 | 4,570 |
| `internal/lab` | 13,291 | 16,294 | 4,596 | 4,685 |
| `internal/ledger` | 7,095 | 7,087 | 3,815 | 3,815 |
| `internal/operator` | 2,374 | 2,347 | 768 | 768 |
| `internal/inspect` | 4,542 | 4,535 | 2,195 | 2,204 |
| `internal/relay` | 1,736 | 1,218 | 979 | 821 |
| `internal/serve` | 2,481 | 2,262 | 790 | 790 |
| `internal/setup` | 1,176 | 1,203 | 460 | 460 |
| `internal/storage` | 4,069 | 4,070 | 1,915 | 1,915 |
| `internal/support` | 981 | 1,102 | 573 | 573 |
| `internal/wire` | 426 | 917 | 0 | 158 |
| the rest | 5,405 | 5,440 | 5,496 | 5,637 |
| **all** | **71,826** | **71,084** | **34,917** | **35,492** |

There are 742 fewer lines of code, where we aimed for 2,000, and 575 more of tests. The fault check moved from `experiments` into the lab.
**The whole fall comes from tools.** Without the first row and the lab, the code grew by 300 lines.

The last pass read the scenario runner, the fault check, the commands, the frozen rules and most of the host, the operator's tools and `internal/inspect`. A script also listed every field that nothing sets or reads, and every function that only tests call.

| change | code | tests |
| --- | --- | --- |
| Six experiments whose question is settled live only in the history, at 6ac1095. | -746 | -237 |
| So do four measuring tools that each served one page here: `logbench`, `replay`, `proof-load` and the model in `archive-size`. Those that the manual cites stay. | -851 | |
| The frozen rules carry out a command at once. They still planned it first, for previews that no keeper makes under them. The 1,500 logs of the release replay alike. | -22 | |
| Three loops in the lab became library calls. | -14 | |
| The lab makes a host silent by hiding its seat, so `Plan.SkipDuties` is gone. | +31 | +12 |

| tried or considered | why not |
| --- | --- |
| A binary search for a duty in the frozen rules, in place of the cursor | Built. It saved 45 lines, but the audit of an epoch of 4,000 hosts took 1.84 s of CPU time in place of 1.74 s (medians of 7, in turns). And none of the 1,500 logs has a vote on no claim, or by a stranger to the committee, so they would not have shown a mistake there. |
| Code shared by the frozen rules and today's | Today's rules [could then not change](frozen-rules.md#the-options). |
| Code shared by the promise checkers, the fault check and the ledger | Their worth is that they share none. |
| One `must` for the tests, in place of some two dozen copies of 7 lines | Every file that calls it would need an import, which gives much of that back. |

## A trial of the guide

A language model that had not seen the code read only `CONTRIBUTING.md`, as of 36af55c, and named the files for three changes. It then made each change roughly, and threw it away. No person has tried this.

| change | files that it named | outcome |
| --- | --- | --- |
| a read call, `GetLargestHost` | the seven in the guide's row | Right. The six of code were enough: it built at once, and a test got an answer through a relay. The row left out the page of refusals and its test. |
| a second committee's vote earns twice the pay | `protocol/money.go`, `ledger/pay.go` and `ledger/settle.go`; the protocol, the vectors and the verifier | Partly wrong. The row for rewards names the first two, and neither changes: they see only totals of slots. The change is two lines of `settle.go`, which only the ballot's path named. Three ledger tests then failed, as they should. |
| a validator waits longer with a partly filled ballot | `host/ballot.go` | Right, but a guess from the ballot's path, since no row covered it. It is one constant. |

The guide did not mention second committees. Nor did it say that two checkers in the lab work out pay for themselves: a search found those, and the tests of `promise` and of the simulation passed with the change. It now has a row or a sentence for each of these gaps. The trial was not repeated with the new text.
