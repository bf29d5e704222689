# The testers of version 5

All were models that had written none of it. Each showed its finds on real processes, repeated them, and ran a control.

## The first two

| find | what became of it |
| --- | --- |
| A refounding from survivors dropped the last confirmed debit, as the commit index reaches the disk only with the next entry. | Fixed, and tested again by its finder. |
| That fix let a refused order be carried out, if a cut-off leader was the only survivor. | Refusals now wait for the backup too. It remains possible with no streamed backup. |
| A keeper that was paused with the backup's lock stopped all copies of epochs. | Fixed. |
| A stale copy of a backup revived a revoked payments key. | No payments key now passes to a new network. |
| Hosts of version 4 refused a new network file. | Fixed. |
| After `--at-once` or an upgrade, a long outage did not restart the work, and capped hosts got a quarter of their pay. | Fixed. |
| An outage that hid the challenge cut hosts' pace by half. | Fixed. |
| A faulty leader censored claims for good, or held all posts for 20 s. | [Fixed](bugs/a-censor-passed-heartbeats.md). The second is deposed after about 170 s. With a short work phase, a lone victim can still lose an epoch. |
| A sound keeper copied a forged archive. It served a false verdict, or halted. | Fixed. |
| One batch that repeated an opening made an epoch too large to export. | A batch now has at most 512 openings. |
| One keeper's false time and revision wedged its hosts. | Fixed. They are still blind for 30 s. |
| An unmounted volume began a hidden second backup, for which payments waited. | Fixed. |

The second tester played its own five again after the fixes, and they passed.

**What held.** The first played 122 epochs with 283 faults, 16 cycles of upgrade, payout and refounding, and 6 chained disasters. It adapted an existing checker, and in three runs half of its hosts never started.
The second played 100 epochs with 31,207 look-ups and 1,845 credits, fast hosts through 271 faults, full and read-only backups, and 24 epochs of fuzzed batches. No verdict, credit or honest bond was lost in those.

**Unexplained.** Two hosts once missed a work phase of 4 s at the start of a partition.

**Not tried.** Real overload, slow links, a hung backup volume, a leader that signs two histories, `--founded-from`, and the one-engine checks of modules, which came later.

**What it taught.** Six of the second tester's seven reports needed one faulty keeper, and each got past a guard whose own test had a cruder fault.

## The third and fourth

The third began at 53d22ca3, on checks of modules, the hedge and backups. The fourth followed the changes as they landed, up to 2b17c4e7.

| find | what became of it |
| --- | --- |
| A right runner with uneven latency got 54 to 60% of its pay, where 6be6c20 paid in full. Its trial went by its best time. | [Fixed](engines-that-fail.md). The fourth tester played it again. |
| A runner that turned slow after its trial kept the votes, which cost 15%. | Fixed, and played again. |
| With 4,000 keys, two dark keepers and a stall of 5 s before the seal, 4 of 24 hosts lost 25%. A crowd waited 5 s and then 15 s for dials. | [Fixed](hedge-by-facts.md), and played again with the default phases. |
| Two followers that returned made up an outage of 10 to 14 s. | [Fixed](overtime.md), and played again. |
| A debit that was credited back made all hosts accuse a sound keeper and give up their hedge. A dark site then cost some 25%. | Fixed, and played again. The code was minutes old. |
| A seed that took 5 s to commit made all hosts accuse sound keepers. They took a stamp for the time of the commit. | Fixed, and played again. |
| Keepers returned from an outage, made the challenge and failed again. Hosts that had not redialled lost 35%, as the challenge counted as told. | [Fixed](overtime.md), and played again once. The rule was an hour old. |
| On links of 2 Mbit/s between keepers, 0 to 52 of 100 openings landed, where 6be6c20 lands 59 to 97. Proofs go to every peer, time out and are sent again. | See the README's known issues, or the index if it is no longer there. |

**What held.** The third checked 4,534 look-ups, 938 credits, 24 payouts and 25 audits through 76 faults and 7 refoundings, with a module, runners and a hanging backup volume.
The fourth checked about 200,000 votes, 18,000 look-ups and 775 orders through 58 faults, direct and through relays. It planted no bug to test its checker. No verdict, confirmed order or honest bond was lost.

