# Checking the promises from the outside

> **Later:** There is now a tenth promise, with [its own checker and planted bugs](checking-bonds.md), and ballots have [one hash](signatures.md#the-briefs) in place of check values.

> **Later:** Rules 3 added [checks of tags, cover and secrecy](checking-rules-3.md), and one pass over the claims.

## The problem

A keeper's own logs and counts cannot show that it kept a promise: the bug that loses a vote also
forgets that it had one. So a run is judged only by what clients sent and got. That record must
survive the same faults as the system, must not slow the run that it times, and must not pass a
run merely because it saw nothing.

All figures here are from one 32-core machine that was shared with other work (load average 60 to
130). CPU times and counts are usable. Latencies are not, and are left out.

## What each checker asks

The checkers (`internal/lab/promise`) import nothing from the ledger. They share the hashes in
`protocol` and the draw in `committee` with the product, so they cannot see a bug in those two.
The test vectors and the draw's naive twin cover that.

| | evidence |
| --- | --- |
| P1 | The seal is rebuilt from the final table and claim list. Every seal and seat that anyone was shown, every committee served, and every duty that a host voted on is compared with the checker's own draw. |
| P2 | From both ends. No receipt counts a late, repeated, forged or outside vote. Every vote on the record was sent by the slot's holder, and not turned down. |
| P3 | Each fact's tally lies between the receipts stamped before it and those stamped up to it, and its outcome has the slots or the ruling that it needs. |
| P4 | Each verdict and resolution is a write-once register, checked with Porcupine. Whatever anyone saw is on the final record. |
| P5 | Every acknowledged vote, claim and opening is on the final record. |
| P6 | The seed is the keepers' signature over the final snapshot. No other committee was served, and none while the record still said "not sealed". |
| P7 | Every keeper that is up reads back the same epoch, the stream has no gap, and receipts give each log index one stamp. |
| P8 | Outcomes against the work that each host really did. |
| P9 | Every claim is closed by the settlement, and epochs do not overlap. |

No checker compares times from two processes. Order in real time is used within one observer
only, and everything else goes by record stamps and log indexes. That is why files from separate
machines merge by being copied into one folder. The one figure that mixes clocks is seal-to-final
time, so the report gives the observer's offset from record time beside it (-0.9 ms on one machine).

## Writing the history: with or without a buffer

| | time for one ballot of 32 votes (3 runs) | after SIGKILL |
| --- | --- | --- |
| one `write` for each event (kept) | 4.3 to 4.6 µs | loses at most a torn frame |
| 64 KiB buffer (`experiments/history/buffered.patch`) | 1.8 to 2.0 µs | loses the buffer |

Method: `go test ./internal/lab/history -bench Ballot`.

The buffer is 2.4 times cheaper, but the saving is nothing beside the request. `flood.toml` wrote
335,000 events. At 2.3 µs a write that is under 1 of its hosts' 95 core-seconds. And with a buffer,
P2 could not say "this vote was never sent" of any host that was killed, which is the case that
matters. So a ballot is written before it leaves. The file is not synced: after a power cut on a
*client's* machine, P2 reports the votes whose sending was lost.

The history of `flood.toml` (114,000 identities, 1.6 million votes) is 29 MB. Signatures and check
values are left out, since the client has verified the receipt, and identical read-backs are stored
once. `assay check` on it takes 1.0 s, 3.7 core-seconds and 364 MB.
A made-up history of 100,000 hosts and 12.8 million votes (`historytest` with its count raised) is
116 MB, and takes 11 s on 4 cores, 33 core-seconds and 2.0 GB.

## Fakes: whole hosts or a crowd

The first idea was to run each fake on the real host code, with made-up work. It measures the load
generator. A crowd shares one watch and one made-up tree, which the protocol allows because a root
does not name its host. Each fake still has its own key, signatures, samples and proof.

| 10,000 funded fakes in 4 processes (3 runs) | hosts' CPU | largest process | keepers' CPU |
| --- | --- | --- | --- |
| a crowd (kept) | 7.2 to 7.4 s | 64 to 75 MB | 26 to 27 s |
| whole hosts (`experiments/history/fakes-as-hosts.patch`) | 33 to 35 s | 614 to 631 MB | 49 to 50 s |

Method: `assay run experiments/history/fakes.toml`, the two builds side by side.

We had expected keepers not to notice. They do: whole hosts nearly double their CPU, most likely
because each holds its own long poll. So a flood in our scenarios is the cheapest one for the
attacker, and not the dearest one for keepers. Fakes use connections apart from the honest hosts in
their process, as an attacker's would be.

## Planted bugs

Unit tests doctor a sound history in one place, and require the right checker to say the right
thing. They also require that lawful oddities pass: a lost receipt, a retry, a displaced claim, a
slow read that finds nothing.

Doctored histories show only that a checker can read the evidence, not that a run produces it. So
`go test -tags external ./internal/lab/testnet/planted` patches the real source with
`go build -overlay` and plays 80 hosts on 3 keepers. Later: it finds each place [by a comment](planting-bugs.md).

| bug | what exposes it | caught by |
| --- | --- | --- |
| One keeper serves other committees | readers | P1 |
| A late vote counts | rogues, and a claim that keeps the epoch open | P2 |
| A second vote counts | rogues | P2, P3, P5 |
| An outsider's vote counts | rogues | P2 |
| Signatures are not checked | rogues | P2 |
| 85 slots pass a claim | votes that come one by one | P3 |
| "No verdict" without a quorum read | a follower is cut off | P4 |
| A ballot is acknowledged before it is committed | a keeper is cut off, then killed | P5, P3 |
| A ballot is acknowledged before fsync | a power cut on all keepers | P5, P3, P4, P7 |
| A committee is served before the seal | readers | P6 |
| Keepers stamp openings by their own clocks | read-back | P7 |
| Keepers have no veto | 90% of the weight votes valid unchecked | P8 |
| An epoch settles with a claim open | a fake that vanishes | P9 |

The same faults and attacks without the bugs give no violation. The set was run twice, and caught all
13 bugs both times.

Three things had to be arranged for a bug to show at all:

- **A rogue holds back one vote in each epoch.** A late or forged copy of a vote already cast is
  turned down as a duplicate, so it would pass whether or not keepers check time and signature.
- **SIGKILL keeps the page cache**, so it cannot expose a missing fsync. That run also patches the
  log to drop, at each start, what was not synced. The control run has this patch too.
- **A late vote tests little once the epoch has settled.** With every claim closed, the epoch settles
  at the deadline, and the ballot is refused for its epoch before its time is looked at. This is so
  in `faults.toml`, where no vote got the fate "late". A vanishing fake keeps the epoch open.

## Too little observed

A checker with no evidence reports a violation that begins "too little was observed", and the
summary says NOT SHOWN rather than BROKEN. The cases are: an epoch not read back from a majority, a
stream that stops short, a host with no history, votes on the record and no receipts, and readers
that never got a verdict, a committee, or a refusal ahead of a seal.

The first version asked for too much. It failed a scenario in which every host is offline, for
having no claims. And where all verdicts come with the settlement, as at 100% silence, the observer
could finish before a reader had seen one. Now P8 asks whether any host was meant to claim, and each
read-back ends with a read of the newest verdict.

## What a history cannot show

- P5 is seen only through loss. A keeper that skips fsync passes every run without a power cut.
- P7's "without a majority" is not seen, only that nothing diverged.
- Readers sample. A stale answer that lasts a few milliseconds can be missed. A third of the reads go
  to the claim in the newest fact, to make that less likely.
- Rewards and balances are not recomputed here. `assay audit` does that.
