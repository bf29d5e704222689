# The host as a validator

> **Later:** Rules 3 replaced the lanes, the lingering and the turns at opening: see [the validator under rules 3](slots-and-lanes.md).

> **Later:** The way to leave a keeper, by a probe and a new transport, caused [a storm of redials](redial.md) and was replaced.

A host has about 115 duties. A check takes 14 µs at cost 4 and 0.1 to 0.7 s at production cost, and
every request costs more than a cheap check. The product's number is the time from the seal to the
slowest verdicts. So one design has to batch at one end of that range and stream at the other.

All figures are single runs on a 32-core AMD EPYC that other work was loading heavily. Counts of
ballots and CPU seconds can be compared. Latencies mostly show the load.

## The shape

Duties move from a lane, through a fetch, to one queue, through a check, to a ballot box. There are
three lanes: known hosts, newcomers and the second round. The queue puts first the first round, then
claims that still need the vote, then known hosts, then more slots. Goroutines exist only while there
is work for them, so a waiting host has three, one of them its long poll's.

The host keeps no journal of votes. A vote is a pure function of the seal and the brief, and
`GetBriefs` says which are on the record, so a restart cannot contradict itself. A test cuts the power
before and after each request of an epoch. Only the outputs are stored, and even those can be computed
again, which also lets a host open a claim that a twin with the same key has made.

## When to send a ballot

| rule | 600 checks at production cost | `kestrel.toml` ballots | keeper CPU | host CPU | p99 | load |
| --- | --- | --- | --- | --- | --- | --- |
| Hold votes until the queue is empty, or for a tenth of the time since the seed (kept) | 34 ballots | 10,502 | 43.5 s | 35.9 s | 1.74 s | 52 |
| Send whenever no ballot is under way (`experiments/ballots/no-hold.patch`) | 600 ballots | 15,364 | 44.0 s | 36.7 s | 1.50 s | 32 |
| As kept, but briefs come without lingering (`no-linger.patch`) | not run | 11,400 | 45.5 s | 36.4 s | 1.76 s | 46 |

We expected both losers to lose clearly on `kestrel.toml`. They do not: a slow round trip batches by
itself, and the extra ballots hardly show in CPU. The best p99 was the eager rule's, on the quietest
machine, so these runs do not rank latency, and the hold's floor of 250 ms deserves a trial on a quiet
one. The hold is kept for production, where the eager rule makes a log entry of every vote. It delays a
vote by at most a tenth of the time already spent.

A host keeps a core for 50 ms at a time. In a swarm, most hosts then finish a batch in one turn and
send one ballot. Taking turns by the check was not built. The turn and the lingering both grew later
([speed.md](speed.md)).

## The hot validator

`BenchmarkHotValidator`, 600 claims at production cost on 2 cores: 31.9 s with AVX-512 and 211.5 s
without, of a 600 s window. A validator projects its finish from each lane's own pace, because fakes
take a 128th of the time of real claims. The first version counted a lane that had not begun as free,
and a test with many honest newcomers showed its warning coming late. Such a lane now takes the pace
of the known hosts', which can warn falsely in a flood.

Only a validator with a backlog asks which claims are decided. For the rest, the order changes nothing.

## Leaving a keeper

A timeout cannot tell a paused keeper from a busy one: a short one makes every client of a busy keeper
send again, and a long one loses the window. HTTP/2 pings can, but every idle host would send them.
The client asks for the keeper's status once an answer is a second overdue, and leaves if that takes
2 s more. Long polls end a second after each published time, so they too become overdue.

Three faults were found afterwards, and each has a test:

- Calls that wait for a connection each dialled their own. 600 calls made 51 to 583 TLS handshakes;
  with `MaxConnsPerHost: 1` they make 3.
- After an election, the first keeper to answer would get every waiting call of a swarm. A call that has
  found all keepers failing now starts from its own first choice.
- A connection that loses everything stayed in use until a ping timed out. Closing idle connections
  was not enough, since a retry keeps one busy: recovery took 6 to 10 s. Replacing the transport takes 3 s.

## Openings at 100,000 hosts

The first run of `growth.toml`, with all processes on one machine at a load over 300, had only 16,350
of 100,000 claims opened by the midpoint. Every host opened at the seed, keepers refused what they
could not hold, and each refused opening was uploaded again about a second later. Now claims past the
first 16,384 are opened in index order at 5,000 a second, and the pause under overload grows to five
times what the keeper asks. The rate is an estimate from `kestrel.toml`; [scale.md](scale.md) has the
runs at that size.

## Where a swarm's time and memory go

In a profile of all swarms of `kestrel.toml` (33 core-seconds), checks were 21%, the collector about
14%, and Merkle trees 7%. Most of the rest was HTTP/2 and the scheduler. `Watch` was the largest of the
requests, so a host now polls only at the midpoint and the deadline during the window, and rests first.

One process with all 4,000 hosts used 36 CPU seconds and peaked at 1,264 MB, or 0.3 MB a host. In that
run, with a 10 s window and a load near 200, 236 claims went undecided and were upheld before the
deadline, as happens to claims opened after the midpoint.

A lone host peaks at 26.6 MB, of which 15.5 MB are pages of the binary. Collecting garbage four times
as often gave 27.1 MB, so the collector keeps its default.
