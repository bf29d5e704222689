# Bulletins: what keepers say proves itself

**Decision.** After each entry of the log, every keeper signs the same bulletin: the entry's index and stamp, the epoch's public state, and a root over the accepted posts. Two signatures show that a sound keeper applied it. Answers to posts carry one, and keepers and relays push them down streams. [The page](../docs/bulletins.md) has the formats.

## The problem

Under version 6 a host acts on one keeper's answer, and puts it to a second. It polls three servers for news, and each poll goes on to a keeper. In a short epoch a host made 42 calls to deliver a claim, an opening and a ballot. Its second opinions on its last posts reached the relays in the very second of its closing raise, so [closing notes](closing-notes.md) by themselves saved no pay.

We call it a bulletin because a *statement* is an account's lines, and a *receipt* one keeper's answer to a ballot.

## Where keepers sign

| option | verdict |
| --- | --- |
| After each block of the record | Raft has no blocks, and keepers that apply in different groups would sign different things. |
| At the first entry of each 50 ms | The last posts of a burst would wait for an entry that nothing calls for. |
| **After each entry** | Chosen. It needs nothing of the engine. Each batch is signed and checked already, so one more signature is in proportion, and all of an entry's posts wait at the one keeper that proposed it. |

The state is there as a hash, so an acknowledgement has about 250 bytes and its path, and a beat of an idle network 250 in all.

## What the tree holds

Only accepted posts. We had meant to prove refusals too. But a claim's hash does not cover its `signer`, so a faulty keeper could log a host's claim under a key of its own, and hold two keepers' word that "it" was refused. A refusal still needs a second keeper.

## Who gathers signatures

Every server follows every keeper, with the same code at a relay and at a keeper. A relay that took finished bulletins from one keeper could be held back by that one. Each keeper's bulletins are kept apart, so a liar crowds none out, and a signature is checked only once another keeper has sent the same bulletin.

An acknowledgement is put together by the keeper that took the post, and travels inside its ordinary answer. So it passes through relays of any version, and the plain API has it too. If no second signature comes in 0.5 s the answer goes without, and the host asks a second keeper as before.

## Freshness

A beat that keepers sign apart from the log would let a cut-off keeper and a liar vouch for stale news. So the beat is the newest bulletin with its own stamp, and an idle log has an entry every 5 s. A host has no clock to judge that stamp by, so it has a majority sign the time over its nonce. Asking each keeper through the existing questions would cost four calls a host. One call, with the nonces of 20 ms under one root, costs a keeper at most 50 signatures a second for each relay.

A server can delay that answer, or delay the question and then overstate the readings' age. Either way the error is at most the time that the call took. Our first client judged each stream by its own server's reading. It now keeps the quickest of both.

Readings first named the keeper's last entry. A sound relay is always some entries behind that, since keepers feed it only four times a second between revisions. They name the revision now.

## Streams and not polls

A poll that the relay answers by itself would have needed no new kind of frame. But between two polls a host is deaf for a round trip, and a challenge can follow a settlement by less than that. Version 6 overlaps its polls for this reason.

## What acknowledgements gain

The crowd is [that of closing notes](closing-notes.md#what-they-gain-by-themselves-no-pay): 24,000 hosts, three runs each, in turns. The change is `b5159bbb`. It also has hosts prepare their memory 12 s before an epoch, where it was 5 s, and the two were not measured apart.

| | notes only | with acknowledgements |
| --- | --- | --- |
| pay lost, % | 3.33, 2.31, 3.42 | 1.32, 1.22, 1.50 |
| of that, by lost raises | 2.09, 1.47, 2.63 | 0.67, 0.58, 0.77 |
| by a late challenge | 1.01, 0.59, 0.51 | 0.58, 0.58, 0.66 |
| the worst host, % | 15.9, 10.9, 10.4 | 8.4, 3.7, 4.4 |
| the safe post's median answer, ms | 1,367, 737, 1,096 | 76, 71, 75 |
| hosts of which no note was sealed | 5,788, 3,208, 9,531 | 539, 0, 0 |
| `seal_at` to final, p99, s | 11.8, 7.3, 8.0 | 6.4, 6.0, 6.9 |

The goal of 0.1% is far off, and one earlier run without either notes or acknowledgements lost only 0.96%. Just 30 to 40% of the last notes are sealed. They leave about 140 ms before `seal_at`, and a relay's answer takes a median of 185 to 210 ms.

## Not done

While a change of keepers waited for its newcomer, clients followed the ordered roster and the record ran on the old one, so no bulletin came with one more keeper down. [Certified rosters](certified-rosters.md) have mended that.

Hosts have since come to [live on the streams](pushed-news.md).
