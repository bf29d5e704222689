# A closing post that outlives a site

> **Later:** [Closing notes](closing-notes.md) have replaced the spares.

**Decision.** A relay gives each closing post to a majority of the keepers, and all but one hold it as a *spare*. In a network of up to 10,000 hosts, a host sends it by three paths. After an outage, the challenge waits for hosts. No rule changed.

## The problem

[Two paths](two-paths.md) can both end in a lost site. The host then falls back on its safe post, and loses 3 to 4% of a minute's work. That was one name for two faults:

- A relay that lives has given the post to a keeper that is lost.
- Both of the host's own servers are lost.

## The options

| option | verdict |
| --- | --- |
| A keeper says at once that it has a batch, and the relay repeats after a round trip | Not built. A keeper that is cut off or whose disk hangs would say so too, and the round trip is a guess under load. |
| The relay posts to a majority | Not built. Up to nine copies of each claim would be verified and logged in the last half second. |
| **Spares.** Two further keepers hold the claim until `seal_at`, and log it only if the record lacks it | Chosen. |
| **A third path** | Chosen for small networks. Three of five keepers are more than a site has. |
| The seal waits if keepers have just gone missing | Not built. Added time pays a machine's second key, 3% for 2 s of a minute, and we found no cap on raises that takes more than half of that away. It would not see a lost relay either. |

A seal needs a majority's heartbeats, and a keeper's heartbeat waits behind known hosts' spares. Two majorities share a keeper, so no timer has to notice anything. A keeper takes spares only in the last 1.5 s, and none after `seal_at`, so no cheat gets more time. Heartbeats wait for no newcomer's post, so a newcomer's spare may come too late.

**Each by itself.** In virtual time, a follower, the leader and a relay freeze 0.4 s before the seal. Each cell is the percentage that 40 hosts lost, at 10, 50 and 100 ms away, in one run each.

| | no relays | two relays | four relays |
| --- | --- | --- | --- |
| neither | 0.15, 0.70, 0 | 0.71, 0, 1.89 | 0.38, 0, 0 |
| spares | 0.15, 0.69, 0 | 0, 0, 0 | 0, 0, 0 |
| a third path | 0, 0, 0 | 1.23, 0, 0 | 0, 0.31, 0 |
| both | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |

A relay picks its keeper at random. So `TestASiteThatFreezesUnderTheClosingPostCostsNoPay` failed in only one of three runs without spares. The relay's and the keeper's parts have exact tests.

## What they cost

A spare that is not needed costs a keeper 0.44 µs once it is decoded (`BenchmarkSpareThatIsNotNeeded`), and no signature or entry. By arithmetic, 100,000 hosts on two paths would send each keeper 80,000: about 20 MB, and 35 ms at the seal. But claims that still queue at `seal_at` are logged again, and in such a crowd most do. So hosts ask for spares only up to 25,000 claims.

A third path is dearer, since polls take it too. These are 2,000 hosts and four relays over one epoch, in turns on four busy cores:

| | two paths | three |
| --- | --- | --- |
| keepers' CPU, s | 40.0, 35.4, 44.0 | 32.8, 40.3, 43.4 |
| relays' CPU, s | 16.5, 14.3, 17.8 | 17.6, 19.4, 22.1 |
| a relay's peak, MB | 158, 156, 163 | 207, 206, 207 |
| sent by a host, kB | 18.9, 18.8, 19.2 | 21.0, 21.1, 21.2 |
| seal to final, p99, s | 3.1, 2.2, 4.3 | 2.6, 4.2, 4.3 |

At 100,000 hosts that would be 10 GB more at the relays, so only up to 10,000 get it.

## What else the schedules showed

- **Two keepers that missed a challenge made up an outage.** On their return they told of the challenge at once, and so reported their gap ahead of the three that had served. The first of those to report was outvoted, and the work started again (seeds 23 and 43). Such a keeper now waits its turn.
- **A challenge came the moment that an outage ended,** while hosts still paused between tries. That cost up to 3.4% (seeds 64 and 95). A keeper now holds its share for as long as its break lasted, up to a twentieth of the phase or 3 s.
- **A host that lost one hedge had no standby for 10 s** if there were two relays (seed 27). Its old home now stays a path.

## Results

`go test ./internal/lab/testnet/virtual -run BadDays -first 1 -schedules 100`. Each column is a first run.

| | [before](two-paths.md#results) | spares and a third path | all of this page, at f45973898 |
| --- | --- | --- | --- |
| mean loss, % | 0.042 | 0.014 | **0.007** |
| schedules that lose 0.1% or more | 10 | 4 | **3** |
| the worst host in an epoch, % | 3.72 | 3.46 | 2.33 |
| work phases that start again | 1 | 3 | **1** |

The last column also has that day's change of the closing margin. All kept every promise, and none in it failed by a lost raise. With `-market`, one of seeds 1 to 40 lost over 0.1%, where three did before: 0.19% at seed 33, which we did not trace.

**`scenarios/bad-day.toml`** on real processes, at that commit, once in each row. No promise broke and no work started again.

| lost in epoch, % | 1 | 2 | 3 | 4 | 5 | all | the worst host |
| --- | --- | --- | --- | --- | --- | --- | --- |
| on four cores, which was the first run | 1.95 | 1.63 | 0.32 | 1.18 | 1.17 | **1.25** | **9.0** |
| on 32 cores, shared with other work | 0 | 0.051 | 0 | 0 | 0.007 | **0.012** | **0.24** |

## What is left

**The goal of all 100 schedules is missed by three.**

- Seed 51 lost 0.17%. A leader was starved 0.8 s before the seal and then elected again, so the last claims were logged seconds late.
- Seed 56 lost 0.23%. The challenge took 1.3 s under a lossy leader. Servers hold the news that it is being signed for 1 s, and polls end 1 s after it is due. So hosts 300 ms away were probably asking again when it came. Polls that overlap would close that gap.
- In seed 72 a majority died 50 ms after the challenge. The work started again, as it must to be fair, and the run lost 0.21%.

These runs do not repeat exactly. Two more of each lost 0% and 1.16% at seed 51, 0.40% and 0.003% at 56, and 0.16% and 0.09% at 72, which restarted both times.

**Large networks keep the old risk.** Above 10,000 hosts there are at most two paths, and above 25,000 claims no spares. No client knows which relays share a site, so with many relays all three paths can lie in one.
