# Reading the ledger without a lock

**Decision.** After each entry the ledger publishes a `View`: a copy of a few hundred bytes of fields, over data that is fixed, replaced whole, or only added to. Readers use nothing else.

## The problem

Readers and the log shared one lock. From one address, 10,000 polls for briefs stopped every vote. In a trace of an overloaded keeper the apply loop ran for 0.22 s of 9, and waited 5.2 s behind readers that had lost their cores. Four devices had grown up around the lock, and none removed the wait.

## The options

Only the last was built.

| option | cost at 100,000 hosts |
| --- | --- |
| copy the claims for each entry | 6.4 MB an entry, and 64 MB at a million |
| copy pages on writing | The same: one entry's 19,000 votes fall on every page. |
| a new immutable record for each claim that changes | An allocation for each of 12.8 million votes. |
| keep old versions, by log index | A true snapshot, but about 78 MB of superseded claims and accounts. |
| **set-only bits, and pointers to immutable records** | One locked instruction a vote, about 7 ns. About three allocations a claim. |

A claim's votes are three sets of 128 bits, which share one cache line. A bit is never cleared, so every mixture of old and new words is a state that the claim passes through. Facts, rulings and calls are rare, and live in a record that is swapped whole. Maps are filled before they are shared, and the few keys added later go in a `sync.Map`.

## What it gives up

A view's claims and accounts may be newer than its summary. They are never older, and all that they show is committed. Three places had to allow for that:

- A claim's record leaves out facts that are newer than the view, so that every fact shown can be proved.
- A preview may meet a ballot or an order that is being applied, and must not take it for a conflict.
- We judged it harmless that a read of several accounts could show half of an order. The independent fault check disagreed: it saw it twice in 9,000 reads, as money that was in neither account. That read now shows an order whole or not at all.
