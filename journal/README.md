# Journal

Each page records a design decision: the problem, the options with their numbers, and the wrong guesses. Figures are as
they were measured then, and a page that later work overturned says so at its top. [The docs](../README.md#docs) state
the present, [bugs/](bugs/README.md) has a page for each bug, and [experiments/](../experiments/README.md) has the designs that lost.

## Start here

These twelve decisions make today's design. Each page opens with what holds now.

| page | decision |
| --- | --- |
| [Cover](cover.md) | Each slot checks 9 of a claim's 128 samples and proves it with a tag. A claim is accepted when every sample is covered. |
| [Committee size](committee-size.md) | 128 slots. More buy next to nothing, since no quorum alone passes a claim. |
| [The draw](draw.md) | Committees are drawn by a shuffle that runs backwards, so a host finds its duties without the table. |
| [The seed](seed.md) | A threshold signature of the seal, so no keeper knows or chooses it. |
| [Pay and weight](two-formulas.md) | Each epoch is paid in full, a fifth of it for checking. Weight moves a fifth of the way to the pace. |
| [Signed votes](signed-votes.md) | Two rounds of signed votes order the log. With six keepers, a liar and an old disk together cannot fork it. |
| [A floor for each keeper](floor.md) | A file outside the data folder keeps a keeper from believing an earlier roster. |
| [No keeper's word alone](keepers-check-each-other.md) | Batches are signed, openings have a witness, and one keeper's ruling covers only its stripe. |
| [The service clock](service-clock.md) | A window counts only the time in which a majority of keepers say that they served hosts. |
| [Closing notes](closing-notes.md) | A host's last raises go to every keeper, and count if two held them at the deadline. |
| [Bulletins](bulletins.md) | Every keeper signs what each entry did, so answers and news prove themselves. |
| [Proofs beside the log](proof-placement.md) | The log has only their hashes. They are durable on a majority first. |
| [Rolling upgrades](rolling-upgrades.md) | A release runs the rules in force. Those change at a settlement, once enough keepers know the next. |

## Work, committees and verdicts

| page | decided or measured |
| --- | --- |
| [Votes cover the bonded samples](bonded-by-votes.md) | Keepers run two unbonded samples, and a few secret ones in two engines. First wrong votes are forgiven. |
| [Second committees are called at once](calls-at-once.md) | Claims whose votes have stopped are gathered into few calls. |
| [Keepers call all stalled claims, or none](call-all-or-none.md) | No estimate divides the work, so quicker keepers call no fewer. Late claims, the head start, and cheaper surveys. |
| [Checkers](checkers.md) | Stateless machines run a keeper's samples: who lists them, what is done about a slow or wrong one, and what eight gain. |
| [A flood captures no committee](idle-slots.md) | Slots cover nothing in step with the weight that is missing. |
| [What keepers check](keeper-checks.md) | When a tally counts as stalled, and when second committees are called. |
| [Load is no silence](load-is-no-silence.md) | Votes that flow stop the clock of silence: 9 samples a claim in place of 113. |
| [A payout waits for four keepers](payouts-on-four-keepers.md) | Orders on funds are repeated at every keeper, and a backup's feeders look for themselves. |
| [P11, judged and played](faulty-builds.md) | Thirteen runs with a faulty keeper, the test for each way to cheat, and the four that have no guard. |
| [Needless second committees](matched-calls.md) | A keeper calls only as many as another has wanted. Why shirking one stays free. |
| [Posts that the leader leaves out](censored-posts.md) | A follower passes such a post to the others, which propose it too and hold their heartbeats for it. |
| [The odds of cover](cover-odds.md) | Exact for one committee. With a second, a proven bound, for which it needs 41 of 64. |
| [The odds of cover, measured](cover-measured.md) | 6.8 million padded claims on the real ledger agree with the computed odds. |
| [The compact opening](compact-opening.md) | 4-byte outputs and salted 16-byte nodes: 40% fewer bytes, and why that is safe. |
| [Lanes](lanes.md) | One pair of kernels hashes chains, tree nodes and tags, at 12 to 14 ns against a floor of 8.3. 32 lanes lost. |
| [The puzzle](puzzle.md) | Checks run 16 chains side by side, proofs have 24-byte nodes, and a brief carries a byte for each sample. |
| [Signatures](signatures.md) | One Ed25519 rule for every runtime, and one full hash over a ballot's briefs. |

## A market's own benchmark

| page | decided or measured |
| --- | --- |
| [Metering a module](module-metering.md) | Steps, stack and NaNs are counted by rewriting it. That costs the example 1 to 8%, by the processor, where wazero's timeout checks cost 230%. |
| [Tuned code](tuned-code.md) | The compiler gets a module in shapes that wazero handles well, with the same results and steps. Matmul is as quick as in V8, and scalar code takes 1.3 to 2.2 times as long. |
| [One engine for a vote](one-engine.md) | Only two of a module's samples carry bonds. The others run in the fastest engine, after a trial of 1,024 units. |
| [Units of 400 ms](costly-units.md) | The trial takes only spare cores and outlasts a restart, and units outlast a step. Uneven hosts lose 0.3% of their pay, where they lost 21%. |
| [A faster second engine](faster-second-engine.md) | Threaded assembly makes the interpreter 3 to 5 times as fast. V8 would gain 5% more where a bond rests, and loses on every sample. |
| [The interpreter in pairs](interpreter-in-pairs.md) | Two instructions a jump, results in registers, and calls in assembly make it 2 to 2.8 times as fast. |
| [Engines and runners that fail](engines-that-fail.md) | A missed unit is stored, a late runner leaves samples to the module, and Argon2id frees its memory. |
| [Where a module is kept](module-storage.md) | In the order and in checkpoints, with no store of its own. |
| [A module that fails on some units](broken-modules.md) | An opening with a failed sample is refused, so nobody gains and no bond burns. |
| [Runners](runners.md) | A host's native program does its work and never its votes. |
| [A runner starts before the challenge](early-runner.md) | It outlasts epochs, and a swarm's hosts take turns at its copies. |

## Funds and keys

| page | decided or measured |
| --- | --- |
| [One command for payouts](payouts-run.md) | Only the bank's report counts, and numbered payouts show a folder that has lost some. |
| [One rule before the call that sends money](payouts-rule.md) | The record and the bank decide. The folder can only hold a payment back, and the rest is named. |
| [Private payout addresses](private-addresses.md) | A salted tag with two encrypted copies, and an address key that carries its forerunner's secret. |
| [Who may read an address](readers-of-addresses.md) | It is judged from the record wherever one is encrypted or admitted. The spare ends with the operator's key. |
| [One judge for every order](one-judge.md) | Each field of an order has a guard, which sees it as it is sent and before it is drafted. |
| [A founder leaves notes in the genesis](founding-notes.md) | Keys' roles and payments' IDs outlast a refounding, with no new field. |
| [An order's ID belongs to its key's role](roles.md) | No key takes or voids another role's ID, and a repeat stays safe. |
| [Only an order lists a backup](listed-backups.md) | Two feeders' words release a payment, and a refounding checks receipts. |
| [Safe by default](safe-by-default.md) | A payment needs a backup and a delay, and a refounding evidence, unless the operator waives them. The guide keeps two backups. |
| [Bans](bans.md) | Claims stop before an epoch begins, weight ends at the settlement, and the peak stays. Every procedure that a ban meets. |
| [Notices, and a feed from now](notices.md) | New kinds of item go in a second feed, so that programs and cursors of version 6 go on working. |
| [Voting power that can be proven](proven-weights.md) | A head in the summary that keepers sign outside the log, and one path for a row or its absence. |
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
| [Grants](grants.md) | One rule for who may sign, a limit that holds in any 24 hours, and why only the bank can catch a false credit. |
| [A quota for granted keys](quota.md) | What a stolen key can add to the record, and how a refusal is final without an entry. |
| [Joint keys](joint-keys.md) | M of n as a kind of key, since a policy in the ledger has a bypass. |
| [Recovery keys](recovery-keys.md) | Who wins when either key may be the stolen one, and what a thief can do during the delay. |
| [Cutoffs](order-cutoffs.md) | How a signed order stops being good, with no counter to keep. |

## Money, weight and time

| page | decided or measured |
| --- | --- |
| [A shadow, and one switch to pay](shadow.md) | Prices of 0, a list that counts only when it is whole, and why absent hosts' weight sits on no committee. |
| [What a cheat still gains](what-a-cheat-still-gains.md) | A second key and a flood under a pool, and what each cure costs. |
| [The first weights](first-weights.md) | One token claim could take the whole table in epoch 1. The fix, and a safer cap that we left out. |
| [Fees and bonds](economics.md) | The fee, the bonds and the minimum score, chosen by a tournament of cheats. |
| [The tournament's full results](tournament-results.md) | The odds on the real ledger, all 59 strategies, floods and outages. |
| [The reward pool](reward-pool.md) | A pool is shared over the highest total pace so far. What a flood and a surge still do. |
| [Surprise](surprise.md) | Keepers sign draws with no memory. What each schedule earns, and what surprise cannot stop. |
| [Leases and pauses](leases.md) | Lost weight still counts for pay, and a lease forbids nothing. |
| [Hooks round the work](work-hooks.md) | A second process resumes the customer's job, whatever befalls the host. |
| [Period and grace](period-and-grace.md) | Epochs begin on a fixed grid, and hosts get time to come back after an outage. |
| [Dust and late openings](dust.md) | Keepers compute samples before the opening, and are sized for a list with room for all. One core reaches the minimum. |
| [What an outage still cost](overtime.md) | Stakes follow the pace, and keepers record that they told the challenge. Two restarts stay, and why. |
| [Late votes](late-votes.md) | They never count, and are paid unless they cost a quorum. |
| [The limits that stay](limits-that-stay.md) | Which of them no fix could remove, and which we chose to leave. |

## The replicated log

| page | decided or measured |
| --- | --- |
| [Six keepers](six-keepers.md) | Why six in three sites, what the sixth costs, and what the change of engine broke. |
| [Simulating the record beside a liar](simulating-the-record.md) | Twins, old disks and partitions on the real engine, and what they found. |
| [Mending the engine](mending-the-engine.md) | An old disk left alone, four syncs for two, a star of keepers, and liars on real processes. |
| [Failures under load](failures-under-load.md) | A lone keeper's old disk halted the sound ones, and what else an overloaded test run showed. |
| [Large batches wait for holders](large-batches-wait-for-holders.md) | Why thin links changed the leader, and the eight steps to none. |
| [The price of a block](price-of-a-block.md) | Padding has a ration of its own, which a sound leader of version 7 never uses up. |
| [One follower against the leader](one-follower-against-the-leader.md) | Three ways in which a faulty leader kept one keeper out of service, and a liar that keeps up lies about its health, clock and pool. |
| [Timing the record](timing-the-record.md) | Lone posts, a burst and a frozen site through real keepers, beside version 6. |
| [The handover from Raft](handover.md) | The end of Raft's log is the new engine's first snapshot: two seals and one write, and no new message. |
| [What became of the Raft replica's fault tests](replica-tests-on-signed-votes.md) | Which are ported to the new engine, and which have no meaning there. |
| [Certified rosters](certified-rosters.md) | Clients follow only a roster that the group key shows to be in force. |
| [A change's deals are on the record](logged-deals.md) | The order carries the deals, and escrows replace complaints. |
| [Record time](time.md) | A stamp is the median of a majority's clocks. |
| [Lagging](lagging.md) | A keeper is healthy only while it keeps up with most others. |
| [Membership](membership.md) | Founding by invitation, resharing, and restores that cannot fork the record. |
| [The keeper's core](core.md) | No lock shared with Apply, and what the simulation's port found. |

## Storage

| page | decided or measured |
| --- | --- |
| [A keeper votes first](vote-first.md) | It copies the history afterwards, on a second keeper's hash of the bytes. |
| [The speed of a refill](refill-speed.md) | Each stream checks the epoch that it has copied, and copying goes on once the claims are decided. |
| [Two keepers pack an epoch](packed-once.md) | The others copy the files if both name the same bytes. |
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
| [One scheduler owns a call](one-scheduler.md) | One pure state machine in place of five layers of retries, and why a crowd's post waits ten times as long as designed. |
| [Briefs on one word](briefs-on-one-word.md) | No duty ends on one keeper's word, and two that contradict each other are asked last. |
| [One way to confirm](one-confirm.md) | One function asks keepers in turn, then all, until enough agree. |
| [Witnessed standings](witnessed-standings.md) | The one keeper that serves a host fetches a second one's signature. |
| [Slow is not dead](slow-is-not-dead.md) | Why a crowd dialled too often, how a host now keeps to slow paths, and where overload still feeds itself. |
| [Waits at a frozen site](waits-at-a-frozen-site.md) | Where a host waited when its relay froze at the seed, and why a few openings took 30 s. |
| [One round of bulletins at a time](one-round-of-bulletins.md) | A later revision no longer competes with the challenge. The test's tunnels keep 100,000 hosts from losing under 0.1%. |
| [A crowd sends its notes in turn](notes-in-turn.md) | A note is timed by a reading of the clocks and a random turn. 24,000 hosts lose under 0.1%, and 100,000 do not. |
| [Interim notes](interim-notes.md) | Notes at halving margins bound what a stall across the seal costs. |
| [A crowd at the servers](a-crowd-at-the-servers.md) | One loop pushes bulletins, notes get no answer, idle relays probe seldom, what 24,000 hosts then cost, and where their last pay goes. |
| [The operator states each server's site](stated-sites.md) | Sites travel with the list of relays, under a second signature. |
| [Short pages of facts](short-pages-of-facts.md) | A keeper that is a moment behind fills its page, and no longer costs a reader a second. |
| [One keeper's word](one-keepers-word.md) | Without a quorum the explorer shows what two keepers have alike. A plain look-up cannot be mended. |
| [A proof in the browser](a-proof-in-the-browser.md) | A pairing of our own makes the first proof three to four times as fast as the library's. |
| [Reading without a lock](ledger-views.md) | Readers get a view over set-only bits, and never hold up the log. |
| [One memory limit](one-memory-limit.md) | A call counts until its stream closes, and known keys bring room to their connection. |
| [Idle cores](idle-cores.md) | New connections may use cores that nothing else wants, by the scheduler's own queue. |
| [Constants that 200,000 hosts cross](constants-of-admission.md) | Those of relays, admission and the client's schedule. |
| [The keeper sets the pace](pacing.md) | One queue, whose window follows what finishes: 93% of capacity at four times the load, against 55%. |
| [Relays](relays.md) | One signed tree for each batch of answers, sealed openings, and briefs that cannot be withheld. |
| [The timing rules in full](tuning.md) | What a call is charged, when a keeper lags, and when a client or relay moves. |
| [Admission](admission.md) | Fair turns by address and connection, in place of a rate limit. |
| [Certificates](certificates.md) | Nodes check the authority and the keeper's ID, and no date. |
| [Downloads](downloads.md) | A download states its length, and only a URL that names the network may be cached. |
| [The API's pages](api-pages.md) | A test holds the table of refusals against running keepers. |
| [The explorer](explorer.md) | A client of the API, whose viewers share rounds of quorum reads. |
| [The explorer in use](explorer-use.md) | Searches build a directory of all hosts, rows become blocks on a phone, and the focus follows its link. |

## The host

| page | decided or measured |
| --- | --- |
| [Pushed news](pushed-news.md) | A host hears the epoch from streams, asks two keepers for its standing, and checks nothing afterwards. |
| [Overdue news](overdue-news.md) | A host asks once a signed deadline has passed, and a server says that it is stalled in place of ending its streams. |
| [The validator under rules 3](slots-and-lanes.md) | Lanes stay full across claims, keepers alone set the pace, and only the check of a host's own opening is left. |
| [The validator](validator.md) | How duties are queued, and when a ballot is sent. |
| [The margin before the seal](seal-margin.md) | A host works until the seal, and times its last two posts by how long its early ones waited. |
| [Flipped bits](flipped-bits.md) | Whatever could burn a bond is computed twice. |
| [The host's disk](host-disk.md) | No claim or vote waits for it. |
| [A host's memory](host-memory.md) | Bug 66. It keeps a bounded top of the tree and computes the sampled blocks again. A file of outputs lost. |
| [A runner's requests](runner-requests.md) | Bug 72. They outlast the step and no latency is estimated: an uneven runner works 84% of the time, not 12%. |
| [Leaving](leaving.md) | How the command reaches a running host, and the limit on losses. |
| [Hosts on Windows, and as a service](hosts-on-windows.md) | One program, of which Windows runs only the host's part, tested under Wine; `--service` installs the shipped unit. |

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
| [Halving the bad day](halving-the-bad-day.md) | 100,000 hosts before and after the work on speed, five epochs of faults, and what stands in the way. |
| [Where the time goes](where-the-time-goes.md) | 100,000 hosts on separate machines: each phase, each role's cores, the limit, and what was done about it. |
| [From seal to final](speed.md) | The steps that made 4,000 hosts three times as fast, and the targets missed. |
| [The peers](peers.md) | The same rules on a tuned CometBFT, and what makes it a fair peer. |
| [Brief delivery](brief-delivery.md) | Keepers push briefs: a cache saved no CPU. |
| [Scale](scale.md) | The bottlenecks from 4,000 hosts to 100,000, and a plan for a million. |
| [Commands and endpoints](interfaces.md) | What was slow at 100,000 hosts, what failed at a million, and memory over 200 epochs. |
| [Commands against version 6](commands-against-version-6.md) | A debit read one account a call. No other command had become twice as slow. |
| [Timings of the speed work](timings-of-the-speed-work.md) | On 32 idle cores keepers need 49% less CPU a claim for matmul, and 18% less for an unseen scalar module. Cheap puzzles gained nothing. |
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
| [Samples and memory](sample-memory.md) | The samples under way may hold a quarter of a keeper's limit. |
| [What every keeper repeats](counting.md) | Hashing ahead of the log, signatures checked once, a glance for the survey, and why 16 cores gain only 4 to 6 times. |
| [Second votes](second-votes.md) | A benchmark of the bad day's ledger, the least that a vote can cost, and ballots read 64 votes at a time. |
| [A keeper's processor time](keeper-cpu.md) | Giving synced pages back, faster signing and unsealing, and false claims that passed for silence. |
| [The way of a post](the-way-of-a-post.md) | A window that held openings back, fewer packets, one round of notes, and why cheap puzzles are slower than they were. |
| [Signatures, eight at once](signatures-eight-at-once.md) | A check of batches in AVX-512, which was 2.7 times as fast and is not used. |
| [The speed of an audit](audit-speed.md) | Items are verified on all cores, and rulings re-run with full lanes. |

## The code

| page | decided or measured |
| --- | --- |
| [What version 7 deleted](what-version-7-deleted.md) | The lines that each redesign removed and added, and why the product still grew. |
| [The bank](bank.md) | Accounts and orders are a package, which the ledger tells the moment. |
| [Quick tests by default](quick-tests.md) | Slow tests and wide sweeps need a switch, and no known issue passes either way. |
| [The keeper's layout](layout.md) | Why the keeper is nine packages, each heuristic with and without, and the lines before and after. |
| [The order of imports](layers.md) | One test states the layers. |
| [The court](court.md) | Counting is a package that cannot see an account. |
| [Classes of machine](classes.md) | A class is a run of the one sealed list, and keepers check a small one alone. |
| [Planted bugs that survive a rename](planting-bugs.md) | A comment marks the line, and a pattern finds the code. |
| [The tests' time](test-time.md) | It went to waiting in turn, not to sleeps. |
| [CI on eight cores](ci-on-eight-cores.md) | Stages keep heavy work away from keepers on the real clock, and what needs 32 cores runs apart. |

## Checking

| page | decided or measured |
| --- | --- |
| [The last check](the-last-check.md) | A model that wrote none of the code held a record of 153 faults against each promise, after the last fix. |
| [A tester of clients and connectors](testers-of-9bf5e20e/clients.md) | What a market that wires up the feed, files and examples met, and what held. |
| [The tester of the refill](testers-of-9bf5e20e/fix-refill.md) | Reads, orders, backups and replacements at a keeper that is still copying. |
| [The testers of the fixes](testers-of-the-fixes.md) | What they found in version 7 and its fixes, what held, and their leads. |
| [The tester of the core](testers-of-9bf5e20e/core.md) | Clients' records under faults and beside a lying keeper, at 9bf5e20e. |
| [The tester of the hosts' fix](testers-of-9bf5e20e/fix-host.md) | Four faults that came with the fix of bug 146, and two tests that it had weakened. |
| [The tester of the tools](testers-of-9bf5e20e/tools.md) | Upgrades, changes and refoundings at 9bf5e20e: finds, what held, and leads. |
| [A tester of the fixes of money](testers-of-9bf5e20e/fix-money.md) | Answers to payouts, refoundings and losses: finds, what held, and the changed tests. |
| [A tester of the fixes of tools, clients and the core](testers-of-9bf5e20e/fix-mends.md) | Refoundings, orders, backups and certificates: finds, what held, and the changed tests. |
| [A second reading of changed tests](testers-of-9bf5e20e/second-reading.md) | Which of those up to 9bf5e20e are as strict as before, and what the others cost. |
| [A tester of the fixes for relays](testers-of-9bf5e20e/fix-relays.md) | Interim notes, allowances and copies on the real programs, and a second reading of their tests. |
| [A tester of the fixes of the engine](testers-of-9bf5e20e/fix-engine.md) | Trickles, mixed builds and far links, and claims on starved cores. |
| [The testers of version 7](testers-of-version-7.md) | Each find, and what became of it. |
| [Where new rules meet old ones](where-new-rules-meet.md) | Weights, bans and shadow beside each older procedure, and what the second verifier found. |
| [Proofs and the audit](proofs.md) | The group key signs a tree of facts, and the audit replays the log. |
| [The second verifier](second-verifier.md) | Written from the protocol page alone, and what that page left open. |
| [A second implementation of rules 3](second-verifier-rules-3.md) | It found two faults in the ledger and one unclear sentence, all in upgraded epochs. |
| [Seven features, one set of rules](rules-of-a-market.md) | New fields hash themselves. What a reading and a second implementation found where the features meet. |
| [Holding a tuned ledger to its rules](ledger-tests.md) | A naive twin, the release's own logs, upgrades at random entries, and 30 planted bugs. |
| [The test network](test-network.md) | How the runner keeps from distorting what it measures. |
| [A challenge that commits late](late-challenge.md) | The work phase counts from when keepers had the challenge, and slow early posts cost nothing. |
| [Thin links between keepers](thin-links.md) | A congestion collapse, byte by byte. Timeouts failed; openings now wait their turn, and nothing that is only slow is sent again. |
| [Thin links under signed votes](thin-links-under-signed-votes.md) | Lanes pace themselves by the link's queue. Losses and the kernel's pacing both failed. |
| [Lost pay](lost-pay.md) | How a run's pay is compared with a calm epoch's. A bad day cost honest hosts 0.59% under version 4. |
| [The checkers](promise-checkers.md) | Promises are judged from what clients saw, and checkers by planted bugs. |
| [Checking epoch by epoch](checking-epoch-by-epoch.md) | `assay check` holds one epoch's ballots and log at a time. |
| [One judge](one-judge.md) | Three rigs write one history, and one set of checkers reads it. Where each old check went. |
| [The testers of version 5](testers-of-version-5.md) | What they tried and found, and what became of each find. |
| [A new reader's trial of the manual](reading-the-manual.md) | Where a model stumbled on its way to a paid host, and the eight limits that the cuts had lost. |
| [A shorter manual](a-shorter-manual.md) | From 77,500 words to under 55,000, by keeping what a user acts on. Where the rest went, and what a reader then missed. |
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
| [The testers of version 6](testers-of-version-6.md) | What they found, and what the fixes cost. |

## Replaced designs, and earlier versions

| page | decided or measured |
| --- | --- |
| [The choice of log](log.md) | etcd's Raft as a pure state machine, with staggered elections. |
| [Followers check what they are told](followers-check.md) | A leader shows signed votes and acknowledgements over a hash chain, and two followers depose one that misbehaves. It costs 0.16 ms a keeper and append. |
| [Old and empty disks](recovery.md) | A restarted keeper counts in no ordinary quorum until it has caught up. |
| [The speed of the log](log-speed.md) | Followers send large proposals to all keepers: 250 MB on distant 1 Gbit/s links took 13.8 s, and takes 3.2 against 2.6 for bare TCP. |
| [Coming back](coming-back.md) | A restarted keeper is sent whole what it missed, and gets no samples until it can run them. |
| [Second opinions](second-opinions.md) | Outdated: hosts had another keeper check each answer in the background. |
| [A closing post that outlives a site](spare-copies.md) | Spare copies at a majority of keepers, a third path, and a challenge that waits for hosts after an outage. |
| [A fault at the edge of the work phase](two-paths.md) | The challenge and the last raise go by two servers, and a claim is in time once a keeper has it. The real programs in virtual time. |
| [The closing post among 100,000 hosts](margin-in-a-crowd.md) | A host leaves no margin for a short queue at the keepers, since the rules allow for it. |
| [The hedge](hedge.md) | A late call goes to the next server too. What holds a crowd's hedges back, and what each change gained. |
| [What a hedge may go by](hedge-by-facts.md) | Lossy servers, crowds that dial at once, starved relays and thin links. The client did not shrink. |
| [Leaving a keeper](contest.md) | Before the hedge, a client moved only when another keeper answered while its own sent nothing. |
| [The dial storm](dial-storm.md) | Before the hedge, a client left a late relay only for one that proved prompt. Each of its rules, with and without. |
| [Redials](redial.md) | An earlier client judged a keeper by real calls, and paced its dials. |
| [A cut-off leader, and frozen relays](waits-that-were-left.md) | Why clients waited, the ballot too many, and an honest count of the client. |
| [Budgets](budgets.md) | Fifteen budgets took room back from the address that held most. |
| [The veto](veto.md) | Under rules 2, votes decided, and keepers could only stop them. |
| [Escalation](escalation.md) | Under rules 2, a second committee at the midpoint, then the keepers' own re-run. |
| [The weight table](weight-table.md) | Under rules 2, weights moved by a fifth only under mass absence. |
| [Pay](pay.md) | Under rules 2, a score was paid as the weight that it brought did its duties. |
| [Freezing rules 1 and 2](frozen-rules.md) | The old ledger only replays, and hands its state over in mid-epoch. |
| [Versioned rules](versioned-rules.md) | One ledger ran rules 1 and 2, and upgraded in the middle of an epoch. |
| [Version 4](version-4.md) | It changes nothing for hosts, so they need no upgrade. |
| [What its fixes cost](cost-of-version-4.md) | Verdicts come as fast as before, and receipts somewhat later. |
| [Rules 5](rules-5.md) | Signed batches, stripes, a clock of heartbeats and pay for late votes: the drafts that lost, and the room left. |
| [The step to version 5](version-5-step.md) | Old rules are frozen. A majority of keepers close the open epoch, and recall what was forgotten. |
| [Version 5 against version 4](version-5-measured.md) | A module's verdict is 15 times sooner, and `checks.toml` up to a tenth slower. A flood, and every command's time. |
| [Every command of version 7](commands-of-version-7.md) | The time of each command and endpoint, with 100 and 100,000 hosts. |
| [The figures of versions 5 and 6](figures-of-versions-5-and-6.md) | What the docs gave until version 7, with the goals that version 5 missed. |
| [The figures of versions 3 and 4](figures-of-versions-3-and-4.md) | What the docs gave until version 5, with the methods. |
| [The fixes of rank 2 under load](rank-2-at-scale.md) | Their cases, sweeps and the large checks, on 32 idle cores. |