**Unexplained.** In the third tester's run hosts lost duties' pay in several epochs. It suspects engines' trials on crowded cores with windows of 12 s, and did not prove that.

**Not tried.** Delay on links, full queues, wrong clocks, lying keepers, changes of keepers, upgrades, real crowds, `--founded-from`, and new modules on the assembly interpreter.

**What it taught.** Five of the eight finds cost pay, and each of those came from a guess: a best time for a mean, a tick for "hosts have heard", a balance for "never falls and rises". Three were in code under two hours old, which its authors' tests had passed.

## A market's features

Two more model testers tried keys, payouts, fleets and the feed, and then classes, pools, leases, buckets and rolling upgrades. They made 16 finds. Seven were in a refounding, which then copied the books field by field. It now makes them as a settlement does.

| find | what became of it |
| --- | --- |
| An address of digits made `debit` refuse the file of `payouts due`, so one host stopped all payouts | mended; its script passes |
| A closed account was dropped once empty, and the stolen key then set a new address | closed accounts are kept; its script passes |
| Redoing a payout that a backup lacked paid a deposit twice, or paid nobody | orders have `already_paid`; its script passes |
| After a refounding the auditor forgot a false deposit, which was cashed with no alert | mended; its script passes |
| A thief's hold of a year outlived the recovery | waits are cut to the delay in force; its script passes |
| A recovered owner could not make a token, as two flags clashed | mended; its script passes |
| The books wrapped at 2^64 | totals have 128 bits; only its test was run |
| A refounding took two periods off every wait | mended; its script passes |
| A class that had just been retired blocked a refounding | mended; its script passes |
| A refounding raised a pool's rate fivefold | mended; its script passes |
| A host that stakes earnings sank to 37% of its pay after a lease | 99.6% now |
| A wholly leased class came back at 85% after a change of cost | mended, and [later](leases.md) for a change of puzzle too |
| Two outages cost a host with hooks 27% | full pay now |
| `init --survivor` asked for a flag that it lacked | mended and played once; it has no test |
| With all weight faded, `params` locked out leased hosts, and a refounding needed a flag | both mended, with tests |
| `class set --trial` wiped weights without `--force` | mended, with a test |

Their own checkers found nothing wrong in the clients' record: 73 epochs with 46 faults, 3,129 credits and 360 payments at `47821a2e`, and 46 epochs with classes, surprise and a failing bucket at `ed7f1fc5`.
Both were before the fixes, on small networks. Neither tried lying keepers or power loss.
In one rerun a tester's frozen keepers vanished with no log line. It suspected its own harness, and did not show that.

