# A keeper that comes back at the peak

> **Later:** This is about Raft, which [signed votes](signed-votes.md) have replaced.

**Decision.** A leader sends a returning keeper whole entries for the time that it was away, and for a second more. Keepers share out samples only among those that have caught up. Between sites, the operator raises Linux's send buffer.

## The problem

With 100,000 hosts and keepers 80 ms apart, killing the leader added over 3 s to the p99, for a goal of 2. It served again after 9 to 14 s, for a goal of 5.
The floor of the added time is about 1.9 s: 0.6 s for an election and its first commit, and a quarter more time for the rest, which four keepers do in place of five.
The floor of the restart is the log that was missed, about 100 MB, over one connection.

Five keepers stood in three sites, with 9 relays and the hosts spread over the same sites. The leader was killed 1 s after the seal, and started 2 s later. Each figure is one run.

## What a trace showed

We logged each keeper's last, committed and applied entry, and the leader's view of each follower, five times a second.

1. **Applying was never behind.** Our first guess was the ledger's speed, and our second Raft's 32 MiB in flight. Both were wrong.
2. **For 3 s of 7, nothing moved.** The leader [names an entry](log-speed.md) in place of sending it, if its proposer has sent everybody a copy. The restarted keeper had no copies from while it was down. At each miss it cut the append short, the 32 MiB behind that were refused, and the leader began to probe again. The keeper then asked for that one proposer's entries whole, for 2 s. So the same happened for each proposer, and again when the 2 s ran out.
3. **Between the stalls, 45 to 50 MB/s arrived,** while the log grew by 35. That is what Linux's default send buffer of 4 MiB allows at 80 ms.
4. **Verdicts stalled at 82% for 2 s.** The restarted keeper was heard, so the others left it a fifth of the claims' samples. It could run none, and each was taken over a second later.

## Each change

| step | p99, s | serves again, s | most that other tenants took from a keeper, s |
| --- | --- | --- | --- |
| no fault | 5.08, 5.44 | | 9, 12 |
| the leader is killed | 8.59 | 8.7 | 9 |
| only keepers that keep up are ranked for samples; entries are whole until 0.5 s after the return | 9.14 | 6.9 | 38 |
| until 1 s after it | 8.95 | 5.2 | 81 |
| and a send buffer of 32 MiB | 7.48, 7.58 | 4.4, 3.8 | 13, 39 |

The machines disturbed the p99 more than the first change helped it. Its effect shows in the course of a run: 1.3 s after the first verdicts, 95% of the claims had one, where 87% had after 1.5 s.
With half a second's margin there was still one miss, which cost 0.7 s. A proposer needs up to 0.35 s to dial the keeper again, and its proposal may then wait at the leader.
The larger buffer did nothing for a calm run: 5.44 s with it, and 5.08 s without.

In the final runs, on other machines, the leader's death added 0.3, 1.7 and 3.1 s to the calm run before it, and the keeper served again after 2.6, 7.2 and 4.5 s. So each goal is still missed in one run of three. We did not trace those runs.

## Not built

| option | why not |
| --- | --- |
| The follower tells the leader exactly which copies it has. | It would save the margin, about 35 MB, for a new field in every beat. |
| Several connections for each link, in place of the larger buffer | Raft wants its appends in order, and one setting of the kernel does the same. A program cannot ask for more than `net.core.wmem_max`, which is smaller still. |
| An election as soon as the leader's port refuses connections | By arithmetic it saves 0.27 s, and only when the process dies and its machine does not. |
