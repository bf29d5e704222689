# A keeper believed another's forged archive

## The problem

A tester ran five keepers as processes. The leader was a build that wrote false rows into its own archive. A sound
keeper was down for an epoch or two, and caught up from the leader's snapshot.

| forged | what the sound keeper did |
| --- | --- |
| hosts' rows | served `failed` for a claim that had passed, also after the forger was gone |
| a fact, one epoch missed | halted, and again after each restart |
| a fact, two epochs missed | never caught up, and called the true records foreign |

The snapshot had a second signature, but the files behind it had none. `Trace` was written for mix-ups, not lies. It read
an index's summary and facts, and a record's ending. It checked the facts only as it reached the epoch before, so it
blamed that one. Reading on showed more of the kind: a record's entries and balances were unchecked, and so were the
bytes of proofs and of old openings. A repair took the same path as a refill.

## Options

| option | why not |
| --- | --- |
| Put the files' hashes in the checkpoint | It helps no epoch that is settled already, and settling would wait for the index. |
| Compare the files' bytes between keepers | Sound records differ: in whether they start whole, and in their layout. |
| Only take what two keepers have | A network of two could never refill, nor one of three with a keeper down. |
| Always replay | A refill would take about as long as applying the whole history, one epoch after another. |

None of these was built. The fix joins the last two.

## The fix

Each fetch passes through `mend.believe` before the file gets its name.

- A *fingerprint* hashes what sound copies share. For a record that is the entries and the ending in today's layout. A whole checkpoint at its start is held to the hash in the ending.
- All other keepers are asked at once. One match takes the copy. Two that agree on another refuse it.
- With neither, a record is replayed, and must reach the checkpoint that the next epoch names. So those are taken newest first. Replaying forwards proves too little: a forger could leave ballots out, and reach another valid ending.
- An index with no second is never stored. It is written anew from the record. For the stored epochs of all four releases, that gave the released bytes.
- Proofs are hashed. Openings of rules 1 and 2 with no second are held to their hosts' signed roots.

A replay may need the checkpoint before, and for rules 1 and 2 the briefs' hashes. The donor sends those as hints.

The first plan compared a lone index with the replay's. A forger could have stalled that for good: it sends a record that differs
harmlessly, withholds its index, and the true index then never fits.

## What it costs

With a second keeper: one more round trip for a record and for an index, and one SHA-256 pass over each on every keeper that is
asked. The record is read twice more, to check the proofs and openings before they are stored. With none: two replays of
the epoch. The daily scan now hashes each proof. None of this was timed.

## What stays

A replay pins all that the checkpoint's hash covers: every fact, verdict and balance. If no two reachable keepers agree, a
forger can still change what leaves no mark there, such as a vote that came too late to count. The log's hash chain is not
in the record, so nothing can tell that copy from the true one.

## Tests

`mendtest.Run` refills from nine forgeries of each epoch, beside two sound keepers, one and none. It runs on today's
files and on each release's. Two tests on running keepers cover catching up and repair. All are named `TestOneFaultyArchive...`.
