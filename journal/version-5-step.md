# The step to version 5

**The problem.** The live ledger tested its version in 31 places, took over epochs of rules 2 in mid-vote, and was mended from outside by
`assay recall`, which raced with debits, fees and settlements. Version 5 changes batches, the clock and cover, so each of those would have needed a branch too.

## The design

`ledger/rules4` is the released ledger without its concurrency, previews and lists. The live ledger lost 570 lines and gained 207, and starts only from a checkpoint.
The first batch of version 5 stops the old epoch. Each keeper runs the claims that are left, works out the recall from its archive, and logs a closing.
Equal closings of a majority end the old rules. [The protocol](../docs/protocol-stored.md#upgrading-to-rules-5) has the steps.

| option | why not, or why |
| --- | --- |
| Upgrade only while held | Keepers that have crashed in mid-epoch must open too. |
| Hand the open epoch's votes and timers to rules 5 | Every later change of the live ledger would have to keep that working. |
| One word that lists the sound claims | Every keeper runs every claim, and one sample that times out on one of them makes the lists differ. With rulings, two run each. |
| Settle an epoch with no seed as an empty one | Specified first. It needed a challenge and a seed for nothing, and a held epoch lost its number, which an older case relies on. |
| **Begin such an epoch again, from its books** | Hosts are paid for it. Beside the checkpoint, only lines, goodbyes and its own settings cross over. That includes an epoch whose snapshot is frozen: its claims are refunded, and get no fact. |
| Burn nothing in a closed-out epoch | An announced upgrade would make cheating free. Two signed rulings burn, and no unsigned one from before counts as either. |
| Let weights fall as usual | Whoever opened first would gain a fifth on the rest. |

With three keepers, a faulty one that closes early beside one honest keeper can have honest claims given up. They lose that epoch's pay, and no fee, bond or weight.

## The recall

[An earlier entry](bugs/17b-earnings-from-before-the-upgrade.md) rejected this, as the record would wait for a scan of the archive, and for ever if a file is lost.
Both still hold, but only for networks that began before version 4. The scan has not been timed on a large archive. A keeper fetches what it lacks.
If no copy is left, `--recall-after` begins later. To skip a file unasked would be a guess, as a backup may have it.

Because the books stand still, the passes, the two cutoffs and the guess about an owner's latest fees are gone. That guess took a credit that equalled later fees for no change.
The sums are made even if `assay recall` has run, so what it missed comes back. Four more miscounts are mended:

| miscount | mend |
| --- | --- |
| The earnings of a genesis were not counted. | The sums start from them. |
| A refounding by release 3 or earlier recalled nothing. | Only the old backup has those statements, so `--founded-from` reads it. What was made good by hand with plain credits stays deposit. |
| Under rules 4, a debit of the deposit counted against earnings, and a credit of earnings not at all. | The orders are read from the log, in epochs that have such lines. |
| One machine's burn was taken from the same epoch's rewards of machines that are swept after it. | Lines count in the order of the sweep. |

The last was found by playing 400 histories twice on the release, under rules 3 and under rules 4. In 298 something was forgotten.
At first 61 differed. In 52 our oracle was wrong: rules 3 had shown an owner more than rules 4 would, and nothing lowers that. The other 9 were 2,010 to 4,620 short. Now none differs.
That fix also gave lines of equal stamps a fixed order. They had come in the order of a map, on which keepers could have disagreed for good.

**A test that showed too little.** We first compared the new sums with the old recall on 1,333 logs of its model. All agreed, but in the ones that we tried to keep nothing had been forgotten.

## How the frozen copy is held

Every network that the release's ledger and operator tests make was recorded with its results: 1,342 logs, 50 MB. All replayed alike on the first run.
A set that reaches the same statements is kept, in 1.3 MB. It also guards the hashes and vote windows that the frozen rules still share with the live ones.
Each log is upgraded at random entries too, beside a keeper that contradicts every ruling. Both tests together take about 4 s on four cores.
