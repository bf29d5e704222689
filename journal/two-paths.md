# A fault at the edge of the work phase

**In part outdated.** The challenge is now [pushed](pushed-news.md), and the last raises are [notes](closing-notes.md).

> **Later:** [One scheduler](one-scheduler.md) replaced the standbys.

> **Later:** [Spare copies and a third path](spare-copies.md) cover the loss of a site.

**Decision.** A host sends its poll for the challenge and its closing post to two servers at once. A claim is in time once any keeper has it.

## The problem

With a work phase of a minute, 0.1% of the pay is 60 ms of work. [The hedge](hedge.md) reacts after 250 ms at best, and then needs a handshake. And the real client and host had never met keepers' faults except on real processes, where one run takes ten minutes and a busy machine hides the cause.

## Seeing it

`internal/lab/testnet/virtual` runs the real keepers, relays, client and hosts under `testing/synctest`, on TCP and disks in memory. It reuses the scenarios, fault player, proxies, observer and judge of real runs. Two epochs take about 12 s of one core. The simulation was the other choice, but has neither the server nor relays, where half of the causes lay.

- **Virtual time stands still while a goroutine waits for a mutex.** A full socket under HTTP/2's write lock hung the first run, so writes never wait. A lock that a host held over a call hung a later one.
- **A pause stops only a program's connections,** and computing takes no time. So it shows nothing of overload. A seed repeats the faults, but not the clients' jitter.

`scenario.GenerateBadDay` aims four faults in five at the few seconds round the challenge or the seal, and one in five takes a whole site. So its days are far worse than random ones.

The report now splits each loss by cause, in amounts that add up. That showed three errors in [the baseline](lost-pay.md):

- A host's clock is behind by one trip, so it posts later than it thinks. Calm hosts beat the baseline by 0.2 to 0.5%, which hid as much loss. They still beat it by 0.03 to 0.09%, the allowance for handling.
- The baseline timed the margin by the quickest post, even if that was the closing one, which its host could not know. That read as up to 0.06% lost.
- Epoch 1 began while hosts were still connecting, and that counted as up to 1.2% lost. They now get 8 s.

## The causes, and what removed each

Each figure is an epoch's loss in one schedule or test, before and after that change.

| cause | change | lost, % |
| --- | --- | --- |
| A server freezes after the safe post, or holds the challenge. | A *standby*: a second connection, dialled at a random moment of a poll. | up to 3.3 for its hosts; now 0 |
| The closing post waited for an answer to the safe one. | It overtakes. | 2.3 for that host; now 0 |
| An election stamps the closing post late. | The rules forgive a claim 2 s, and a keeper takes none that arrives after `seal_at`. | 0.48; now 0 |
| A majority stalls from just before the seal, and has vouched for that time before it notices. | A heartbeat that is overdue behind the last claims takes that service back, so the seal moves. | 3.7; now 0 |
| A distant host heard that the challenge was being signed, and was asking again when it came. | Keepers hold that news, as relays did. | 0.18 at 150 ms, on a calm day; now 0 |
| A relay sent claims to frozen keepers during an election, since those had last said "ready". | It passes them over once a majority answers at all. | 1.4; now 0.36 |
| Commits vary by round trips, which hosts took for a queue and tripled. | The queue no longer adds to the usual margin, and is at most 1 ms a claim. | 0.12 to 0.25 with near hosts |

No cheat gains. Work ends when a claim reaches a keeper, by `seal_at` as before. A faulty keeper can let a friend in until the freeze, by 2 s at most, and as leader it could already hold the others' posts for as long.

## Designs that lost, on arithmetic

Each forgives a delay that nobody can verify. A cheat then spends that time on work.

