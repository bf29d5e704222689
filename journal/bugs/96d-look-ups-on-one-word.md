# Commands showed one keeper's false answer

**Found by** a model that read this journal, at 42241152.

**How it showed.** A keeper with a forged archive gave the Go client a false verdict.

**Cause.** What was only shown took one keeper's word.

**Fix.** The client repeats each look-up at one more keeper. If the two differ, it asks all until two agree. If no other answers in 3 s, the first answer stands, and commands warn.

| option | why not |
| --- | --- |
| Ask all keepers each time. | It is five times the load, in place of twice. |
| Insist on two. | Settled epochs can be read from one surviving keeper. |
| Check a proof. | Only facts and lines have one, and proofs get 5% of a core. |

**Cost.** Twice the look-ups and two round trips, and more while an answer is changing. It was not timed.

**What stays.** A caller that names a keeper, or asks over plain HTTP, has that one's word (`TestKnownIssueOneKeeperFalsifiesAPlainLookUp`). No other keeper takes part in that exchange, so none can mend it.

**Tests.** `TestOneFaultyKeeperFalsifiesNoVerdictForTheClient` and, for a client that is not wary, `TestOneFaultyKeeperFalsifiesNoFieldOfALookUp`. Both fail without the fix.
