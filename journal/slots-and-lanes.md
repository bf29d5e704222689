# The validator under rules 3

**Problem.** A slot now checks 9 samples, so an average host has 1,152 samples on 128 different claims. The processor
computes 16 samples side by side, and the old host checked one claim at a time. It also set the network's pace with
constants: openings took turns at 5,000 a second and validators waited for the last, which was 17 of 20 s at 90,000 hosts.

**Floor.** 1,152 samples for the duties and 128 for the host's own opening. Beside them it needs four requests: the watch
that brings the seed, the opening, one `GetBriefs` and one ballot. It makes a fifth, the next watch, to hear of calls.

All figures are from a 32-core AMD EPYC that other work was loading, at times tenfold. So they are CPU times and counts
wherever possible. The wall times of whole runs mostly showed that load, and are left out.

## The shape

Each round is its own pipeline: pending, queue, worker, ballot box. It has goroutines only while it has work. Nothing waits for a
turn, and the host is always watching. A keeper sets the pace by holding or refusing requests. The three lanes, the cache of
checks, the review's ticker and accusations all went. So did the [halving of refused ballots](flipped-bits.md), which was a mistake:
one brief that always arrived damaged then cost 128 slots of 128, in place of its own 16. It is back.

## Lanes across claims

A worker takes claims until it has a step's samples, which are a multiple of 16. The last claim's samples may spill into
the next step, so only a worker's final step has empty lanes. `BenchmarkValidator` at cost 1,024, 50 epochs, three runs in turns:

| step | CPU seconds |
| --- | --- |
| one claim (`experiments/host/one-claim-a-step.patch`) | 1.72, 1.31, 1.64 |
| a multiple of 16 samples, across claims (kept) | 1.08, 0.99, 0.94 |

At production cost one core takes 0.95 to 1.03 ms a sample, bookkeeping included. The check of its own opening, which is
nothing but full batches, took 0.90 to 1.02 ms in the same runs. Eight cores take 157 to 165 ms for what one does in 1.09 to 1.18 s.

A round starts one worker. A worker that leaves tasks in the queue starts another only if a core is free at that moment. Starting all
at once was rejected on paper: in a swarm they would queue for cores, and each would end on a part of a batch.

In a profile of all swarms of `checks.toml` from the seal on, 91% of 77 core-seconds was the hash itself.

## Cost 1, where the bookkeeping is all

`BenchmarkValidator/cost=1` on one thread, from the seed to the signed ballot, three runs in turns:

| | µs a host | bytes allocated |
| --- | --- | --- |
| first version | 292, 227, 330 | 132,000 |
| the checker reuses its memory, and hosts of one process share a seal's windows | 181, 174, 170 | 55,000 |

Working out the windows was 23% of the validator's own time in the first profile. A lone host still pays that once a round.
The two changes were not timed apart. What is left is picks (23%), the job's hash (12%), the signature (12%) and the samples (11%).

In the swarms of a run of 20,000 hosts at cost 1, the checks took 7.5% of the CPU and preparing openings 4%. HTTP/2, TLS and
the collector took most of the rest, so there is little more to gain in the host. We had expected the checks to lead.

## Claims that become ready one by one

Known hosts' briefs all come in the first answer. A newcomer's comes after its opening, and each answer leads to a ballot.
With 100 newcomers that open 100 ms apart (`TestNewcomersThatOpenOneByOneCauseFewRequests`):

| the next request is made | requests |
| --- | --- |
| at once (`experiments/host/no-sweep-gap.patch`) | 101 |
| half as late again in the round as the last, and once the briefs in hand are checked (kept) | 15 |

The price is that a newcomer's votes can come half as late again. A new revision ends the gap, so second committees vote at once:
from the first call on, a host keeps one request waiting for all its second-round claims.

## When to send a ballot

A ballot goes when it is full, when no check is left, or when its oldest vote has waited for a second or a tenth of the round's
time. The old floor of 250 ms would give four ballots to a host whose duties take 0.9 s. `checks.toml` had 4,053 and 4,114
ballots from 4,000 hosts in two runs. At most 16 requests of a round are under way, which is what a keeper takes from one key.

## The check of its own opening

It is a tenth of a host's samples, 8.4% of the swarms' CPU in `checks.toml`, and 115 to 130 ms on one production core.

| option | why not |
| --- | --- |
| Leave it out. | One flipped bit in an output that is sampled would burn an honest bond. |
| Open first and check afterwards. | An opening cannot be taken back. |
| Check after the duties. | The verdict needs both, so nothing is gained, and the keepers' two samples would start later. |
| Check before the seal. | The samples are not known, and computing every unit twice halves the score. |

So it stays, first, on cores of its own. The duties no longer wait for openings, so it costs only its own CPU time.

## The self-checks that went

A flip in a check, a tag or a waiting vote now gives an invalid vote, which costs that slot's pay. To lose a bond, a validator must
compute the very output that a cheat opened, which a random fault does once in 2^32. So the second run of a check, the vote that was
kept twice, and the second hashing of the seal and the brief are gone.

Someone who chooses the inputs could do better than chance: a cheat could pad with the outputs of another key or cost, and have a relay
give validators that key or cost. Two guards stay for this. The seal covers the settings and is verified, and a ballot signs a hash of
its briefs. A brief that is altered every time now costs all of that ballot's votes, since whoever can alter it can also drop the ballot.
