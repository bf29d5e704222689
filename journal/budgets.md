# Budgets that evict

> **Later:** Eviction undid honest uploads, and unread answers escaped. [One memory limit](one-memory-limit.md) replaced these budgets.

**Problem.** A request took its lane's room for the body that it *declared*. Five addresses with no key declared
bodies, sent none, and filled a lane: 139 of 200 bonds burnt with 12 s phases. The rule of [admission.md](admission.md)
let an address hold eight times what was free, so each further address took eight ninths of the rest, and five
left a 59,049th. Idle connections, long polls and unread exports could fill their budgets in the same way.

## Options

| option | why not, or what it costs |
| --- | --- |
| charge the lane only for bytes received | Each request still costs 16 KiB, so 16,384 empty ones fill the openings. It does nothing for polls. |
| a short timeout for bodies | The attacker sends again, and hosts on slow links are refused. |
| room set aside for known hosts | A request cannot say who it is from until its body has been read and its signature checked. |
| **a budget for arrivals, and eviction everywhere** | One more copy of each body, and a heap of addresses for each budget. |

The first three were judged by reasoning and not built.

Any rule that only refuses favours whoever came first, and the attacker chooses when to come. So a full budget
now takes room back from the address that holds most. That replaced the rule about free room, and the special
case for requests of unstated length.

- **Idle holds go first, oldest first.** An honest body arrives in a round trip or two. To push it out, a stranger at
  the same address must turn over all 256 MiB of arrivals in that time. From another address it evicts only itself,
  as long as it holds more.
- **Work is evicted only from someone who stays at least as well off.** Without that, hosts with one request each
  would evict one another under overload, and the largest ballots, which matter most, would always lose.
- **Connections use the same budget,** so the peer port, metrics and the explorer needed no rule of their own.
  A keeper's connection leaves the peer port's budget once its certificate is checked.

A test, now the case "no body" of `TestUnfinishedBodiesFromTheSameAddressKeepNoHostOut` with 7,600 posts, sent 15,200 bodiless posts from the hosts' own address. The lanes
stay at 0, and every opening and ballot is accepted at its first try.

## Handshakes

A limit on handshakes *under way* can be filled by clients that stall. So the turn covers only the stretch from a
whole greeting to the reply, in which the server computes and never waits. We did not measure the storm
of [redial.md](redial.md) without it. With it, handshakes were 9% of a keeper's CPU in the 20 s after the restart.

A client that forces a second greeting, by offering no usable key share, gets its key exchange outside any turn.
It holds up nobody's turn, but it does cost CPU.

## What is left

Shares go by address. Thousands of hosts behind one address count as one against an attacker with many.
Marking connections that have carried a known host's signed post would fix that, and was not built.
