# A protocol of frames, and memory that is ready before the seal

**Problem.** With 100,000 hosts on separate machines, seal to verdict took 10.6 s, and the relays' machines were saturated. From the seal on, a relay spent over 3 ms
on a host and a swarm over 4 ms. A host makes four calls in that time: a poll that brings the seed, its opening, its briefs and its ballot. Profiles showed three causes.

| share of a relay | cause |
| --- | --- |
| most | HTTP/2 and Connect: several goroutines, header tables, copies and about three writes for each call |
| a fifth | handshakes and probes, from hosts that found their relay slow. They made 1.9 connections each. |
| spread over all | the first touch of fresh memory, at 0.5 to 5 ms a MB on those machines |

**The floor.** A relay has to read and write four messages for a host, and pass three on. It computes no signature. One call over TLS on loopback, both ends together, measured 27 µs, so the floor is about 0.1 ms.
A host has to check four signatures, make two, seal its opening and run its samples, which is about 0.5 ms in the profile of the last build.

## Each step

`bench/relay-cost/measure.py PROGRAM` plays 8,000 hosts with one relay and three keepers. Figures are for one host, from a second before the seal until all claims have passed.
The machine was busy, at load averages of 50 to 400, so compare only within a group, whose builds ran side by side. Each figure is one run.

| group | build | relay: CPU, ms | writes | memory grown, KB | swarm: CPU, ms | writes | memory grown, KB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | Connect | 2.16 | 14.6 | 40 | 2.60 | 18.4 | 120 |
| 1 | frames | 0.71 | 6.4 | 15 | 1.95 | 10.3 | 145 |
| 2 | frames | 0.74; 0.72 | 5.6; 5.5 | 11; 13 | 1.88; 1.72 | 9.4; 9.4 | 128; 116 |
| 2 | and a collection before the seal, with room for the burst's garbage | 0.54; 0.47 | 5.7; 5.2 | 38; 37 | 1.42; 1.23 | 9.6; 9.1 | 88; 80 |
| 3 | the same | 0.46; 0.49 | 5.1; 5.1 | 33; 36 | 1.26; 1.29 | 9.1; 9.0 | 80; 86 |
| 3 | **and the burst's pages touched beforehand** | 0.41; 0.40 | 5.2; 5.2 | 2; 1 | 1.16; 1.11 | 9.2; 9.2 | 3; 3 |

A swarm's writes include those of its history. What is left in a relay is flat: system calls are 23%, the scheduler 14%, and allocation 9%.

On separate machines, with frames alone, one relay of twelve spent 0.89 ms on a host, of which handshakes were 2%. Relays' machines were 20 to 60% busy, and keepers' 60 to 80%. The p99 was 7.7 s.

`go test ./client -bench . -cpu 1`, the median of three, with the mock keeper's end included:

| protocol | a call | a new host with two calls | its live memory |
| --- | --- | --- | --- |
| Connect | 77 µs, 138 allocations | 1.31 ms | 62 KB |
| frames | 27 µs, 27 allocations | 1.03 ms | 28 KB |

## Frames