| design | the cheat's gain |
| --- | --- |
| Take posts for `g` seconds after the work. | `g / W` |
| Pay the best rate of any post in the last `g` seconds. | The same: one key posts early, and a second gets the rest. |
| Pay the median rate of three posts. | Half a gap, with three keys. And only the last root is opened. |
| Move the seal whenever a keeper or relay goes silent. | Overtime pays a second key, in every such epoch. |
| A wider closing margin. | A patched host takes what the honest one leaves. It would also lower the baseline, and so only hide the loss. |

## Results

**100 schedules in virtual time,** seeds 1 to 100, once in each column. All use the corrected baseline.

| | before | without the cap of 1 ms a claim | with it, at 28ab8289 |
| --- | --- | --- | --- |
| mean loss, % | 0.222 | 0.056 | **0.042** |
| schedules that lose 0.1% or more | 44 | 11 | **10** |
| the worst host in an epoch, % | 5.75 | 4.09 | 3.72 |
| work phases that start again | 1 | 1 | **1** |

All kept every promise. Of the 11, five lost to a late challenge, five to a lost raise, and one to the margin. No missed vote cost any pay. Seeds 12, 15, 27, 56, 64, 84 and 95 failed in both later columns, and the rest by chance. The quick tests play seeds 2 to 4, whose faults are seconds away from the last post.

**`scenarios/bad-day.toml`,** one run on an idle machine of 32 cores. The same scenario ran beside it with no faults, for three epochs.

| epoch | 1 | 2 | 3 | 4 | 5 | all | calm epochs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| lost, % | 0 | 0.081 | 0 | 0.072 | 0.024 | **0.035** | 0.165, 0.129, 0.178 |
| by the worst host, % | 0 | 0.69 | 0 | 0.70 | 0.65 | **0.70** | 0.41, 0.66, 0.56 |
| paid, millions | 76.33 | 76.08 | 76.64 | 76.12 | 76.15 | | 76.03, 76.06, 76.00 |
| seal to final, p99, s | 1.92 | 1.85 | 1.77 | 2.02 | 2.59 | | 1.85, 1.85, 1.81 |

No raise was lost, and no work started again. But the calm run reads worse than the bad day, and above the goal. Two thirds of that is the margin: 2,000 hosts that post at once take longer than the baseline allows. An outage adds overtime, in which a margin costs nothing, so epochs 1 and 3 gained. Hosts made 16.9 connections each, against 2.0 in the calm run; we did not trace that.

**`scenarios/site-loss.toml`,** one run on that machine: the p99 is 1.75 s when calm, 2.39 s when the site loses power, and **4.91 s** when it freezes. The last misses the goal of 2 s more, and we did not trace it. On four cores the three were 8.1, 10.4 and 10.5 s.

**Real processes.** Of seeds 1 to 16, all at once on the idle machine with their data in memory, 14 passed. Seeds 5 and 12 lost 0.19 and 0.34% to lost raises, as in virtual time. 24 schedules, twelve at a time on four cores of a busy machine, also kept every promise, but all missed the goal, by 0.14 to 2.7%. Calm posts took up to twice their time there. On those cores, epoch 1 of the bad day lost 1.8%.

## What it costs

- Two connections a host, and twice the polls outside the votes. So there is no standby with over 4,000 hosts for each server, and 100,000 hosts need 25 relays to have one.
- Both copies of the closing post are as a rule logged: six claims a host in an epoch, for five.
- A post that reaches a keeper a moment late used to count at a lower pace, and is now refused. A host that is itself starved falls back on its safe post.

## What is left

- **A challenge that commits late** cost everyone that time, and **two slow early posts** a quarter of the phase. We thought that counting from when keepers told it would pay a faulty leader's friends. [Both are mended](late-challenge.md).
- **Both paths can end in the lost site** (`TestKnownIssueBothPathsLost`, where the worst host loses 3.3%). A relay needs up to 500 ms to pass a keeper over, and the margin spares 200 to 450. A keeper could say at once that it has a batch, so that the relay repeats it after one round trip. And no client knows which servers share a site.
- **A majority that dies before hosts have the challenge** starts the work again. That costs no pay.
