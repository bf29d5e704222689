# The second verifier

## Problem

`assay audit` replays an export through the keepers' own code. A bug in the rules would be in both, and nothing showed that `docs/protocol.md` was enough to implement from. `verifier/` was written from that page, `docs/verify.md`, the `.proto` files and `vectors/`. No Go file was opened. `docs/scenarios.md` was read to make runs, and the `assay` program was used as a black box.

## Choices

- **Types are generated from `proto/` at build time** (protobuf-es). Loading the schema at run time would lose the types, and committed output would drift. Neither was built.
- **It draws from slot to row only.** The page's shortcut from seat to duties is not implemented, so the recount checks it: a duty that a host finds and the forward draw does not would be a vote with another fate.
- **A false ruling is a discrepancy at once.** So keepers can disagree only in an export without openings. Invented logs of that kind test the rule for a split between them.
- **Ceremonies and proofs are implemented in its tests only.** No export holds them, but their vectors test the page.

## What the page left open

Every vector passed at the first try. Real exports showed four faults in the first version:

| first guess | what the exports showed | found in |
| --- | --- | --- |
| entries' indexes are consecutive | they skip: epoch 1 starts at 6, 8 or 10 | every run |
| abandonment passes at the first stamp *after* it, like the deadlines | at or after it. The page used one word, "passes", for both | 3 of 13 runs, where a stamp fell exactly on it |
| an outage in the work phase moves `seal_at` | the seal waits, and `seal_at` stays | all keepers paused for 1.5 s before the seal |
| a stamp that passes the midpoint and the deadline makes two reviews | it makes one, so facts come in another order | all keepers paused for 8 s after the seal |

Real runs have one order each and few stamps on a boundary. So `test/invent/` makes up whole networks, with all their keys, and random logs. This verifier writes the results, and `assay audit` judges them. The first try failed on 59 of 60 epochs:

| first guess | what the audit showed |
| --- | --- |
| a checkpoint lists orders by ID | as they were carried out. This changes the checkpoint's hash |
| a host's record has its name at the settlement | its name at the snapshot. The second guess, at the seed, failed on 2 of 480 epochs |
| a malformed order is refused with no effect | it is a discrepancy. The ranges of params were not on the page, and were read from the audit's messages |

Guessed right, but not stated: each outcome's basis, that `attempt` starts at 0, the order of steps in a review, a false accuser's `offence_claim`, the epoch kept with an order, and the summary's `revision` and `keeper_samples`. All of these are now on the two pages. No difference was a bug in the keepers.

While this was written, the roster's hash gained each keeper's identity. The test on a fresh export failed at once, and the changed page was enough to mend it.

## Do the invented logs reach the rules?

Agreement means little if a rule is never reached. 23 one-line changes were made to the compiled verifier, such as `>=` for `>` or a limit removed, and each was run on 360 invented epochs that the audit had accepted. 19 were caught. The caps on credits and on rewards were never reached, so late-starting networks now begin 3,000 short of the cap, and both changes are caught. Two still pass, so these rest on the page alone:

- whether several false accusers of one sample are marked one by one or all at once before their claims are reviewed, which could change the order of facts;
- that accusing a sample already ruled right is an offence even once the claim is false.

With the final generator the audit accepted 240 of 240 epochs (40 networks).

## Results

Both verifiers accepted every export below, which means that each recomputed every fact, payout and checkpoint. The counts equal those in each run's report, which come from its observer. `verifier/agree.sh` repeats these steps.

| scenario | export | passed | failed | undecided | upheld | rejected | recount |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `kestrel.toml` | 47 MB | 4,000 | 0 | 0 | 0 | 0 | 10 s |
| `silent.toml`, epoch 1 | 50 MB | 3,145 | 0 | 855 | 855 | 0 | 19 s for both |
| `silent.toml`, epoch 2 | 50 MB | 3,149 | 0 | 851 | 851 | 0 | |
| `cartel.toml` | 212 MB | 1,963 | 1 | 12,036 | 2,037 | 9,999 | 50 s |

Times are single runs on a 32-core AMD EPYC that was busy with other work. The recount uses one core and was not tuned.

It also agrees with 53 epochs of 20 smaller runs: `demo.toml`, its own `cheats.toml`, soak seeds 1 to 8, and ten made for single rules (claims past `max_claims`, one keeper, no second committee, argon2id, nobody earning, outages in each phase, late openings).

