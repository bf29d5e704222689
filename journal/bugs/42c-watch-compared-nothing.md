# Bug 42c: `assay watch` said "One history" of heads that it never compared

**Found by** a model's independent review of the design and the code.

**How it showed.** Two keepers held different histories, and the one with the larger tree went down between the two passes. The watch had
both heads in hand, said "One history" and exited with 0: 3 runs of 3.

**Cause.** Only the keeper with the larger tree can prove that it starts with a smaller one. The command counted its answer from the first
pass, when no smaller head was known.

**A wrong guess.** Counting only the second pass is not enough. A keeper can miss the first pass, and show its head in the second after
the largest has been asked. And a head whose own keeper refused to prove it was forgotten, although it is signed.

**Fix.** `proof.Watcher` keeps such heads, and `OneHistory` says whether every head that it holds is proven to be a prefix of the largest.
The command makes a third pass until that holds. If it never does, nothing is printed or saved, and `--once` exits with 3.

**Tests.** `TestOneHistoryTakesAProofOfEveryHeadSeen` in `proof`, and `TestWatchVouchesForNoHeadThatItDidNotCompare` in `cmd/assay`.

**Cost.** A few more calls in a round in which a keeper lags. A keeper that signs a larger head than all others and then never proves it
keeps the watch from vouching, which is true.
