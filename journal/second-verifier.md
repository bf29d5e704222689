# The second verifier

## Problem

`assay audit` replays an export through the keepers' own code. A bug in the rules would be in both, and nothing showed that `docs/protocol.md` was enough to implement from. `verifier/` was written from that page, `docs/verify.md`, the `.proto` files and `vectors/`. No Go file was opened. `docs/scenarios.md` was read to make runs, and the `assay` program was used as a black box.

## Choices

- **Types are generated from `proto/` at build time** (protobuf-es). Loading the schema at run time would lose the types, and committed output would drift. Neither was built.
- **It draws from slot to row only.** The page's shortcut from seat to duties is not implemented, so the recount checks it: a duty that a host finds and the forward draw does not would be a vote with another fate.
- **A false ruling is a discrepancy at once.** So keepers never disagree in a log that passes, and the rule for a split between them is not implemented, and not tested.
- **Ceremonies and proofs are implemented in its tests only.** No export holds them, but their vectors test the page.

## What the page left open

Every vector passed at the first try. Real exports showed four faults in the first version:

| first guess | what the exports showed | found in |
| --- | --- | --- |
| entries' indexes are consecutive | they skip: epoch 1 starts at 6, 8 or 10 | every run |
| abandonment passes at the first stamp *after* it, like the deadlines | at or after it. The page used one word, "passes", for both | 3 of 13 runs, where a stamp fell exactly on it |
| an outage in the work phase moves `seal_at` | the seal waits, and `seal_at` stays | all keepers paused for 1.5 s before the seal |
| a stamp that passes the midpoint and the deadline makes two reviews | it makes one, so facts come in another order | all keepers paused for 8 s after the seal |

Real runs have one order each and few stamps on a boundary. So `test/invent.ts` makes up whole networks, with all their keys, and random logs. This verifier writes the results, and `assay audit` judges them. The first try failed on 59 of 60 epochs:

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
