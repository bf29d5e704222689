# From 4,000 hosts to 100,000

> **Later:** The client that redialled after a late probe is gone, and the fix planned below was not the one that worked: see [the storm of redials](redial.md).

> **Later:** `one-machine.sh` and the `play.py` below are as at `5291f35`. [Today's script](../bench/scale/README.md) has one command for all machines.

**Problem.** The first run of `growth.toml` collapsed: 16,350 claims were opened by the midpoint, amid
refusals and a change of leader. Hosts then took turns to open, at a guessed 5,000 a second. Nobody knew
whether that was enough.

**Only the runs under [Separate machines](#separate-machines) had a real network.** In the others, five keepers of 8 threads each, 24 swarms and
the observer shared one 32-core AMD EPYC over loopback: either the *quiet* machine of [speed.md](speed.md),
or a *busy* one with other work on it, at the load average given. Each host has its own key, draw, checks and ballots. The hosts of a swarm share one
connection to each keeper, unless a run says otherwise.

```sh
go build -o assay ./cmd/assay
sed 's/^work = .*/work = "20s"/; s/^validation = .*/validation = "80s"/' scenarios/growth.toml > g.toml
bench/scale/one-machine.sh assay g.toml out    # add --profile, or --own-connections
```

The script ends with `assay check`. Its parts, in `play.py`, run on separate machines too.
The shorter window also squeezes the openings into 13.3 s, in place of 16.7 s.

## Following the bottleneck

| step | machine, window | p99, s | largest keeper, MB | ballots | refusals | elections |
| --- | --- | --- | --- | --- | --- | --- |
| 1. smaller headroom | load 270, 80 s | stopped; 25,016 claims sealed | over 1,490 | | | 8 in 75 s |
| 2. patient elections; briefs after the last turn | load 90, 100 s | about 85, stopped unchecked | 1,784 | | about 550,000 | 0 |
| 3. relayed reads | load 70, 100 s | 67.6 | 1,932 | 161,288 | 399,255 | 0 |
| the same | quiet, 80 s | 87.1, 50.6, 47.0 | 2,464, 1,798, 1,831 | 267,954, 143,134, 133,002 | 762,507, 377,159, 298,556 | 0 |
| 4. no idle polls; light validators last | load 120 to 240, 100 s | stopped; none passed at 79 s | 2,877 | | | 0 |
| **5. abandoned reads dropped** | quiet, 80 s | **34.5, 33.0, 32.6** | **1,653, 1,569, 1,567** | 100,705, 100,221, 100,469 | 198,890, 168,057, 169,290 | 0 |

The loads differ, so only the quiet rows can be compared. The 87.1 s run was the first on a fresh machine,
whose cores waited 287 s for their host, against 68 and 93 s in the others. In it, 10,078 claims got no
quorum in time and were resolved afterwards. For step 5 the machine's memory was touched once beforehand.
Every run that finished kept all promises. In step 5 every claim passed, ballots were acknowledged in 13 to 15 s
at p99, and a run of 10,000 hosts shared the machine, with its seal a few seconds earlier, as in step 3.
One more run at step 4, at a load over 400, never got through its work phase.

**1. The collector doubled a large heap.** At 30,000 hosts the leader peaked at 1,259 MB, while a follower's
heap profile showed about 300 MB live. Package `headroom` kept an untouched block to put a floor under
the garbage between collections, and Go allowed as much again as was live. It now sets the percentage
after each collection: 256 MiB of garbage, or 30% of a larger heap. The same size then peaked at 1,099 MB,
in a run with four times the backlog. The price is CPU: marking was 17 to 20% of a keeper's time at
100,000 hosts, and 6% at 30,000 before. A fixed `GOMEMLIMIT` was not tried, since an epoch
that outgrew it would collect without pause. Later, [it was tried](layout.md#the-collector), and was no faster.

**2a. Elections fed the overload.** A starved leader missed the 500 ms timeout, and each election made every keeper
propose again and sent hosts to other keepers. Now a keeper that sees a silence *end* waits twice that
long the next time, up to 2.5 s, and forgets it over 40 s. In virtual time at 150 ms round trips, 100 stalls of the
leader of up to 1.2 s caused 74 elections before and 1 after (`TestKeepersLearnToWaitForASlowLeaderAndThenForget`).
A dead leader still costs 437 ms, or 1,162 ms at 150 ms (`BenchmarkOutage`, medians). One that dies
just after a stall costs up to 2 s more.

**2b. Ballots starved the openings that they were waiting for.** At 30,000 hosts and load 120, openings went
at about 1,700 a second until partial ballots began, and then at 400. Each host sent 2.4 ballots. Past 16,384
claims, a validator now asks for its briefs only after the last opening's turn, unless it has over 4,096 duties.

**3. Four readers for each entry.** All 100,000 openings were in by 31 s, 99.6% of them by 17 s, and then
nothing passed for 50 s. A goroutine dump showed 27,000 calls in the queue for the ledger's lock.
That queue had been capped at four, to keep clients from holding up the log, so four reads went between
two entries and each handover waited for the scheduler. Now whoever holds the lock runs the reads
behind it for 2 ms (`admit.Relay`), and a waiting `Watch` does not take the lock at all.
We expected this to end the matter. It did not: ballots still took 30 s on the quiet machine.

**4. Idle polls, at the worst moment.** A quarter of the way through the window all hosts resumed their
`Watch`, just as the ballots came. Those 20,000 calls cost each keeper about 450 MB, stacks for the collector
to scan, and time in Go's HTTP/2 server, which walks all of a connection's streams for each frame
(11 to 29% of a keeper's CPU; only shared connections have so many). In a large epoch hosts now rest until
the ballots should be in, and light validators, who count for little in a quorum, ask for briefs last.

**5. Calls that nobody waited for.** At step 4 and a load of 120 to 240, the cluster still collapsed. With 95,000
claims opened, ballots brought the rest down to a few dozen a second, nothing had passed at 79 s, and a keeper
held 2,877 MB and 88,000 goroutines for 20,000 hosts. A host gives up a call after 30 s and sends it again,
and the old one could not leave the queue for the ledger. Now it can. That run was not repeated under such a load, and on the quiet machine steps 4 and 5 were measured only together,
and we do not know why the queue moved so slowly. Openings still wait in it behind ballots; putting them first is the next thing to try.

**A wrong guess:** that openings through the leader would be the limit. On loopback they kept to their
schedule in most runs, with the leader writing 270 MB a second, and 30,000 went in within 3 s.

## Cost for each host

All five keepers together, on the quiet machine at step 5, as medians of three runs. Bytes are all that the
processes read or wrote, on sockets and files.

| for each host | 10,000 hosts | 100,000 hosts | growth |
| --- | --- | --- | --- |
| CPU, whole epoch | 10.1 ms | 9.2 ms | 0.91 |
| CPU, from the seal to the last vote | 2.4 ms | 5.5 ms | **2.2** |
| read, whole epoch | 94 KB | 128 KB | 1.36 |
| written, whole epoch | 211 KB | 211 KB | 1.00 |
| read and written, from the seal to the last vote | 202 KB | 212 KB | 1.05 |

The whole-epoch CPU flatters the result, because the fixed cost of being observed is spread over ten times
the hosts. The second row is the fairer one, and it misses the target of 1.5. Profiles at steps 2 to 4 point to the collector
and to HTTP/2 with hundreds of streams on a connection. At 10,000 hosts p99 was 1.96, 1.68 and 2.37 s.

**Without shared connections** we got no checked run on one machine. Two tries with 30,000 hosts on the busy machine ran out of time. In the first,
at a load of 350, only 1,960 claims were sealed, and in the second, at 50 to 220, only 103. Keepers had far more
goroutines than 6,000 hosts need. We suspect a storm of handshakes, since a client whose probe takes 2 s
drops its transport and dials again. That may be a fault in the client and not only a want of cores. A keeper with roughly 11,000
connections then held 800 MB, which suggests about 50 KB a connection. At 100,000 hosts that would add
1 GB to each keeper, and miss the target of 2 GB. [Later runs](#a-connection-for-each-host) found the storm, and showed that guess of memory to be too low.

## Distant keepers, a flood and a lost leader

`sites.toml` asks for 4,000 processes, which is more threads and sockets than one machine here allows.
It was played in two parts on the busy machine, with 80 ms round trips on every link from the runner's
proxies, and the leader killed a second after the seal. One run each:

- **All hosts, in 16 swarms,** with a work phase of 150 s, at step 3 and loads of 65 to 430. All 4,000 honest claims passed,
  at 187.0 s at p99 and 194.0 s at worst, against a midpoint of 300 s. All 10,000 fakes failed. Checks set the pace:
  hosts used 4,833 core-seconds. The only election was the one forced.
- **One machine's share, as 250 processes,** with 625 fakes and a 50 s window. The median process peaked at 27.5 MB,
  but five were over 30 MB and the largest held 55 MB: a miss. The likely cause is heavy validators' briefs and
  garbage, which was not checked. These are `assay swarm` processes with one host each, which also record a history.

With 150 ms round trips between keepers, `kestrel.toml` kept its first leader in three runs of three, at loads
of 37 to 61. Its p99 was 1.76, 1.71 and 1.56 s.

## Production cost and timing

`production.toml`: 200 hosts of score 16,384 at cost 65,536, with 10-minute phases, in 8 swarms of one
core each, on the busy machine (load 50 to 270). One run, before steps 2 to 4, which do not
bear on so few hosts. All 200 claims passed and all promises were kept. Seal to final was 185.8 s at the median
and 213.7 s at p99. The 5,073 ballots were acknowledged in 21 ms at p99. Hosts used 5,129 core-seconds,
and keepers 441, nearly all for being watched. The largest keeper held 195 MB.

## Separate machines

All at commit `85662a5`, on virtual machines with 8 AMD EPYC cores (AVX-512) and 32 GB: one for each keeper, 12 or 16 for
the hosts, and one of 4 cores for the observer. Traffic went through software tunnels, which use the machines' cores, with packets
of up to 60,000 bytes. The machines were not equally fast: one follower used half as much CPU again as another.
A process could open 20,000 files. Every run passed `assay check`, and every honest claim passed. No finished run is left out.

```sh
assay stage prepare FILE --dir net --keeper K1:8000,K2:8000,K3:8000,K4:8000,K5:8000    # copy net to each machine
play() { bench/scale/play.py "$@" --assay "$PWD/assay" --dir net --out "$PWD/out" --machines H1,H2,... --processes N; }
play keeper --index 0      # on each keeper's machine, 0 to 4; add --kill-leader for sites.toml
play hosts --index 0       # on each host machine; add --own-connections
play observer --lead-in 20
```

`N` is the number of `assay swarm` lines that the first command prints.

### 4,000 processes in three sites

`sites.toml` as it stands: 250 host processes on each of 16 machines, and two more processes for the 10,000 fakes.
Keepers stood two, two and one in three sites 80 ms apart, and hosts were spread over the same sites.
The leader was killed about a second after the seal, with 1,595 to 2,151 claims opened. The three runs shared the machines, started
over two minutes apart, so each had its peak while the earlier ones waited for their deadlines.

| | run 1 | run 2 | run 3 | target |
| --- | --- | --- | --- | --- |
| p99, s | 30.1 | 29.0 | 30.7 | |
| slowest honest claim, s | 31.3 | 30.2 | 32.0 | 300: met |
| ballots acknowledged at p99, s | 3.2 | 2.9 | 2.2 | |
| largest keeper, MB | 663 | 648 | 653 | |
| a host's peak, median, MB | 27.9 | 27.8 | 27.8 | |
| a host's peak, largest, MB | 66.0 | 53.8 | 57.1 | 30: **missed** |
| hosts that peaked over 30 MB | 335 | 335 | 339 | |
| largest host at the epoch's end, MB | 29.5 | 29.98 | 29.7 | |

All fakes failed, no honest host was punished or short of its reward, and the only election was the one forced.
The large processes are the heavy hosts: peak memory and CPU time correlate at 0.92, and the largest used about 60 core-seconds
against a median of 0.7. We took no heap profile. These are `assay swarm` processes of one host, which also hold the scenario and write a history.

### 100,000 hosts in swarms

`growth.toml` with the work phase cut from 90 s to 20 s, and nothing else changed. The 24 swarms ran on 12 machines, with shared connections and no added delay.

| | 10,000 hosts, one run | 100,000 hosts, three runs | target |
| --- | --- | --- | --- |
| p99, s | 2.4 | 29.7, 30.2, 28.2 | 60: met |
| largest keeper, MB | 608 | 1,552, 1,569, 1,575 | 2 GB: met |
| ballots acknowledged at p99, s | 0.39 | 10.0, 11.3, 9.7 | |
| refusals | 0 | 25,506, 41,510, 38,334 | |
| keepers' CPU a host, whole epoch | 18.4 ms | 12.0 ms | 0.65 times, flattered by fixed costs |
| the same, from the seal to the last vote | 2.7 ms | 5.5 ms | 2.0 times: **missed** |
| read a host, whole epoch | 97 KB | 126 KB | 1.31 times: met |
| written a host, whole epoch | 222 KB | 213 KB | 0.96 times: met |

There was no election. In the first run the leader wrote about 300 MB a second, and the openings kept to their schedule, which takes 20 of the 30 s.

### A connection for each host

`growth.toml` with `--own-connections`, fewer hosts and a work phase of 20 or 30 s. One run each. We could not try 100,000,
which needs more than 20,000 connections a keeper.

| hosts | conditions | p99, s | acknowledged at p99, s | largest keeper, MB | ballots |
| --- | --- | --- | --- | --- | --- |
| 30,000 | 60 s window | 9.4 | 2.0 | 1,266 | 30,934 |
| 30,000 | three sites 80 ms apart, leader killed; beside the waiting runs of `sites.toml` | 22.4 | 6.2 | 2,060 | 87,698 |
| 50,000 | on the machines of `sites.toml`, without delays | 12.8 | 2.8 | 1,771 | 50,082 |
| 75,000 | | 54.9 | 39.2 | **3,609** | 262,077 |
| 75,000 | a trial build that never redials after a probe | 39.2 | 13.0 | 2,779 | 109,662 |

**The storm of redials is real** ([redial.md](redial.md) has its fix). When a probe takes 2 s, the client drops its transport and dials again
(`probe` in `client/endpoint.go`). The handshakes load the keeper, so more probes run late. At 75,000 hosts the keepers'
machines accepted about 5.1 million connections. That comes from the kernel's counter, read before and after a span that also held two
runs on shared connections, so we do not know when the storm began. Keepers used 2,593 core-seconds, the leader lost its place at
settlement, and about 2% of the slots had no vote counted. Duties were excused, so nobody was punished or short of a reward.

With the line that swaps the transport deleted, the same machines accepted 88,000 connections and used about 1,400 core-seconds,
and there was no election. That is one run against one. The limit on open files may have fed the storm, since a keeper closes connections past it
and the hosts dial again. Deleting the line is no fix, because it is what frees a host from a connection that a router has forgotten.
The thing to try is to swap only after a second silent probe, never during a handshake, and after a random wait.
At 50,000 hosts, and at 30,000 with the leader killed, the counters showed no storm.

**A wrong guess:** 50 KB a connection. Without the storm, a keeper with 15,000 connections held 2,779 MB, which is 1,200 MB more than with
100,000 hosts on shared ones. So a connection costs 80 KB at least, and 100,000 real hosts would miss the target of 2 GB by far.

## Where one cluster breaks

Measured: at 100,000 hosts on shared connections the ballots are the limit. On the quiet machine keepers took roughly 5,000
a second, while they shared its cores with the hosts. A cluster that is too slow degrades in this order: refusals, partial ballots,
claims that miss the midpoint and go to escalation. No checked run had a wrong verdict. We did not run more
than 100,000 hosts. The rest is arithmetic on these runs and on the limits.

| hosts | what gives way |
| --- | --- |
| about 55,000 | the target of 2 GB a keeper, if each host has its own connection (30,000 with distant keepers and a lost leader); about 135,000 if they share |
| 50,000 to 75,000 | hosts with their own connections start a storm of redials (measured, with 20,000 open files a keeper) |
| 200,000 | `max_claims`, by default; it may be raised to 2^20 |
| about 450,000 | five keepers' lanes for polls (98,000 each) and their 100,000 connections each; 360,000 with a keeper down |
| about 500,000 | the leader's link, at 1 Gbit/s: it sends each 20 KB production opening four times, and 500,000 take longer than the 300 s to the midpoint |
| about 1,500,000 | the log's one thread, which applies every vote, if 5,000 ballots a second is its limit |

## A million hosts, on paper

Every keeper today stores every proof and applies every vote, so more keepers add nothing. Three changes,
in the order that the limits above come:

1. **Gateways hold the connections.** They keep no state of record: they follow one keeper's stream, answer
   `Watch` and `GetBriefs` from their own copy (200 MB of briefs), and pass posts on over a few connections.
   At 20,000 hosts each, that is 50 gateways, which also take the 26 GB of briefs off the keepers. Ballots
   and receipts are signed, so a gateway can delay a vote but not change one.
2. **Proofs go beside the log.** That was a tie at 4,000 hosts ([proof-placement.md](proof-placement.md)).
   At a million it takes 18 GB an epoch, sent four times, off the leader's link, and leaves 2 GB of outputs.
3. **Claims are split over about ten logs, by index.** A verdict depends only on the seal and that claim's votes,
   and the draw needs only the seal. One root log keeps accounts, the seal and the seed. Each of the others takes
   the openings and votes of 100,000 claims, and reports outcomes and duties done to the root for settlement.
   A validator then owes a ballot to each log, so gateways must batch them, or each log checks a million signatures.
   The hard parts are a common deadline across logs, and an audit that spans them.
