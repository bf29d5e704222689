# A keeper's processor time, outside the ledger

At 100,000 hosts through 12 relays, five 8-core keepers on separate machines spent 1.41 ms a host from seal to verdict. The goal is under 1 ms. About 0.55 ms was the ledger's, which [has its own page](ledger-speed.md). This page is about the rest.

Figures in seconds are sums of the five keepers' profiles over the first 10 s, so 100 s is 1 ms a host. Each is from one run, on machines whose cores are shared. Figures in µs are from benchmarks on one loaded 32-core machine.

## Where it went

| work | before | after | floor |
| --- | --- | --- | --- |
| writing the log and proofs | 9.8 s | 1.8 s | one copy of what is stored, which is what remains |
| signing receipts | 4.0 s | 2.3 s | one multiplication of the base point for each ballot, which is what remains |
| unsealing openings | 9.7 s | 9.9 s | 5.4 s for one key agreement an opening |
| of that, X25519 | 6.3 s | 5.4 s | |
| checking signatures | 7.3 s | 7.2 s | two a host; batches of 256 would save an eighth |
| collector and allocation | 17.4 s | 16.2 s | not derived |
| passes over all claims | 7.0 s | 6.9 s | near nothing, if the ledger listed what changed |
| the whole keeper | 140.7 s | 122.3 s | |

The second run also had changes to the ledger. It came before the larger batches of signatures, and before the fix to the prepared heap below, so it touched more fresh memory than the first.

## Each step

**Synced pages go back to the kernel.** On these virtual machines the first touch of a page costs up to 5 ms a MB, and that goes for the file cache too. After each sync, the log and the proof store now advise the kernel to drop whole 4 MiB units (`disk.File.Release`), so the next writes reuse them. Writing fell from 9.8 to 1.8 s. At 30,000 hosts, 77 to 90 MB of 510 stay cached. Syncs are as they were, and a system that ignores the advice works as before.

The price is that settlement reads those files from the disk. Proofs are archived in order of digest, so their files are first read through once in order. That cost was not measured.

Direct I/O was the other candidate. `experiments/page-cache` (last in `6ac1095`) tries all three ways, here on a machine whose free pages had been used before:

| processor time a MiB, syncs included | cached | released | direct |
| --- | --- | --- | --- |
| 40 KB between syncs | 8.0 ms | 7.4 ms | 9.0 ms |
| 200 KB | 2.0 to 2.1 ms | 2.1 to 2.2 ms | 2.1 to 2.3 ms |
| 1 MB | 0.73 ms | 0.82 ms | 0.63 ms |

So neither gains or loses much on warm memory. Direct I/O needs aligned buffers, a second descriptor, a fallback, and a wait for the disk in each write. The advice is one call.

**Signing with curve25519-voi** takes 12 µs in place of 26, for the same bytes (`BenchmarkSign`). Hosts sign through it too.

**CIRCL's X25519** under the standard library's HPKE takes unsealing from 66 to 51 µs (`BenchmarkSealing`). On the separate machines the agreement fell only by a seventh, and first touches of memory in the key derivation took that back.

**Batches of 128 signatures** in place of 64 take 14.8 µs and 1.1 KB a signature, not 15.9 µs and 3.9 KB. From 95 signatures on, the library changes to Pippenger's method. It gains only while there is a backlog.

**The heap is prepared before the seal**, as in relays. A keeper grew from 300 to 750 MB in the first 1.6 s. It now collects 5 s before the seal, writes to 3.5 KB a claim, and lets its heap grow by 1.6 times that before it collects again.

The first version did harm. It touched all the room that it allowed, which started a collection. The closing collection then found a small heap, and Go's scavenger took the process from 700 to 190 MB before the seal. At 30,000 hosts the five keepers had 354,000 page faults after the seal with no preparation, 480,000 with that version, and 363,000 with the fix. So it gains nothing at that size, where the garbage of the claims has touched as much already. The fixed version has not been run at 100,000 hosts.

## Tried and dropped

**Fetching statuses ahead** of the planner's survey and the feed's marks, and making the marks in one pass (`experiments/claim-passes/fetch.patch`). The guess was that cache misses were the whole cost. With cold caches a survey's look fell from 111–129 to 83–102 ns, and the marks from 99–129 to 98–99 ns. That is under 1% of a keeper. Both passes also run more often as they get cheaper or shorter. The real gain needs the ledger to list the claims that changed.

**Not copying a proposal out of its frame** would save 0.45 s of copying. The stamp is later written into those bytes, and the simulation shares one message among receivers, so it was taken back.

## Considered and not built

**A key agreement before the seal** would move 8.8 s, or 0.09 ms a host, off the critical path. It needs a new call from each host to one named keeper, a bounded table of pending keys there, and a fallback for a miss. It raises the total cost. It is the largest single step that is left.

**Steering openings by keepers' backlog.** Ballots already go to the keeper with the fewest under way. An opening is sealed to its keeper, and hosts send theirs together at the seal, before backlogs differ. A relay would have to send waiting openings back to be sealed and uploaded again, which adds load at the peak.

## False claims passed for silence

A keeper calls no second committee if under 41 of 64 slots would vote. It took that share from the epoch's counts, which include false claims, and validators vote on those last. With 100 real claims, 300 fakes and a quarter of the validators silent, it called nobody.

The planner now also counts the turnout on the claims that have had a vote, and calls if either figure is high enough. It prices validators' time by those claims too. A first fix looked only at the claims in its queue. Near the end that is a handful, and with 40% silent it made a useless call. `TestAFloodOfFalseClaimsDoesNotPassForSilence` holds both cases.
