# One scheduler owns a call

**Decision.** `schedule.Call` decides every dial, send, ping, pause and move of a call: `step := call.Next(now, event)`. It has no clock, goroutine or I/O, and `client/run.go` does what it says. [The manual](../docs/limits.md#late-calls) has the times.

## The problem

An urgent post passed five layers: the host's retry, standbys, failover, a race of hedges, and redials. Each had its own clock and its own memory of who had failed. A model that reviewed the design counted 37 statements that moved, avoided or demoted a server. Only the hedge's times were pure, so the rest could be tested only through TLS and goroutines, one case at a time. The bound on a post's wait had been [patched into three of the layers](bugs/102-waits-without-a-deadline.md).

## The design

A call has *tries*, at most one at each server. The client gives it events (greeted, answered, refused, overloaded, lost, denied) and the facts of each connection. Eight rules, in a fixed order, each return a step or note when they may next have one: end a try, ping, go back after a broken connection, leave the home, give up, send a copy that was held back, begin a try, dial again. Calls share only a `Memory`: the pace of answers, the budget, and since when the home has refused.

Exports, parts of a module and calls to one named keeper had loops of their own. They are now the same call with a flag. A refusal moves only the home, and the call follows that, so calls that run at once agree on a server without knowing of each other.

Three things change the home apart from a call: a lie, a stream that falls behind, and the return to the first choice. A call sees those as facts.

## When is an answer overdue?

The design said `max(2 s, 0.2 ms × hosts)`, doubling. `TestOverloadDoesNotFeedItself` plays the real machine against a modelled queue: hosts offer a multiple of the capacity for 15 s, a copy costs as much as a first post, and keepers refuse what would wait over 20 s. These are the sends of a post among 24,000 hosts. The goal is under 1.5.

| rule | keepers at 2 times | at 4 times | relays at 2 times | at 4 times |
| --- | --- | --- | --- | --- |
| as designed | 2.23 | 6.27 | 1.89 | 3.44 |
| and a post that finds the queue full waits as long as that takes | 2.18 | 3.44 | 1.89 | 3.44 |
| in place of that, a server that answers pings gets 2 ms a host | 1.00 | 2.82 | 1.00 | 1.32 |
| **both** | 1.00 | 1.42 | 1.00 | 1.32 |

At 100,000 hosts the first row is 1.00, 2.82, 1.00 and 1.64, and the last is the same as here. With both, at least 99% of the capacity is used. The third row is version 6's rule, so the refusals were what fed its overload: each post came back every 3 to 4.5 s, for as long as the queue was full.

0.2 ms a host is five times what an opening takes on sound keepers, so any real overload passes it. The price of 2 ms is that a relay which answers pings and drops a post holds it for up to 30 s, and not 5 to 20. That costs no pay, since notes take every path and an opening has minutes. It is now also bounded by half of the time left.

## Why pings stay

We meant to delete every sign of life, and go by the streams. But a stream beats every 15 s, commands have none, and the tests want a hung relay left within a second among 100,000 hosts, while a post that queues for 25 s is sent once. Only a ping tells those apart. It is one empty frame, at gaps that triple. A client with streams sends its first after 1 s, so a post that takes less has none.

Gone are the races of status calls, the timing of one against another, and both questions to the kernel about a socket's unread bytes. A starved host is judged by one fact, which the machine gets anyway: `now` is later than the wait that it asked for. It then looks again in 250 ms, for up to 15 s.

## What the property test found

`call_test.go` plays random calls among servers that are down, frozen, refusing, full or dropping, on connections that may be dead. The naive twin ignores the machine's waits, and asks again every few milliseconds. Its steps must be the same. The models of the outcome are a tally of who has the request, and the documented bound. All these faults had passed the client's tests:

| found by | fault |
| --- | --- |
| the twin | No wake-up was set for the first redial beside untried servers, nor for the ping after an answered one. |
| the twin | A call did not notice that its dial had connected, so its first ping came late. The link now tells it. |
| the twin | A token that came due let a call leave an overloaded server, but only if something else woke it. |
| the bound | A post gave up in the very step in which its dead connection to the one sound server had been replaced. |
| its slowness | Among servers that all drop it, tries overlapped, and the call never ended. The test now wants an end. |

## What failed on the way

| tried | what happened |
| --- | --- |
| Every copy takes a token if there is one. | A lossy server drained the bucket with answers that were just too late. A copy from a silent server takes none. |
| A slow greeting lengthens the rest of the call. | Two starved keepers held a claim for 6 s, against a limit of 5. It now counts only while its copy is held back. |
| A stay ends with a move. | After an election a client dialled a second server though its own served again, and so sometimes held three connections. It asks once more first. |
| An upload gets the delay for each KiB, as in version 6. | 300 ms away that is 2 s a KiB. On bad day 106 a relay that dropped posts held an opening for 29 s, and the claim was abandoned. It is now 250 ms a KiB, within half of the time left, unless a greeting shows a full link. |
| Any silent server may be left for a new connection. | Relays at five times their capacity answer a ping after 2 s. 4,000 hosts then made 9.3 connections each, and 9.7 calls for the status, and 22 s of work took 45. A client with streams now keeps to its paths for a while, and greets by a ping. [That was not enough](#starved-relays). |
| A failure is stale if it came before the last move. | In virtual time both can have one instant. Two calls then moved their client to and fro for ever, and a bad day hung. Moves are counted. |
| A stream goes by bytes alone. | An export stayed 12 s at a relay that said it was not ready. Its ping is a call for the status, and that answer counts. |

## Starved relays

`bench/crowd/crowd.py --hosts 4000 --relays 4 --work 20 --validation 40 --slow relay --by 7` leaves relays about a fifth of what they need from the seal on. All runs were on a machine with a load of 100 to 150, one each unless listed, so only counts mean anything. A host needs three connections.

| build | sends of an opening | calls for the status | connections a host |
| --- | --- | --- | --- |
| the first | 1.26 | 9.7 | 9.3 |
| **late calls keep to their paths, and greet by a ping** | 1.37 | 0.5 | 7.7, 9.4 |
| and a path that shows life is replaced once in 24 s; redials wait twice as long | 1.40 | 0.9 | 8.1, 7.3 |
| and a dial that was accepted counts as life | 1.27 | 0.8 | 8.7 |

Posts keep within the goal, and **connections still feed the overload.** Counted by cause, most dials were for streams: a new one gets 5 s for its handshake and the clocks, fails, and has its path replaced. Pacing that showed no gain through the noise, so it is only in `experiments/paced-paths`. It should be tried on an idle machine.

**A cold start is the same trouble.** At `c70ebc0b`, on idle cores, 24,000 hosts took 17 to 22 s to connect to relays on four cores, and made 5.3 to 6.2 connections each, where two are needed. At `f6a34680` it was 3.6 to 3.9. And 60,000 hosts with their keepers on four cores gave no result in 150 s, so the goal of 54,000 openings by the midpoint is not met. [Both were traced later](slow-is-not-dead.md). The scheduler's own gain in a crowd was not measured.

## Two known issues

**Dials that a forwarder had accepted** got 15 s before another ran beside them. Now that takes 4 s, once every server has been tried. That cannot be told from a server which is too starved to accept, so `TestSlowHandshakeIsNotAbandoned`, which wanted one dial for 15 s of silence, contradicted the known issue's test. It still wants one if the server says that it is busy, as real ones do, or if the client knows of a crowd. Otherwise it wants the first dial to win, beside at most four others.

**A large credit was sent three times,** since further keepers confirmed it by a repeat. They are now asked by its ID and hash. A look-up would have done without a new field, but does not wait for the backup. An acknowledgement in the bulletin has only two signatures, and a debit needs four.

## Tests that changed

| test | now |
| --- | --- |
| The hedge's own | the property tests. That of an upload's progress is ported. |
| An answer that lies unread, news that lay unread, and a process that was stopped | `TestACallThatRunsLateBlamesNoServerUntilItKeepsTimeAgain`. A process that keeps time while its reads starve is no longer covered, and sends a copy. |
| Standbys' polls, and that they do not pile up | Hosts have no such polls. `paths_test.go` has the closing claim, notes and the replacement of a path, with the same limit of no wait. |
| `TestPausesStayShortAndEndWithAMove` | Both bounds on pauses stay, the lower one for each server. A move need not follow a whole pause, since a stay ends by its own timer. |
| `TestPollsLeaveARelayWithTheirClientAlone` | the same, with real polls |
| The rig's advice on relays | It counts two connections a host at any size. |

## What it costs

**The code hardly shrank.** `client` lost 854 lines by this change, where the review had hoped for 1,200 and the plan for 1,800. The pure package grew from 308 lines to 1,034, so 128 are really gone. We had taken the layers for the bulk. But nearly every rule in them is held by a test of a fault that was seen, and all of those came back, each now in one place.

A host of a crowd holds two connections, where above 4,000 hosts a server it held one.

## A call went back to the relay that it had caught

Under the race detector `TestAnExportArrivesWholeBesideARelayThatCutsOrRefusesIt` failed in 6 of 20 runs. We first guessed that the honest relay was merely late. The call's steps showed otherwise. Catching the liar moved the client, and the call began to greet its new home before the liar's try had ended. That end then counted as a refusal, so the rule that sits out an election on one connection dropped the greeting, and went back to the liar. A server that was found at fault during its try no longer counts for that rule.

## A call that never ended

A path may pass handshakes and stall every request, as one does that loses large packets. Each redial then won, and a try that lost its connection to a redial counted as no failure, so the call's patience never began. `assay credit` dialled every 2.5 s for as long as we let it, where version 6 gave up after 70 s. The property tests had no such path. An old case, `stalled_forget_unlists_a_sound_backup`, showed it, after it had been filed as outdated for another reason.

We first let the second such loss start the patience, and still went back at once. Among 30 servers the redials then kept the call from those that it had not tried, and a post waits for those, so it still did not end. Now only the first redial at a server is free, and later ones are failures like any other. The command exits with 3 after 25 s. `TestACallEndsThoughItsRequestStallsEveryNewConnection`
