# Timing the record through real keepers

`bench/record` starts keepers in three sites, 80 ms apart by round trip, on one machine with 32 cores (AMD EPYC). It posts real claims, and poses as twelve relays for the bursts.
Version 6 (f0e808ab) had five keepers and c9cb2caf six. They ran in turns, three times each. Times are in milliseconds.

This page follows the work in order. [The release](#the-release) has the last figures.

| | goal | floor | version 6 | signed votes |
| --- | --- | --- | --- | --- |
| a post at a far keeper, median of 30 | 130 | 120 | 166 to 167 | **128** |
| the slowest of those | | | 168 to 169 | 129 to 130 |
| the same with the leader's site lost | 180 | 160 | 166 | **167 to 168** |
| the slowest of those | | | 168 | 209 to 210 |
| 100,000 posts in a second, first post to last answer | 1,500 | 1,120 | 1,500 to 1,560 | **1,634 to 1,655** |
| all keepers' processor time for that | | | 23,600 to 24,100 | 28,400 to 29,400 |
| the leader's site freezes in such a burst: a client's longest wait | 1,000 | 740 | 1,268 to 1,355 | **1,159 to 1,260** |
| the same for a relay's post at a keeper that lives | | | 1,379 to 1,644 | 1,402 to 1,430 |
| `scenarios/kestrel.toml` with five keepers, p99 from seal to final | no slower | | 360, 370, 440 | **510, 1,460, 1,470** |

The floors count trips of 40 ms: three, four with a site lost, and six after 500 ms of silence. The two lone posts meet their goals. The burst, the freeze and the scenario do not.

## What the misses show

- **The burst is bound by the one machine.** Six keepers need 28.5 s of 32 cores, which is 0.9 s, and the load takes cores too. A keeper spends 47 µs on a post, as it did on Raft. In a profile of 40,000 posts on a busy machine, signatures were three fifths of that and the engine under a twentieth.
- **That work starts late.** A keeper lets in 1,024 posts more than finished in the last second, so over these links it takes four or five commits to reach its share of 16,700. A larger first flight is the next thing to try. It has not been measured.
- **A freeze leaves a backlog.** Posts pile up for 0.75 s, and their signatures are checked only once they are committed. Checking a batch while it waits in the pool would hide that.
- **The scenario loses a whole second in two runs of three,** for all claims alike. In virtual time it takes 60 ms, so a timer fires only under load. It was [a pause in the reader of facts](short-pages-of-facts.md), and is gone.
- With a site lost, a few posts take one trip more. That has not been traced either.

## A larger first flight

`firstFlight` in `internal/serve/admit` was raised from 1,024 to 8,192, on the idle machine, in turns. The builds were c9c6bb17c and 8bc66b04a, a few unrelated commits apart.

| | goal | 1,024 | 8,192 |
| --- | --- | --- | --- |
| 100,000 posts in a second | 1,500 | 1,919, 1,623, 1,546 | **1,363, 1,301, 1,308** |
| a client's longest wait for a frozen site | 1,000 | 1,243, 1,251, 1,243 | 1,118, 1,040, 1,029 |
| the same for a relay's post | | 1,402, 1,406, 1,403 | 1,027, 1,007, 1,023 |

Lone posts did not change. That meets the burst's goal, and nearly the freeze's, which takes about 830 ms with no load.

**That was not kept.** With it `TestTheEpochAfterAnOverloadLosesNoClaim` had not ended after 45 s. Its 1,400 hosts no longer fill the flight, so a starved keeper refuses none and takes all into its log. That is the true price: eight times the backlog when applying is slow. A flight that grows only while the keeper applies all that is committed would have both.

## A flight that depends on the backlog

The flight's purpose is to bound what waits to be applied. But it counted posts that were only travelling too. So it is now larger while the keeper has applied all that is committed, and 1,024 otherwise. A starved keeper has a backlog from its first commit on, and refuses posts as before.

While a leader is replaced the cores are idle, and afterwards they get the whole backlog at once. So once nothing has been committed for 0.2 s, a keeper checks the signatures in other keepers' waiting batches. The verifier already remembered valid signatures, for the keeper's own posts, so no outcome can depend on it.
Checking every batch as it arrives was not built: among near keepers it is committed within 2 ms, and would be checked twice.

Four runs each, in turns, on the idle machine:

| | before | a flight of 8,192 | and checks ahead |
| --- | --- | --- | --- |
| 100,000 posts in a second | 1,917, 1,561, 1,542, 1,649 | **1,400, 1,303, 1,277, 1,328** | 1,341, 1,290, 1,354, 1,315 |
| a frozen site: a relay's post | 1,503, 1,323, 1,401, 1,400 | 1,009, 1,032, 1,000, 1,011 | **963, 924, 1,069, 920** |
| a client's longest wait | 1,227, 1,298, 1,289, 1,202 | 1,100, 1,006, 983, 1,000 | 1,165, 1,125, 1,187, 1,015 |

The checks gave relays' posts 70 ms, and clients nothing: they did worse, which was not traced. A client of a frozen keeper posts again at another some 0.5 s later. By then 25,000 posts a second have filled a flight of 8,192, so its post misses the new leader's first commit. The flight is therefore 32,768.

In the next four runs other tenants held the machine up for 13 to 47 core-seconds a run, so they compare only with each other:

| | a flight of 32,768 | and checks ahead |
| --- | --- | --- |
| 100,000 posts in a second | 2,177, 1,828, 1,618, 1,689 | 1,881, 1,584, 1,656, 1,446 |
| a frozen site: a relay's post | 1,362, 1,128, 1,202, 1,135 | 1,213, 1,121, 1,100, 1,031 |
| a client's longest wait | 1,328, 1,209, 1,201, 1,191 | 1,215, 1,105, 1,092, 1,016 |

Clients now wait no longer than relays do, and the checks save them 100 to 175 ms. **The floor of 740 ms was too low for this load.** The post that waits longest was sent up to 170 ms before the freeze, and its commit was cut short. With almost no load the longest wait was 790 ms.
Only a shorter silence than 0.5 s would gain much more, and that would have busy machines replace sound leaders.

The price is that a keeper without a leader takes up to 32,768 posts out of its fair queue, within the same 16 MiB. `BenchmarkOverload` at twice the capacity recovered after 30.1 s with the old flight and 30.4 s with 8,192, where 30 is the least. Its worst 5 s had 75% and 70% of the capacity, on a busy machine. Version 5 had 95%. The likely cause is that entries are now larger in a backlog, so that answers come in lumps.

## Why `kestrel` is slower

Only in part known. These runs had shorter phases and eleven cores of a busy machine, in turns, so only their order means much.

| | version 6 | version 7 | the same, with a host's seat from one keeper |
| --- | --- | --- | --- |
| the median claim is opened, s | 0.47, 0.42, 0.42 | 0.72, 0.79, 0.66 | 0.70, 0.61 |
| final, p99, s | 1.51, 1.29, 1.41 | 1.70, 1.89, 1.52 | 1.63, 1.46 |
| keepers' CPU a claim, ms | 1.74, 1.69, 1.72 | 2.00, 1.91, 1.86 | 1.95, 1.85 |
| hosts' CPU, s | 37, 36, 35 | 43, 42, 41 | 37, 37 |

The time goes before the openings. Asking two keepers for the seat explains the hosts' added work, and a part of the delay. In profiles of a whole run, keepers' own signatures rose from 1.0 s to 2.4 s, for votes and bulletins, and pushing those took 0.5 s more. Both grow with the number of blocks, and with no delay between keepers blocks are many and small. Fewer blocks were not tried.

A later profile covered the 5 s from the seal, once for each build, on eight busy cores. It is flat. Keepers took 10.6 s of CPU in version 6 and 9.9 s now, and hosts 5.4 and 6.4 s.

| what is new, or doubled | CPU, ms |
| --- | --- |
| hosts: reading and checking pushed bulletins | 490 |
| hosts: checking the acknowledgements of an opening and a ballot | 230 |
| hosts: asking two keepers for the seat, and comparing | 410 |
| keepers: checking votes, beyond Raft's signatures | 190 |
| keepers: signing bulletins, proving posts, and pushing | 260, 170, 270 |

No item is over 3% of the whole, and each is what lets a host do without one keeper's word. In version 6 the seat came with the news. Now the news comes first, and the seat takes a further round trip of all hosts at once, before any can open. The seat cannot be pushed with the bulletin, which is the same for all. Nothing was changed.

## The release

Three runs each on the idle machine, which was quiet. f0e808ab and 79a12944e ran in turns. CometBFT ran earlier, inside the keepers of e50910a20, and so with the first flight of 1,024.

| | goal | 79a12944e, six keepers | f0e808ab, five | CometBFT, six |
| --- | --- | --- | --- | --- |
| a post at a far keeper, median | 130 | 127, 128, 127 | 166, 166, 166 | 318, 320, 321 |
| the same with a site lost | 180 | 168, 167, 168 | 166, 166, 165 | it needs five of six |
| the slowest of those | | 209, 209, 210 | 167, 167, 166 | |
| 100,000 posts in a second | 1,500 | **1,283, 1,311, 1,329** | 1,609, 1,533, 1,464 | 2,824, 2,922, 2,851 |
| all keepers' processor time for that | | 27,030, 28,740, 28,460 | 26,000, 21,950, 22,110 | 45,400, 48,350, 44,620 |
| a frozen site: a client's longest wait | 1,000 | **940, 924, 962** | 1,319, 1,259, 1,302 | |
| the same for a relay's post | | 973, 931, 963 | 1,440, 1,409, 1,459 | |
| `kestrel` with five keepers and a validation of 8 s, p99 | no slower | **500, 480, 470** | 400, 420, 370 | 851, 961, 1,071 |

The burst and the freeze now meet their goals. The freeze does so by under 80 ms, and missed it beside busy tenants, as above. **`kestrel` still misses, by 0.08 s.** The first working version, 428c9cc, took 3.26, 2.48 and 2.90 s for it, in turns with CometBFT and with e50910a20, which took 0.55, 0.51 and 0.61 s.
`capacity.toml` was not played again since it [was level](short-pages-of-facts.md#what-is-left) at 5aba78d4.

Two more scenarios ran at 87d9293e5, three times each. Other tenants held the machine up for 996, 361 and 29 core-seconds in those rounds. `module-checks.toml` took 9.75, 9.46 and 5.16 s, and keepers ran 72, 73 and 7% of the samples. `bench/flood` passed each time, with a flooded p99 of 2.05, 0.62 and 0.61 s.
