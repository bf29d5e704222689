# The limits that stay, and whether each must

> **Later:** Version 5 changed several of these. Keepers [check each other](keepers-check-each-other.md) and [their leader](followers-check.md), [the backup has every confirmed payment](backup-before-money.md), and [the service clock](service-clock.md) and [pay for late votes](late-votes.md) replaced backlogs and excused duties.

The list of bugs at 12f23fd set some entries aside as limits, and the list of promises marked 28 as weaker than the first design. For each that can
lose data or give a wrong answer we asked whether any fix exists. This page keeps the two answers apart: a limit that nobody could remove, and one
that we did not. But for one run near the end, the arguments are from the code and the model of faults. K and X numbers are those lists'.

## No fix is possible

| limit | why |
| --- | --- |
| Two old disks with no live majority, or a vouch for an old copy, lose seen verdicts (K46, X2, X3). | Take a verdict that keepers 1, 2 and 3 hold. Put 1 and 2 back to before it, and keep 3 down. The four that run now hold exactly what they would hold had the verdict never been made, and in that world they must go on, or one dead keeper stops the record for good. Waiting for all five trades this loss for that stop. The other half of K46, a missing segment taken for a torn tail, was [a bug and is fixed](README.md#bugs) as 8. |
| A returned majority waits for a fourth disk (K48, X1). | It is the same argument with one old disk: three that return cannot tell it from a sound return. Either they wait, or one restored snapshot loses verdicts. |
| A first keeper's whole disk from when it was alone serves until another keeper reaches it. | Nothing on that disk knows of the others, so it is a sound lone keeper's in every bit. It listens for 2 s first, [9b](bugs/09b-old-disk-restarted-at-once.md). To wait for longer only moves the line, and to wait for good stops every network of one keeper. |
| Disks that lie about fsync and lose power together, or a lone keeper's disk, lose the last entries (K47, X6). | No bit of those entries exists on any keeper afterwards. A host's signed receipt proves the loss, and that is all that can be done with no copy. |
| Three lost disks lose what came after the backup (K24, X4, X5). | An entry is on three disks when it is acknowledged. Whatever the number, losing that many loses it. What can be fixed is what the loss does to money afterwards, and bugs 15 and 17 are about that. |
| Three disks replaced in one epoch, each before the last is ready, lose proofs (X8). | Likewise: a proof has three holders. Since bug 7 a keeper is not ready until it has fetched its own, so the operator is told to wait. |
| Light padding passes (K50, X22). | A check of 128 samples sees only real work with chance `r^128`. Only running all the work makes that 0, and then there is nothing to sample. |
| A claim is accepted without 86 votes (X19, X20, X21). | With half the weight silent no claim gets 86, and each must get an outcome. |
| A machine that is wrong twice in the same way loses its bond (K53, X29). | What it sends is what a cheat would send. |
| A host that cannot reach the record loses pay and weight, and a lasting flood takes the table (K51, X24, X27). | The record cannot tell a host that is shut out from one that has stopped. If absent weight never fell, stopped hosts would keep their slots for ever, and no claim would pass. So only the pace can be chosen, and the operator can hold the network. |
| A ballot that a keeper holds up across the deadline, with no word of a backlog logged, can find the epoch settled and lose its pay. | Pause the keeper that has just taken it. The other four hold what they would hold had that validator been silent. In that world they must settle, or one dead keeper or silent host stops the record, and settled pay is final. A longer wait, in every epoch with a silent slot, only moves the line. The word cannot come sooner, as it goes the ballot's way. The ballot had no receipt, so nothing acknowledged is lost. |
| A thief with the operator's key who replaces it first owns the network, and hosts that it led away never hear otherwise (K13, K14). | With the key, the thief can sign all that the operator can. A host that hears only the thief sees a valid history. Only another channel, a new network file, tells them apart. |
| A majority of clocks that jump ahead close windows early (X10). | Those clocks are the only time there is. It counts as an outage, so duties are excused. |
| With nearly half of the weight absent when the weights are scaled, a cartel can shrink the table. | Its token claims beside a few honest hosts write the same log as an honest half beside a few fast ones. [A rule only chooses how few it believes](bugs/one-small-key-raises-the-floor.md). |
| Old epochs keep their old rules (X38). | They are settled, and a verdict may not change. |
| Keepers that are short of cores start the next epoch late (K20, X14, X15, X63), and outages stretch a phase (X16). | With silent validators the samples have to be run by someone. The alternatives are to accept unchecked claims or to drop honest ones. Nothing is lost and no answer is wrong. |
| Keepers that are too small for their network lose some hosts their pay (K3). | Each post costs a keeper some work, so for any keeper there is a network that it cannot serve in time. The epoch can wait or go on without those posts. It [waits for openings and votes](bugs/27e-keepers-that-slow-down.md), but only so long, since one slow keeper could otherwise hold it for good. The seal does not wait for a queue, which anyone can fill with claims. [Below](#the-goal-of-54000-openings) is the run that this came from. |

## A fix exists, and we did not make it

Each needs a theft, a lying keeper or an attacker with over half the weight, which the first design leaves out, or is a feature.

| limit | the fix, and why not |
| --- | --- |
| Keepers are trusted not to lie (K49). | A Byzantine log, with every keeper checking every claim, opening and ballot, and two running every sample. The first design chose crash faults. A [false brief](bugs/11-a-false-brief.md) burns nothing, and every keeper [checks orders and goodbyes](bugs/one-keeper-forges-an-order.md), so no one keeper can take funds or change the keepers. |
| A majority of old shares makes every later seed (K52, X31). | A new group key at each change of keepers. Proofs of outcomes are checked against the one key of the genesis, so each would need a chain of keys, in both verifiers and every client. Old shares are overwritten, so this takes a thief on a majority of machines, who could as well read the seeds there. |
| An owner's key cannot be replaced, nor a lost operator's key (K13). | A second, recovery key. That is a feature, and one more key to steal. |
| Second committees help an attacker with over half the weight (K21). | `escalation_slots` of 0 removes them, and keepers then run those samples. Below half, where the promise holds, they are within the stated odds. |
| Unopened fakes can displace newcomers (X26). | No cap on claims, which lets anyone make an epoch of any size. The displaced host is refunded and loses no bond. |
| Key folders are not backed up (K24). | A backup with a majority of shares would be a copy of the group key. We prefer the loss of a network that can be founded again. |
| Proofs are deleted after 48 epochs (X9). | Keep more; it is a setting, and a matter of disk. |
| Tree nodes are 16 bytes (K54). | Wider nodes, in a new format of openings. A collision costs about 2^64 hashes and buys one guess at a 4-byte output, so we know of no way to gain by it. |

## The goal of 54,000 openings

[One case](overload.md#later-60000-hosts-on-four-threads) puts 60,000 hosts, their relays and five keepers on four threads, and has two goals at the midpoint. The latest run was at `d760ce4`, on a machine at a load of about 100.

| goal | result | what it shows |
| --- | --- | --- |
| at most 500 committed entries wait to be applied | met, with 220 | Keepers do not collapse under their clients, which was the bug. |
| 54,000 claims are opened | **missed**, with 26,717 | How fast that machine is: 740 openings a second, where the goal takes 1,500. |

The case stops at the midpoint, where nothing is lost yet: an opening after it costs its host nothing. What such hosts did lose was [bug 27d](bugs/27d-overload.md), whose fix has tests of its own.
So we count the miss as a limit of capacity, and it has no test that is expected to fail. The run has never been profiled, so some of its time may be waste. Nor has it been played to its end since keepers began to report a backlog.

## The limits set aside at 42241152

These K numbers are that list's.

| limit | why no fix is possible |
| --- | --- |
| A thief with a host's key gets its funds unless the host watches during the delay, and one with the operator's key can end holds (K32). | A thief whose victim is silent sends just what the holder would send. Only a second secret tells them apart, and both have one: an owner, and a recovery key. |
| Whoever fills most keepers' queues adds 40 minutes, and then costs hosts pay (K35). | The epoch either waits for ever, which lets anyone stop it, or goes on without posts that never arrived. Nothing acknowledged is lost. |
| Starved keepers make the next epoch late (K40). One missing vote or slow class delays the settlement (K41). | They cost time, and neither data nor a right answer. |
| Fakes displace newcomers, and leases lift a cartel's share (K51). | Before it is opened a fake is like any claim, so a list of bounded length must leave someone out unseen. The host is refunded. A leased machine cannot vote, so its slots either go to the others or stay silent. Only the operator leases, and `AssayMuchExcused` fires at a third. |
| Lost or rolled-back disks, a false fsync and faulty hardware (K54). | The first table has each. |
| A hypervisor that stops the leader's clocks lets a late vote count (K54). | The leader reads exactly what it would read had no time passed. To its followers the entry looks like one that was stamped in time and held up by a slow disk or link, which they must take. The vote is a member's own and is checked like any other, so it makes no verdict false. |
| A majority of old shares computes every seed (K54). | A fix exists, in the second table. It takes a thief on most keepers, who could read the present shares too, so it is outside every promise. |

**A second reading,** by a model that built none of this. The first six rows hold, K32 only for those who have set up the second secret. The last does not. Old shares can be gathered from retired disks and snapshots, at different times, by a thief who never enters a running keeper. So a new group key at each change would protect against something real. It is declined for its cost, and left to try.

## Neither loss nor a wrong answer

The memory that the record itself needs (K28), the time of statements under a year of fakes (K33, still never timed), slow recovery in one run
of three (K37, never traced), resized benchmarks (K42), the operator's power to cut a deadline (X17), and weights that move by a fifth (X35).
