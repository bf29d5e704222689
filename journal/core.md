# The keeper's core under rules 3

**Problem.** Under overload the apply loop ran for 0.22 s in 9, and waited 5.2 s for the ledger's lock behind readers that had lost their
cores. Each entry also had its proofs decoded, and the summary cloned twice.

Now Apply publishes an immutable view, and readers load a pointer. The core clones nothing, and the log has [no proofs](proof-placement.md).

## Where an epoch's time goes

An epoch of 20,000 real hosts (4,345 entries, 54 MB) played through one core, on 8 threads of a machine with a load average of 140 to 220. Two runs:

    go run ./bench/replay RUN/exports/epoch-1    # last in 6ac1095

| stage | s | core-s | on the path to a verdict |
| --- | --- | --- | --- |
| apply | 2.36, 2.27 | 2.87, 3.08 | yes |
| of which decoding, timed alone | 0.06, 0.08 | 0.07, 0.09 | yes |
| of which the entry that settles | 0.07, 0.07 | | no |
| archiving | 0.41, 0.39 | 0.39, 0.40 | no, and it shares no lock with Apply |
| archiving 80 MB of proofs | 0.55, 0.44 | 0.52, 0.46 | no |
| an export with openings | 0.35, 0.38 | 0.40, 0.48 | no |

We expected to need a faster decoder, or to decode on another goroutine. Without proofs, decoding is 3% of Apply, so neither was built.
The rest is in the ledger, mostly in cache misses: a ballot's votes fall on unrelated claims. The open epoch held 42 to 46 MB.

A restart replays the open epoch, so Apply sets its time too. A leader that was killed at the peak of such an epoch served again 2.3 s after its start.

## The outbox

These were reasoned, and not timed one by one.

- **One queue.** Openings had their own, so that ballots would not wait behind proofs. An opening is now smaller than a ballot.
- **A lone command goes at once.** Then rounds are 1 ms apart for each batch under way, up to 20 ms. It was 2 and 100, which suited entries full of proofs.
- **A batch is repeated only when those ahead of it stop landing.** A fixed patience would repeat the whole backlog of a log that is slow but moving.
- **Ticks bypass it.** A tick has no result and a newer one replaces it, so it is never repeated and needs no count of those under way.
  The leader sends one each tick's length while the last is unapplied. With keepers 260 ms apart and a 2 s window, 50 hosts have their verdicts 2.3 s after the seal.

## What the port of the simulation found

It now changes keepers in the product's order: roster, proofs, members. It had changed the members first.

One of 3,000 schedules then never recovered. The last change of members was committed while the record waited, so no entry followed it, and a commit index alone was never
written. After a power cut the keepers went back to the members before it, and waited for one that had been switched off. That commit is now written at once.

The planted bug "stamp while nothing commits" was no longer caught in 5,000 schedules. It used to show as a host's lost reward. The auditor now checks the
cause instead: 3 s with no commit must leave a gap in the stamps. That catches it within 40.
