# A lost record cost its index, and held up refills

**Found by** a tester (a model), with three keeper processes that had all lost `3.record`.

**How it showed.**

1. Keeper 2 then lost `3.index` and never fetched it, while `status --wait` exited 0. After two refills, each allowed by `--wait`, no index was left, and the epoch's verdicts answered 503 everywhere (3 of 3).
2. A refill stayed at "fetching proofs" while that epoch was within retention, and called its peers' openings damaged (4 of 4).
3. A refilled keeper never copied the surviving index to its bucket.
4. An index that all had lost was not rebuilt from sound records.

**Cause.** Loss was a property of an epoch, not of a file. A repair stopped at the first file that failed, and status and the mover then passed over the whole epoch. Openings were checked against a record that was not there.

**Fix.**

- A repair that cannot mend the record goes on to the index, and takes it on two keepers' word.
- Status calls a file lost only if every keeper lacks that file. One that a single keeper has fails `--wait`. That also holds for the record before a lost epoch.
- A repair rebuilds an index by replay if no keeper gives a copy, unless its own is of another history.
- The mover copies the sound file of a lost epoch.
- Openings are not asked for without their record, nor awaited once that is lost.

**Cost.** While a record is lost, each retry (every 10 s) also reads the epoch's index, from the bucket if it is there. A file that one keeper alone has, and that no replay can check, must be copied by hand before `--wait` passes. So one lying keeper can keep `--wait` from passing, as it can by saying that it is not ready.

**Tests.** The four in `internal/keeper/shelving/lost_test.go` fail without the fix. Both of the tester's scripts pass. Tests that stood for a lost epoch by a lost index now lose the record, or want the index back.

**What is left.** An index of rules 1 or 2 cannot be rebuilt once all have lost it, since its replay needs the claims in another keeper's index (`TestKnownIssueAnIndexOfRules1Or2IsNotRebuilt`). Those records lack the openings' outputs, and only the index has their hashes.
