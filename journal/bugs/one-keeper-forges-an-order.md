# One keeper could forge an order

> **Later:** Every keeper now checks signatures, and a second one each opening: see [no keeper's word alone](../keepers-check-each-other.md).

**Found by** us, while [testing the table of trust](42g-what-one-keeper-can-do.md).

**How it showed.** A batch with an order that nobody had signed was carried out. So one keeper could credit itself, take balances, adopt hosts, or replace the keepers. Only a later audit saw it.

**Cause.** Only the keeper that proposed a command checked its signature.

**Fix.** Every keeper checks orders, owners' orders and goodbyes again as it reads an entry, with their consents, approvals and rosters. One that fails changes nothing, and sets no cutoff.
The batch's version does not matter, since its keeper chooses that. Both verifiers still report the epoch, as it shows a faulty keeper.

**Test.** `TestAnOrderOrGoodbyeThatAKeeperForgesChangesNothing`.

**Cost.** One to three signatures for each order on every keeper, and a check of each credited key, ahead of the entry's turn. The audit checks them twice. A credit of 10,000 rows cost a keeper 0.18 s against 0.10, which took the case of a deaf follower to the edge of its 200 s. So the keys are checked on all cores: side by side on a busy machine, it took 187 s, and ran out of time without that.

**What is left.** Claims, openings and ballots are still checked once, so one keeper can still lock a stake or burn a bond, though no funds can reach it that way.

| to close that | cost |
| --- | --- |
| every keeper checks every claim, opening and ballot | With five keepers, five times the signatures, at the seal and the seed, when they are busiest. |
| and every opening's proof | The outputs are not signed, so the signature is not enough. A proof is on a majority and not in the log, so a keeper would stop applying until it had fetched each. |
| check only what is about to burn a bond | The settlement would need the proofs, and so could not be a function of the log. |

Even all that leaves a keeper that rules a fake right, or leaks outputs. Keepers stay trusted not to lie.
