# A host lives on pushed news

**Decision.** A host hears of the epoch from [bulletins](bulletins.md), on one stream for each of its paths. It asks two keepers for its own standing, as a rule twice an epoch. It acts on nothing that one keeper alone has said, so it checks nothing afterwards and accuses nobody. This replaces [second opinions](second-opinions.md), the polls of three servers, and the reserve post.

## The problem

In a short epoch a host made 42 calls to deliver a claim, an opening and a ballot, and 31 were polls. They filled the relays just before the seal. With bulletins and acknowledgements built but unused, 24,000 hosts still lost 1.2 to 1.5% of their pay.

Acting first and checking later also took 830 lines. They had to tell a lie from lag, a slow commit or a sleeping machine, and to take back what a lie had done. Overloaded hosts accused sound keepers.

## Where it lives

| option | verdict |
| --- | --- |
| A second call in the host's API, for bulletins | No. Every rig bends a host by wrapping `Watch`, and the polls of rules 6 would have been a second loop in the host. |
| **A `Watch` that names no host is answered from the streams** | Chosen. The host has one loop, and `client.HostSession` decides whether to poll. |

## The standing

No bulletin has a host's funds, class, sealed score or seat.

| option | verdict |
| --- | --- |
| Push it, under a root over all standings | Not built. Keepers would hash 100,000 standings at the seal, on the path to the first opening. |
| Push it on one keeper's word | No. A hidden seat or claim leads to no post, so no refusal would show the lie. |
| Open the highest note without asking | No. The seat is still needed, and each lost note would waste an opening. |
| **Ask two keepers at once** | Chosen. The question leaves at the freeze and waits for the seed, so it adds no round trip. |

