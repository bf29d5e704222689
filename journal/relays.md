# Relays

**Decision.** A relay passes each call on as an opaque question, in batches, and a keeper signs one Merkle tree for each batch of answers. The relay answers only two things by itself: first-round briefs, which keepers check through the ballot, and progress, which decides nothing. [Relays](../docs/relays.md) is the manual.

## The problem

At 90,000 hosts, each of five keepers was near its limit of 20,000 open files. About half of its live heap was connections' buffers, and the collector took 40% of its CPU. A million hosts cannot connect to five keepers at all. A plain proxy would move the sockets, but not the cost of each call, and it would read openings. An opening's outputs let a validator vote with no work.

## The floor

From the seal to the verdict a host needs four calls: the news of the seed, its opening, its briefs and its ballot. Three of them must reach a keeper. Costs at the keeper that relays add, from `go test -bench . ./internal/wire/envelope`:

| for each answer | µs |
| --- | --- |
| a signature of its own | 28.6 |
| one tree for 16, 64 or 512 answers | 2.3, 1.0, 0.6 |
| unsealing an opening of 4 KiB (sealing costs the host 133) | 78 |

So relays add about 0.085 ms a host to the 0.45 ms that keepers need, nearly all of it one key exchange. They take away four HTTP calls and a connection. In a profile of a keeper at 16,000 hosts, relays' batches took 8% of its CPU, and three quarters of that was unsealing. In the relay's profile, a quarter is the collector, and most of the rest is HTTP/2, TLS and system calls. It held 1.1 GB for about 8,000 hosts.

## Each step by itself

`experiments/relay/steps.sh` (last in `ad5cdd3`) plays 4,000 hosts through two relays, once as it is and once without each step. It counts the calls that end at one relay, which has 2,020 hosts, from 1 s before the seal to 6 s after. Each row is one run, on 32 cores under a load of 125 to 190 from other work.

| run | questions to keepers | batches | relay's CPU, s | keepers' CPU a host, ms | p99 to the verdict, s |
| --- | --- | --- | --- | --- | --- |
| as it is | 8,054 | 831 | 3.0 | 2.35 | 3.4 |
| no relays | | | | 2.05 | 1.4 |
| no batches | 7,549 | 7,549 | 4.1 | 2.10 | 2.2 |
| keepers send all briefs | 10,102 | 361 | 4.6 | 1.66 | 1.7 |
| hosts poll for a seal that has come | 10,984 | 390 | 4.3 | 1.45 | 1.7 |
| watchers are told of the seal | 7,758 | 381 | 3.2 | 1.32 | 1.5 |
| second rounds wait at the relay | 7,843 | 423 | 3.7 | 1.66 | 1.6 |

**Only the counts mean much.** The last two columns follow the machine's load: the first row and the last two did the same work at the keepers, and differ by a factor of two. This does not show that relays save keepers' CPU at this size. [The page of figures](figures-of-versions-3-and-4.md) has the runs on separate machines.

- **Batches** cut the keepers' calls 10 to 28 times, and more as the load rises.
- **Briefs from the relay's copy** save one question a host, and all the bytes of briefs: 5.6 KB a host.
- **The host's polls.** A host polled every second until 2 s after the seal's published time, even once it had the seed. That was 1.5 more calls a host, in the busiest seconds. We found it from the relay's count of polls.
- **Not waking watchers at the seal** gained nothing here, since the seed followed within one message of the feed. We expected a call a host. It stays for large epochs, where the seed takes longer, but that gain is not measured.
- **Second rounds wait in the client** while the signed epoch shows no call. That saves each host an upload of about 512 claims, a held call at the relay, and a signed question at its end. Those calls end after the six seconds, so the table does not show them.

## Choices

**Sign answers, not state.** The first plan had keepers sign the epoch now and then, for relays to hand out. That needs a rule for how old it may be, a clock at the host, and a second mechanism for standings. With a nonce in every question, freshness and binding are one check for every kind of call, look-ups and facts included. The price is that each poll reaches a keeper when it ends. A million idle hosts are 40,000 questions a second, at under 1 µs each to sign.

**Briefs.** A false brief makes a ballot that keepers refuse. A *missing* brief makes no ballot, so nothing would be refused, and the host would lose pay unseen. We thought of spot checks and of timers. Asking a keeper about every claim that the relay leaves out is simpler, and exact. For known hosts' claims nothing is left out, so it costs nothing. Second-round briefs always come from a keeper: a false list of samples could leave a slot with nothing to check, and so with no ballot. That puts their bytes on the keepers, as without relays.

**A dropped call looks like a slow one,** and the relay still answers probes. So a client's patience is a share of the open phase. This misfires when the hosts themselves are starved of cores. With 16,000 hosts on one overloaded machine and a patience of 3 s, hosts made 1.78 connections each, and lost nothing. Patience doubles with further moves for that reason.

**A delayed answer is a true answer with an old time.** A host sets its clock by it, and would then make its closing raise too late. Each signed time bounds the present from both sides, by the length of its call. The client keeps its earlier estimate within those bounds.

**The relay refuses nothing that it has read.** The keepers' own queue refuses what would wait over 10 s at the recent rate. In a relay, the second that an election takes would make that rate tiny, and send hosts away for 5 s. So a lane has only a window, and memory is the one reason to refuse. Keepers never sign `overloaded` or `unavailable`: they leave the question out, and the relay sends it again.

**One batch, several signatures.** Keepers hold newcomers' openings back in a flood. If a batch were answered as one, a single newcomer would hold up every known host in it. So a batch is answered in parts, by class.

**The feed.** A claim is 34 bytes as a key and a score. For a million claims and 64 relays that is 2.2 GB, just when 6.6 GB of openings need the same links. The first version sent that. Now the table's keys go when the epoch opens, and a claim is a step in rows and a score: about 3 bytes by its encoding. What each claim needs is five bits, of which only changed bytes are sent.

**The list is beside the log.** In the log it would change the rules, the checkpoint and the second verifier, for something that no outcome depends on. A signed list with a generation needs no order among keepers. Relays bring it to keepers that have missed it. Both proved wrong: see [how keepers pass it on](bugs/28a-keepers-lack-the-list-of-relays.md), and [how changes are ordered](bugs/28b-changes-of-relays-overlap.md).

## Faults

620 hosts, three relays, one run each, as p99 from the seal to the verdict. All promises held.

| fault, 100 ms after the seal | s |
| --- | --- |
| none | 0.27, 0.59 |
| a relay is killed | 0.41 |
| the leader is killed | 1.14 |
| a relay is paused for 5 s | 4.09 |

A paused relay costs most, since nothing tells its hosts. They probe after 1 s and ask a rival 1.5 s later, as with [a paused keeper](contest.md).

`TestNoLieOfARelayCostsAHostAnything` gives each of 19 hosts a relay with another lie, and requires full pay for all.

## Not done

- Exports are not signed, and neither is the plain API that `curl` uses.
- A known host that moves during a flood of newcomers shares the strangers' lanes until its next post.
- Relays' certificates are replaced, not renewed.

**Later.** [Frames](frames.md) replaced HTTP/2 between the Go client and a relay, and a lane's gap now grows while keepers are slow.

**Later.** A relay that is late is left only for one that is prompt: see [the dial storm](dial-storm.md). The code calls a lane a batcher.