After the fixes, on 32 idle cores, `assay soak --runs 8` passed. With `--market --customers --grants --bucket`, a first try was stopped at 170 s with three schedules passed, and a second at 360 s with seven.
Seed 5 then passed alone in about 220 s. Its seven epochs begin at random times, but we did not show that this, and no stall, is why it took longer before.
On four busy cores, over a dozen schedules lost honest claims, with and without the new features. Those that were played again alone passed. [A later look](overload.md#later-version-5s-soak-on-four-busy-cores) found starved hosts, and a wait for open files.

## The whole set of cases at 5dc889c4

Six at a time, on 32 cores at a load of 40 to 175: **162 of 167 passed on the first run**, and 26 of 26 older reproductions. `overload_collapse` was not played.
Two of the five are `false_brief` and `forged_keys`, which are [replaced](replaced-cases.md).

**`slow_follower_stalls_the_log` and `deaf_follower_pins_the_log` now fail every time.** To choose who takes an order, each gives `assay credit` a network file in which only one keeper has its true address.
Since 0903ef08 a credit takes two keepers' word. So the command looks for a second one for 10 s, and exits with 3. The first case times that wait, and the second stops at the exit code.
We played both scripts unchanged, with today's keepers and hosts, and another program for `credit` alone. Each passed on its first run:

| `credit` from | a small order at the leader, at most (the limit is 0.75 s as a rule) | the leader's log, and the sound follower's (the limit is 64 MiB more) |
| --- | --- | --- |
| 5dc889c4, with `secondOpinion` set to 1 | 0.1 s | 38 and 37 MiB |
| 6be6c20 | 0.1 s | 36 and 35 MiB |

`TestAFollowersSlowCopiesDoNotHoldUpTheLog` counts in place of the first. It has the same delay of 1.5 s, and allows no order over 0.5 s.
`TestADeafFollowerDoesNotKeepTheLeaderFromDiscardingItsLog` counts in place of the second, and lets the leader keep no entry for that follower. Both run in virtual time, with no real files or links.

**What `k20_half_silent` would take.** Three keepers share one core with twelve busy loops, and must run about 2,900 samples in 10 s. At 10.4 ns a hash in full AVX-512 lanes, those take 2.0 s.
Three shares in fifteen are also 2.0 s, so the case sits at the floor. Since keepers have several threads they got a third of the core, or 3.3 s, and they used 5.3 s.
Before the seal, with no samples to run, they used 0.14 of a core, which comes to 2.3 s of that. Such short phases have a heartbeat every 50 ms near a deadline, and the case starts `assay status` several times a second. We did not profile those, or the last 1.0 s.
So all work but the hashes must fall from 3.3 s to 1.3 s, or the keepers need about twice the processor time. It was late by 13.4, 6.2 and 11.2 s at different loads, and 6be6c20 by 2.9 s in one run on a quieter machine.

On four busy cores, over a dozen schedules lost honest claims, with and without the new features. Those that were played again alone passed.

## After those fixes

A seventh model tester took `5dc889c4`, and made five finds. None lost confirmed data or an honest bond.

| find | what became of it |
| --- | --- |
| Under surprise, a hold made hosts accuse and shun a sound keeper | A hold now revises the epoch, and the ledger's tests hold every entry to that rule. Its script passes. |
| A host that came back from a lease as the puzzle changed lost up to 3.1% an epoch | mended; its script passes |
| [A wait for the bucket was charged as CPU](bugs/a-wait-was-charged-as-cpu.md) | mended; its script passes |
| If every host was leased until all weight had faded, they came back at up to 0.9% less | mended |
| After `host withdraw all`, a host still staked the minimum score | It tried the least, so that a refusal would name what is missing, but keepers do not refuse that. Mended, with a test. |

Its checker compared about 3,400 look-ups, 518 credits and 197 payments with statements, the feed and the books, over 79 epochs and 80 faults.
Meanwhile it replaced 28 keepers, recovered the operator's key, rolled an upgrade and refounded three times. Only the first find showed. Each run had seven hosts, and it planted no bug to test the checker.

Two leads from one run were not followed. While the store hung, `verdict` for the newest epoch took over 5 s: by reading, a proof needs the last 511 facts, so that takes a tiny network with a low `--keep-epochs`. And exports of moved epochs held up that of a recent one.

## The last tester, and the last checks

An eighth model tester made one find, in code that was under an hour old: a follower that kept saying that it was busy with proofs [froze the epoch](thin-links.md). It is mended, and five variants of its script pass.

Its checker plays three networks of about 300 hosts under faults: direct, through relays, and with a planted faulty keeper. It caught all five planted bugs. It held on its first run at each of `35c06b27`, `a69ce80e` and `f96300c8`. The first judged 474,000 votes, 21,000 receipts and 407 orders, through 52 faults. Its limits on pay are coarse: on four shared cores, honest hosts were paid for 97 to 99% of their work.
It did not try power loss, modules, classes, backups or upgrades. In 3 of 14 calm runs through relays, many hosts lost up to 3%. The swarm had posted late in the two that it examined, probably for lack of cores.

These are first runs at `a69ce80e`, side by side on 32 cores:

| check | result |
| --- | --- |
| the finders' cases | 161 of 167. Four are [replaced](replaced-cases.md), and `k20_half_silent` was 4.9 s late. The sixth was [a new bug](bugs/orders-on-one-keepers-word.md); its fix is the only later change of the product. |
| controls of bugs 59 to 79 | 19 of 19 |
| the older reproductions | 26 of 27. In `overload_collapse`, 17,852 of 60,000 hosts opened, where it wants 54,000. |
| the soak's seeds 1 to 100 | all passed |
| 120,000 random modules against Node, and the finders' generator | no difference |
| an upgrade from `6be6c20` in each of six phases | all passed |
| `go test ./...` on two cores | passed in 20 minutes; `internal/keeper` took 453 s of its 600 |
