# The closing post among 100,000 hosts

> **Later:** Under rules 7 a host's last raises are [closing notes](closing-notes.md), and wait in no queue for the log.

**Decision.** A host leaves a margin before the seal only for the queue on the way to a keeper, and for a wait of over a second at the keeper. Keepers say when they had a claim, so the host knows which is which. Relays hold no claim back.

## The problem

The first run of 100,000 steady hosts lost **9.0%** of its pay before any fault. The report put 8.0 of that down to the margin.

All hosts make their early posts at one moment, and each [leaves three times the queue that it met](seal-margin.md#margins-from-what-was-measured). Keepers in three sites took about 75,000 claims a second, so the middle host had waited 620 ms. With over 500 ms a host made no closing post at all, since in a phase of a minute that would not fit after the safe ones. Two thirds of the hosts so ended with their reserve post, 6.6 s early.

That rule had been tested on a model with a phase of ten minutes, where the limit is 3.3 s. No smaller run could show it: 12,000 hosts would queue for 160 ms. The loss also fell unevenly. Distant hosts were last in the queue twice: the farthest claimed 86% of the phase, and the nearest 95%.

## The floor

A keeper spent 39 µs on a claim's signature, so eight cores need 0.5 s for 100,000. If posts had to be logged by the seal, the best order would lose half of that, or 0.4%. But [a claim is in time once a keeper has it](two-paths.md), and the rules allow 2 s from there. Hosts made no use of that. What must fit before the seal is only the relays' part: here about 0.4 s for 3,300 claims, most of it in the machines' software tunnels.

## Options

Each row is one run of `bench/scale/target.toml` with a puzzle of cost 1, at `1dc146472` or `660dff9be` with that change: five keepers of 8 cores, 30 relays of 2, and hosts on 128 cores. The first had its faults after the seal, and the others none. All kept every promise.

| % of the pay | lost | margin | lost raises | late challenge | worst host |
| --- | --- | --- | --- | --- | --- |
| before | 9.00 | 8.03 | 0 | 0.55 | 30 |
| closing posts need only follow the reserve posts ([patch](../experiments/host/closing-after-reserve.patch)) | 2.99 | 2.16 | 0 | 0.70 | 16 |
| and relays pass claims on at once, hosts send no copies, and they ignore 0.33 s of any queue | 1.77 | 1.10 | 0 | 0.55 | 21 |
| the same with 1.33 s ([patch](../experiments/host/ignore-any-short-queue.patch)) | **1.07** | 0.20 | 0.20 | 0.59 | 14 |

The relays' change was not measured by itself. Before it, a relay had at most 1,092 posts at the keepers, so a claim could wait there for two round trips of the log.

The last row is right only by luck. These hosts are far away, so their usual margin covers the relays' queue. A host beside its relay leaves 110 ms, and would be late. So what was built separates the two queues by a fact, `received_at` in a claim's answer. A keeper that lies about it can make a post late, as it could by dropping it. With a keeper that sends none, the host gets the second row.

A host ignores half of the 2 s, since it keeps the lesser of two waits and the queue can be twice that. In the model of `TestManyHostsWorkNearlyAllOfAShortPhase`, hosts claim 99.7% of the phase if the queue is at the keepers, and 97.7% if it is before them. No post is late in either.

| not built | why |
| --- | --- |
| Pay each host by its pace at a moment of its own. | A host whose moment is early then works for a second key, [as before](two-paths.md#designs-that-lost-on-arithmetic). |
| Let the seal wait for the queue that the record has seen. | The 2 s already do that, for up to 150,000 hosts. |

## What it costs

- Copies of closing posts would double the queue, and with spares for a majority of keepers make it six times as long. So above 25,000 claims there are no spares, and a host that has waited over half a second uses one relay. If that relay hangs in the last second, the host keeps its safe post and loses about 7%.
- Hosts make five posts, where most of such a crowd made three.

## What is left

The goal of 0.1% is 60 ms of a minute. The challenge alone took 330 ms longer to reach the average host than it would a lone one, since each relay answers 6,700 polls. That shrinks with more relays, and all of the loss shrinks with a longer phase. Neither was played.
