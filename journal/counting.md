# What every keeper repeats

**Decision.** Readers do all of a vote's hashing ahead of the log, early votes included, and the applying goroutine sets one bit for each vote. There are no shards. A keeper checks no host's signature twice, and keepers' own with a table for each key. A survey only glances at a claim that waits. Nothing hashed, signed or decided has changed.

**The goal of 10 times from 1 core to 16 is missed.** It is 4.1 times, and 6.5 with signatures, after [a second pass](#a-second-pass). It was 3.3 and 5.5.

## The problem

Version 5 cost keepers 1.6 times what version 4 did, and the ledger stopped gaining at four cores. We profiled five real keepers with 6,000 hosts of score 65,536 behind two relays, all on four busy cores, from the seal until the claims were final. Of 3,760 µs a host:

| µs | work |
| --- | --- |
| 465 | keepers' signatures: on Raft's statements, batches and witnesses |
| 340 | reading and counting votes, of which 110 is hashing briefs again |
| 240 | the planner's survey |
| 230 | hosts' signatures in the log |
| 215 | decoding and hashing batches, and the rest of applying |

We had expected hosts' signatures to be the regression. Keepers' own cost twice as much there, since entries held only a few posts. On 32 cores, with fuller entries, it is the other way round.

## Counting

`go test ./internal/ledger -run '^$' -bench Epoch -benchtime 1x` plays 100,000 hosts. These are seconds on an idle machine of 32 cores, three runs each. The first two rows ran in turns, and the others apart.

| | 1 core | 4 cores | 16 cores | with signatures: 1 core | 16 cores |
| --- | --- | --- | --- | --- | --- |
| before: shards in each entry, which also hashed early votes | 7.37, 5.97, 5.41 | 1.95, 2.10, 1.96 | 1.82, 1.99, 1.69 | 10.02, 9.55, 9.09 | 1.95, 1.72, 1.65 |
| all hashing ahead, and no shards | 5.20, 4.45, 4.58 | 1.60, 1.51, 1.50 | 1.21, 1.29, 1.33 | 8.23, 8.16, 8.40 | 1.35, 1.28, 1.29 |
| **and one bit a vote** | 4.99, 4.41, 5.21 | 1.50, 1.80, 1.87 | 1.27, 1.13, 1.21 | 8.30, 8.63, 8.58 | 1.42, 1.38, 1.31 |
| and shards again, of 768 votes (`shards.patch`) | 4.75, 5.16, 4.97 | 1.32, 1.62, 1.58 | 1.16, 1.35, 1.27 | 8.27, 9.28, 8.96 | 1.18, 1.42, 1.31 |

About 0.1 s on one core has only moved out of the timed part. Validators' keys are made at the seed, and the chain of facts is hashed at the settlement.

**Early votes.** A vote that came before its opening was filed and later hashed in the log's order. Now its reader files the tag, and the opening's reader hashes what it finds filed. Readers run in any order, so a filed tag may be of a vote that never counts. A slot therefore keeps its first tag, and if another is the first to count, Apply replaces it and hashes that claim's tags again. Only tags whose votes count are believed. A test reads entries in every order. We first drew each slot's validator from the table again, to save 4 bytes a slot. That cost 5 µs a host in misses of the cache.

**One bit a vote.** A claim had three sets of slots in a cache line: early, valid and invalid. Now one set of 16 bytes says who voted, and a vote is valid unless a second set says otherwise. That took counting from 0.39 to 0.25 s of the applying goroutine. The wall time barely shows it.

**Fewer reviews.** A claim is looked at again only after enough votes to change it. That number now allows for samples that only keepers can cover, and one invalid vote no longer has every later one reviewed. It was not timed apart.

**Shards lost.** With 384, 768 or 1,536 votes in each, 16 cores took 1.14 to 1.44 s, and with none 1.08 to 1.27 s in the same runs. On four cores they gained an eighth, and with signatures nothing. We expected 0.65 s. An entry's votes take a quarter of a millisecond, so a worker probably starts too late, and with a cold cache.

**The collector is not the limit.** With `GOGC=400`, 16 cores took 1.16 s.

## What was left

The applying goroutine takes 10 µs a host, with no peak:

| µs | work |
| --- | --- |
| 2.5 | setting votes' bits |
| 2.8 | reviews and facts |
| 2.1 | openings and rulings |
| 0.8 | tags whose claims were opened after they were read |
| 1.5 | fetching ahead, receipts, publishing |

Ten times needs 4.5 µs. So lasting workers must each take a range of claims through many entries, with openings, rulings and reviews, and leave only the numbering of facts in order. That was not built. A keeper spends over 200 µs a host in all, so this goroutine should limit it only from about 20 cores on.

Reading takes about 38 µs a host, where a model took 5. The model hashes no briefs, decodes nothing and checks no form. Briefs take a quarter of it. A hash over short digests of them would save most of that, but hosts of version 4 would have to change.

## A second pass

It gained a seventh on 16 cores, and less on one. `go test ./internal/ledger -run '^$' -bench 'Epoch/(mixed|signat)' -benchtime 1x` ran in turns on an idle machine of 32 cores, in two sittings of three runs. The benchmark now prepares the heap as a keeper does, in both builds; `-prepared=false` is the old way. In the first sitting the new build ran under the profiler.

| seconds | before | after | medians |
| --- | --- | --- | --- |
| 1 core | 5.00, 4.81, 4.27; 4.37, 4.84, 4.60 | 4.38, 3.87, 3.84; 3.73, 4.93, 4.52 | 4.70, 4.13 |
| 16 cores | 1.24, 1.13, 1.02; 1.05, 1.23, 1.17 | 1.05, 0.97, 0.85; 0.92, 1.03, 1.09 | 1.15, 1.00 |
| with signatures: 1 core | 8.77, 8.02, 7.66; 7.91, 8.53, 8.00 | 7.56, 7.58, 7.46; 7.52, 8.03, 7.66 | 8.01, 7.57 |
| 16 cores | 1.41, 1.31, 1.34; 1.30, 1.54, 1.35 | 1.18, 1.11, 1.16; 1.10, 1.24, 1.19 | 1.34, 1.17 |

Only the last row's ranges lie apart. About 4,000 logs from the old build replay to the same results.

The steps below are cumulative. Their six builds ran side by side on that machine, and so disturbed each other. Only the second step stands out of the noise, and only on one core.

| step | 1 core | 4 cores |
| --- | --- | --- |
| before | 5.81, 5.01, 6.46 | 1.53, 1.73, 1.58 |
| the processor's prefetch, in place of loops that only read | 6.57, 5.29, 5.66 | 1.63, 2.02, 2.17 |
| watch the thinnest sample; count with no branch; mark each ballot as it is read | 4.49, 4.68, 4.54 | 1.54, 1.73, 1.83 |
| write briefs and tags' messages in place | 4.32, 4.84, 4.72 | 1.72, 1.77, 1.78 |
| keep outputs in one array | 4.21, 5.00, 4.29 | 1.67, 1.51, 1.87 |
| no miss for a nil check; no walk through the schema for later fields | 4.20, 4.01, 6.11 | 1.51, 1.43, 1.81 |

**The thinnest sample.** A claim is not accepted before its worst sample is covered, and only nine positions can do that. So only their votes count towards the next review.

**Prefetch gained nothing by itself,** and lost on four cores. We had expected a quarter. In a small trial, a random line of 50 MB cost 9 ns to read and 3 ns to prefetch on huge pages. In 500 MB of small pages both cost 31 ns, since the page walk is the limit. Hence the one array, which takes 51 MB at the seed, where the same bytes used to come with each opening. Its cost to the seed was not timed. The old loops had also, by chance, fetched the line that Go reads to check for nil, which the last step spares. We did not try the old loops with the later steps.

**A busy machine misled us.** There, single runs on one core fell from 5.3 to 3.4 s, and the applying goroutine from 1.2 to 0.6 s.

On 16 cores that goroutine still takes 8 to 10 µs a host: 2.5 in reviews, 2.3 in votes' bits, and 2 in rulings and openings. Nearly 2 of all that is allocation. Its caches seem always to be cold, so tuning will not reach the 4 µs that the goal needs.

**A checkpoint's hash** asked protobuf's reflection whether each account had each addition, and grew its frame by a quarter at a time. It now asks Go's reflection first, and sizes the frame. For 100,000 accounts, `BenchmarkCheckpointHash` went from 59, 58 and 61 ms to 33, 33 and 38. With a payee in each, it went from 147, 155 and 154 ms to 122, 117 and 115.

## Signatures

| µs on one core of a busy machine | |
| --- | --- |
| one alone | 44 |
| the library's expanded key | 30 |
| each in a batch of 2, 16, 128 or 512 | 38, 26, 20, 19 |
| two tables of multiples, by the sum of its parts | 21 |

`BenchmarkSignature` gave 54 µs alone and 30 with **tables**, at a busier moment. That path only accepts, and only if `R` is exactly the point that a sound signer makes. All else goes to the library, so the rule stays in one place.

**None twice.** A verifier remembers each valid signature, with its key and hash, from the post until the log brings it back. That spares each of five keepers a fifth of its checks in the log, by arithmetic. We did not simply trust a keeper's own batches: a bit that flips in its memory would part it from the others. Here a flipped bit only misses.

## The survey

Every survey worked out every open claim's cover, and a third of that time went to misses on its status. A list of changed claims would gain little, since each claim gets 128 votes during about as many surveys. A *glance* reads two flat arrays. The full look follows only after a ruling or call, a long silence, or enough votes to leave few samples uncovered. A test wants the same jobs as a planner that always looks.

The profile above had 238 and 252 µs a host before, and about 55 after. That last run was starved, and had only 3,830 claims.

## The audit

It now shares the ledger's verifier, and so checks each signature once. It also gave a core 256 samples at least, so a small epoch's ran on one. Seconds on four busy cores, in turns:

| | before | after |
| --- | --- | --- |
| 4,000 hosts | 0.59, 0.57, 0.61 | 0.50, 0.50, 0.50 |
| 60 hosts on `matmul.wasm` | 0.66, 0.69, 0.50 | 0.77, 0.67, 0.68 |
| the same, with samples spread over the cores, run later | | 0.24, 0.23, 0.28 |

## Memory

At 100,000 hosts the ledger held 0.8 KB a host at the seed, and 1.2 KB more after the votes. Of that, 512 bytes are outputs. A ruling took 150 bytes, and now takes 32. The rest of a keeper's 5.8 KB is mostly room for garbage, so halving it would cost collections. That was not tried.
