# A second keeper signs a standing, and one carries it

**Decision.** A host always needs two keepers' word for its standing. If only one serves it, that one fetches the other's signed answer.

## The problem

Two faults look alike to a host: one keeper answers, and the rest refuse.

| fault | the record | a lone word | no lone word |
| --- | --- | --- | --- |
| a liar stalls the record beside a lost site | waits | costs 70 to 100% of the pay | costs nothing |
| followers reach only their leader | goes on | costs nothing | costs all pay |

[Version 7](the-last-check.md#the-older-cases) chose by the number of keepers, and so lost the second row among four or more, and the first among three.

## The options

Only the last was built. The others were weighed by reading.

| option | verdict |
| --- | --- |
| Two keepers sign every standing, as of one entry | No. It adds a round trip between sites for each host at the seal, where a calm host now asks two keepers at once. |
| Followers answer `Watch` after a quorum read | Impossible. A quorum read needs answers from a majority, which such a follower does not reach. This was our first guess. |
| Followers answer a marked `Watch` themselves | No. Relays pass nothing to a keeper that does not serve, so they would have to change too, and the keeper's guard would need an exception. |
| The carrier of orders brings it | No. It carries eight questions at a time, only to keepers that serve, and not behind relays. |
| The keeper that serves fetches a witness, only when asked | Yes. |

The witness's answer is an ordinary signed reply, so the client compares it as it does any second opinion, and nothing new is trusted. The keeper gathers 20 ms of requests, up to 512, for one signature. It picks its witness at random for each batch, so a faulty one costs a host a further round.

A calm host never asks for a witness, so the seal of a crowd costs what it did. A crowd that only one keeper serves was not measured. Each of its hosts is first refused by all the others.

**Staleness.** Such a witness cannot make a quorum read. It signs only while it has a leader and an entry of the last 10 s, so a liar with a witness that it starves can show a true standing that is that old. A keeper in service makes no quorum read for `Watch` either. A host drops news that are older than its own, and a sealed claim does not change.

**Earlier releases.** A keeper of version 7 ignores the nonce, and has no path for a witness. The host then asks again, as it did before. Relays pass the request on unread.