Work begins on the last standing. A host for which that could be wrong asks more often: [the page](../docs/bulletins.md#what-a-host-asks) has the cases. A host that has finished early asks in place of an early post, or it would not see a twin's higher claim until the seal.

## Posts with no acknowledgement

A repeat at another keeper is both the test and the cure. For a ballot the host waits for it, since it needs true fates. For a claim it does not: it plans its margins by how long its posts take, and under rules 6 every post would take twice as long.

## The challenge cannot wait for a second signature

Our first build began work on the first bulletin. A keeper has a second signature one hop after it has the challenge, so hosts that call keepers began 40 ms later than under version 6. With 100 ms more on each link they lost 0.19%, and `TestASlowCommitOfTheChallengeCostsNoPay` failed. The challenge proves itself, so a keeper now pushes its own news of it at once, and the host works on them and posts nothing. The loss is 0.000% again. Relays hear all keepers, and need no such message.

Polls use the same step. Under rules 6 the first word of a challenge starts the work, and two keepers then confirm the rest.

**Only the challenge is taken from that word.** At first the host took the whole of the early news, and checked the challenge. A model tester had a relay name rules 4, under which no challenge is checked: hosts dropped their work for a false one, and lost 70 to 100%. With the true challenge and rules 2, they kept another layout of the tree, and their claims were abandoned. Our first mend listed the rules that a word may name, which would have left every other field open. The client now builds the answer from the confirmed epoch of the same attempt. A host that has not heard of that attempt waits for the second signature.

## Wrong guesses

- **Streams began once a look-up had shown rules 7.** A host that started just before the challenge was deaf for two round trips, and lost 0.5%. Trusting the first answer made that 1.5%. Streams now open beside the first look-up.
- **Two paths are enough.** Two relays that freeze together cost 0.29%, and version 6 bore that in small networks. They keep a third.
- **A stream that fails has its server replaced.** In an outage all hosts would dial all servers. Now one is replaced only if another stream works, or if it fails without saying why.
- **One reading of the clocks lasts half an hour.** A model tester stepped the keepers' clocks back by 4 s, and hosts lost 7% in every epoch until their next reading. Each poll had been a reading too. Hosts now read the clocks 6 to 12 s before each seal.
- **A host with funds for twice its weight needs no news of a credit.** A newcomer's weight is a fifth of its pace, so one that was topped up stopped at its old limit, and lost up to 39%. It now goes by its last score too, and looks half way to any limit that its funds set.
- **With no stated sites, any two servers will do.** Then a third of nine relays could hold all of a host's paths, which cost 3% when they froze. Paths now lie far apart in the order of addresses.
- **Notes make a stalled log harmless.** On one bad day a majority and the last relay were cut off 0.7 s before the seal. Keepers notice that only after a second, so they reported service up to the seal, and hosts lost their last note: 0.44%. Under rules 6 the waiting posts had moved the seal. A keeper that loses its quorum before its notes are logged now takes that service back.

## A note's margin

A note's margin was one and a half times the quickest post's answer, though a note does not wait for the log. With 2,000 hosts 100 ms away a post takes 520 ms, where a calm one takes 410, and `scenarios/bad-day.toml` lost 0.154% in virtual time, all by the margin. A note now allows for at most 200 ms of the log's time, and the same day lost 0.000%. Its margin is now 0.06% better than the report's baseline, which we left as it was, so that much of another loss could hide there.

## Messages

`TestInACalmEpochAHostSendsFewMessages` counts the requests that reach keepers in an epoch of 30 minutes, with a minute of work. A copy for another path or keeper is counted apart.

| | version 6, in a short epoch | now |
| --- | --- | --- |
| claims and notes | 7 | 3 and 2 |
| the opening, briefs and ballot | 4 | 3 |
| polls and look-ups | 31, and 8 probes | 2 |
| the keepers' clocks | in each poll | 1 |
| copies | included | 4, or 6 with three paths |

**That is 11, and the goal was 8.** Eight are what a host has to deliver. We could have dropped the look-up after the settlement, which keeps the account's metrics and alerts true. And we could have dropped the post at 75%, which is what a host keeps if its link fails in the last seconds. Neither falls in a busy second, so we kept both.

## What it costs

- A credit, a lease or a new payout address can take an epoch to show in a well-funded host's metrics.
- No host tells its operator which keeper has lied.
- Under rules 6 a host is deaf for a round trip between two polls, once in 25 s. Version 6 overlapped them. By arithmetic that costs a host 300 ms away 0.012% of a minute's work.
- Under rules 6, news other than the challenge come one or two round trips later than they did.
- The walk of every false field now runs the real client against five mock keepers, pushed and polled, and takes about three times the CPU.

## A host that rests when leased

No news tell of a lease, so such a host read its standing from two keepers before it acted on any. A slow server at the challenge then cost it 3 to 14% of its pay.

| option | verdict |
| --- | --- |
| A count of leases in the news | It changes a final format. And in a busy market somebody's lease is always new, so the host would ask all the same. |
| Work at once, and stop if leased | It pauses the customer's job, which the flag is there to prevent. |
| Wait briefly, then go by the last standing | A crowd's answers are often late, so that would pause jobs too. |
| **Ask by two paths, and begin on the first word that it is not leased** | Chosen. A lie costs the customer a pause, and it takes two keepers to keep the host from its pay. |

That still costs such a host one round trip at each challenge. While leased, it reads its standing every 25 s, so that it knows of an early end.

## Both questions by one path

A standing needs two answers, and each went by its own path. With a site frozen at the seal, two thirds of the hosts then waited 4.5 s, and not one third. If both answers were one keeper's, the third question went back to the frozen path. Both now go by the home. In `TestARelayThatFreezesAtTheSealDelaysOnlyTheOpeningsOfItsOwnHosts` the median opening came after 0.8 s in place of 2.8, and the last after 3.9 in place of 6.7. Among 100,000 hosts, 0.75% had opened after 27 to 35 s. We could not repeat that in virtual time, and the next runs did not have it.

## A late second signature

A host that worked on one keeper's word of the challenge dropped that work if no bulletin bore it out within 2 s. A test that failed in one run of 25 showed it. The host has verified the challenge, so it now works on for its whole wait of 25 s.
