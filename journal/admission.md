# Admission: who waits when a keeper is busy

> **Later:** The rule that shares memory by what is free was replaced by [budgets that evict](budgets.md). The fair turns stand.
> Then came [one memory limit](one-memory-limit.md), which also bounds an address's cores, and [one queue for posts](pacing.md).

## The problem

Anyone may call a keeper, and one noisy client must not crowd out ballots or openings. The usual answer
is a rate limit for each address. It does not fit here: a data centre, a NAT or a swarm puts thousands of
honest hosts behind one address and often on one connection, and all of them post in the second after
the seal. A rate low enough to stop a flood would stop them too.

Nor can a post be trusted to say who it is from. An unfunded claim is cheap to refuse, but a forged post
that names a funded key passes every check until the signature's. So the worst cheap flood is forgeries,
from the honest hosts' own address.

## Options, measured

`experiments/admission/main.go` (last in `ad5cdd3`; `bench/flood` has replaced it) runs a lone keeper with `GOMAXPROCS=2`. A noisy client keeps 4,000 forged claims
in flight over 8 connections and ignores retry times. Honest claims come one at a time on a ninth
connection from the same address, for 3 s. Each losing option is a patch in that folder, against
the commit that it names.

    go build -o assay ./cmd/assay
    GOMAXPROCS=10 go run ./experiments/admission -connections 8 -streams 4000 -for 3s ./assay

Three runs each, on a shared 32-core machine at load averages of 45 to 80, so only the ratios mean much.
With no noise an honest post took 3.6 ms at the median and 7.0 ms at p99 (one run).

| option | honest posts made | refused | p50, ms | p99, ms | forgeries answered a second |
| --- | --- | --- | --- | --- | --- |
| no queue; Go's scheduler decides (`no-gate.patch`) | 65, 23, 26 | 0 | 11, 135, 82 | 270, 339, 487 | 12,700 to 14,400 |
| one check a core, first come first served (`fifo.patch`) | 10, 10, 10 | 0 | 313, 312, 333 | 359, 369, 370 | 11,600 to 12,800 |
| fair turns, and 5,000 posts a second for an address (`rate.patch`) | 70, 30, 76 | 40, 17, 47 | 24, 92, 11 | 220, 370, 338 | 23,000 to 27,300 |
| **fair turns by address, then by connection** | 348, 335, 332 | 0 | 8.1, 8.2, 8.1 | 22, 25, 26 | 9,200 to 9,600 |

With so few posts, the losers' p99 is their maximum.

A plain semaphore is the worst of all: the honest post waits behind the whole backlog, 4,000 checks.

The rate limit refused about 60% of honest posts, as expected. The surprise is that adding it to fair
turns also made latency ten times worse. The likely cause is that a client that ignores retry times sends
again as soon as it is refused, so refusing quickly only raised the flood's rate and moved the work to
HTTP, where there is no queue. A forgery that waits for its turn holds one of its sender's streams, and
costs nothing meanwhile. Making a noisy client wait is cheaper than turning it away.

Fair turns answer about a third fewer forgeries a second than no queue. Some of that went to the honest
posts, which were five to fifteen times as many and each cost an fsync; the rest was not looked into.

## Where it gives way

With the same 4,000 forgeries spread over 500 connections, honest posts took 59, 62 and 57 ms at the
median and 115, 158 and 127 ms at p99, and none was refused. Each connection buys a turn among those of
its own address, and from outside nothing tells 500 noisy connections from 500 hosts. Other addresses are
not affected in the queue; a unit test shows that, and it was not measured over a network.

## A wrong first measurement

The first experiment used one noisy connection with 2,000 streams. The three options without a rate limit all
gave 3.1 ms at the median, which would have said that the queue is useless. The keeper was not saturated: Go's
HTTP/2 client managed only about 11,000 posts a second on one connection. It took eight to build a backlog.

## Memory: thresholds, not queues

Memory is granted or refused at once, before a body is read. Waiting there is not safe on HTTP/2: unread
bodies use up the connection's flow-control window, and a ballot would then stall behind the openings on its
own connection.

A fixed share for each client is either too small for a swarm or too large for a flood. So a client may
hold an amount in proportion to what is *free*: a connection once that, an address eight times. A swarm
alone gets most of a lane, and each further greedy client gets less, with no count of clients to keep.

The first version counted every body twice. Reading the decoder's worst case showed that to be far too
little for orders: an empty transfer is 2 bytes on the wire and about 100 in memory. Each lane now has its
own factor. That figure is worked out from the struct's size, not measured.

## The log

Only posts that would change the state are proposed, which leaves three ways to inflate the log, all closed:

- *Copies in flight.* Until the first copy of an opening is applied, every copy looks new. A key may
  have 4 posts (16 ballots) under way, and they stay counted if the client hangs up. The quota alone
  was not enough: copies that had been previewed and were waiting for a core would follow, four at a time.
  So a post is previewed again just before it is proposed.
- *Padding.* Protobuf keeps unknown fields, and no signature covers them. The API's codec drops them.
- *The keeper's own retries.* A batch that is not seen in time is proposed again. On a keeper whose apply
  loop lags, that would add load when it hurts most, so it first applies all that was committed by then.

Ballots have their own window in the log. With one window and a priority, a ballot would wait for an
opening to commit before being proposed at all. That choice is by reasoning; it was not measured both ways.

## Overload by honest hosts

A first run of `growth.toml`, with all 100,000 hosts and five keepers on one machine at a load average
above 250, did not finish: 16,350 claims were opened by the midpoint, and hosts logged about 220,000
refused openings. The machine was far too small for it, but two things in the keeper made it worse.

- Every refused opening came back, whole, after a fixed second. Retry times now spread out, to as much as
  eight times the least, for as long as a lane refuses more than it answers.
- The apply loop queued behind clients. In a block profile of `kestrel.toml` on the same loaded machine it
  waited 5.2 s for the ledger's lock, over five keepers, in an epoch decided in 5 s. Go's `RWMutex` lets in
  every reader that queued during one entry before the next, and each needs a core first. Now at most four
  clients queue there, and batches are sent less often as more are in flight, so there are fewer entries.

It was not enough, and the cap of four became the next bottleneck: see [scale.md](scale.md). At 1,000 hosts, in three
alternating pairs at load averages of 120 to 160, honest p99 was 1.88, 0.95 and 1.34 s before and 1.12,
1.45 and 0.76 s after, which is within the noise.
