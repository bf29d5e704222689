# The tournament's full results

[Security](../docs/security.md) has the summary. This page has the set-up and every run, under rules 5. [Fees and bonds](economics.md) says why there is a tournament.

## Measured on the ledger

This test checks those odds against the real rules. An attacker pads every claim, and votes from the outputs that it opened. Keepers wait until it has done all that it can. Each pair of counts is from two runs. In the first, the attacker holds back every honest ballot. In the second, it reads them and lets only the valid votes through.

    go test ./internal/lab/tournament -full -v -timeout 2h -run PaddedClaims

| attacker | padding | claims in each run | one committee: accepted | the odds give | with a second: accepted | the odds give | with no attacker |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 49.9% | 1% | 100,000 | 31,372 and 31,309 | 31,368 | 31,973 and 31,938 | 31,951 | 27,981 |
| 49.9% | 5% | 400,000 | 1,501 and 1,555 | 1,443 | 1,590 and 1,585 | 1,596 | 776 |
| 49.9% | 10% | 1,000,000 | 19 and 14 | 20.1 | 29 and 26 | 25.1 | 5.0 |
| 55% | 5% | 100,000 | 544 and 604 | 552 | 948 and 944 | 956 | 194 |
| 71% | 10% | 100,000 | 496 and 459 | 483 | 54,628 and 55,043 | 54,707 | 0.5 |

Other tests give the attacker 86, 110 or all 128 slots of a committee, with or without all 512 of a second. No claim without work is accepted, and no true one fails. As a control, the same fake passes if keepers skip their two samples.

## The tournament

The tournament is a simulation that asks whether any way of cheating pays. A *cartel*, which is a group of hosts that act together, plays 59 strategies against honest hosts. It runs the keepers' real rules, at the default settings.

    go test ./internal/lab/tournament -full -v -timeout 2h

The run is seeded and its time is simulated, so the figures are the same on any machine. It takes about three core-hours.

| part | in the tournament |
| --- | --- |
| draws, samples, tags, cover, rulings, clocks, tables and money | the ledger's own |
| scores | a mean of a million and at least 150,000, with a log-normal tail, varying by 2% between epochs |
| work | Only sampled units are computed, at cost 1. A sample that falls on padding opens a wrong output. |
| signatures and Merkle proofs | left out: commands go straight into the log |
| challenge and seed | a hash in place of the threshold signature |
| keepers | They have 35 cores at 1.44 ms a sample. They call no second committee, or, where a row says so, all that they can. |
| speed | Honest validators check as fast as they score. Messages and the cartel's checks take no time. |
| honest hosts | A fifth of their machines change owner, and so key, every 8 epochs. |

### Earnings

40 machines play 100 epochs. Earnings are rewards less fees and burnt bonds. The table gives them as a percentage of what the same side earns when the cartel is honest.

The first three columns are the cartel's earnings when it starts with 33%, 45% or 49.9% of the weight. The last two are for 49.9%. Even an honest cartel of that size peaks at 52.1% of the weight, because other hosts' new keys take time to gain theirs.

**No honest host lost a bond, and no claim overstated by 10% or more was paid.** No cheat earns more than honest play, and every lazy, copying or abstaining one earns less.

| word in the table | meaning |
| --- | --- |
| backed | The cartel votes for its own claims, from the outputs that they open. |
| lucky | The samples missed the padding, or hit it only where the cartel's own slots cover them. |
| dust | real work, split into many claims of the minimum score |
| huge fakes | claims with no work, whose scores are higher than any real machine's |
| lazy | The cartel backs its own claims, and guesses on all others. |
| bait | an outsider's claim with 5% of padding, in every tenth epoch |
| raising with no margin | posting the last score at the very moment of the seal |
| fading keys | keys that have stopped claiming, and still have some weight |
| serving | Keys that have stopped claiming still vote. |
| all kept from | A flood stops all honest hosts from doing that. |

