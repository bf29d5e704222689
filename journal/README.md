# Journal

Each page records a design decision: the problem, the options with their numbers, and the wrong guesses. Figures are as
they were measured then, and a page that later work overturned says so at its top. [The docs](../README.md#docs) state
the present, and [experiments/](../experiments/README.md) has the designs that lost.

## Work, committees and verdicts

| page | decided or measured |
| --- | --- |
| [The puzzle](puzzle.md) | Checks run 16 chains side by side, proofs have 24-byte nodes, and a brief carries a byte for each sample. |
| [The seed](seed.md) | Threshold BLS from gnark-crypto, with key generation in one round. |
| [The draw](draw.md) | A stratified draw that runs backwards, so a host finds its duties without the table. |
| [Committee size](committee-size.md) | 128 slots. With the veto, more buy next to nothing. |
| [The veto](veto.md) | Votes decide, and keepers can only stop them. |
| [Escalation](escalation.md) | A second committee of 512 at the midpoint, then the keepers' own re-run. |
| [Signatures](signatures.md) | One Ed25519 rule for every runtime, and one full hash over a ballot's briefs. |

## Money, weight and time

| page | decided or measured |
| --- | --- |
| [Fees and bonds](economics.md) | The fee, the bonds and the minimum score, chosen by a tournament of cheats. |
| [The weight table](weight-table.md) | Under mass absence, every weight moves only a fifth of the way to its score. |
| [Pay](pay.md) | A score is paid as the weight that it brings does its duties. |
| [Period and grace](period-and-grace.md) | Epochs begin on a fixed grid, and hosts get time to come back after an outage. |
| [Versioned rules](versioned-rules.md) | One ledger runs both versions, and upgrades in the middle of an epoch. |

## The replicated log

| page | decided or measured |
| --- | --- |
| [The choice of log](log.md) | etcd's Raft as a pure state machine, with staggered elections. |
| [Old and empty disks](recovery.md) | A restarted keeper counts in no ordinary quorum until it has caught up. |
| [Record time](time.md) | A stamp is the median of a majority's clocks. |
| [Lagging](lagging.md) | A keeper is healthy only while it keeps up with most others. |
| [Membership](membership.md) | Founding by invitation, resharing, and restores that cannot fork the record. |

## Storage

| page | decided or measured |
| --- | --- |
| [The log on disk](wal.md) | Segment files in place of Pebble, and how a torn tail is told from damage. |
| [Checkpoints](checkpoints.md) | State is written out only at settlement. |
| [The archive](archive.md) | Three files an epoch in place of Pebble, timed over a year of epochs. |
| [A stored epoch's size](stored-checkpoints.md) | Checkpoints are stored as a chain of changes, so idle accounts add nothing. |
| [Damaged files](damaged-files.md) | Key files and backups show damage, and a secret never replaces another. |

## Serving clients

| page | decided or measured |
| --- | --- |
| [Admission](admission.md) | Fair turns by address and connection, in place of a rate limit. |
| [Budgets](budgets.md) | A full budget takes room back from the address that holds most. |
| [Redials](redial.md) | Clients judge a keeper by real calls, and pace their dials. |
| [Certificates](certificates.md) | Nodes check the authority and the keeper's ID, and no date. |
| [Downloads](downloads.md) | A download states its length, and only a URL that names the network may be cached. |
| [The API's pages](api-pages.md) | A test holds the table of refusals against running keepers. |
| [The explorer](explorer.md) | A client of the API, whose viewers share rounds of quorum reads. |

## The host

| page | decided or measured |
| --- | --- |
| [The validator](validator.md) | How duties are queued, and when a ballot is sent. |
| [The margin before the seal](seal-margin.md) | A host works until the seal, and makes a safe raise and a closing one. |
| [Flipped bits](flipped-bits.md) | Whatever could burn a bond is computed twice. |
| [The host's disk](host-disk.md) | No claim or vote waits for it. |
| [Leaving](leaving.md) | A host says goodbye in the first epoch that leaves nothing unpaid. |

## The operator

| page | decided or measured |
| --- | --- |
| [Changing settings](changing-settings.md) | An order names the settings that it replaces, and is reviewed for lock-outs and typos. |
| [Input](operator-input.md) | Totals rows, column titles, long order IDs and keys in base64. |

## Speed and scale

| page | decided or measured |
| --- | --- |
| [From seal to final](speed.md) | The steps that made 4,000 hosts three times as fast, and the targets missed. |
| [The peers](peers.md) | The same rules on a tuned CometBFT take about three times as long. |
| [Proof placement](proof-placement.md) | Proofs stay in the log: beside it was a tie. |
| [Brief delivery](brief-delivery.md) | Keepers push briefs: a cache saved no CPU. |
| [Scale](scale.md) | The bottlenecks from 4,000 hosts to 100,000, and a plan for a million. |
| [Commands and endpoints](interfaces.md) | What was slow at 100,000 hosts, and memory over 200 epochs. |

## Checking

| page | decided or measured |
| --- | --- |
| [Proofs and the audit](proofs.md) | The group key signs a tree of facts, and the audit replays the log. |
| [The second verifier](second-verifier.md) | Written from the protocol page alone, and what that page left open. |
| [The test network](test-network.md) | How the runner keeps from distorting what it measures. |
| [The checkers](checkers.md) | Promises are judged from what clients saw, and checkers by planted bugs. |
| [Checking bonds](checking-bonds.md) | P10 follows each honest host's funds, since payouts alone miss three bugs of four. |
| [Gray failures](gray-failures.md) | How a process is hurt without being killed. |
| [Overload](overload.md) | The soak under a known load: starved hosts miss seals, and lose no bond. |
| [The first fault check](fault-check.md) | Power cuts, partitions and lost disks on separate machines, under rules 1. |
| [The second fault check](fault-check-2.md) | Rules 2 and the upgrade, before a judge that shares no logic with Assay. |
