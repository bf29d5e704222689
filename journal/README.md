# Journal

Each page records a design decision: the problem, the options with their numbers, and the wrong guesses. Figures are as
they were measured then, and a page that later work overturned says so at its top. [The docs](../README.md#docs) state
the present, and [experiments/](../experiments/README.md) has the designs that lost.

## Version 7

| page | decided or measured |
| --- | --- |
| [Where the time goes](where-the-time-goes.md) | 100,000 hosts on separate machines: each phase, each role's cores, the limit, and what was done about it. |
| [Signed votes](signed-votes.md) | Two rounds of votes in place of Raft: the options, the choices in building it, and the wrong guesses. |
| [Six keepers](six-keepers.md) | Why six in three sites, what the sixth costs, and what the change of engine broke. |
| [Simulating the record beside a liar](simulating-the-record.md) | Twins, old disks and partitions on the real engine, and what they found. |
| [Mending the engine](mending-the-engine.md) | An old disk left alone, four syncs for two, a star of keepers, and liars on real processes. |
| [Failures under load](failures-under-load.md) | A lone keeper's old disk halted the sound ones, and what else an overloaded test run showed. |
| [Large batches wait for holders](large-batches-wait-for-holders.md) | Why thin links changed the leader, and the eight steps to none. |
| [One follower against the leader](one-follower-against-the-leader.md) | Three ways in which a faulty leader kept one keeper out of service, and a liar that keeps up lies about its health, clock and pool. |
| [Timing the record](timing-the-record.md) | Lone posts, a burst and a frozen site through real keepers, beside version 6. |
| [The handover from Raft](handover.md) | The end of Raft's log is the new engine's first snapshot: two seals and one write, and no new message. |
| [What became of the Raft replica's fault tests](replica-tests-on-signed-votes.md) | Which are ported to the new engine, and which have no meaning there. |
| [Closing notes](closing-notes.md) | A host's last raises go to every keeper, and count if two held them at the deadline. |
| [Bulletins](bulletins.md) | Every keeper signs what each entry did, so answers and news prove themselves. |
| [Pushed news](pushed-news.md) | A host hears the epoch from streams, asks two keepers for its standing, and checks nothing afterwards. |
| [Bans](bans.md) | Claims stop before an epoch begins, weight ends at the settlement, and the peak stays. Every procedure that a ban meets. |
| [Notices, and a feed from now](notices.md) | New kinds of item go in a second feed, so that programs and cursors of version 6 go on working. |
| [Short pages of facts](short-pages-of-facts.md) | A keeper that is a moment behind fills its page, and no longer costs a reader a second. |
| [One way to confirm](one-confirm.md) | One function asks keepers in turn, then all, until enough agree. |
| [One scheduler owns a call](one-scheduler.md) | One pure state machine in place of five layers of retries, and why a crowd's post waits ten times as long as designed. |
| [Slow is not dead](slow-is-not-dead.md) | Why a crowd dialled too often, how a host now keeps to slow paths, and where overload still feeds itself. |
| [A crowd at the servers](a-crowd-at-the-servers.md) | One loop pushes bulletins, notes get no answer, idle relays probe seldom, what 24,000 hosts then cost, and where their last pay goes. |
| [Two keepers pack an epoch](packed-once.md) | The others copy the files if both name the same bytes. |
| [The operator states each server's site](stated-sites.md) | Sites travel with the list of relays, under a second signature. |
| [Checkers](checkers.md) | Stateless machines run a keeper's samples: who lists them, what is done about a slow or wrong one, and what eight gain. |
| [Votes cover the bonded samples](bonded-by-votes.md) | Keepers run two unbonded samples, and a few secret ones in two engines. First wrong votes are forgiven. |
| [Second committees are called at once](calls-at-once.md) | Claims whose votes have stopped are gathered into few calls. |
| [Certified rosters](certified-rosters.md) | Clients follow only a roster that the group key shows to be in force. |
| [A change's deals are on the record](logged-deals.md) | The order carries the deals, and escrows replace complaints. |
| [Only an order lists a backup](listed-backups.md) | Two feeders' words release a payment, and a refounding checks receipts. |
| [One command for payouts](payouts-run.md) | Only the bank's report counts, and numbered payouts show a folder that has lost some. |
| [Private payout addresses](private-addresses.md) | A salted tag with two encrypted copies, and an address key that carries its forerunner's secret. |
| [An order's ID belongs to its key's role](roles.md) | No key takes or voids another role's ID, and a repeat stays safe. |
| [A flood captures no committee](idle-slots.md) | Slots cover nothing in step with the weight that is missing. |
| [What a cheat still gains](what-a-cheat-still-gains.md) | A second key and a flood under a pool, and what each cure costs. |
| [One keeper's word](one-keepers-word.md) | Without a quorum the explorer shows what two keepers have alike. A plain look-up cannot be mended. |
| [A shadow, and one switch to pay](shadow.md) | Prices of 0, a list that counts only when it is whole, and why absent hosts' weight sits on no committee. |
| [Where new rules meet old ones](where-new-rules-meet.md) | Weights, bans and shadow beside each older procedure, and what the second verifier found. |
| [A proof in the browser](a-proof-in-the-browser.md) | A pairing of our own makes the first proof three to four times as fast as the library's. |
| [Quick tests by default](quick-tests.md) | Slow tests and wide sweeps need a switch, and no known issue passes either way. |
| [Voting power that can be proven](proven-weights.md) | A head in the summary that keepers sign outside the log, and one path for a row or its absence. |
| [The testers of version 7](testers-of-version-7.md) | Each find, and what became of it. |

## Work, committees and verdicts

| page | decided or measured |
| --- | --- |
| [Cover](cover.md) | Each slot checks 9 samples and proves it with a tag. 7 of 9 against 5 of 6, and what changed from the starting design. |
| [What keepers check](keeper-checks.md) | When a tally counts as stalled, and when second committees are called. |
| [Load is no silence](load-is-no-silence.md) | Votes that flow stop the clock of silence: 9 samples a claim in place of 113. |
| [No keeper's word alone](keepers-check-each-other.md) | Signed batches, witnesses of openings and stripes, and what each check costs. |
| [A payout waits for four keepers](payouts-on-four-keepers.md) | Orders on funds are repeated at every keeper, and a backup's feeders look for themselves. |
| [Second opinions](second-opinions.md) | Outdated: hosts had another keeper check each answer in the background. |
| [P11, judged and played](faulty-builds.md) | Thirteen runs with a faulty keeper, the test for each way to cheat, and the four that have no guard. |
| [Needless second committees](matched-calls.md) | A keeper calls only as many as another has wanted. Why shirking one stays free. |
| [Posts that the leader leaves out](censored-posts.md) | A follower passes such a post to the others, which propose it too and hold their heartbeats for it. |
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
| [One engine for a vote](one-engine.md) | Only two of a module's samples carry bonds. The others run in the fastest engine, after a trial of 1,024 units. |
| [Units of 400 ms](costly-units.md) | The trial takes only spare cores and outlasts a restart, and units outlast a step. Uneven hosts lose 0.3% of their pay, where they lost 21%. |
| [A faster second engine](faster-second-engine.md) | Threaded assembly makes the interpreter 3 to 5 times as fast. V8 would gain 5% more where a bond rests, and loses on every sample. |
| [Engines and runners that fail](engines-that-fail.md) | A missed unit is stored, a late runner leaves samples to the module, and Argon2id frees its memory. |
| [Where a module is kept](module-storage.md) | In the order and in checkpoints, with no store of its own. |
| [A module that fails on some units](broken-modules.md) | An opening with a failed sample is refused, so nobody gains and no bond burns. |
| [Runners](runners.md) | A host's native program does its work and never its votes. |
| [A runner starts before the challenge](early-runner.md) | It outlasts epochs, and a swarm's hosts take turns at its copies. |

## Funds and keys

| page | decided or measured |
| --- | --- |
| [Closing a month, and making good an incident](month.md) | Keepers add up lines, checkpoints give the ends, and a loss is the pay of a twin. |
| [Statements over a year](statements.md) | Lines stay in their epochs, and masks find them: 12 ms for an idle account's year, against 2.8 s. |
| [One verified feed](feed.md) | A majority signs each page, in an order that follows from stamps: 4 s for an epoch of 100,000 hosts, against 11 minutes. |
| [The books](books.md) | Each epoch stores a digest, so lists and plots read no checkpoint or log. Alerts compare flows with their own past. |
| [Proving an amount](proofs-of-lines.md) | Keepers sign lines when asked. A tree in the settlement cost 311 ms at 100,000 hosts. |
| [Paying a host while it runs](getting-paid.md) | The record counts earnings, and the host leaves them alone. |
| [Owners, and replacing keys](owners.md) | A host stays its first key, and a post names its signer. |
| [Addresses, withdrawals and held credits](withdrawals.md) | Cash leaves only to an address that has waited, and from funds above all recent credits. |
| [Holds across a recovery and a refounding](theft-and-refounding.md) | A lower delay cuts every wait, and the auditor matches what a genesis newly holds. |
| [Joining by a URL, and fleets](fleets.md) | A token is a counter on the owner's account, and its enrolments take no nonce. |
| [Replacing the certificate authority](certificate-authority.md) | Assay's own programs trust no authority, so a replacement is only a renewal. |

## Money, weight and time

| page | decided or measured |
| --- | --- |
| [Pay and weight in two formulas](two-formulas.md) | Nothing is owed later, and no way of skipping checks ties with honest play. |
| [The first weights](first-weights.md) | One token claim could take the whole table in epoch 1. The fix, and a safer cap that we left out. |
| [Freezing rules 1 and 2](frozen-rules.md) | The old ledger only replays, and hands its state over in mid-epoch. |
| [Fees and bonds](economics.md) | The fee, the bonds and the minimum score, chosen by a tournament of cheats. |
| [The tournament's full results](tournament-results.md) | The odds on the real ledger, all 59 strategies, floods and outages. |
| [The weight table](weight-table.md) | Under rules 2, weights moved by a fifth only under mass absence. |
| [Pay](pay.md) | Under rules 2, a score was paid as the weight that it brought did its duties. |
| [The reward pool](reward-pool.md) | A pool is shared over the highest total pace so far. What a flood and a surge still do. |
| [Surprise](surprise.md) | Keepers sign draws with no memory. What each schedule earns, and what surprise cannot stop. |
| [Leases and pauses](leases.md) | Lost weight still counts for pay, and a lease forbids nothing. |
| [Hooks round the work](work-hooks.md) | A second process resumes the customer's job, whatever befalls the host. |
| [Period and grace](period-and-grace.md) | Epochs begin on a fixed grid, and hosts get time to come back after an outage. |
| [Dust and late openings](dust.md) | Keepers compute samples before the opening, and are sized for a list with room for all. One core reaches the minimum. |
| [What an outage still cost](overtime.md) | Stakes follow the pace, and keepers record that they told the challenge. Two restarts stay, and why. |
| [The service clock](service-clock.md) | Windows count the time for which a majority's heartbeats vouch, and no rule reads gaps. |
| [Late votes](late-votes.md) | They never count, and are paid unless they cost a quorum. |
| [Versioned rules](versioned-rules.md) | One ledger ran rules 1 and 2, and upgraded in the middle of an epoch. |
| [Version 4](version-4.md) | It changes nothing for hosts, so they need no upgrade. |
| [Rules 5](rules-5.md) | Signed batches, stripes, a clock of heartbeats and pay for late votes: the drafts that lost, and the room left. |
| [Rolling upgrades](rolling-upgrades.md) | A release runs the rules in force. They change at a settlement, on the operator's order and enough keepers' word. |
| [The step to version 5](version-5-step.md) | Old rules are frozen. A majority of keepers close the open epoch, and recall what was forgotten. |
| [Grants](grants.md) | One rule for who may sign, a limit that holds in any 24 hours, and why only the bank can catch a false credit. |
| [A quota for granted keys](quota.md) | What a stolen key can add to the record, and how a refusal is final without an entry. |
| [Joint keys](joint-keys.md) | M of n as a kind of key, since a policy in the ledger has a bypass. |
| [Recovery keys](recovery-keys.md) | Who wins when either key may be the stolen one, and what a thief can do during the delay. |
| [Cutoffs](order-cutoffs.md) | How a signed order stops being good, with no counter to keep. |
| [What its fixes cost](cost-of-version-4.md) | Verdicts come as fast as before, and receipts somewhat later. |
| [The limits that stay](limits-that-stay.md) | Which of them no fix could remove, and which we chose to leave. |

## The replicated log

| page | decided or measured |
| --- | --- |
| [The choice of log](log.md) | etcd's Raft as a pure state machine, with staggered elections. |
| [Old and empty disks](recovery.md) | A restarted keeper counts in no ordinary quorum until it has caught up. |
| [Record time](time.md) | A stamp is the median of a majority's clocks. |
| [Lagging](lagging.md) | A keeper is healthy only while it keeps up with most others. |
| [Membership](membership.md) | Founding by invitation, resharing, and restores that cannot fork the record. |
| [Followers check what they are told](followers-check.md) | A leader shows signed votes and acknowledgements over a hash chain, and two followers depose one that misbehaves. It costs 0.16 ms a keeper and append. |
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
| [Packed epochs](packed-epochs.md) | Votes are derived and rows packed by column: 29% of the bytes, for a fifth more of keepers' CPU. |
| [Old epochs and backups in a bucket](buckets.md) | A stub with hashes takes a file's place. The library, slow stores, and a year's disk. |
| [Damaged files](damaged-files.md) | Key files and backups show damage, and a secret never replaces another. |

## Serving clients

| page | decided or measured |
| --- | --- |
| [Reading without a lock](ledger-views.md) | Readers get a view over set-only bits, and never hold up the log. |
| [One memory limit](one-memory-limit.md) | A call counts until its stream closes, and known keys bring room to their connection. |
| [The keeper sets the pace](pacing.md) | One queue, whose window follows what finishes: 93% of capacity at four times the load, against 55%. |
| [Relays](relays.md) | One signed tree for each batch of answers, sealed openings, and briefs that cannot be withheld. |
| [The hedge](hedge.md) | A late call goes to the next server too. What holds a crowd's hedges back, and what each change gained. |
| [What a hedge may go by](hedge-by-facts.md) | Lossy servers, crowds that dial at once, starved relays and thin links. The client did not shrink. |
| [The timing rules in full](tuning.md) | What a call is charged, when a keeper lags, and when a client or relay moves. |
| [Leaving a keeper](contest.md) | Before the hedge, a client moved only when another keeper answered while its own sent nothing. |
| [The dial storm](dial-storm.md) | Before the hedge, a client left a late relay only for one that proved prompt. Each of its rules, with and without. |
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
| [The closing post among 100,000 hosts](margin-in-a-crowd.md) | A host leaves no margin for a short queue at the keepers, since the rules allow for it. |
| [Flipped bits](flipped-bits.md) | Whatever could burn a bond is computed twice. |
| [The host's disk](host-disk.md) | No claim or vote waits for it. |
| [A host's memory](host-memory.md) | Bug 66. It keeps a bounded top of the tree and computes the sampled blocks again. A file of outputs lost. |
| [A runner's requests](runner-requests.md) | Bug 72. They outlast the step and no latency is estimated: an uneven runner works 84% of the time, not 12%. |
| [Leaving](leaving.md) | How the command reaches a running host, and the limit on losses. |

## The operator

| page | decided or measured |
| --- | --- |
| [Changing settings](changing-settings.md) | An order names the settings that it replaces, and is reviewed for lock-outs and typos. |
| [Input](operator-input.md) | Totals rows, column titles, long order IDs and keys in base64. |
| [Alerts that fire](alerts.md) | Every alert is tested on what real nodes serve, and health has one judge. |
| [Containers, the dashboard and hosts' alerts](running-it.md) | How they are tested with no engine or Grafana. |
| [Crash output](crash-output.md) | A crash ends the process even if nothing reads its log. |
| [No money leaves before the backup has it](backup-before-money.md) | Keepers stream the log, the record lists its backups, and a refounding replays. A debit takes 18 ms longer. |
| [The auditor](auditor.md) | A process in place of a timer, alerts on backups and record time, and URLs given for paths. |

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
| [The target, played](target.md) | 100,000 hosts on a module are settled through the bad day in 367 s, and lose 1.06% of a minute's pay to their own crowd. |
| [The target on one machine](target-on-one-machine.md) | What a host costs, how many one machine holds, and what only a cluster can answer. |
| [Rules 3 on separate machines](roofline.md) | From 10.6 s to under 4 at 100,000 hosts, step by step, and each try at a million. |
| [Silence at 100,000 hosts](silence-at-scale.md) | Keepers run first what a second committee cannot cover, and a busy keeper still notices a stall. |
| [Slack](slack.md) | Keepers put off batches and surveys by a 128th of the time since the seed. Three other orders of work lost. |
| [What waking costs](waking.md) | Quiet sockets, calls with no goroutine and huge pages: what each gains, and what gained nothing. |
| [The cost of a round](cost-of-a-round.md) | Why version 5 was slower, fewer rounds and one witness, and how far keepers and relays still are from their goals. |
| [Frames](frames.md) | A lean protocol beside HTTP/2, memory that is ready before the seal, and why signs of life did not pay. |
| [The ledger's speed](ledger-speed.md) | 12.8 million votes: shards, reading entries ahead of the log, and Go's nil checks. |
| [What every keeper repeats](counting.md) | Hashing ahead of the log, signatures checked once, a glance for the survey, and why 16 cores gain only 4 to 6 times. |
| [A keeper's processor time](keeper-cpu.md) | Giving synced pages back, faster signing and unsealing, and false claims that passed for silence. |
| [The speed of an audit](audit-speed.md) | Items are verified on all cores, and rulings re-run with full lanes. |

## The code

| page | decided or measured |
| --- | --- |
| [The keeper's layout](layout.md) | Why the keeper is nine packages, each heuristic with and without, and the lines before and after. |
| [The order of imports](layers.md) | One test states the layers. |
| [The court](court.md) | Counting is a package that cannot see an account. |
| [Classes of machine](classes.md) | A class is a run of the one sealed list, and keepers check a small one alone. |
| [Planted bugs that survive a rename](planting-bugs.md) | A comment marks the line, and a pattern finds the code. |
| [The tests' time](test-time.md) | It went to waiting in turn, not to sleeps. |

## Checking

| page | decided or measured |
| --- | --- |
| [Proofs and the audit](proofs.md) | The group key signs a tree of facts, and the audit replays the log. |
| [The second verifier](second-verifier.md) | Written from the protocol page alone, and what that page left open. |
| [A second implementation of rules 3](second-verifier-rules-3.md) | It found two faults in the ledger and one unclear sentence, all in upgraded epochs. |
| [Seven features, one set of rules](rules-of-a-market.md) | New fields hash themselves. What a reading and a second implementation found where the features meet. |
| [Holding a tuned ledger to its rules](ledger-tests.md) | A naive twin, the release's own logs, upgrades at random entries, and 30 planted bugs. |
| [The test network](test-network.md) | How the runner keeps from distorting what it measures. |
| [A challenge that commits late](late-challenge.md) | The work phase counts from when keepers had the challenge, and slow early posts cost nothing. |
| [Thin links between keepers](thin-links.md) | A congestion collapse, byte by byte. Timeouts failed; openings now wait their turn, and nothing that is only slow is sent again. |
| [A fault at the edge of the work phase](two-paths.md) | The challenge and the last raise go by two servers, and a claim is in time once a keeper has it. The real programs in virtual time. |
| [A closing post that outlives a site](spare-copies.md) | Spare copies at a majority of keepers, a third path, and a challenge that waits for hosts after an outage. |
| [A cut-off leader, and frozen relays](waits-that-were-left.md) | Why clients waited, the ballot too many, and an honest count of the client. |
| [Lost pay](lost-pay.md) | How a run's pay is compared with a calm epoch's. A bad day cost honest hosts 0.59% under version 4. |
| [The checkers](checkers.md) | Promises are judged from what clients saw, and checkers by planted bugs. |
| [One judge](one-judge.md) | Three rigs write one history, and one set of checkers reads it. Where each old check went. |
| [The testers of version 5](testers-of-version-5.md) | What they tried and found, and what became of each find. |
| [The figures of versions 3 and 4](figures-of-versions-3-and-4.md) | What the docs gave until version 5, with the methods. |
| [A new reader's trial of the manual](reading-the-manual.md) | Where a model stumbled on its way to a paid host, and the eight limits that the cuts had lost. |
| [Version 5 against version 4](version-5-measured.md) | A module's verdict is 15 times sooner, and `checks.toml` up to a tenth slower. A flood, and every command's time. |
| [Checking rules 3 from the outside](checking-rules-3.md) | The checkers mark every tag, cover every claim and search for outputs. |
| [Checking bonds](checking-bonds.md) | P10 follows each honest host's funds, since payouts alone miss three bugs of four. |
| [Gray failures](gray-failures.md) | How a process is hurt without being killed. |
| [Overload](overload.md) | The soak under a known load: starved hosts miss seals, and lose no bond. |
| [Starved swarms](starved-swarms.md) | A lock and unread answers made a storm of dials. Keepers on a fifth of a core are at the floor of their hashes. |
| [The first fault check](fault-check.md) | Power cuts, partitions and lost disks on separate machines, under rules 1. |
| [The second fault check](fault-check-2.md) | Rules 2 and the upgrade, before a judge that shares no logic with Assay. |
| [The third fault check](fault-check-3.md) | Rules 3 and relays under faults and power cuts. It found a read that showed half an order. |
| [The fourth fault check](fault-check-4.md) | Statements, payouts, owners, replaced keys and modules. It found that a replaced operator's key could still vouch. |
| [Cases that no longer pass](replaced-cases.md) | Why some of the finders' cases fail, and the tests that count in their place. |

## Bugs

Each has who found it, how it showed, its cause, the fix, its test and its cost. Numbers are those of the lists that independent tests made
at 12f23fd and, from 59 on, at 6be6c20. A letter tells the causes of one entry apart. Those with no number were found later. [The README](../README.md#known-issues) has the open ones.

| bug | page |
| --- | --- |
| 1a | [The WebAssembly compiler gave wrong outputs, and honest bonds burnt](bug-01a-the-compiler-gave-wrong-outputs.md) |
| 1b | [A bond burnt on one engine's word](bug-01b-one-engines-word.md) |
| 1c | [A hardened host ran another engine without a word, and lost its bond](bug-01c-a-silent-change-of-engine.md) |
| 2a | [`assay keys replace` deleted the only copy of the operator's key](bug-02a-next-key-deleted.md) |
| 2b | [A linked or mounted key file kept the old key](bug-02b-linked-key-file.md) |
| 3a | [A backup exited with 0 while it copied nothing more](bug-03a-backup-stops-at-a-gap.md) |
| 3b | [A backup joined two histories, and could then found nothing](bug-03b-backup-joins-two-histories.md) |
| 3c | [An earlier release backed up an upgraded keeper without its proofs](bug-03c-old-release-backs-up-no-proofs.md) |
| 3d | [A first backup that failed blocked its folder](bug-03d-failed-first-backup.md) |
| 3e | [The backup of a keeper that was cut off exited 0](bug-03e-backup-of-a-cut-off-keeper.md) |
| 4a | [A keeper served another network's epochs as its own](bug-04a-another-networks-epochs.md) |
| 4b | [A refounded network answered the old one's clients](bug-04b-old-clients-of-a-new-network.md) |
| 4c | [Another history's older epochs were served until the scan reached them](bug-04c-older-epochs-of-another-history.md) |
| 5 | [A host that was upgraded before its keepers lost its bond](bug-05-host-upgraded-first.md) |
| 6 | [A crash while a share was saved later zeroed that share](bug-06-share-zeroed-after-a-crash.md) |
| 7a | [A keeper was ready before it had its proofs](bug-07a-ready-before-its-proofs.md) |
| 7b | [A refill dropped proofs that were within retention](bug-07b-refill-drops-kept-proofs.md) |
| 7c | [One lost proof failed `status --wait` for 48 epochs](bug-07c-lost-proof-blocks-status.md) |
| 7d | [A change of keepers could leave a proof behind](bug-07d-proofs-in-a-change-of-keepers.md) |
| 7e | [A successor took over before it had the leaving keeper's older proofs](bug-07e-successor-joined-without-the-openings.md) |
| 8a | [The log did not notice that its newest segment was gone](bug-08a-missing-newest-segment.md) |
| 8b | [Damage within the last sync was cut off as a torn tail](bug-08b-damage-in-the-last-sync.md) |
| 9 | [The first keeper's old disk led a record of its own](bug-09-first-keepers-old-disk.md) |
| 9b | [The first keeper's old disk still served if it was started at once](bug-09b-old-disk-restarted-at-once.md) |
| 10a | [A bad archive file halted its keeper at every read, and nothing looked for one](bug-10a-bad-archive-files.md) |
| 10b | [A refill never ended if the leader lacked a file, or the keeper's own disk was full](bug-10b-refill-has-one-source.md) |
| 10c | [A bad sector in `openings/` halted the keeper at every start](bug-10c-bad-sector-in-openings.md) |
| 10d | [A missing `.proofs` file was never fetched again](bug-10d-missing-proofs-file.md) |
| 10e | [Missing openings were called pruned, and a copy from a backup did not spread](bug-10e-missing-openings.md) |
| 11 | [One keeper could burn honest bonds with a false brief](bug-11-a-false-brief.md) |
| 12a | [A power cut left the network file unreadable](bug-12a-public-files-private.md) |
| 12b | [A repeated command printed a key that was not durable](bug-12b-printed-key-not-durable.md) |
| 12c | [A stop during a slow read destroyed the saved work](bug-12c-stop-in-a-slow-read.md) |
| 13a | [A debit that was reported as refused was carried out later](bug-13a-refused-order-carried-out.md) |
| 13b | [An owner's order that was carried out was reported as refused](bug-13b-carried-out-order-reported-refused.md) |
| 14 | [An old order undid a later one](bug-14-old-order-undoes-a-later-one.md) |
| 15a | [A payout that was overtaken paid the same earnings again, out of deposits](bug-15a-payout-takes-deposits.md) |
| 15b | [After a refounding, a payout was paid twice, or took rows that were never paid](bug-15b-payout-across-a-refounding.md) |
| 15c | [An order repeated after 1,440 epochs was carried out again](bug-15c-late-repeat.md) |
| 16a | [The very same command could not be repeated once a name had changed](bug-16a-repeat-by-name.md) |
| 16b | [A file that had grown was carried out under its old ID](bug-16b-grown-file.md) |
| 17 | [Earnings that were never paid dropped out of `assay earnings`](bug-17-earnings-forgotten.md) |
| 17b | [Earnings from before rules 3, and those that rules 3 forgot, were never listed](bug-17b-earnings-from-before-the-upgrade.md) |
| 18a | [A name could spell another account's key](bug-18a-name-spells-a-key.md) |
| 18b | [A short name funded the wrong machine](bug-18b-short-name-of-two-machines.md) |
| 18c | [A name that was escaped in CSV read back as another](bug-18c-escaped-name.md) |
| 18d | [The advice on funds was wrong for an owner's machine](bug-18d-advice-for-a-machine.md) |
| 18e | [A cut-off keeper gave the statement of a name's former key](bug-18e-cut-off-keeper-and-names.md) |
| 18f | [A host's new name denied its earlier claims](bug-18f-new-name-denied-old-claims.md) |
| 18g | [A reused name joined two hosts' histories](bug-18g-reused-name-joined-histories.md) |
| 18h | [An old name with a space at its end, or decomposed accents, missed its account](bug-18h-old-untidy-names.md) |
| 19a | [A list of accounts showed part of an order](bug-19a-list-showed-part-of-an-order.md) |
| 19b | [A statement by order denied debits past row 10,000](bug-19b-statement-missed-later-rows.md) |
| 19c | [A line of rules 1 or 2 could have the time of a refused try](bug-19c-old-line-had-the-wrong-time.md) |
| 19d | [Two pages of one list fell on either side of an order](bug-19d-pages-around-an-order.md) |
| 20a | [Too long a period outlasted its correction](bug-20a-long-period.md) |
| 20b | [`assay params` let through a bond that locked out every host](bug-20b-bond-rise-locks-out.md) |
| 20c | [Hosts that `assay init` funded were locked out from epoch 2](bug-20c-init-funds-too-little.md) |
| 20d | [A subtotal was imported as a host](bug-20d-subtotal-becomes-a-host.md) |
| 21a | [A second committee's published deadline never came, or was cut](bug-21a-second-deadline.md) |
| 21b | [Up to 12 s of outage in a validation window excused no duty](bug-21b-short-outages-excuse-nothing.md) |
| 21, modules | [Honest hosts paid for a broken module](bug-21-broken-module.md) |
| 21c | [An outage lowered the pay of a claim that was already on the record](bug-21c-capped-pace.md) |
| 22 | [A heavy host's timely votes were refused as junk](bug-22-heavy-hosts-votes-refused.md) |
| 23a | [An upgrade from version 1 rescaled all weights by the few hosts that were on time](bug-23a-upgrade-rescales-weights.md) |
| 23b | [One newcomer in epoch 1 raised the flood alert for 8 epochs](bug-23b-newcomers-inflate-weights.md) |
| 23c | [One flood with outages in epoch 1 passed the promised 56%](bug-23c-flood-with-outages.md) |
| 24 | [During a change of keepers, one crash abandoned every honest claim](bug-24-a-change-cost-a-fault.md) |
| 25a | [A restart during a change forgot the leaving keeper](bug-25a-restart-forgot-the-leaving-keeper.md) |
| 25b | [A leaving keeper could not be vouched for](bug-25b-no-vouch-for-a-leaving-keeper.md) |
| 25c | [A lone keeper that restarted after `keepers add` never led again](bug-25c-lone-keeper-restart.md) |
| 25d | [A leaving keeper was not found if the others had not applied the change](bug-25d-leaving-keeper-after-a-power-cut.md) |
| 26a | [A leader with a slow or small-packet link kept the lead, and the record stopped](bug-26a-leader-with-a-bad-link.md) |
| 26b | [One follower's slow paths held up the whole log](bug-26b-slow-copies.md) |
| 26c | [A follower that received nothing kept the leader from discarding its log](bug-26c-deaf-follower-pins-the-log.md) |
| 26d | [Removing the leader while one disk hung stopped nearly all posts](bug-26d-heir-of-a-removed-leader.md) |
| 26e | [One unreachable keeper blocked every change of keepers](bug-26e-who-changes-the-keepers.md) |
| 27a | [Record time ran while no keeper could serve](bug-27a-posts-hid-a-hang.md) |
| 27b | [A keeper that could take no post said that it was ready](bug-27b-ready-but-cut-off.md) |
| 27c | [A keeper that answered only probes held its clients for 30 s](bug-27c-stalled-keeper-held-clients.md) |
| 27d | [Overloaded keepers abandoned honest claims](bug-27d-overload.md) |
| 27e | [Keepers that slowed down abandoned the rest](bug-27e-keepers-that-slow-down.md) |
| 28a | [Keepers never passed the list of relays to each other](bug-28a-keepers-lack-the-list-of-relays.md) |
| 28b | [Changes of the relays that overlapped, failed or used an old file](bug-28b-changes-of-relays-overlap.md) |
| 28c | [`relays add` took addresses at which no relay can serve](bug-28c-relay-at-a-keepers-address.md) |
| 29a | [A sample with no result, or a very slow one, kept an epoch open for good](bug-29a-a-sample-with-no-result.md) |
| 29b | [Two keepers that disagreed never settled the epoch](bug-29b-two-keepers-that-disagree.md) |
| 29c | [A module of 8 KB took a minute to compile](bug-29c-a-small-module-compiled-for-a-minute.md) |
| 30 | [After many new keys, nothing could be renewed or vouched for](bug-30-many-key-replacements.md) |
| 31 | [A sound disk was called an old copy](bug-31-idle-disk-looks-old.md) |
| 32 | [A keeper whose disk hung never exited](bug-32-hung-disk-never-exits.md) |
| 33 | [`keepers replace` could not always be repeated](bug-33-repeating-a-change.md) |
| 34a | [Clocks that were put right stopped the record](bug-34a-corrected-clocks-stop-the-record.md) |
| 34b | [A suspended machine could stamp an old time](bug-34b-suspended-machine.md) |
| 35 | [Relays and keepers gave up on a slow name server](bug-35-relays-and-keepers-dial-too-briefly.md) |
| 36 | [A restarted keeper called needless second committees](bug-36-restart-called-needless-committees.md) |
| 36b | [One slow job called needless second committees](bug-36b-a-busy-moment-called-committees.md) |
| 37 | [The operator's key got the whole group key, off the record](bug-37-group-key-off-the-record.md) |
| 38a | [One address stopped the record with frames that are no call](bug-38a-frames-that-are-no-call.md) |
| 38b | [Eight addresses took all of a keeper's cores](bug-38b-strangers-together.md) |
| 39a | [Bodies that nothing read took a keeper past its memory limit](bug-39a-unread-bodies.md) |
| 39b | [Cancelled calls through a relay took a keeper past its memory limit](bug-39b-relayed-briefs.md) |
| 39c | [A batch of empty questions grew sixtyfold before its token was checked](bug-39c-empty-questions.md) |
| 40a | [`explain` and the explorer crashed on an upgraded epoch](bug-40a-upgraded-second-committee.md) |
| 40b | [One reader's request could end a process](bug-40b-panic-ends-the-process.md) |
| 41a | [A replaced key could still vouch](bug-41a-replaced-key-vouches.md) |
| 41b | [A removed keeper was believed](bug-41b-removed-keeper-is-believed.md) |
| 42a | [Both verifiers took an export's word for who may sign](bug-42a-who-may-sign.md) |
| 42b | [A proof of the settlement made the audit vouch for a forged ending](bug-42b-a-proof-of-the-settlement.md) |
| 42c | [`assay watch` said "One history" of heads that it never compared](bug-42c-watch-compared-nothing.md) |
| 42d | [One damaged receipt stopped an audit](bug-42d-a-damaged-receipt.md) |
| 42e | [The verifiers differed on a false ruling that did not count](bug-42e-a-ruling-that-did-not-count.md) |
| 42f | [The second verifier skipped files without a word](bug-42f-files-that-were-skipped.md) |
| 42g | [The table of trust understated what one keeper can do](bug-42g-what-one-keeper-can-do.md) |
| new | [One keeper could forge an order](bug-new-one-keeper-forges-an-order.md) |
| 42h | [Invalid WebAssembly was accepted](bug-42h-invalid-modules.md) |
| 43a | [A relay that forged briefs had the honest one blamed](bug-43a-the-wrong-relay-was-blamed.md) |
| 43b | [A relay could hold an export for ever, or cut it short with no error](bug-43b-a-relay-held-an-export.md) |
| 44 | [A thief with an ownerless host's key took its funds by adopting it](bug-44-stolen-key-adopts-a-host.md) |
| 45a | [A host that restarted forgot the relays and the keepers](bug-45a-restarted-host-forgets-the-relays.md) |
| 45b | [Replacing a relay cut its hosts off](bug-45b-replaced-relay-strands-its-hosts.md) |
| 45c | [An old file failed though its keepers were up, and hung relays held calls for minutes](bug-45c-old-file-and-hung-relays.md) |
| 46 | [Subscribers never followed a change of keepers](bug-46-subscribers-never-follow-the-keepers.md) |
| 46b | [A subscriber missed a quick move of a lone keeper](bug-46b-subscriber-misses-a-quick-move.md) |
| 46c | [The TypeScript examples ignored relays](bug-46c-examples-ignore-relays.md) |
| 47a | [A module's download started over every 30 s](bug-47a-a-modules-download-started-over.md) |
| 47b | [A large order never arrived over a slow link](bug-47b-a-large-order-never-arrived.md) |
| 48a | [A runner with 80 ms of latency got one unit a request](bug-48a-a-runner-with-latency.md) |
| 48b | [A runner that could not be killed, or lay on a hung disk, stopped its host](bug-48b-a-stuck-runner.md) |
| 48c | [A runner's zeros were blamed on the module, in every epoch](bug-48c-a-runners-zeros.md) |
| 49a | [`host leave` said that a key had left while its claim was on its way](bug-49a-claim-landed-after-leave.md) |
| 49b | [`host leave` with another network's file said that the host had left](bug-49b-leave-on-another-network.md) |
| 49c | [`host leave` failed if it began in an outage](bug-49c-leave-failed-in-an-outage.md) |
| 50a | [A host made no claim after a debit that was undone](bug-50a-no-claim-after-funds-return.md) |
| 50b | [A debit near the seal cost a host its last raises](bug-50b-debit-cost-the-last-raises.md) |
| 50c | [`--max-score 0` left a sealed claim unopened](bug-50c-max-score-0.md) |
| 50d | ["A restart is safe" came while votes were owed](bug-50d-restart-safe-too-early.md) |
| 50e | [A host whose key was replaced and put back made no claim](bug-50e-key-put-back.md) |
| 50f | [A host that was paused missed its last raises](bug-50f-paused-host.md) |
| 51a | [Without a quorum the explorer hid verdicts that it had shown](bug-51a-explorer-hid-verdicts.md) |
| 51b | [Settled epochs did not open while most keepers hung](bug-51b-explorer-and-hung-keepers.md) |
| 51c | [With relays listed, nothing could be read without a quorum](bug-51c-relays-hid-settled-epochs.md) |
| 51d | [Without a quorum, some decided claims had no page](bug-51d-final-outcomes-without-a-quorum.md) |
| 52 | [The explorer and `explain` said things that were not so](bug-52-false-sentences.md) |
| 53 | [Alerts flapped, never fired, or fired for good](bug-53-alerts.md) |
| 53b | [A restart cleared the alert for a score that funds limit](bug-53b-restart-cleared-low-funds.md) |
| 55a | [A claim that was sent again after a raise was refused](bug-55a-claim-repeated-after-a-raise.md) |
| 54a | [Commands exited 0 when their result was not written](bug-54a-lost-output.md) |
| 54b | [The release archive lacked the upgrade notes and the scenarios' modules](bug-54b-release-archive.md) |
| 54c | [Ctrl-C reported sound servers as down](bug-54c-interrupt-calls-servers-down.md) |
| 54d | [`init` wrote `ca.pem` private](bug-54d-private-certificate.md) |
| 55b | [The pages contradicted each other or the first design in 35 places](bug-55b-pages-that-disagree.md) |
| 55c | [A ballot that was sent again after the settlement got no receipt](bug-55c-ballot-repeated-after-the-settlement.md) |
| 56a | [Two tests of modules failed on a busy machine](bug-56a-module-tests-timed-the-machine.md) |
| 56b | [A test of an outage failed when the seed was late](bug-56b-cut-before-the-seed.md) |
|  | [One slow post cost a host a quarter of its pay](bug-new-one-slow-post-cost-a-quarter.md) |
|  | [A restart near the seal cost a far host a fifth of its pay](bug-new-restart-skips-the-safe-post.md) |
|  | [A common kind of improper vote hid a rare one, and failed CI by chance](bug-new-a-common-violation-hid-a-rare-one.md) |
| 57 | [Tests had been loosened, and the fault check missed whole kinds of fault](bug-57-tests-that-were-loosened.md) |
| 58a | [A crash left a hidden copy of a secret](bug-58a-drafts-of-secrets.md) |
| 58b | [A removed keeper that crashed could keep its old share](bug-58b-a-share-half-destroyed.md) |
| 58c | [Commands run as root left files that the service could not open](bug-58c-roots-files.md) |
| 58d | [A power cut could lose a payout's file after its debit](bug-58d-payout-file-not-durable.md) |
| 58e | [A damaged `backup.json` had the exit code of bad input](bug-58e-damaged-manifest.md) |
| 58f | [A burn that a backup lacked could not be made good](bug-58f-a-lost-burn.md) |
| 58 | [Bug 58: lost claims, a failed start, and the leads that nobody had run](bug-58-leads.md) |
| 58g | [A debit could end the recall before it had run](bug-58g-a-debit-ended-the-recall.md) |
| 58h | [A debit of the deposit took earnings that were yet to be recalled](bug-58h-deposit-before-the-recall.md) |
| 58i | [On a stock Debian, a keeper listened where nobody could reach it](bug-58i-own-name-is-loopback.md) |
| 58j | [`host test` ignored settings that were ordered](bug-58j-host-test-ignored-an-order.md) |
| 58k | [A disk that failed during the start gave the exit code of bad input](bug-58k-disk-fails-at-the-start.md) |
| 58l | [A valid module with a padded opcode was refused as invalid](bug-58l-padded-opcode.md) |
| 58m | [The example host made no claim after an unfunded refusal](bug-58m-example-host-gave-up.md) |
| 58n | [The first keeper was never refilled from an empty disk and its first network file](bug-58n-empty-disk-and-first-file.md) |
| 58o | [A client with little patience never left an overloaded keeper](bug-58o-impatient-client-stays.md) |
| 58p | [Calls for unknown modules made a relay's download start over](bug-58p-other-names-reset-a-download.md) |
| 58q | [A relay that lied about openings cost its validators their duties' pay](bug-58q-a-relay-lied-about-openings.md) |
| 58r | [A validator with far too much work tried every check and ended none](bug-58r-tried-every-check-and-ended-none.md) |
| 58s | [Strangers' junk filled a relay's room at a keeper](bug-58s-junk-filled-a-relays-room.md) |
| 59, 60, 74 | [One keeper could halt the others, or burn a bond](keepers-check-each-other.md) |
| 61 | [One keeper could fork the log](followers-check.md) |
| 62 | [The importer guessed what a typist meant](bug-62-control-totals.md) |
| 63 | [A refounding could pay earnings twice](backup-before-money.md) |
| 65 | [Orders that did something else than they said](bug-65-safe-orders.md) |
| 66 | [A default limited a fast host's score](host-memory.md) |
| 66 | [The example host stopped at a score of 100,000](bug-66-the-example-host.md) |
| 67 | [Orders that multiplied pay needed no `--force`](bug-67-orders-that-multiply-pay.md) |
| 68 | [Stalls kept an epoch from ending](service-clock.md) |
| 69 | [Pay followed guesses about late votes](late-votes.md) |
| 70a | [One torn sector ruined a segment of the log](bug-70a-torn-sector.md) |
| 70b | [Root followed a link out of a service's folder](bug-70b-root-followed-a-link.md) |
| 72 | [An uneven runner mostly waited](runner-requests.md) |
| 73 | [Samples took a keeper past its memory limit](sample-memory.md) |
| 75 | [Without a quorum, the explorer's pages lost what they had shown](bug-75-pages-without-a-quorum.md) |
| 76 | [An export began again after each cut, and one with a full socket held up the next](bug-76-exports-resume.md) |
| 77 | [A host misread what came before it](bug-77-a-hosts-past.md) |
| 77 | [The loser of two changes of keepers said that keepers were down](bug-77-the-loser-of-two-changes.md) |
| 78 | [`status --wait` failed twice after a fault; not reproduced](bug-78-status-wait.md) |
| 86a | [After an upgrade in epoch 1, the feed doubled all funds](bug-86a-the-feed-doubled-opening-funds.md) |
| 86b | [An upgrade called a sound module broken](bug-86b-an-upgrade-blamed-the-module.md) |
| 86c | [Orders of an upgraded epoch had no sums](bug-86c-upgraded-orders-had-no-sums.md) |
| 88a | [One message killed keepers or hosts](bug-88a-small-messages-decoded-large.md) |
| 88b | [Tiny proofs used up a keeper's open files](bug-88b-proofs-used-up-open-files.md) |
| 88c | [One keeper filled the others' disks](bug-88c-one-keeper-filled-disks.md) |
| 88x | [Refused orders used up sound keepers' rations](bug-88x-refused-orders-used-up-rations.md) |
| 90a | [A vouched majority could not pass on an old snapshot](bug-90a-an-old-snapshot-had-no-cosigner.md) |
| 90b | [A keeper that missed a removal refused its leader](bug-90b-a-missed-removal.md) |
| 90c | [A successor never heard of the keeper that it replaced](bug-90c-a-successor-never-filled.md) |
| 90d | [One wrong clock stopped a network that had just grown](bug-90d-one-clock-was-a-majority.md) |
| 90e | [A refill waited for a hung disk at every file](bug-90e-a-hung-disk-was-asked-again.md) |
| 90f | [A keeper that missed two replacements knew nobody](bug-90f-two-missed-replacements.md) |
| 90g | [A removed keeper that still ran stopped a bare majority](bug-90g-a-removed-keeper-stopped-a-majority.md) |
| 90h | [Two sound keepers of three elected nobody after a missed replacement](bug-90h-no-election-after-a-missed-replacement.md) |
| 96a | [A faulty leader made look-ups stale](bug-96a-stale-look-ups.md) |
| 96b | [What one faulty keeper can still do](bug-96b-what-one-liar-can-still-do.md) |
| 96c | [A leader that feigned slowness held posts](bug-96c-a-slow-leader-is-relieved.md) |
| 96d | [Commands showed one keeper's false answer](bug-96d-look-ups-on-one-word.md) |
| 96e | [Look-ups gave an answer that never was, or none](bug-96e-an-answer-that-never-was.md) |
| 96f | [Two hung keepers left a look-up to one keeper's word](bug-96f-hung-keepers-left-one-word.md) |
| 96g | [One keeper could misstate what was changing](bug-96g-answers-as-of-one-entry.md) |
| 96h | [One keeper could falsify a stream of facts](bug-96h-facts-on-one-word.md) |
| 96r | [A leader that hid changes of keepers forked the record](bug-96r-two-hidden-changes.md) |
| 98x | [An order needed a way to two keepers](bug-98x-an-order-needed-two-ways.md) |
| 100a | [A keeper stayed out after its link was mended](bug-100a-a-keeper-stayed-out.md) |
| 100t | [Thin links deposed a sound leader](bug-100t-thin-links-deposed-a-leader.md) |
| 100b | [A lone keeper was named when a second joined](bug-100b-a-lone-keeper-was-named.md) |
| 100c | [Short cuts deposed a sound leader](bug-100c-short-cuts-deposed-a-leader.md) |
| 100d | [A host that had slept accused sound keepers](bug-100d-a-sleeping-host-accused-keepers.md) |
|  | [`assay keys replace` cancelled a change of keepers in silence](bug-new-a-change-cancelled-in-silence.md) |
|  | [Commands with an old network file gave up before their search reached the list](bug-new-search-ends-too-soon.md) |
|  | [A removed relay lost the keepers, and a cancelled change never passed a relay](bug-new-relays-miss-rosters.md) |
|  | [A relay followed and stored one keeper's roster](bug-new-a-relay-followed-an-unsigned-roster.md) |
|  | [One start with another network's file erased what a host had followed](bug-new-followed-file-erased.md) |
|  | [The explorer counted the keepers that were ordered, and not those that vote](bug-new-explorer-counts-the-wrong-keepers.md) |
|  | [The explorer said "No quorum" while two of five keepers hung](bug-new-explorer-and-two-hung-keepers.md) |
|  | [A new account's earnings were not listed until the next epoch](bug-new-earnings-of-a-new-account.md) |
|  | [One client that listed accounts held up the log](bug-new-a-list-held-up-the-log.md) |
|  | [The API's port computed handshakes for clients that had gone](bug-new-handshakes-for-clients-that-left.md) |
|  | [Ordinary exports took a keeper and a relay past their memory limit](bug-new-exports-pass-the-memory-limit.md) |
|  | [Readers that stalled held up every export at a keeper](bug-new-stalled-exports-hold-up-others.md) |
|  | [Probes on one connection hid that the other was stuck](bug-new-probes-hide-a-stuck-connection.md) |
|  | [Calls with short deadlines never left a hung keeper or relay](bug-new-short-deadlines-and-hung-servers.md) |
|  | [In a short work phase, a keeper that hung near the seal cost its hosts a quarter](bug-new-no-time-to-change-keepers.md) |
|  | [The facts example waited a minute at a keeper's private port](bug-new-facts-example-at-a-private-port.md) |
|  | [After clocks are put back, an outage splits record time between keepers](bug-new-outage-splits-record-time.md) |
|  | [A runner whose latency varied earned little](bug-new-uneven-latency.md) |
|  | [A lying relay delayed a module](bug-new-relay-stretches-a-module.md) |
|  | [Replacing the only relay stranded its hosts](bug-new-empty-list-strands-hosts.md) |
|  | [`assay watch` ended at any change of keepers](bug-new-watch-ends-with-a-change.md) |
|  | [A relay's word that a keeper is gone](bug-new-a-relays-word-that-a-keeper-is-gone.md) |
|  | [Exports and watchers behind a relay without a quorum](bug-new-relays-without-a-quorum.md) |
|  | [The facts example never ended when its output failed](bug-new-facts-example-never-ends.md) |
|  | [The relays' tests under the race detector, and a race](bug-new-relays-tests-and-the-race-detector.md) |
|  | [Exports of a larger past took a keeper beyond its memory limit](bug-new-exports-of-a-larger-past.md) |
|  | [Under a sound module, unopened fakes were checked before paid claims](bug-new-unopened-fakes-went-first.md) |
|  | [A relay of version 3 spoils large exports of version 4](bug-new-old-relay-spoils-exports.md) |
|  | [The recall took old fees and burns out of later rewards](bug-new-recall-took-old-fees-from-later-rewards.md) |
|  | [Two refusals of a repeat read as if nothing had been carried out](bug-new-refusals-of-repeats-misled.md) |
|  | [The guard against subtotals refused plain credit files](bug-new-subtotal-guard-refused-credits.md) |
| new | [A refounding locked a bond that had been freed](bug-new-refounding-locked-a-freed-bond.md) |
| new | [After a refounding, a machine's burn was paid out as earnings](bug-new-an-offending-machine-stayed-funded.md) |
| new | [The recall hid a credit, and counted an adopted host twice](bug-new-the-recall-miscounted.md) |
| new | [A refounding from version 2 paid the back pay twice](bug-new-back-pay-made-good-twice.md) |
| new | [A typed 2,500 credited 2](bug-new-a-comma-split-an-amount.md) |
|  | [A keeper that did not know record time served its own clock, or led and stamped nothing](bug-new-keeper-without-record-time.md) |
| new | [A later hold started a held epoch](bug-new-later-hold.md) |
| new | [A sound module whose samples were slow to confirm lost every honest claim](bug-new-slow-samples-lost-honest-claims.md) |
| new | [One claim of slow units cost a validator its other votes](bug-new-a-slow-fake-cost-other-votes.md) |
| new | [Without executable memory, a deep unit had no result](bug-new-deep-calls-with-no-compiler.md) |
| new | [A runner's path in a config file started from the working folder](bug-new-runner-path-in-a-config-file.md) |
|  | [One large order shut the operator out of a keeper](bug-new-one-order-shuts-the-operator-out.md) |
|  | [A keeper that had lost its archive said that it was ready](bug-new-ready-without-its-archive.md) |
|  | [A refounding locked out a host that was being paid, and took its earnings](bug-new-refounding-raises-bonds.md) |
|  | [A relay kept a roster that had been cancelled](bug-new-relay-keeps-a-cancelled-roster.md) |
|  | [A relay whose disk hung froze, and said that it was ready](bug-new-relay-with-a-hung-disk.md) |
|  | [With slow disks, no election ever ended](bug-new-slow-disks-elect-for-ever.md) |
| new | [With syncs of 5 s, elections took minutes or never ended](bug-new-slower-disks-elect-for-minutes.md) |
| new | [A refill over a slow link kept sending its snapshot again](bug-new-refill-over-a-slow-link.md) |
| new | [The hosts of an overloaded network all dialled the keepers](bug-new-search-floods-the-keepers.md) |
| new | [After each start, the first look-up of an old epoch read every later one](bug-new-first-look-up-walks-the-archive.md) |
| new | [`host leave` said "has left" of a machine that had said no goodbye](bug-new-left-with-no-goodbye.md) |
| new | [Tests that failed by chance](bug-new-tests-that-failed-by-chance.md) |
| new | [The upgrade tests starved each other](bug-new-upgrade-tests-starved-each-other.md) |
|  | [Undoing a transfer wiped the host's unpaid earnings](bug-new-undoing-a-transfer-wipes-earnings.md) |
|  | [The upgrade burnt every honest bond on a module that the last release had miscompiled](bug-new-upgrade-burnt-bonds-on-a-module.md) |
|  | [`assay watch` accused an honest keeper when the last relay was removed](bug-new-watch-accuses-an-honest-keeper.md) |
|  | [An order could change several keepers at once](bug-new-an-order-changed-many-keepers.md) |
|  | [A file of over 10,000 rows could not be finished once a bad row was mended](bug-new-large-file-cannot-be-mended.md) |
|  | [A debit obeyed another order's receipt](bug-new-another-orders-receipt.md) |
|  | [A debit that the command itself refused was carried out by its first try](bug-new-refusal-that-no-keeper-saw.md) |
|  | [A delayed `assay params` undid a later one](bug-new-params-signs-again.md) |
|  | [Three tests had become less strict](bug-new-three-tests-went-slack.md) |
|  | [Five checks had become less strict](bug-new-five-checks-went-slack.md) |
| new | [More tests had become less strict under version 4](bug-new-more-tests-went-slack.md) |
| new | [A cartel's token claims shrank the table in epoch 1](bug-new-token-claims-shrink-the-table.md) |
| new | [One small key could inflate the table through the scale's floor](bug-new-one-small-key-raises-the-floor.md) |
| new | [A fake with some zeros that opened at the last moment paid only the base fee](bug-new-fake-with-zeros-pays-the-base-fee.md) |
| new | [The test network took a failed unit's zeros for a leak](bug-new-zeros-taken-for-a-leak.md) |
| new | [A refounding forgot the units of the weights](bug-new-refounding-rescales-weights.md) |
| new | [One wrong reading of the time cost a host its raises](bug-new-one-wrong-reading-of-the-time.md) |
|  | [A join overtook the order that was to undo it](bug-new-a-join-overtakes-its-undoing.md) |
| new | [A cartel took the table while a module failed on a third of its units](bug-new-cartel-keeps-weight-on-a-broken-module.md) |
|  | [A lone keeper that crashed just after an undo did not run again](bug-new-lone-keeper-after-an-undo.md) |
|  | [`keepers renew` skipped a keeper that was leaving](bug-new-renewal-skips-a-leaving-keeper.md) |
|  | [A hung disk could count as able to store proofs](bug-new-hung-disk-counted-for-proofs.md) |
|  | [A founder whose share and handover were both damaged did not start](bug-new-founder-with-damaged-share.md) |
|  | [`keeper init` refused to repair a keeper made by `init --deal`](bug-new-dealt-keeper-cannot-be-repaired.md) |
| new | [A validator could make both verifiers accuse an honest keeper](bug-new-half-a-call.md) |
| new | [A host misjudged the pace of its own claim after an outage](bug-new-host-misjudged-its-pace.md) |
| new | [A claim whose samples failed slowly held an epoch open at no cost](bug-new-slow-failures-hold-an-epoch.md) |
|  | [Distant keepers split their votes for a minute](bug-new-split-votes-for-a-minute.md) |
| new | [A thief with a host's key could leave, become an owner, and move the funds](bug-new-stolen-key-becomes-an-owner.md) |
| new | [One slow disk let one validator hold every epoch open](bug-new-late-votes-hold-an-epoch.md) |
| new | [The votes whose delay caused a keeper's word were not excused](bug-new-votes-before-the-word.md) |
| new | [Of several ballots that a keeper held across the deadline, only the first were excused](bug-new-a-second-held-ballot-lost-its-pay.md) |
| new | [A receipt with index 0 changed when its ballot was repeated](bug-new-a-receipt-with-index-0-changed.md) |
| new | [A plain debit while the recall read was paid twice](bug-new-debit-during-the-recall.md) |
| new | [One busy owner kept the recall from ending](bug-new-a-busy-owner-held-the-recall.md) |
| new | [A former host's key could become an owner once the record had forgotten it](bug-new-former-host-is-forgotten.md) |
| new | [A credit to a leaked key reached whoever had adopted it](bug-new-credit-reached-an-adopter.md) |
| new | [A delayed `assay params` undid a later one that left the value as it was](bug-new-params-undid-a-value-that-stayed.md) |
| new | [A repeated debit read as refused if its account closed while the command ran](bug-new-account-closes-during-a-repeat.md) |
| new | [`assay status` named epoch 18446744073709551614](bug-new-status-underflow.md) |
| new | [A cartel's invalid votes had keepers call second committees that could not cover](bug-new-invalid-votes-pass-for-turnout.md) |
| new | [Keepers took a signer with no owner, which both verifiers refuse](bug-new-signer-with-no-owner.md) |
| new | [A retried ballot could get a receipt of duplicates](bug-new-retry-got-a-receipt-of-duplicates.md) |
|  | [A backup's damaged network file or genesis exited with 2](bug-new-a-backups-damaged-network-file.md) |
|  | [A repair advised the operator to remove a sound keeper](bug-new-a-repair-offered-an-undo.md) |
|  | [An owner's repeat was refused, though its first try was carried out](bug-new-an-owners-repeat-met-its-first-try.md) |
|  | [A backup exited with 0 by the first file of a network that had grown](bug-new-backup-by-the-first-file.md) |
|  | [The release archive's manual had dead links](bug-new-dead-links-in-the-archive.md) |
|  | [A credit whose output was lost looked as if it had failed](bug-new-lost-output-looked-like-a-failure.md) |
|  | [Four more commands run as root left files that their user could not open](bug-new-more-of-roots-files.md) |
|  | [One slow request of a runner cost a fifth of its score](bug-new-one-slow-request-shrank-the-rest.md) |
|  | [A runner whose latency varied widely earned nothing](bug-new-widely-varying-latency.md) |
|  | [A runner whose copies share a device was killed again and again](bug-new-copies-on-one-device-were-killed.md) |
|  | [A lone keeper's backup after a crash exited with 0, and lacked an epoch](bug-new-a-lone-keepers-backup-after-a-crash.md) |
|  | [A runner with a long, steady latency lost its score](bug-new-a-long-latency-counted-twice.md) |
|  | [An owner's refused top-up exited with 0](bug-new-a-refused-top-up-exited-with-0.md) |
|  | [An interrupted `init --deal` looked complete](bug-new-a-cut-deal-looked-complete.md) |
|  | [`host test` did not convert weights to an ordered cost](bug-new-host-test-and-an-ordered-cost.md) |
|  | [The audit called a later keeper's receipt damaged](bug-new-later-keepers-receipt.md) |
|  | [`host leave` said that a key with weight and no bond had left](bug-new-leave-with-no-bond.md) |
|  | [A lost adoption needs the machine's first key](bug-new-lost-adoption-needs-the-first-key.md) |
|  | [A restarted host took its own late claim for another process's](bug-new-own-late-claim-taken-for-a-twin.md) |
|  | [With very slow syncs on a majority, no epoch ends](bug-new-slow-commits-end-no-epoch.md) |
|  | [The soak ran out of open files as it started](bug-new-the-soak-ran-out-of-files.md) |
|  | [A host that had been stopped for a second did not hedge for nine](bug-new-a-stopped-host-did-not-hedge.md) |
|  | [A starved keeper held claims past the seal](bug-new-a-starved-keeper-held-claims.md) |
|  | [Votes that waited for a held ballot were never sent](bug-new-votes-behind-a-held-ballot.md) |
|  | [A client with short deadlines never left an overloaded keeper](bug-new-short-calls-stay-in-an-overload.md) |
|  | [An election of 15 ms failed a change of keepers](bug-new-an-election-failed-a-change.md) |
|  | [A lower `--max-score` leaves the alert for low funds on](bug-new-a-lower-target-leaves-the-alert.md) |
|  | [Credits by key became so slow that a fault test ran out of time](bug-new-credits-by-key-became-slow.md) |
|  | [A raise that an outage held up lowered a capped host's pay](bug-new-a-held-raise-lowered-the-pace.md) |
|  | [A client that was closed during a race kept a connection](bug-new-close-during-a-race.md) |
|  | [A short pause sent clients to an overloaded keeper](bug-new-the-race-chose-a-full-keeper.md) |
|  | [Faults of the operator's tools](bug-new-the-operators-tools.md) |
|  | [A leader that passed heartbeats could censor for good](bug-new-a-censor-passed-heartbeats.md) |
|  | [A keeper believed another's forged archive](bug-new-a-forged-archive-was-believed.md) |
|  | [One false answer to Watch wedged a host](bug-new-one-false-answer-wedged-a-host.md) |
|  | [One keeper's old or false news made hosts discard their work](bug-new-old-news-discarded-the-work.md) |
|  | [One batch of repeated openings outgrew an export](bug-new-repeated-openings-outgrew-an-export.md) |
|  | [Keepers began a second backup under the mount point](bug-new-a-backup-began-under-its-mount-point.md) |
|  | [The keepers' tests failed on a busy machine](bug-new-test-hosts-ignored-outages.md) |
|  | [A refill waited for ever for a keeper whose disk hung](bug-new-a-refill-waited-for-a-hung-disk.md) |
| new | [Some orders were reported done on one keeper's word, and a guard ignored the pool](bug-new-orders-on-one-keepers-word.md) |
| new | [A wait for the bucket was charged as CPU](bug-new-a-wait-was-charged-as-cpu.md) |
| 81, 89 | [Commands signed and believed what one keeper said](bug-81-one-keepers-word.md) |
| 89 | [One keeper's refusal ended a call](bug-89a-one-keepers-refusal-ended-a-call.md) |
| 89 | [One keeper's false news kept its hosts unpaid](bug-89b-false-news-kept-hosts-unpaid.md) |
| 89c | [A bad dealer left a sound keeper no share](bug-89c-a-bad-dealer-among-four.md) |
| new | [One faulty keeper could block a change of keepers, or leave a newcomer no share](bug-new-one-keeper-spoils-a-change.md) |
| new | [A twin deal spoils stored handovers, and false complaints block a change](bug-new-twin-deals-and-false-complaints.md) |
| 91 | [A relay refused a claim that it had got sealed](bug-91a-a-sealed-claim-was-too-late.md) |
| 87 | [A revocation was undone or forgotten, and a takeover ripened in an outage](bug-87r-revocations-in-the-rules.md) |
| 87, 92 | [Commands said that a stolen key was out, and it was not](bug-87k-commands-left-a-stolen-key-working.md) |
| 87, 91 | [An interrupted order undid a later key command](bug-87t-an-interrupted-order-undid-a-key-command.md) |
| 98 | [A debit took funds that too few keepers could confirm](bug-98k-a-debit-that-nobody-could-confirm.md) |
| 81 | [One keeper's refusal was believed](bug-81b-one-keepers-refusal.md) |
| 92 | [Two owners' commands exited with 0 for what they had not done](bug-92b-owners-commands-did-less.md) |
| 91, 103 | [Four rules cost honest hosts their pay](bug-103r-rules-that-cost-honest-pay.md) |
| 103 | [Outages in a row cost a host with hooks its pay](bug-103s-outages-in-a-row.md) |
| 103 | [An order with `at_once` took back the time that an outage had added](bug-103t-at-once-took-time-back.md) |
| 91 | [Refused and older orders counted later](bug-91r-one-rule-of-cutoffs.md) |
| 91 | [A goodbye's copy ended a later allowance](bug-91u-a-goodbyes-copy.md) |
| 92 | [A debit by hand left a withdrawal or a hold behind](bug-92r-debits-of-the-deposit.md) |
| 97 | [Cheats did better than the stated odds and costs](bug-97r-odds-and-costs.md) |
| 84 | [The documented payout debited hosts and never paid them](bug-84-debited-and-never-paid.md) |
| 85 | [A withdrawal was served twice, or never](bug-85-withdrawal-served-twice.md) |
| 92 | [Exit codes hid what had happened](bug-92-exit-codes-and-repeats.md) |
| 93 | [A split price, a subtotal and a mistyped pool passed](bug-93-misread-figures.md) |
| 105 | [One reader took a relay out of service](bug-105a-one-reader-stopped-a-relay.md) |
| 105 | [A hung bucket held up all look-ups at a relay](bug-105b-a-hung-bucket-held-a-relay.md) |
| 105 | [A relay with a proxy variable served no module](bug-105c-a-relay-took-two-ways-to-keepers.md) |
| 109 | [A relay let caches keep another host's verdict](bug-109r-a-relay-let-caches-keep-a-name.md) |
| 99 | [Small calls for a statement took a keeper past its memory](bug-99a-small-calls-held-large-reads.md) |
| 99 | [Idle classes took every keeper past its memory](bug-99b-idle-classes-ran-at-once.md) |
| 99 | [One item of the feed took all keepers past their memory](bug-99c-the-feed-loaded-whole-epochs.md) |
| 99 | [One failed call made a refill fill the disk](bug-99d-a-refill-gave-its-bucket-up.md) |
| 99 | [A refill waited for its bucket though the disk had room](bug-99g-a-refill-waited-though-it-had-room.md) |
| 99 | [Memory under a real cap](bug-99m-memory-under-a-real-cap.md) |
| 105 | [The newest epoch needed the bucket for its export](bug-105d-kept-epochs-needed-the-bucket.md) |
| 88 | [An archive's rows were decoded with no bound](bug-88r-rows-were-decoded-unbounded.md) |
| 99 | [An owner's orders were counted, but not their size](bug-99e-owners-orders-had-no-bound-in-size.md) |
| 105 | [A plain debit needed the bucket](bug-105e-a-plain-debit-needs-the-bucket.md) |
| 99 | [A limited key stores orders, and takes IDs (open for credits)](bug-99f-a-limited-key-takes-ids.md) |
| 99 | [One epoch's orders took all keepers past their memory](bug-99o-an-epochs-orders-passed-the-memory.md) |
| 99 | [A refounding dropped fields of rules 6](bug-99r-a-refounding-dropped-fields.md) |
| 105 | [An overload does more harm than at 6be6c20](bug-105f-overload-got-worse.md) |
| 95 | [The auditor missed credits, and accused honest customers](bug-95-the-auditor-missed-credits.md) |
| 80 | [Keepers wrote under a bare mount point, and confirmed payments from there](bug-80a-writes-under-a-mount-point.md) |
| 80 | [A backup's ID came from its URL](bug-80b-a-backups-id-came-from-its-url.md) |
| 80 | [After `backups forget`, debits were confirmed with no backup](bug-80c-a-forgotten-backup-left-none.md) |
| 82 | [A backup deleted its only copies](bug-82a-a-backup-deleted-its-only-copies.md) |
| 82 | [A refill wrote into another network's prefix](bug-82e-a-refill-wrote-to-anothers-prefix.md) |
| 83 | [A failed read was taken for "there is nothing"](bug-83a-a-failed-read-was-taken-for-nothing.md) |
| 83 | [A refounding undid orders, and carried out a refused one](bug-83b-a-refounding-undid-orders.md) |
| 94 | [A rotten file was taken for an outage](bug-94a-rot-was-taken-for-an-outage.md) |
| 94 | [A torn sector ruined an acknowledged proof](bug-94b-a-torn-sector-ruined-a-proof.md) |
| 98 | [Sound backups held up debits](bug-98a-sound-backups-held-up-debits.md) |
| 104 | [A customer's job stayed paused](bug-104-a-job-stayed-paused.md) |
| 101 | [A host with a right runner lost most of its pay](bug-101-runners-lost-pay.md) |
| 102 | [A frozen site or dropped connections cost hosts an epoch](bug-102-waits-without-a-deadline.md) |
| 106 | [The verifiers failed honest epochs, and passed a damaged one](bug-106-the-verifiers-disagreed.md) |
| 107 | [The explorer dropped verdicts, and gave wrong figures](bug-107-the-explorer-was-wrong.md) |
| 83 | [A stale copy of the backup founded a network](bug-83c-a-stale-copy-founded-a-network.md) |
| 83 | [The last settled epoch had no export after a disaster](bug-83d-the-last-epoch-had-no-export.md) |
| 109 | [Examples stopped, and answers misled](bug-109a-misleading-answers.md) |
| 94 | [One lost old file ended backups, refills and refounding](bug-94c-one-lost-file-ended-backups.md) |
| 94 | [What rotted in a backup stayed so](bug-94d-rot-in-a-backup-stayed.md) |
| 94 | [Two more kinds of damage blocked payments](bug-94e-damage-that-still-blocks-payments.md) |
| 98 | [Keepers without their mount confirmed too much, or too little](bug-98b-keepers-without-their-mount.md) |
| 103 | [Running hosts lost pay at the seal, in an outage and on leaving](bug-103-running-hosts-lost-pay.md) |
| 103 | [Hosts heard the challenge late](bug-103c-late-challenges.md) |
| 109 | [A removed pool still barred old hosts](bug-109h-a-removed-pool-barred-old-hosts.md) |
| 97 | [Root wrote through a folder that a service had swapped for a link](bug-97k-root-wrote-through-a-swapped-folder.md) |
| 83 | [A pause and a repeated retirement did not wait for the backup](bug-83e-a-pause-and-a-repeat-did-not-wait.md) |
| 83 | [An unmount looked like an empty log](bug-83f-an-unmount-looked-like-an-empty-log.md) |
| 109 | [A sound backup in a bucket could not be verified](bug-109k-verify-failed-on-a-sound-bucket.md) |
| 108 | [Tests had been loosened](bug-108-loosened-tests.md) |
| 110 | [Pages disagreed, and promises had become weaker](bug-110-docs-that-disagreed.md) |
| new | [A draft skipped the checks of its command](bug-new-drafts-skipped-checks.md) |
| new | [Hosts did not raise their claims after an outage over the seal](bug-new-no-raise-after-an-outage.md) |
| new | [Four small bugs in the fixes of hosts](bug-new-leaving-and-resuming.md) |
| new | [One old disk lost confirmed orders after two keepers had become three](bug-new-two-keepers-became-three.md) |
| 111 | [The leads of version 5's testers](bug-111-leads.md) |
| 116 | [One rule for files of rows](bug-116-one-rule-for-files.md) |
| 118 | [What a host keeps, and its documented steps](bug-118-a-hosts-folder.md) |
| 120, 126 | [Figures that were not true](bug-120-wrong-figures.md) |
| 124 | [After a late epoch, keepers seemed to answer nothing](bug-124-standbys-piled-up.md) |
| all | [The testers of version 6, and what the fixes cost](testers-of-version-6.md) |
