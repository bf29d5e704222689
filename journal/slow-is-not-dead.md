# Slow is not dead

**Decision.** A host keeps a path for as long as its server shows life, and replaces a late one only if another is on time. [The last sections](#what-was-built) have the design and its figures. The first ones trace the problem, and a first patch that lost 26% of the pay in one starved run.

## The problem

[Three things](one-scheduler.md#starved-relays) were untraced: 24,000 hosts that start together make five or six connections each, hosts of starved relays dial them in turn, and 60,000 hosts on four cores give no result in 150 s. We guessed one cause. There are three.

We logged each dial with its caller, each change of paths, and each stream's error. All figures are of single runs, beside `6e88e24b`.

## A cold start

6,000 hosts on three paths needed 18,000 dials to relays on one core, and made 20,700. Of the rest, 2,241 followed a stream that had not opened in 5 s, and 722 a first `Watch` that greeted a further relay.

- **A stream's 5 s for the clocks include its handshake.** A host then hangs up, and joins the end of another relay's queue. The handshake also counts as doubt about the time.
- **A late call keeps to its paths only if they are connected, and the client knows of a crowd.** At the start neither holds.

| build, each added to the last | hosts | dials a host, where two are needed |
| --- | --- | --- |
| A stream whose server has sent any byte in 5 s gets 30 s. A slow reading of the clocks is asked for again. | 12,000, with relays on one core of a loaded machine | 2.98 |
| A new host's calls keep to its paths for 15 s, also while those are in their handshakes. | the same | 2.50 |
| **An accepted dial is enough for the 30 s.** | 24,000, with relays on four idle cores | **2.00** |
| A dial that nobody accepts gets 30 s too. Not kept: it gains nothing, and leaves a dead machine later. | the same | 2.00 |

The last two made exactly 48,000 dials, all within 4 s, and no other in the next 20. The present client took 17 to 22 s, in earlier runs with more cores for keepers and hosts. We did not play an epoch at that size.

We had thought that a relay's notices would tell a queue from a freeze. But in the second row 4,621 streams heard nothing for 5 s. A notice comes only once the greeting has been read, and that read waits for a core and for its address's throttle.

**The price.** A path that accepts a dial and then hangs is replaced after 30 s, and not 5. The host still polls from the fifth second. A new host whose paths both hang waits up to 15 s for its first answer, and not 2.

## Starved relays

`crowd.py --relays 4 --validation 40 --slow relay`, with relays at a twelfth of two cores for 4,000 hosts, and at a sixteenth of one for 1,500. A host needs three connections.

| | connections a host | polls a host | claims abandoned | pay lost, % |
| --- | --- | --- | --- | --- |
| 4,000, side by side on an idle machine: present | 8.1 | 12.2 | 1 | 0.56 |
| with the patch | 9.4 | 18.3 | **728** | **26.3** |
| 1,500, in turn on a loaded machine: present | 11.1 | | 0 | 1.11 |
| with the patch | 6.7 | | 0 | 0.57 |

The two pairs disagree. The first is near a cliff, since an opening that misses its deadline loses all, so chance may explain it. Or streams that now open add to the load where they used to give up. Only repeats can tell.

The patch passes the test of the known issue, with 4 dials for 12. **So that test is too narrow:** its relays are slow, but their bulletins are fresh. These are the counts for the 1,500 hosts.

| | present | with the patch |
| --- | --- | --- |
| streams that met a deadline | 10,788 | 272 |
| streams ended as stale | 677 | 1,603 |
| dials for a replaced path | 5,699 | 2,128 |
| redials beside a silent connection | 5,042 | 2,316 |
| dials by late calls | 1,310 | 978 |
| homes left after a caller's deadline (`leaveUnlessServed`) | 757 | 699 |

A starved relay's bulletins are old when they arrive, and the host treats that as a lie: it replaces the relay and ranks it last. Four rules each go by a clock of their own, and none asks whether another server does better. The next step is to replace a path that is only late if the other path is on time.

## 60,000 hosts on four cores

It is no hang, and the script's phase line and metrics still exist. **The hosts never finish connecting,** so the epoch has not begun after 150 s. The script has no time limit, and waits for it.

With the present client, on a loaded machine, that is a collapse: after three minutes no epoch had begun, and the machine had about 600,000 sockets, nearly all of this run. Play it in a network namespace of its own.

With the patch, on four idle cores, there were 83,000 dials in 150 s, for about 40,000 hosts that had begun. So the storm is gone, and the case still gives no result. The cores were full: in the first minute relays took 94 s, hosts 89 and keepers 54. A third of a relay's time went to handshakes, and about a fifth of both servers' to writes. Servers outrank the swarms, so we take it that they [answer in tiny batches](starved-swarms.md#what-binds-now), as before. The swarm's profile was lost. No run went on to the midpoint, so we have no count of openings.

## What was built

We logged every dial with its caller again, and every question with its cause. Two rules that we had not suspected made most of the load. Both belong to [the confirming of answers](one-confirm.md), and went by a clock of their own.

- **A late second answer had a host ask all five keepers.** In a starved crowd that was every host, at the seal. Its scheduler already sends a late question to one further keeper, so a host now leaves it at that.
- **Each such round also asked every keeper for its status,** to find the roster, with a deadline of 3 s. Those deadlines were the homes that `leaveUnlessServed` left. A host gets the roster with its news, and no longer asks.

The rest is the first patch, and these:

- A stale bulletin is still true, so a stream that has opened takes it, and stays open for 30 s more. The host does not poll meanwhile, since polls would stand in the same queue. Only a lie or silence ends a stream sooner.
- A call keeps to a path for 15 s after each sign of life, until it is overdue.

These are single runs of `crowd.py --hosts 2000 --relays 4 --work 20 --slow relay --by 12`, with relays on one core of a loaded machine. That is about five times their capacity. A host needs three connections.

| | connections a host | polls a host | sends of an opening; of a ballot | end of work to final, s | claims that keepers had to decide |
| --- | --- | --- | --- | --- | --- |
| patience that grows with the crowd, at 2 ms a host | 5.66 | 13.9 | 1.44; 1.39 | 37 | 397 |
| **the same patience at any size, and no asking of all** | 3.19 | 7.4 | 1.36; 1.00 | 13 | 0 |
| that, at a 26th of the core | 13.7 | 10.2 | 1.55; 1.34 | 91 | 756, and 86 were abandoned |

The first row was our wrong guess: the size of a crowd says nothing of its relays' capacity. **At about ten times their capacity the collapse is back.** A path is then silent for 10 s, and a host cannot tell it from a dead one.

On idle cores 24,000 hosts now start with 2.00 connections each, in four runs of four, where they made 5.3 to 6.2. On many machines 100,000 made 2.1, where they had made 11.

**The price.** Relays that hold all of a host's paths, and send only stale bulletins, keep it for 30 s longer.

### A site that freezes at the seed

Among 100,000 hosts on machines that lost 17% of their cores to other tenants, a quarter of the openings then waited 14 to 30 s. Few calls had waited that long at a live relay, so the time went in the client. With 6,000 hosts that had cores to spare, a copy left after 2.1 s. So we do not know the cause, but three rules each gave such a wait in `TestAnUploadSoonLeavesAFrozenHomeByItsOtherPath`:

| rule | wait, s | now |
| --- | --- | --- |
| A call whose timers ran 28 ms late did nothing, not even ping. | 16.4 | It pings, and greets its other path. It still dials nobody. |
| A slow greeting was taken for a full link, and multiplied by nine. | 18.3 | Not if the crowd explains it. |
| A call that might not dial did not look past the first server that needed a dial. | 15.0 | It takes the path that it has. |

In the calm crowd of 24,000, whose hosts run late too, an opening is since sent 1.10 and 1.12 times, and was sent 1.01.

### Starved keepers

**Posts are still sent too often.** With 4,000 hosts and keepers at a quarter of two cores, relays sent an opening on 2.05 times and a ballot 2.67, in the quietest run. Keepers took 3.0 ms a host until all was final, where a calm run of 6,000 took 2.4. No claim was lost, and no keeper accused.

Starved keepers say in turn that they are not ready, and relays then move their posts. In [one experiment](../experiments/usual-wait) a relay bears with a keeper for three times what most have just taken. Hosts sent an opening 3.4 and 3.5 times with it, and 4.0 without, on a loaded machine where runs of one build differ by more. It was not taken.

### 60,000 hosts on four cores

That case cannot pass while each host has its own connections. By the idle machine's figures, all roles together need about 9 ms a host in a minute's work phase, and 5 ms from the seal until final. Its four cores have 3 ms and 2.4 ms. We did not play it again.

### What could not go

| | why it stays |
| --- | --- |
| `leaveUnlessServed` | Only it moves a caller whose deadlines are all shorter than the time in which an answer is late. Hosts of starved relays no longer reach it. |
| `checkNewsDelay` | A client that polls by one relay has no other way to leave one that sits on news. |
| `route.fault` | It is how the scheduler hears of a lie. |
| `internal/host/retry.go` | It outlasts outages that are longer than a call's patience, and repeats what the rules refuse as too early. |
| `internal/relay/overtake.go` | A host sees only its relay, and cannot tell which keeper has its post. |

This is by reading. Only `frames.AddStream` was deleted.

We then took three of them out, one at a time. Five tests failed without `leaveUnlessServed`, and one each without `checkNewsDelay` and the comparing of batches.

### At two and four times

These are single runs of `crowd.py --hosts 6000 --work 20 --validation 70 --slow ROLE --by N`, side by side on idle cores: two for keepers, one for relays and five for hosts. Keepers' cores are full from the seal on even when they are not slowed.

| slowed | sends of an opening; of a ballot | connections a host | end of work to final, s | that role's CPU a host until then, ms |
| --- | --- | --- | --- | --- |
| keepers, by 2 | 1.54; 1.57 | 2 | 12.6 | 2.7 |
| keepers, by 4 | 1.91; 1.55 | 2 | 24.3 | 2.9 |
| relays, by 4 | 1.21; 1.04 | 2 | 12.8 | 0.6 |

All claims passed. Twice the overload takes twice the time, so keepers keep their pace, but **the goal of 1.5 sends is missed,** and we did not trace by whom. 60,000 hosts on four cores again reached no seal, in 170 s.

Relays that are silent for 20 s still get 8 to 13 dials for one post (`TestKnownIssueAHeavyOverloadOfRelaysFeedsItself`). Giving each dial its own 15 s would end that, and break the promise that a post reaches the one sound server in three quarters of its time.
