# Slow is not dead

**Decision.** The client stays as it is for now. A patch ends the dials of a cold start. It was not taken, since in one run with starved relays it lost 26% of the pay where the present client lost 0.6%, and we do not know why.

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
