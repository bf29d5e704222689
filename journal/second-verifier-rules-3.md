# What a second implementation showed about rules 3

## Problem

Rules 3 replaced voting, cover, pay and the weight table, and the ledger that runs them is tuned: bitmaps by position, shards of claims, early votes kept apart. `assay audit` runs that same ledger, so it cannot show that the ledger does what [the page](../docs/protocol.md) says, nor that the page is enough to write a host from.

The TypeScript verifier was again written from the two protocol pages and the `.proto` files, with the doc comments of package `vote` as the only other source. The ledger's code was first opened after the two had disagreed, to see which was wrong.

## Choices

- **Rules 1 and 2 are apart, in `src/rules2/`.** Rules 2 had been added to rules 1 as tests of the version, which suited a dozen differences. Under rules 3 a vote, a ruling and a payout each mean something else, so that was not tried. Both courts use one `Sealed` (members, facts, noted votes) and one `Deadlines`, and an upgrade hands those two objects over. So nothing about time has to be converted.
- **It is naive where the ledger is tuned.** It counts each sample's valid slots in an array, and draws every committee from slot to row. The ledger works on bitmaps by position. That difference is what found the first fault below.
- **The new vectors come from a third, throwaway script,** so that neither implementation checks itself. Both passed all of them at the first try.

## Where the two disagreed

The first real run agreed at the first try, and so did 17 of the first 20 invented networks. Every disagreement over a result was in the one epoch that an upgrade meets.

| disagreement | found in | at fault | change |
| --- | --- | --- | --- |
| After an upgrade during voting, a vote was *duplicate* or *late* by chance. The ledger had kept the old tally by filling positions from 0 up. A receipt could say that the record held a vote which it did not. | 6 of the 12 networks upgraded during voting, among the first 60 | the ledger | old votes stay at their slots |
| A claim opened after such an upgrade, before the midpoint, had a first committee, but no `first_votes` in its record. | 1 of those 12 | the ledger | it has them |
| A claim ruled false after such an upgrade had a `finding`. | 2 of those 12 | the verifier, which had missed a clause | |
| Does "until the work phase starts again" end only the wide layout, or the excuse for duties too? | 2 of 60 networks, both upgraded in a work phase that then restarted | the page | only the layout, as in the ledger |
| A ruling or call for no claim, a later epoch or one with no seed, and a clean ruling with a stray `sample`: discrepancies, or passed over? | 5 of 25 planted commands | the verifier's guess; the page was silent | passed over, and stated |

Neither fault of the ledger changed a verdict or a payout. The recorded upgrades in `internal/lab/upgrade` had passed with both, because they are judged by the audit, which shares the ledger.

Guessed right, but open to another reading:

- A table that stands only because it would be empty keeps the units that it was converted to.
- An inherited false claim is a *bad claim* even if it had passed, never a *forfeit*.
- Refused votes noted before an upgrade stay, and count towards the 64.
- A `finding` has 4 bytes even in the wide layout.

Three rules changed meanwhile: ballots run last in an entry, the log has no limit on refused votes, and converted weights have a floor. Each time the changed sentence was enough.

One thing is awkward. A small claim whose units are all picked has an empty proof, which looks like a pruned one. Under rules 3 the logged digest tells them apart. In a batch of version 2 only trying the proof does.

## What neither verifier could reach

Under rules 2, an export without openings had no outputs, so invented keepers could rule falsely in it. Under rules 3 the outputs are always there, and both verifiers stop at the first false ruling. So no export that passes holds a dispute that keepers disagree on, which is the case that disputes exist for.

`test/disputes.test.ts` therefore turns the re-runs off, and has a small Go program feed the same entries to the ledger and compare summaries and checkpoints. They agreed on 48 of 48 epochs, which reach a sample ruled right, a word each way, a dropped word and a dispute across rosters. The other way, a flag that makes the audit skip re-runs, would have put a switch that waives a guarantee into the product.

Second committees are the other gap. Keepers call one only when they are short of time, and they did not in `checks-silent.toml`, which leaves them 55% of the samples. So calls are compared in invented logs only, and the example host's test makes its keepers call by rewriting their proposals.

## Agreement

The audit accepted 1,200 of 1,200 epochs of 200 invented networks. Six in ten are upgraded to rules 3, each in its own phase and a third of them from rules 1. A third have no proofs. `test/invent/reach.ts` names 65 situations, and a test fails unless the default 30 networks reach them all. Both also accept the 28 stored networks of formats 1 and 2 after an upgrade, with and without proofs.

`verifier/agree.sh` passed on these:

| scenario | passed | failed | undecided | upheld | rejected |
| --- | --- | --- | --- | --- | --- |
| `kestrel.toml` | 4,000 | 0 | 0 | 0 | 0 |
| `silent.toml`, epoch 1 | 3,139 | 0 | 861 | 861 | 0 |
| `silent.toml`, epoch 2 | 3,125 | 0 | 875 | 875 | 0 |
| `cartel.toml` | 1,964 | 1 | 12,035 | 2,036 | 9,999 |

On `checks-silent.toml` the recount was stopped after nearly 4 minutes: its 279,439 ruled samples cost 1,024 hashes each, one call into Node at a time. With the re-runs turned off it agreed in 14 s of CPU time.

## Do the logs decide anything?

Reaching a situation does not show that a rule decided anything in it. So 76 one-line changes were made to the compiled verifier, such as 40 or 42 for 41, or a condition removed, and each was run on epochs that the ledger had confirmed. The first 30 networks, none of them upgraded during voting, caught 57. The generator then gained orders that repeat the params in force, and keys with nothing but a weight, and 120 networks caught 15 more. The two that took longest were both in the weight table. These rest on the page alone:

- that an upgrade starts each host's count of posts again;
- that a ballot for round 2 is refused whole in an epoch with inherited votes;
- the cap of `(2^62 - 1) / members` on a weight, which needs over 4 million members.

The last change can never show. A converted weight that passes 2^64-1 is still above the cap of 2^40 after the largest change of `work_ms`, so "counts as 2^64-1" decides nothing there.
