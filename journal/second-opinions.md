# Hosts put each answer to a second keeper

**Outdated.** A host now [acts only on two keepers' word](pushed-news.md), and all of this is deleted.

## The problem

A host believed the keeper that it called. That keeper could acknowledge a post and drop it, refuse one falsely, give false settings or a false time,
hide the host's seat, or call its duties done. Only the seed was verified.

## The options

Only the last was built.

| design | why not |
| --- | --- |
| Every post goes to two keepers | It doubles uploads and signature checks: about 0.8 ms a host by arithmetic. It does nothing about false news. |
| An acknowledgement carries the log's commit proof | That proves that an entry is logged, not that the post counted: a liar can put it in a batch that is skipped. |
| A second keeper signs a tree of each batch's results, and the epoch's summary | One signature would serve all hosts. But each acknowledgement waits for another round trip, and refusals, briefs and a host's standing each need a format of their own. It is the design to try if the cost below matters. |
| **The host acts at once, and a second keeper checks in the background** | chosen: no format or rule changes, and no post waits |

Through relays, the second opinions of many hosts share one signature, as all answers do, and need no further connection.

## The design

Each answer becomes a statement, with the keepers that gave it. One look-up at another keeper tests all that are pending.

| statement | tested | remedy |
| --- | --- | --- |
| new settings or challenge | within 2 s. The challenge's signature is checked at once. | The term starts again. The first claim waits for this test, since only a higher score could replace a wrong root. |
| a claim | a sixth of the work phase before the seal, or a quarter of the time left | posted again |
| the seat, an opening, claims that need no vote | within an eighth of the window | posted again, or the term starts again |
| a ballot | the same, by a repeat, which gets the first receipt | The repeat casts it. |
| a final refusal | at once, by a repeat | The second keeper's answer stands, or a third's. |

One denial may be lag, or the liar's own. So two more keepers must deny it, each after a quorum read. The host then shuns the keeper while the process lives.

## What it costs

| | |
| --- | --- |
| calls to the second keeper, in virtual time with phases of 60 s | 9 an epoch, beside 18 at home |
| the challenge's signature | one BLS check an epoch and process, about 2 ms |
| keepers' CPU in a whole run, without and with | 32.4 and 34.9 s; 35.6 and 36.6 s (**5 to 10% more**) |
| seal to final, p99 of each epoch | 0.58 to 0.72 s; 0.66 to 0.79 s (**slower**) |
| connections made | 5.97 a host either way, as the second keeper is the client's standby |

The last three rows are two runs each, in turns, of 600 hosts and five keepers on four busy cores, over two epochs. The window was 4 s, so the tests fell
in the busiest second. With default windows they come 30 to 60 s after the seed. That was not measured, nor was a large network, where a direct host now holds two connections.

## Wrong guesses

Both were found by models that tested the system, within half an hour of the first version.

- **A host that had caught a keeper called the others by name, in turn, with no hedge.** When a site then went dark, 10 of 24 hosts lost 25%. The client now does the shunning, and keeps its hedges.
- **Two rules blamed sound keepers.** Funds that were lower than both before and after were called a lie, but a debit and a credit make that true. Such a keeper is now left with no accusation.
  News that was 5 s old by its stamp was called withheld, but a slow commit makes that true. That rule is gone, and the host only looks again.
- Two planted bugs of P5 lose ballots. The hosts now cast those again, and one run showed no breach. [Those cases](replaced-cases.md) now use hosts that do not check.

## What stays

- A false acknowledgement of the closing raise is found too late. It costs that raise, once.
- A keeper that holds a poll looks like a slow one.
- The example host in TypeScript checks nothing.