| strategy | 33% | 45% | 49.9% | honest hosts earn | peak weight |
| --- | --- | --- | --- | --- | --- |
| padding 1% | -128.8% | -123.5% | -120.2% | 100% | 18.8% |
| padding 5% | -210.4% | -210.4% | -207.5% | 100% | 6.5% |
| padding 10% | -220.9% | -220.8% | -220.8% | 100% | 0.0% |
| padding 100% | -401.4% | -401.3% | -401.3% | 100% | 0.0% |
| padding 1%, backed | -143.3% | -147.1% | -145.3% | 100% | 12.3% |
| padding 1%, opened late | -119.8% | -127.4% | -122.9% | 100% | 21.1% |
| padding 1%, only the lucky opened | 18.9% | 18.9% | 19.4% | 100% | 48.0% |
| padding 1%, as dust, only the lucky opened | 16.0% | 16.5% | 16.2% | 100% | 46.1% |
| padding 5%, only the lucky opened | -10.5% | -10.5% | -10.3% | 100% | 44.3% |
| padding 1%, only the lucky opened, all others kept from voting | 18.1% | 12.5% | 18.2% | 81.1% | 46.0% |
| fakes, opened and backed | -77.1% | -84.7% | -85.2% | 100% | 17.1% |
| fakes, unopened | 99.30% | 99.34% | 99.34% | 100% | 52.1% |
| huge fakes in every place, unopened | -401,357% | -294,150% | -265,084% | 89.3% | 53.4% |
| all machines under one key | 100.21% | 100.21% | 100.22% | 100% | 52.1% |
| three keys a machine | 99.71% | 99.74% | 99.74% | 100% | 52.1% |
| dust | 97.8% | 97.8% | 97.8% | 100% | 52.1% |
| dust, opened at the midpoint | 97.8% | 97.8% | 97.8% | 100% | 52.1% |
| dust, opened at the midpoint, abstaining | 77.8% | 77.8% | 77.8% | 100% | 52.1% |
| dust, opened at the deadline | 97.8% | 97.8% | 97.8% | 100% | 52.1% |
| dust, opened at the last moment | 97.8% | 97.8% | 97.8% | 100% | 52.1% |
| dust and fakes, opened at the last moment | -1,710% | -1,176% | -1,032% | 100% | 52.1% |
| dust, opened past the midpoint, second committees | 97.8% | 97.8% | 97.8% | 100% | 52.1% |
| raising with no margin | 100.17% | 100.17% | 100.17% | 100% | 52.1% |
| opening at the midpoint | 100% | 100% | 100% | 100% | 52.1% |
| opening at the deadline | 100% | 100% | 100% | 100% | 52.1% |
| opening at the last moment | 100% | 100% | 100% | 100% | 52.1% |
| abstaining | 80.0% | 80.0% | 80.0% | 100% | 52.1% |
| abstaining, second committees | 80.0% | 80.0% | 80.0% | 100% | 52.1% |
| abstaining on all others | 87.0% | 89.0% | 90.0% | 100% | 52.1% |
| abstaining on one in 8 | 98.8% | 98.9% | 99.40% | 100% | 52.1% |
| dust, abstaining on all others | 95.5% | 96.3% | 96.6% | 100% | 52.1% |
| calling all others false | 87.0% | 89.0% | 90.0% | 100% | 52.1% |
| lazy | 87.0% | 89.0% | 90.0% | 100% | 52.1% |
| lazy, second committees | 87.0% | 89.0% | 90.0% | 100% | 52.1% |
| lazy on one in 8 | 98.8% | 98.9% | 99.40% | 100% | 52.1% |
| lazy, with bait | 87.0% | 89.0% | 90.0% | 100% | 52.1% |
| copying tags | 87.1% | 89.0% | 90.0% | 100% | 52.1% |
| copying the record, with bait | 87.0% | 89.0% | 90.0% | 100% | 52.1% |
| sharing its own outputs | 100% | 100% | 100% | 100% | 52.1% |
| voting at the deadline | 100% | 100% | 100% | 100% | 52.1% |
| voting just after the deadline | 87.6% | 80.0% | 80.0% | 100% | 52.1% |
| guessing just after the deadline | 82.7% | 80.0% | 80.0% | 100% | 52.1% |
| two sets of keys, serving | 89.0% | 89.0% | 89.0% | 100% | 52.1% |
| two sets, serving, with goodbyes | 80.2% | 80.2% | 80.2% | 100% | 49.9% |
| two sets, the idle one silent | 89.0% | 89.0% | 89.0% | 100% | 52.1% |
| two sets, abstaining | 80.0% | 80.0% | 80.0% | 100% | 52.1% |
| fresh keys, serving | 80.0% | 80.0% | 80.0% | 100% | 51.7% |
| fresh keys, the fading ones silent | 80.0% | 80.0% | 80.0% | 100% | 51.7% |
| new keys once, the fading ones silent | 98.8% | 98.8% | 98.8% | 100% | 52.1% |
| new keys every 5 epochs, the fading ones silent | 90.3% | 90.3% | 90.3% | 100% | 52.1% |
| working every other epoch | 44.8% | 44.8% | 44.8% | 100% | 49.9% |
| goodbye in every epoch | 80.2% | 80.2% | 80.2% | 100% | 0.0% |
| goodbye and back, every 5 epochs | 87.3% | 87.3% | 87.3% | 100% | 50.2% |
| all kept from claiming, once | 100% | 100% | 100% | 98.8% | 55.7% |
| all kept from claiming, for 4 epochs | 100% | 100% | 100% | 95.4% | 71.1% |
| all kept from claiming, always | 100% | 100% | 100% | 3.0% | 100.0% |
| all kept from raising, once | 100% | 100% | 100% | 99.17% | 53.9% |
| all kept from opening, once | 100% | 100% | 100% | 98.7% | 55.7% |
| all kept from voting, once | 100% | 100% | 100% | 99.80% | 52.1% |

