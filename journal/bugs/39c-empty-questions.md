# Bug 39c: a batch of empty questions grew sixtyfold before its token was checked

**Found by** a model's independent test of limits and bad input.

**How it showed.** Four addresses with no token sent 4 MiB batches of two million empty questions. The keeper reached 1,469 MiB of 1,024.
`Follow` with a list of empty relays was charged no time at all.

**Cause.** An empty message has 2 bytes, and over 100 once decoded. `Forward` reserved 4 times its body, and `Follow` once.

**Fix.** The codecs count a batch's fields before they decode it, and refuse over 1,024. `Follow` reserves 64 times its body, as
`OfferRelays` did for the same list. The finder's case now peaks at 293 MiB.

**What lost.** A token in a header would have broken running relays, and left a listed relay free to do the same. Reserving 64 times
the body until a relay is known would have kept it out during a flood: its first batch of openings would need 32 MiB of the shared pool.

**Test.** `TestABatchOfTooManyQuestionsIsRefusedBeforeItIsDecoded` in `internal/serve` fails without the fix.

**Cost.** One pass over a batch's field headers.
