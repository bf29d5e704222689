# Seven features, one set of rules

**Decision.** A new field of the record is hashed by its number, with no formula of its own. The second verifier refuses any field that it has no rule for. One random driver uses all new features at once, and the keepers' ledger must reach the same export.

## Hashing additions

Classes, pools, surprise, absences, grants, payees and activation were designed side by side, and each needed fields in orders, accounts and checkpoints. A network that uses none had to keep its hashes.

| way | verdict |
| --- | --- |
| Optional tails, as before | An order's hash already has four nested ones. Each new one must be shown not to collide with all the others. |
| A label and a formula for each feature | Unambiguous, and the first drafts had it: eleven formulas for classes and keys alone. A field that a formula forgets is unsigned, and nothing shows it. |
| The new fields' protobuf encoding | A client that speaks JSON would need an encoder. Covering unknown fields too looked good for upgrades, but keepers drop those after checking a signature, so a stranger could spoil an honest batch. |
| **Each set field from 100 up, by number and value** | Chosen: about 130 lines of Go, and 45 of TypeScript. Signatures are numbered from 1,000. |

We first drew the line at 40, and found that earlier releases had used numbers up to 90.

The cost is reflection. A checkpoint of 100,000 plain accounts takes 72 and 92 ms to hash, where it took 40 and 43. With a payee in each it takes 270 and 378 ms (`go test ./protocol -bench CheckpointHash`, on four cores that were busy). Applying the log does that once an epoch, so it was not tuned.

## What reading the drafts found

Each of these lay where two procedures meet, and was mended before or just after its code landed.

| where | what would have happened |
| --- | --- |
| readiness, and a batch that is logged twice | A faulty leader replays the word of keepers that have since rolled back, and the activation halts them. |
| recovery, and a change of keepers | A thief orders the same keepers with junk commitments. Nobody then has a share with which to confirm the recovery. |
| an owner's recovery, and payouts | The thief's address and tokens outlive the start of the takeover. |
| classes, and the weight cap | An empty network divides by zero. Genesis weights that stand, plus another class's, overflow the weight line. |
| a trial, and a pool | Work that pays no fee sets the rate of the real class. |
| a lease, and classes | Weight that was excused in a fast class earns in a slow one. |
| waits, and `at_once` | A longer period after a hold ends a fresh wait early. |
| an owner's first order with no machine | An account that is never dropped costs a deposit of one unit. |

Reading missed that a faulty keeper could trick a host into a pointless move, or void the cancellation of an upgrade, and that a pause could gain 0.02%. The features' own tests and the tournament found those.

## What the second implementation found

The verifier was written from the drafts, and its driver invents logs that the audit must accept. Of the first 40 networks that got past the form of commands, 19 differed. Every difference was a draft that said too little, and the ledger's reading was safe each time, so the page took it:

- A payout needs a debit.
- A transfer's own credit covers its debit of earnings, also on a frozen account.
- A closed owner may not set a withdrawal.
- A key that one order makes the payments key and grants to keeps what it has spent.
- Only an upgrade to a later version can be void, and a cancellation's cutoff comes before a freeze's.
- The wait is tested between an order's `hold_epoch` and its `at_once`. That had never mattered. With surprise it decides the number of the draw, which keepers sign.

The driver itself was too weak three times. It used up all four recoveries at once, and so never changed keepers under a recovery key: the test now fails unless every addition has been set. Block coverage then showed that no invented claim had ever had a failed sample, and just there the verifier charged a small class the wrong fee. And it missed that the ledger could put a work phase off twice when the majority grew, which a second reader found. It still never reaches the caps of 64 grants and 16 tokens.

Agreement shows that the page and the ledger say the same, and not that this is right. Testers later had rules changed on which both agreed: totals that wrapped, waits that outlasted a lowered delay, and closed accounts that were dropped.

In the other direction, the verifier agreed with all 37 epochs of nine soak schedules on real processes: one each of `--classes`, `--market` and `--customers`, one with the last two, and five with all. That was before those last changes. Both verifiers refuse 48 doctored commands (`verifier/test/doctored.test.ts`).

## Unknown fields

The verifier's schema is generated from the keepers'. So a new field was never unknown to it: it was read, and passed over. It now lists the numbers whose rules it has. We first listed only additions, and within minutes a heartbeat gained field 4.

## The pages

They had 17,500 words, and were to have no more with the new rules. Those took about 2,700. Reasons, descriptions of the vectors, keepers' private endpoints and what the earlier rules repeated of today's gave about 1,750. So they have 18,450. Rules 1 and 2 could move out of the docs, which would meet the number and shorten nothing.