[The format](../docs/api.md#framed-calls) has ten bytes of header and no flow control, since a server takes a call's room before it reads the body, and refuses what does not fit.
It is chosen by ALPN on the API's own port. So there is no flag, old programs and proxies that end TLS get HTTP/2 as before, and direct calls to keepers gain as well.
Both protocols share the admission, the guard, the metrics and the services. Every test of the client in virtual time runs in both.

- **Streams stay with HTTP,** on a second connection. Hosts have none, and an export needs the flow control.
- **A client writes from a goroutine that lives only while there is something to send.** A caller that wrote by itself could not leave a full socket without breaking the connection.
- **A server's reader writes refusals itself.** A client that reads none then stalls only its own connection, so frames need no pool for refusals.
- **Go cuts a connection's first 128 KB into small TLS records,** with a write for each. That is now off at both ends, and counts in the row for frames.
- **A held call still has a goroutine.** We had planned to remove it. But growing stacks is 4% of a relay, and every service would have needed a second form.

## Memory

A collection in the burst was about a sixth of a relay's and a swarm's work. The seal's time is known, so `headroom.Bursts` collects 5 s before it.
We thought that the burst would then reuse the freed pages. It did not: Go had given them back to the kernel, and the relay grew three times as much as before.
So it also writes to as many pages as the burst will need, and collects those. That moves work to an idle time, and saves none.
The price is a relay's size: about 100 KB a host, where frames alone had 58.

## Moves and probes

We meant to begin with signs of life, so that a host would not probe or leave a relay that is only slow. Cheap calls removed most of the cause first.
With `--squeeze relay`, three relays on one core served 8,000 hosts in 3.1 s, and no host dialled twice.

`signs-of-life.patch` sends a frame after every 0.75 s of silence while a post is held. With the keepers on one core, it did not pay:

| build | relay: CPU, ms | writes | swarm: CPU, ms | writes | connections a host |
| --- | --- | --- | --- | --- | --- |
| **probes, at growing gaps** | 0.80 | 8.4 | 1.50 | 12.0 | 1.00 |
| signs of life | 0.81 | 10.0 | 1.45 | 10.6 | 1.10 |

Nor could they help where it matters. A relay that gets no core sends none: when we left three relays 2 to 3% of a core, hosts made 14 connections each with or without them.
And a host that leaves because its answer is [a patience](../docs/relays.md#what-a-relay-cannot-do) late must not take the relay's word that all is well. So one kind of sign remains, during a slow upload, which a probe would wait behind.

When slow keepers do make hosts move, each kept its old connection until its poll ended. A run with 1.20 connections a host had all of them open at one time, and relays are short of open files.
Polls now leave with their client. With keepers stalled for most of a minute, hosts then made 20 connections each, and had at most 1.63 open. The run without the change did not finish, so there is nothing to compare that with.

## Larger batches while keepers are slow

Twelve relays send a keeper batches of a handful of questions, and each is a call and a signature. While questions queue at the keepers, waiting in the relay costs nothing.
So a lane's gap now grows to a quarter of its last batch's time, up to 100 ms. In three pairs of runs of `twelve-relays.toml`, keepers spent 1.99 and 2.01, 1.99 and 1.92,
and 2.36 and 2.05 ms on a host, without and with it. Only the last pair, which took 5 s, shows more than noise.

## A keeper that is slow but ready

A later run of 100,000 hosts had a median of 4.1 s and a p99 of 7.6 s, with 1.34 connections a host. One keeper's machine had lost much of its CPU to other tenants, and so had one relay's.
At 4.8 s, 13% of the claims were unopened while the other keepers stood nearly idle. A fifth of all openings are sealed to each keeper, and a relay gave up only on one that was silent or not ready.
So, by our reading, those hosts sat out their patience of 5 s, and then left a relay that was not at fault.

A relay now [compares keepers](tuning.md#pace), as a client does. A fixed timeout would fire on all of them under overload or in an election. The comparison needs a majority of faster keepers, so at most a minority is ever passed over.
It leaves out strangers' posts, which keepers hold back on purpose.

| `slow-keeper.toml`: 4,000 hosts, and one follower that runs for 4% of the time | p99 from the seal to the verdict, s |
| --- | --- |
| before | 3.90; 3.85; 4.60 |
| **with the comparison** | 2.66; 2.18; 2.15 |

With four runs of 8,000 hosts at once, at a load average of 218, every process was slow and it gained nothing: 11.0 and 10.0 s before, and 12.4 and 11.0 s with it.

## Not done

- **A relay that is slow but answers probes** keeps its hosts for a whole patience.

- **Briefs with the seed** would save one call of four, and so at most 0.1 ms in a relay. The relay would have to read each host's seat and draw its duties. We left it, since keepers had become the limit.
- **Sealing's key exchange before the seed** would take 0.15 ms off a host. That matters to a swarm, and not to a host with a core of its own.
- **A burst that takes over 30 s** still makes each waiting host move, and send its post again.
- `bench/flood` flooded only HTTP, and the limits on frames had tests of their own in `internal/serve`. Later: it floods frames too.
