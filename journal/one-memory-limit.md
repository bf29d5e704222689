# One memory limit, and a stranger's share

## The problem

A keeper had 15 budgets that added up to 3.9 GiB, and they bounded nothing. Three faults showed it at 5291f35:

- **Unread answers escaped.** Go's HTTP/2 server sends the end of an answer after the handler has returned, and the budgets
  let go when it returned. 3.8 MiB of requests for `/livez` grew a keeper by 2,166 MiB.
- **Eviction undid honest work.** Every arriving body counted as idle, so a full budget dropped the upload nearest to its end.
  Offered twice the uploads that it could hold, a keeper finished none.
- **Nothing bounded a stranger's cores.** 10,000 polls from one address stopped every vote. Reading from the ledger's
  immutable view removes the lock that they waited on, but not the work that they cause.

## When a call ends

| option | cost |
| --- | --- |
| when the handler returns | nothing, and it is not true |
| when the request's context ends | the same: Go ends it before the last frame |
| flush in the handler (`experiments/serving/flush-answers.patch`) | a frame and a system call more for each answer, and the closing frame can still be held up. Keepers' CPU was 1.03, 1.15 and 0.99 times the next row's. |
| **when the stream closes** | two short goroutines, and `http.CloseNotifier`, which is deprecated and is the only signal that Go gives |

A refusal is an answer too, so refusals have a small pool, and a client that fills it is cut off.
30 connections that each ask for `/livez` 4,000 times and read nothing now grow a keeper by 440 MiB, under its default limit on a large machine.

Estimates of a call's size will be wrong some day. So after each collection, whatever is live and not accounted for is taken
from the room for calls. That also brings the record and the connections under the same limit.

## Who gets room

[Budgets that evict](budgets.md) rejected room for known hosts, because a request cannot say who sends it until it is read.
A *connection* can: every host posts a claim long before the seal. So a known key gives room to the last connection on which
one of its posts changed the record. A valid signature alone was our first rule, but anyone can take the operator's old orders from an export.

Among strangers we went back to refusing by what is free, which that page had also rejected. The fault was in the formula.
By arithmetic, with greedy addresses that come one after another and never leave:

| an address may hold | one address gets | left after 5 | left after 30 |
| --- | --- | --- | --- |
| 8 times what is free ([admission](admission.md)) | 89% | 1/59,049 | nothing |
| what is free (our first try) | 50% | 3% | nothing |
| **the square of the share that is free** | 38% | 21% | 3.6% |

So nobody is evicted for fairness, and the two heaps that ranked addresses and connections are gone. A call takes all its room
before its body is read, and loses it only by stalling. In virtual time, slow uploads at four times what fits finish at the peak rate
(`TestSlowUploadsStillFinishAtFourTimesTheLoad`).

An evicted call loses its whole connection. Resetting only its stream frees nothing while the socket is full.

## Cores

A quick refusal invites the next request ([admission](admission.md#options-measured)), and a queue inside the handler comes after
most of the cost: the HTTP/2 machinery is about half of a keeper's CPU. So a client over its share is *not read*, and its flood
waits in its own buffers. Work is charged by a table, not measured, because a handler's time includes waits for the scheduler.

The first version forgot an address with its last connection, which gave it a fresh burst for each dial. A test in virtual time
found it: 0.58 cores for a share of 0.5.

## Beside 2,000 hosts

> **Later:** The tool started a flood for each progress line of the work phase, so these runs may have had 16 or more connections to each keeper.
> It now starts one, on 16, and adds 8 that call in frames. In two runs with those and two without, at load averages of 240 to 400, all
> claims passed and were paid, and no keeper passed 433 MiB. The p99 went from 0.26 to 0.74 s and from 0.60 to 0.32 s with frames, and from 0.94 to 1.47 s
> and from 0.40 to 0.66 s without. So the first of them failed the tool's limit of twice the calm time, and the load hides what frames cost.

`bench/flood` sends every procedure and route from one address to three keepers with a limit of 1 GiB, on 8 connections each,
half of which read nothing. Everything shares one 32-core machine, with `GOMAXPROCS=8`. In every run all 2,000 claims passed and nobody was paid short.

| load average from other jobs | p99 calm, s | p99 flooded, s | largest keeper, calm and flooded, MiB |
| --- | --- | --- | --- |
| 230 | 0.45 | 1.52 | 284, 412 |
| 280 | 0.47 | 1.97 | 293, 397 |
| falling from 46 to 13 | 0.30 | 0.49 | 283, 387 |
| 105 to 270, after the last change to the queue | 0.80 | 1.03 | 301, 414 |

The first two miss the bar of twice the calm time. Hosts run at nice 10 and got few cores then: in the second run, the unflooded first
epoch also took over a second. A profile of that run shows a flooded keeper at 0.86 cores, for a share of 1.

We also started it against 5291f35. Its keepers reached 2.2 GB and 4 cores each, and the run had not ended after three minutes.
That comparison is not fair: the tool sets `GOMEMLIMIT`, which makes a keeper that ignores the limit collect without pause.

## What is left

The shares go by address and by key. Eight addresses, or eight known keys, can keep the cores busy. Known hosts then keep their
memory and their place in the queue, but share the scheduler.