## Rules 2

Rules 2 were added from the page again, with no Go file of the rules opened. Rules 1 are not a second implementation: they are the same code with a test of the version at each row of the page's table of differences. Their settlement is that of rules 2 with the table forced to *scores* or *stands* and no origin, which makes pay at once. A frozen copy of the old code could not have finished an upgraded epoch, and was not built.

### Ed25519

| check | wrong of 15 vectors, rules 2 | wrong, rules 1 | CPU time |
| --- | --- | --- | --- |
| Node 20.20.2's own | 7 | 0 | about 0.1 ms |
| Node 26.10.0's own | 2 | 5 | about 0.1 ms |
| `@noble/curves`, strict | 2: it takes an `R` of small order | | 1.3 ms |
| chosen, on both Nodes | 0 | 0 | 0.12 ms; rules 1: 1.3 ms |

So the first version's result did depend on the runtime. Under rules 2 the encodings and `S` are checked first. A yes from Node then holds, since both of RFC 8032's equations imply the cofactored one, and a no goes to the library. Under rules 1 a yes from a cofactored runtime would be wrong, so only the library's point arithmetic is used. The first release's `kestrel.toml` export now takes 40 s of CPU time in place of 14 s. Probing the runtime with one signature would win that back, but proves nothing about other signatures, so it was not built.

### What the page left open

The new vectors passed at the first try, and so did 179 of the first 180 invented epochs. No difference was a bug in the keepers' results.

| first guess | what the audit showed | found in |
| --- | --- | --- |
| "its work phase has begun" holds after an outage has restarted that phase | an upgrade there leaves `due_at` at 0 | 1 of 180 epochs |
| all held shares are combined | the `t` of the lowest IDs are. It matters only where rules 1 keep damaged shares, two of which can combine | 1 of 360 |
| those are the lowest of all held | shares that are no points are passed over first | 1 of 1,200 |
| a share that is not expected is ignored | a majority of them on one message is a discrepancy. "Current message" was not defined, and the first version missed this too | 170 of 200 networks, once shares came early |
| a damaged share is a discrepancy, as the first version had it | it is an ordinary command | the page |
| a roster in a batch of version 1 has no signature | the audit took any bytes, and copied them into the checkpoint. It now refuses them | a planted command |

All are now on the page. The table and pay rules changed three times meanwhile, and each time the changed page was enough.

### Agreement

The audit accepted 1,200 of 1,200 epochs of 200 invented networks. Six in ten are upgraded, each in its own phase, one stays under rules 1, and three begin under rules 2. A third have no openings. `test/invent/reach.ts` names 40 situations of rules 2, and a test fails unless the default 30 networks reach them all. Both verifiers also accept the first release's networks upgraded in each phase, and treat 27 kinds of planted command alike.

Reaching a situation does not show that a rule decided anything in it. So 91 one-line changes were made to the compiled verifier, and each was run on epochs that the audit had accepted. The first 24 networks caught 78. Runs over later networks, which were cut short by a time limit, caught 6 more. One of the 7 left is the `due_at` case above, which an earlier generator did reach. These rest on the page alone:

- that an upgrade in the work phase shows the delayed `seal_at`;
- that the upgrade's fee stops rising at a `min_score` of 16,384;
- that a shortened `V` lowers the loss at which duties are excused;
- that a pace is at least 1;
- that no arrears are paid in other units;
- that what a weight serves stops at 2^64-1.

The term `kept` came after these runs, and had no such change made to it.

`verifier/agree.sh` passed under rules 2, before the last change to pay:

| scenario | passed | failed | undecided | upheld | rejected |
| --- | --- | --- | --- | --- | --- |
| `kestrel.toml` | 4,000 | 0 | 0 | 0 | 0 |
| `silent.toml`, epoch 1 | 3,145 | 0 | 855 | 855 | 0 |
| `silent.toml`, epoch 2 | 3,142 | 0 | 858 | 858 | 0 |
| `cartel.toml` | 1,963 | 0 | 12,037 | 2,037 | 10,000 |

Later: rules 1 and 2 moved to `src/rules2/` when [rules 3](second-verifier-rules-3.md) came. A ruling before the seed is now passed over, as the audit does.
