# Journal

Each page records a design decision: the problem, the options with their numbers, and the wrong guesses. Figures are as
they were measured then, and a page that later work overturned says so at its top. [The docs](../README.md#docs) state
the present, and [experiments/](../experiments/README.md) has the designs that lost.

## Work, committees and verdicts

| page | decided or measured |
| --- | --- |
| [Cover](cover.md) | Each slot checks 9 samples and proves it with a tag. 7 of 9 against 5 of 6, and what changed from the starting design. |
| [What keepers check](keeper-checks.md) | When a tally counts as stalled, and when second committees are called. |
| [The odds of cover](cover-odds.md) | Exact for one committee. With a second, a proven bound, for which it needs 41 of 64. |
| [The odds of cover, measured](cover-measured.md) | 6.8 million padded claims on the real ledger agree with the computed odds. |
| [The compact opening](compact-opening.md) | 4-byte outputs and salted 16-byte nodes: 40% fewer bytes, and why that is safe. |
| [Lanes](lanes.md) | One pair of kernels hashes chains, tree nodes and tags, at 12 to 14 ns against a floor of 8.3. 32 lanes lost. |
| [The puzzle](puzzle.md) | Checks run 16 chains side by side, proofs have 24-byte nodes, and a brief carries a byte for each sample. |
| [The seed](seed.md) | Threshold BLS from gnark-crypto, with key generation in one round. |
| [The draw](draw.md) | A stratified draw that runs backwards, so a host finds its duties without the table. |
| [Committee size](committee-size.md) | 128 slots. With the veto, more buy next to nothing. |
| [The veto](veto.md) | Under rules 2, votes decided, and keepers could only stop them. |
| [Escalation](escalation.md) | Under rules 2, a second committee at the midpoint, then the keepers' own re-run. |
| [Signatures](signatures.md) | One Ed25519 rule for every runtime, and one full hash over a ballot's briefs. |

## A market's own benchmark

| page | decided or measured |
| --- | --- |
| [Metering a module](module-metering.md) | Steps, stack and NaNs are counted by rewriting it. That costs the example 1 to 8%, by the processor, where wazero's timeout checks cost 230%. |
| [Where a module is kept](module-storage.md) | In the order and in checkpoints, with no store of its own. |
| [A module that fails on some units](broken-modules.md) | An opening with a failed sample is refused, so nobody gains and no bond burns. |
| [Runners](runners.md) | A host's native program does its work and never its votes. |

## Funds and keys

| page | decided or measured |
| --- | --- |
| [Statements over a year](statements.md) | Lines stay in their epochs, and masks find them: 12 ms for an idle account's year, against 2.8 s. |
| [Proving an amount](proofs-of-lines.md) | Keepers sign lines when asked. A tree in the settlement cost 311 ms at 100,000 hosts. |
| [Paying a host while it runs](getting-paid.md) | The record counts earnings, and the host leaves them alone. |
| [Owners, and replacing keys](owners.md) | A host stays its first key, and a post names its signer. |
| [Replacing the certificate authority](certificate-authority.md) | Assay's own programs trust no authority, so a replacement is only a renewal. |

## Money, weight and time

| page | decided or measured |
| --- | --- |
| [Pay and weight in two formulas](two-formulas.md) | Nothing is owed later, and no way of skipping checks ties with honest play. |
| [The first weights](first-weights.md) | One token claim could take the whole table in epoch 1. The fix, and a safer cap that we left out. |
| [Freezing rules 1 and 2](frozen-rules.md) | The old ledger only replays, and hands its state over in mid-epoch. |
| [Fees and bonds](economics.md) | The fee, the bonds and the minimum score, chosen by a tournament of cheats. |
| [The weight table](weight-table.md) | Under rules 2, weights moved by a fifth only under mass absence. |
| [Pay](pay.md) | Under rules 2, a score was paid as the weight that it brought did its duties. |
| [Period and grace](period-and-grace.md) | Epochs begin on a fixed grid, and hosts get time to come back after an outage. |
| [Versioned rules](versioned-rules.md) | One ledger ran rules 1 and 2, and upgraded in the middle of an epoch. |

## The replicated log

| page | decided or measured |
| --- | --- |
| [The choice of log](log.md) | etcd's Raft as a pure state machine, with staggered elections. |
| [Old and empty disks](recovery.md) | A restarted keeper counts in no ordinary quorum until it has caught up. |
| [Record time](time.md) | A stamp is the median of a majority's clocks. |
| [Lagging](lagging.md) | A keeper is healthy only while it keeps up with most others. |
| [Membership](membership.md) | Founding by invitation, resharing, and restores that cannot fork the record. |
| [The speed of the log](log-speed.md) | Followers send large proposals to all keepers: 250 MB on distant 1 Gbit/s links took 13.8 s, and takes 3.2 against 2.6 for bare TCP. |
| [Coming back](coming-back.md) | A restarted keeper is sent whole what it missed, and gets no samples until it can run them. |
| [The keeper's core](core.md) | No lock shared with Apply, and what the simulation's port found. |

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
| [Reading without a lock](ledger-views.md) | Readers get a view over set-only bits, and never hold up the log. |
| [One memory limit](one-memory-limit.md) | A call counts until its stream closes, and known keys bring room to their connection. |
| [The keeper sets the pace](pacing.md) | One queue, whose window follows what finishes: 93% of capacity at four times the load, against 55%. |
| [Relays](relays.md) | One signed tree for each batch of answers, sealed openings, and briefs that cannot be withheld. |
| [Leaving a keeper](contest.md) | A client moves only when another keeper answers while its own sends nothing. |
| [The dial storm](dial-storm.md) | A client leaves a late relay only for one that proves prompt. Each of its rules, with and without. |
| [Admission](admission.md) | Fair turns by address and connection, in place of a rate limit. |
| [Budgets](budgets.md) | Fifteen budgets took room back from the address that held most. |
| [Redials](redial.md) | An earlier client judged a keeper by real calls, and paced its dials. |
| [Certificates](certificates.md) | Nodes check the authority and the keeper's ID, and no date. |
| [Downloads](downloads.md) | A download states its length, and only a URL that names the network may be cached. |
| [The API's pages](api-pages.md) | A test holds the table of refusals against running keepers. |
| [The explorer](explorer.md) | A client of the API, whose viewers share rounds of quorum reads. |
| [The explorer in use](explorer-use.md) | Searches build a directory of all hosts, rows become blocks on a phone, and the focus follows its link. |

## The host

| page | decided or measured |
| --- | --- |
| [The validator under rules 3](slots-and-lanes.md) | Lanes stay full across claims, keepers alone set the pace, and only the check of a host's own opening is left. |
| [The validator](validator.md) | How duties are queued, and when a ballot is sent. |
| [The margin before the seal](seal-margin.md) | A host works until the seal, and times its last two posts by how long its early ones waited. |
| [Flipped bits](flipped-bits.md) | Whatever could burn a bond is computed twice. |
| [The host's disk](host-disk.md) | No claim or vote waits for it. |
| [Leaving](leaving.md) | How the command reaches a running host, and the limit on losses. |

## The operator

| page | decided or measured |
| --- | --- |
| [Changing settings](changing-settings.md) | An order names the settings that it replaces, and is reviewed for lock-outs and typos. |
| [Input](operator-input.md) | Totals rows, column titles, long order IDs and keys in base64. |
| [Alerts that fire](alerts.md) | Every alert is tested on what real nodes serve, and health has one judge. |
| [Containers, the dashboard and hosts' alerts](running-it.md) | How they are tested with no engine or Grafana. |
| [Crash output](crash-output.md) | A crash ends the process even if nothing reads its log. |

## Speed and scale

| page | decided or measured |
| --- | --- |
| [From seal to final](speed.md) | The steps that made 4,000 hosts three times as fast, and the targets missed. |
| [The peers](peers.md) | The same rules on a tuned CometBFT, and what makes it a fair peer. |
| [Proof placement](proof-placement.md) | Proofs go beside the log: three copies in batches, at the links' floor. In the log they had tied. |
| [Brief delivery](brief-delivery.md) | Keepers push briefs: a cache saved no CPU. |
| [Scale](scale.md) | The bottlenecks from 4,000 hosts to 100,000, and a plan for a million. |
| [Commands and endpoints](interfaces.md) | What was slow at 100,000 hosts, what failed at a million, and memory over 200 epochs. |
| [Rules 3 on one machine](one-machine.md) | Old against new and CometBFT, the floor of `checks.toml`, and why two goals are missed. |
| [Rules 3 on separate machines](roofline.md) | From 10.6 s to under 4 at 100,000 hosts, step by step, and each try at a million. |
| [Silence at 100,000 hosts](silence-at-scale.md) | Keepers run first what a second committee cannot cover, and a busy keeper still notices a stall. |
| [Slack](slack.md) | Keepers put off batches and surveys by a 128th of the time since the seed. Three other orders of work lost. |
| [Frames](frames.md) | A lean protocol beside HTTP/2, memory that is ready before the seal, and why signs of life did not pay. |
| [The ledger's speed](ledger-speed.md) | 12.8 million votes: shards, reading entries ahead of the log, and Go's nil checks. |
| [A keeper's processor time](keeper-cpu.md) | Giving synced pages back, faster signing and unsealing, and false claims that passed for silence. |
| [The speed of an audit](audit-speed.md) | Items are verified on all cores, and rulings re-run with full lanes. |

## The code

| page | decided or measured |
| --- | --- |
| [The keeper's layout](layout.md) | Why the keeper is nine packages, each heuristic with and without, and the lines before and after. |
| [The order of imports](layers.md) | One test states the layers. |
| [Planted bugs that survive a rename](planting-bugs.md) | A comment marks the line, and a pattern finds the code. |
| [The tests' time](test-time.md) | It went to waiting in turn, not to sleeps. |

## Checking

| page | decided or measured |
| --- | --- |
| [Proofs and the audit](proofs.md) | The group key signs a tree of facts, and the audit replays the log. |
| [The second verifier](second-verifier.md) | Written from the protocol page alone, and what that page left open. |
| [A second implementation of rules 3](second-verifier-rules-3.md) | It found two faults in the ledger and one unclear sentence, all in upgraded epochs. |
| [Holding a tuned ledger to its rules](ledger-tests.md) | A naive twin, the release's own logs, upgrades at random entries, and 30 planted bugs. |
| [The test network](test-network.md) | How the runner keeps from distorting what it measures. |
| [The checkers](checkers.md) | Promises are judged from what clients saw, and checkers by planted bugs. |
| [Checking rules 3 from the outside](checking-rules-3.md) | The checkers mark every tag, cover every claim and search for outputs. |
| [Checking bonds](checking-bonds.md) | P10 follows each honest host's funds, since payouts alone miss three bugs of four. |
| [Gray failures](gray-failures.md) | How a process is hurt without being killed. |
| [Overload](overload.md) | The soak under a known load: starved hosts miss seals, and lose no bond. |
| [The first fault check](fault-check.md) | Power cuts, partitions and lost disks on separate machines, under rules 1. |
| [The second fault check](fault-check-2.md) | Rules 2 and the upgrade, before a judge that shares no logic with Assay. |
| [The third fault check](fault-check-3.md) | Rules 3 and relays under faults and power cuts. It found a read that showed half an order. |
| [The fourth fault check](fault-check-4.md) | Statements, payouts, owners, replaced keys and modules. It found that a replaced operator's key could still vouch. |