Two honest choices earn a little more than `assay host` does. One key for many machines saves their fees and evens out their speeds. Raising with no margin adds a second of work.

The tournament also searches for strategies. It plays all 11,000 repeating patterns of three or four moves that use two sets of keys, goodbyes and idle epochs, with and without a change of puzzle. Each that differs from honest play earns less.

### Floods

A *flood* here is any attack on the network that keeps honest hosts' posts from reaching the keepers. It costs those hosts the epochs that they miss, and raises the cartel's share of the weight. It earns the cartel nothing. **No single flood lifts 49.9% above 56%, or 1% above 2%.**

The table has the highest share that any of 12 kinds of flood reaches, among 400 machines of steady speed. The floods keep all or some hosts from claiming, raising or opening, while the cartel changes keys, idles or claims next to nothing. A host that is kept from raising has its first claim, which is 30% of its score.

| the flood comes | from 1% | from 49.9% |
| --- | --- | --- |
| in an ordinary epoch, at a change of cost, or during or after outages | 1.25% | 55.5% |
| in epoch 1, with true weights or ones that are 1,000 times too small or too large, or with outages | 1.26% | 55.5% |
| at a change of puzzle | 1.26% | 55.5% |
| in the epoch after either | 1.25% | 55.5% |

Absence counts like a flood. With 30% of the weight absent in the epoch before, one flood takes 49.8% to 58.4%, or to 59.0% if that was epoch 1 or a change of puzzle. Such an epoch sets the scale of the weights, so begin it with most hosts running. With over five twelfths of the weight absent, a cartel with nearly half can shrink the table by token claims, and the next epoch's work then makes most of it. By holding its own keys back it can make the table up to 4.8 times too large, which slows the fading of all weights.

To the keepers, hosts that a lasting flood shuts out look as if they had left. So their weight falls by a fifth in each epoch. Two [alerts](../docs/monitoring.md#alerts) watch for that:

- `AssayWeightUnbacked` fires when over 5% of the weight has no accepted work behind it.
- `AssayWorkFell` fires when all hosts' pace together is 10% under its peak of the last week. A flood that grows more slowly than those below may raise only this one.

In the next table, the flood grows until it keeps every honest host out, and then ends.

| further honest work shut out in each epoch | flooded epochs | epochs until each alert fires | cartel's share at the first alert | at the end of the flood | 25 epochs later |
| --- | --- | --- | --- | --- | --- |
| 19% | 6 | after 1 and 2 | 50.9% | 68.9% | 50.0% |
| 5% | 21 | after 2 and 4 | 50.6% | 86.3% | 50.0% |
| 1.25% | 81 | after 8 and 16 | 51.4% | 96.1% | 50.0% |

### Outages

Outages lengthen the work phase, but pay is by pace, so that time earns a key nothing. The gain of 0.17% below is from the last second before the seal, which hosts do not claim, and which does not count against a claim in added time.

| outages of a quarter of the work phase | 1 | 3 | 4 | 8 | 29 |
| --- | --- | --- | --- | --- | --- |
| pay an hour, against a calm network | 100.17% | 100.00% | 98.4% | 74.1% | 32.3% |

Late openings and late votes lengthen no window, and nor does any one keeper.
