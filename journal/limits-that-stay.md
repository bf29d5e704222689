# The limits that stay, and whether each must

> **Later:** Version 5 changed several of these. Keepers [check each other](keepers-check-each-other.md) and [their leader](followers-check.md), [the backup has every confirmed payment](backup-before-money.md), and [the service clock](service-clock.md) and [pay for late votes](late-votes.md) replaced backlogs and excused duties.

The list of bugs at 12f23fd set some entries aside as limits, and the list of promises marked 28 as weaker than the first design. For each that can
lose data or give a wrong answer we asked whether any fix exists. This page keeps the two answers apart: a limit that nobody could remove, and one
that we did not. But for one run near the end, the arguments are from the code and the model of faults. K and X numbers are those lists'.

## No fix is possible

| limit | why |
| --- | --- |
| Two old disks with no live majority, or a vouch for an old copy, lose seen verdicts (K46, X2, X3). | Take a verdict that keepers 1, 2 and 3 hold. Put 1 and 2 back to before it, and keep 3 down. The four that run now hold exactly what they would hold had the verdict never been made, and in that world they must go on, or one dead keeper stops the record for good. Waiting for all five trades this loss for that stop. The other half of K46, a missing segment taken for a torn tail, was [a bug and is fixed](bugs/README.md) as 8. |
| A returned majority waits for a fourth disk (K48, X1). | It is the same argument with one old disk: three that return cannot tell it from a sound return. Either they wait, or one restored snapshot loses verdicts. |
| A first keeper's whole disk from when it was alone serves until another keeper reaches it. | Nothing on that disk knows of the others, so it is a sound lone keeper's in every bit. It listens for 2 s first, [9b](bugs/09b-old-disk-restarted-at-once.md). To wait for longer only moves the line, and to wait for good stops every network of one keeper. |
| Disks that lie about fsync and lose power together, or a lone keeper's disk, lose the last entries (K47, X6). | No bit of those entries exists on any keeper afterwards. A host's signed receipt proves the loss, and that is all that can be done with no copy. |
| Three lost disks lose what came after the backup (K24, X4, X5). | An entry is on three disks when it is acknowledged. Whatever the number, losing that many loses it. What can be fixed is what the loss does to money afterwards, and bugs 15 and 17 are about that. |
| Three disks replaced in one epoch, each before the last is ready, lose proofs (X8). | Likewise: a proof has three holders. Since bug 7 a keeper is not ready until it has fetched its own, so the operator is told to wait. |
| Light padding passes (K50, X22). | A check of 128 samples sees only real work with chance `r^128`. Only running all the work makes that 0, and then there is nothing to sample. |
| A claim is accepted without 86 votes (X19, X20, X21). | With half the weight silent no claim gets 86, and each must get an outcome. |
| A machine that is wrong twice in the same way loses its bond (K53, X29). | What it sends is what a cheat would send. |
| A host that cannot reach the record loses pay and weight, and a lasting flood takes the table (K51, X24, X27). | The record cannot tell a host that is shut out from one that has stopped. If absent weight never fell, stopped hosts would keep their slots for ever, and no claim would pass. So only the pace can be chosen, and the operator can hold the network. |
| A ballot that a keeper holds up across the deadline, with no word of a backlog logged, can find the epoch settled and lose its pay. | Pause the keeper that has just taken it. The other four hold what they would hold had that validator been silent. In that world they must settle, or one dead keeper or silent host stops the record, and settled pay is final. A longer wait, in every epoch with a silent slot, only moves the line. The word cannot come sooner, as it goes the ballot's way. The ballot had no receipt, so nothing acknowledged is lost. |
| A thief with the operator's key who replaces it first owns the network, and hosts that it led away never hear otherwise (K13, K14). | With the key, the thief can sign all that the operator can. A host that hears only the thief sees a valid history. Only another channel, a new network file, tells them apart. |
| A majority of clocks that jump ahead close windows early (X10). | Those clocks are the only time there is. It counts as an outage, so duties are excused. |
| With nearly half of the weight absent when the weights are scaled, a cartel can shrink the table. | Its token claims beside a few honest hosts write the same log as an honest half beside a few fast ones. [A rule only chooses how few it believes](bugs/one-small-key-raises-the-floor.md). |
| Old epochs keep their old rules (X38). | They are settled, and a verdict may not change. |
| Keepers that are short of cores start the next epoch late (K20, X14, X15, X63), and outages stretch a phase (X16). | With silent validators the samples have to be run by someone. The alternatives are to accept unchecked claims or to drop honest ones. Nothing is lost and no answer is wrong. |
| Keepers that are too small for their network lose some hosts their pay (K3). | Each post costs a keeper some work, so for any keeper there is a network that it cannot serve in time. The epoch can wait or go on without those posts. It [waits for openings and votes](bugs/27e-keepers-that-slow-down.md), but only so long, since one slow keeper could otherwise hold it for good. The seal does not wait for a queue, which anyone can fill with claims. [Below](#the-goal-of-54000-openings) is the run that this came from. |

## A fix exists, and we did not make it

Each needs a theft, a lying keeper or an attacker with over half the weight, which the first design leaves out, or is a feature.

| limit | the fix, and why not |
| --- | --- |
| Keepers are trusted not to lie (K49). | A Byzantine log, with every keeper checking every claim, opening and ballot, and two running every sample. The first design chose crash faults. A [false brief](bugs/11-a-false-brief.md) burns nothing, and every keeper [checks orders and goodbyes](bugs/one-keeper-forges-an-order.md), so no one keeper can take funds or change the keepers. |
| A majority of old shares makes every later seed (K52, X31). | A new group key at each change of keepers. Proofs of outcomes are checked against the one key of the genesis, so each would need a chain of keys, in both verifiers and every client. Old shares are overwritten, so this takes a thief on a majority of machines, who could as well read the seeds there. |
| An owner's key cannot be replaced, nor a lost operator's key (K13). | A second, recovery key. That is a feature, and one more key to steal. |
| Second committees help an attacker with over half the weight (K21). | `escalation_slots` of 0 removes them, and keepers then run those samples. Below half, where the promise holds, they are within the stated odds. |
| Unopened fakes can displace newcomers (X26). | No cap on claims, which lets anyone make an epoch of any size. The displaced host is refunded and loses no bond. |
| Key folders are not backed up (K24). | A backup with a majority of shares would be a copy of the group key. We prefer the loss of a network that can be founded again. |
| Proofs are deleted after 48 epochs (X9). | Keep more; it is a setting, and a matter of disk. |
| Tree nodes are 16 bytes (K54). | Wider nodes, in a new format of openings. A collision costs about 2^64 hashes and buys one guess at a 4-byte output, so we know of no way to gain by it. |

## The goal of 54,000 openings

[One case](overload.md#later-60000-hosts-on-four-threads) puts 60,000 hosts, their relays and five keepers on four threads, and has two goals at the midpoint. The latest run was at `d760ce4`, on a machine at a load of about 100.

| goal | result | what it shows |
| --- | --- | --- |
| at most 500 committed entries wait to be applied | met, with 220 | Keepers do not collapse under their clients, which was the bug. |
| 54,000 claims are opened | **missed**, with 26,717 | How fast that machine is: 740 openings a second, where the goal takes 1,500. |

The case stops at the midpoint, where nothing is lost yet: an opening after it costs its host nothing. What such hosts did lose was [bug 27d](bugs/27d-overload.md), whose fix has tests of its own.
So we count the miss as a limit of capacity, and it has no test that is expected to fail. The run has never been profiled, so some of its time may be waste. Nor has it been played to its end since keepers began to report a backlog.

## The limits set aside at 42241152

These K numbers are that list's.

| limit | why no fix is possible |
| --- | --- |
| A thief with a host's key gets its funds unless the host watches during the delay, and one with the operator's key can end holds (K32). | A thief whose victim is silent sends just what the holder would send. Only a second secret tells them apart, and both have one: an owner, and a recovery key. |
| Whoever fills most keepers' queues adds 40 minutes, and then costs hosts pay (K35). | The epoch either waits for ever, which lets anyone stop it, or goes on without posts that never arrived. Nothing acknowledged is lost. |
| Starved keepers make the next epoch late (K40). One missing vote or slow class delays the settlement (K41). | They cost time, and neither data nor a right answer. |
| Fakes displace newcomers, and leases lift a cartel's share (K51). | Before it is opened a fake is like any claim, so a list of bounded length must leave someone out unseen. The host is refunded. A leased machine cannot vote, so its slots either go to the others or stay silent. Only the operator leases, and `AssayMuchExcused` fires at a third. |
| Lost or rolled-back disks, a false fsync and faulty hardware (K54). | The first table has each. |
| A hypervisor that stops the leader's clocks lets a late vote count (K54). | The leader reads exactly what it would read had no time passed. To its followers the entry looks like one that was stamped in time and held up by a slow disk or link, which they must take. The vote is a member's own and is checked like any other, so it makes no verdict false. |
| A majority of old shares computes every seed (K54). | A fix exists, in the second table. It takes a thief on most keepers, who could read the present shares too, so it is outside every promise. |

**A second reading,** by a model that built none of this. The first six rows hold, K32 only for those who have set up the second secret. The last does not. Old shares can be gathered from retired disks and snapshots, at different times, by a thief who never enters a running keeper. So a new group key at each change would protect against something real. It is declined for its cost, and left to try.

## Neither loss nor a wrong answer

The memory that the record itself needs (K28), the time of statements under a year of fakes (K33, still never timed), slow recovery in one run
of three (K37, never traced), resized benchmarks (K42), the operator's power to cut a deadline (X17), and weights that move by a fifth (X35).

## The whole list, as of version 7

The manual has the limits that a user acts on: [attacks](../docs/security.md#what-remains-possible) and [accidents](../docs/faults.md#where-the-promises-end). These are their figures, and the lesser cases.

### One faulty keeper

Keepers check each other, so a network of one has none of these guards.

| it tries to | what stops it |
| --- | --- |
| log a damaged batch, forge a post, or speak in another's name | Every keeper checks each batch, and skips an unsound one. |
| alter an opening, burn a bond, or give a claim up | Each takes two keepers. |
| call a fake's samples right | Its word covers only its *stripe*, a sixth of the samples among six keepers. |
| flood the log or the store of proofs | Each keeper has a ration. |
| block a change of keepers, or leave one no share, by dealing bad pieces | A keeper confirms its pieces, or each dealer must prove them. `assay keepers` leaves out one that cannot, or names it if too few others run. All take their shares from the deals on the record. |
| stretch a window | Windows follow a majority's heartbeats. |
| fork the record, undo a commit or make a look-up stale | Among four or six keepers, any two majorities share a sound one. |
| seize the lead, leave posts out, move record time, change the keepers, or forge a snapshot or a settled epoch | Every keeper checks each of those. |
| invent earnings, or acknowledge a debit falsely | A payout waits for four keepers of six. |
| have a command sign a false roster or date, or swallow an order or a goodbye | Two keepers must agree. |
| give a host a false acknowledgement, refusal, challenge, time or brief | A host acts on two keepers' word, and verifies the challenge and the seed. |

`assay status` names a keeper that has signed a false batch or two histories, and the others keep the proof in their data folders as `evidence-keeper-*`. One keeper can still:

- **On an odd roster,** or before rules 7, fork the record, which then halts. Among three keepers, both histories can confirm a debit. On an odd roster it can also make a look-up stale, at a keeper that hears only a bare majority within 0.5 s.
- Fall silent, and so count as down. Just after most keepers have restarted, make that outage count as up to 30 s.
- As leader, learn a challenge a few seconds early, and delay every post by 2 s, or one by 12 s before it is replaced. Windows wait for such posts, and the seal moves for a late challenge.
- Give validators the outputs, so that they vote without checking. Nothing shows that.
- Lie to a caller that asks no other, to the example host, or about why an order was refused. It can also lower some counts and times. A proof or an audit shows the truth.
- Leave a keeper that is down during a change of keepers with no share, until the next change.
- Be as late with news as a slow keeper. Among fewer than four keepers, or while a host has a connection to no other server, it can also drop a closing note.
- Lead a client away with a list of relays that a frozen operator's key has signed.
- Give a keeper that refills an epoch which differs in no fact or balance, if no two others can be asked.
- Pad the record by its ration.
- Damage a bucket or backup that it may write. Payments then wait until that is mended. If the other keepers are lost first, it takes receipts or a second backup to show which last entries are gone. Its word lists no backup and releases no payment, unless you made it a lone feeder.
- Among three keepers, have honest claims given up in the epoch that the upgrade to rules 5 closes out.
- Double the second committees that another keeper calls, or have a cartel's late votes paid as if it had held them.

If the record changes between two keepers' answers, the earlier one answers again as of the other's entry. `Watch` has no such entry, so its times and counts are the middle of three keepers', or the lower of two if no third answers in about 3 s. While fewer than two answer, a look-up that keeps changing fails with `UNAVAILABLE`.

A client that reaches too few keepers has one of them bring the others' signed answers, as a relay would.

Nothing proves a refusal, so a second keeper must give the same reason. If no other answers, it stands only for a look-up that is shown.

**No honest host lost a bond, no claim overstated by 10% or more was paid, and no cheat earned more than honest play,** but for padding by a bug in every engine, a flood under a pool, and a second key in an outage. With 49.9% of the weight, padding by 1% earned at most 19.4% of honest pay, and never voting 80%. *Dust*, which is real work split into many claims of the minimum score, earned 97.8%. Honest work can gain 0.22% by using one key for all machines, and 0.17% by posting at the very moment of the seal. [The journal](tournament-results.md#the-tournament) has every result.

### Floods

A *flood* is any attack on the network that keeps honest hosts' posts from the keepers. It raises no cartel's pay, though under a reward pool it keeps the rate from falling: by up to the share of the work that it keeps out. [No cure](what-a-cheat-still-gains.md#a-flood-under-a-pool) spares hosts who merely work on while others are down. Those hosts lose their pay and a fifth of their weight in each epoch that they miss, so the cartel's share grows.

A cartel with 49.9% [reaches](tournament-results.md#floods) 55.5% of the weight in one epoch, 71% in four, and in the end all of it. **That passes no more fakes.** While a class's weight is below its peak, as large a part of each committee covers no sample, as if the missing hosts still held their slots in silence. So the odds above hold for any cartel with up to half of the *peak*. Keepers run the samples that are left.

Hosts that leave for good cost the keepers the same. If you know that they have left, run `assay reset-peak`. Leased hosts do not count as missing.

Two alerts, `AssayWeightUnbacked` and `AssayWorkFell`, fire early: a flood that grew by 1.25% an epoch raised the first at a share of 51.4%. A slower one may raise only the second. `assay hold` then saves the victims' weights, which otherwise recover within 25 epochs of the flood's end.

Epoch 1, and the first under a new puzzle, set the scale of the weights, so begin them with most hosts running. With over five twelfths of the weight absent, a cartel with nearly half can shrink the table by token claims, and the next epoch's work then makes most of it. By holding its keys back it can make the table up to 4.8 times too large, which slows the fading of all weights.

[The tournament](dust.md) plays that advice for 800,000 one-core hosts. Its slowest strategy settles in 1,658 s with the advised 33 cores a keeper, and in 5,429 s with 8. Honest hosts lose no pay either way.

**What acceptance does not prove**

- Light padding is often accepted. A cartel knows before it opens whether its own slots cover its padding, and if it opens only those claims it is never seen to cheat. Only the pay lost on the others deters it.
- Above half the weight the odds worsen fast, and second committees then help the attacker. With 55%, 10% of padding passes 5.1e-5 of the time with one committee and 1.8e-4 with two. With 71% it is 4.8e-3 and 0.55. `--escalation-slots 0` turns them off.
- Acceptance is final, and can come before a claim's 86 votes, or without them.
- A claimant can give its outputs to validators. They then count as the attacker, and risk their bonds.
- A claim proves work done for a key, not who did it, on what machine, or that it is still there.
- If you lower `--small-below` too early, one owner can capture a class: once its keys reach that number, it has committees, and that owner fills them. Only the keepers' two samples then check its claims. Padding still [loses money](classes.md), but false scores pass.

**Not checking**

- A host that never votes keeps four fifths of its pay, though checking would cost it only about a thousandth of its work.
- A cartel votes on its own claims with no check. With dust, it keeps 96.6% of its pay while it checks nobody else.
- A key with no claim has no pay to lose, and can abstain while its weight fades. Changing keys for that costs one epoch's pay.
- A key that owes no slot is paid as if it had done all its duties, and so is every key when the operator cuts a window short.
- A second committee's slots are owed only if the claim still needs them at the second deadline, so skipping them is usually free.

**Shutting hosts out**

- Flooding or controlling every relay works as a flood does, and an audit cannot see it.
- An honest machine that changes its key starts from no weight, which lifts all other shares. One with a sixth of all work lifts a cartel from 45% to 53%. A key that its owner replaces keeps its weight.
- If every host with weight leaves or is punished, the old weights stand until someone scores. That epoch's scores then make the whole table.
- A host that vanishes without a goodbye loses only a fifth of its weight an epoch, and its slots cast no votes.
- Whoever holds over 5% of a class's weight can keep `AssayWeightUnbacked` on, at the price of its own pay.

**Delay**

- Over a third of the weight, by abstaining or voting last, holds most verdicts until the deadline, and makes keepers run most samples. Acceptance waits only for the keepers.
- A claim opened after the midpoint costs its host nothing, but keepers 128 samples or a second committee about 8,000.
- One unopened claim or missing vote delays the settlement by half the escalation window. The next epoch still begins on time.
- Whoever keeps most keepers' queues full makes an epoch late.
- Whoever can cause outages lengthens the epoch by up to twice as much. One near the seal lengthens the work, and a machine that spends the added time under a second key is paid for both: up to half as much again after an outage as long as the work phase, and more with further keys and outages. That is pay for real work, and [every cure](what-a-cheat-still-gains.md) cuts honest hosts' pay instead.

**Crowding**

- Unopened fakes can fill the places that known hosts leave, and displace each newcomer with a lower score. With the default `max_claims`, keeping a host out costs 1,250 to 20,000 times its pay in every epoch.
- Known hosts keep 15/16 of the places, so keep `max_claims` well above their number. After a flood of over 4 epochs, its victims are newcomers.
- A keeper's shares go by address and by key. Eight known keys can keep all cores busy. A few dozen addresses can leave no room for an export, and hundreds can fill the strangers' pools or the connections. Known hosts keep their share, but such a flood, or one that fills the links, needs filtering in the network.
- Behind a proxy all clients have its address, since `X-Forwarded-For` is not read. A greedy client on the *same connection* as honest hosts uses up their share. One that only shares a host's address slows it until its first post.

**The puzzle and the cryptography**

- The default puzzle measures only SHA-256 throughput. A core with AVX-512 scores about twice as much as one with the SHA extensions, and GPUs would widen the gap. So "half the weight" can be far less than half the machines.
- The odds take each unit to cost the same. A module may have a shortcut or cheap units, and no check can show that it has none.
- A flaw in the sandbox of wazero or of Assay's interpreter is open to whoever holds the operator's key.
- Two engines that are wrong in the same way would burn an honest bond. All three share the code that reads a module's file.
- A module that fails on over half of its units, or on all past some number, lowers the weights. A host that gives up its pay can then keep more of its own.
- Under a module that never ends, each sample of an opened fake takes a keeper all its steps in each of two engines. If the compiled run takes over 10 s, the fake is given up: it pays only a fee, and can make the next epoch late.
- Committed outputs are 4 bytes, so a guess is right with chance 2^-32. Tree nodes are 16 bytes, and salted: a collision takes about 2^64 hashes and buys one more guess. The best known way to open a root to a later output takes 2^91. [The argument](compact-opening.md) is not a proof.
- The BLS library, gnark-crypto, does not promise constant time. Do not share a keeper's cores with untrusted code.
- The key ceremony is this project's own, and has had no outside review. With `assay init --deal`, one machine sees the whole key.
- Resharing keeps the group key, so a majority of *old* shares can compute every future seed and sign proofs. The record has each change's deals for good, and a keeper's signing key opens its pieces. So the keys of a majority of any past roster do the same: destroy a retired keeper's `keys/`, and every copy.

### Accidents

| disks and keys | result |
| --- | --- |
| Three disks are old copies, with no live majority to refill them, or two on an odd roster; or an operator vouches for an old copy | Acknowledged votes and seen verdicts can be lost. Never put back a raw copy of a data folder: start it empty, or use `assay keeper restore`. |
| Three disks or three key folders are lost | The record stops for good, and a backup must found a new network. So replace a keeper as soon as it loses its keys. |
| Four disks are replaced in one epoch, each before the last keeper is ready | Some of that epoch's proofs can be lost. |
| Every bucket and backup loses an epoch that has left the disks | It is lost: such epochs are only as safe as the stores. Use more than one, or keep the backup elsewhere. |
| Disks report an fsync that they did not do, and lose power together | The last acknowledged entries can be lost. A host's receipt proves the loss to `assay audit`. |
| A keeper is put back whole from when it was the only one, and no other reaches it within 2 s | It serves a record of its own until one does, and then exits. What it acknowledges is lost. Empty its data folder before you mend the link. |
| A keeper missed the replacement of the operator's key, and reaches none that knows of it | It takes a vouch or a renewal from the old key. Start it with the updated network file. |
| A client's network file lists a removed keeper, and no present one answers in time | It believes whoever has that keeper's keys. Hand out a new file after a removal. |
| There is one keeper | Its disk and its clock are the record. |

| clocks | result |
| --- | --- |
| Four jump ahead | Record time follows. The jump counts as an outage. |
| Four jump back by over 5 s, or are put right | Record time runs at 63/64 of its speed, and its dates are ahead, until the clocks catch up. It may stand still through an outage, unless two keepers stay up. |
| One drifts, and only a bare majority runs | Record time follows the leader's clock, if their rates differ by under 0.1%. |
| A hypervisor pauses most keepers and stops their clocks | They can stamp with the time of the pause, and a late vote can count. |
| No majority has round trips under 1 s | No clock reading is fresh, so nothing is logged. |

| hosts | result |
| --- | --- |
| A host cannot reach a running record, or keepers stay overloaded for longer than an epoch waits | It keeps its bond, but loses as if it were down. Size the keepers for the network. |
| The leader fails just at the challenge or the seal, or all paths of a host's closing notes do | Hosts can lose a few seconds' work. |
| A site freezes among very many hosts | A few openings wait up to a minute, so windows shorter than that can lose their claims. |
| Links between keepers carry only 600 kbit/s; 2 Mbit/s served 300 hosts | Hosts open slowly, and the epoch is late. |
| A host of version 4 is at its highest score, and an outage keeps its claim out past the usual seal | It does not work on, and can lose half of that epoch's pay or more. |
