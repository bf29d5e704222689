# The keepers' veto

> **Later:** Rules 3 have no accusations, spot check of 8 or forfeits. A claim needs [every sample covered](cover-odds.md), two of them by keepers, and [captured committees](cover-measured.md#captured-committees) pass no fake. Two keepers must still agree that a sample is wrong.

**Decision.** Votes decide, and keepers can only stop them. A claim passes only with a clean spot check of 8 samples and no accusation that stands. It fails only when two keepers find a wrong sample. A dispute that one keeper has ruled on goes ahead of all other work.

## The problem

With votes alone, 49% of the weight and 10,000 fakes capture a committee in 22% of epochs. The control in `internal/lab/tournament` shows it on the real rules, with keepers that always rule clean; [economics.md](economics.md) has its figures. A committee large enough to be safe triples the checking of every epoch ([committee-size.md](committee-size.md)).

## What rulings cost

An accusation names one sample, so a keeper settles it for 1/128 of a check. An attacker could still accuse every claim that it sits on. So one false accusation voids all the accuser's others, and keepers should pay two samples for each accuser, however many claims it accuses.

The first version did not achieve that. It ran rulings first in, first out. The second keeper's confirmation, which is what voids the accuser, joined the back of the queue, behind all that accuser's other accusations. A test with one false accuser on 20 claims showed it:

| order of rulings | samples re-run |
| --- | --- |
| first in, first out | 21 |
| confirmations first (`Task.Confirms`) | **2** |

At production cost, an accuser with a seat on each of 100,000 committees would have cost 100,001 samples, or 530 core-seconds, before the first of them was void. A test, which went with those rules, held the figure at 2.

## What a review found

The rules had a test for each fault that we knew of, and all passed. We then read them again for faults that nobody had listed, and wrote a property test. It plays seeded epochs in which commands arrive late, twice and in any order, the record has outages, half the hosts cheat, the roster changes, and one keeper gives wrong rulings.

| fault | effect | found by | fix |
| --- | --- | --- | --- |
| The roster shrinks until every keeper left has ruled on a dispute. | Nobody may rule, and the epoch never settles. | reading, then the property test | A new roster starts unfinished disputes afresh. |
| Tasks handed out before a roster change are not handed out again. | New keepers never hear of them, and the epoch never settles. | the keepers' simulation | The same order hands every task out again. |
| The roster shrinks to one, and the word of a faulty keeper that has left now counts as enough. | An honest host loses its bond. | reading, then the property test | As the first. |
| Of two keepers, one finds a sample wrong and the other says right. The first ruling is dropped so that it can be run again, but with no accuser nothing waits for that. | A false claim that a keeper had caught passes. | reading | The dispute remembers the finding, and waits until two keepers agree. |
| A ballot is logged if any one vote counts. | Each duty can carry 4,095 junk votes, which hold 16 KB of a keeper's memory for the epoch. | reading | Refused votes may outnumber a validator's counted ones by 4,096. After that only clean ballots are logged. |

[economics.md](economics.md) has two more, about places in a full list of claims.

Before the fixes, 205 of 1,000 seeds failed: 84 never settled, and the rest punished an honest host or ruled a true claim false. After them all 1,000 pass, over 21,796 claims. Changing the roster far more often than any operator would is what made these common.

    go test ./internal/ledger -run RulesHold -seeds 1000

**Does the property test see anything?** With one keeper's word enough to punish, 121 of 150 seeds fail. With settlement no longer waiting for disputes, none does: that needs a captured committee, hidden padding and slow keepers at once. A test, which went with those rules, built that case directly.

For the junk we first thought of refusing any ballot with more votes than its validator has duties. That still lets a key with 4,096 duties send 4,096 full ballots. Refusing every ballot with a bad vote is simpler still, but an honest host that restarts may repeat a few votes, and should not lose the rest. Ballots of one vote each stay legal, so we cut what each leaves in memory from 292 bytes to 183 (heap growth over 120,282 of them).

## What it does not cover

- A clean spot check or re-run is one keeper's word. Asking two would double the keepers' largest cost, to guard against a keeper that lies, which the rest of the design does not survive either. An honest accusation still overrules it, and an audit finds it.
- Two keepers that keep disagreeing, with no third, re-run the sample for ever. The epoch waits, and nobody is punished.
