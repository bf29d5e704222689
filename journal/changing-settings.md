# Changing settings safely

> **Later:** The forecast took weight for speed, which locked every host out once. It now [reads scores](#scores-in-place-of-weights).

Three things went wrong on a running network. Two `assay params` at once both exited 0, and one change was lost. `--fee 150000` left one host able to pay, and the others lost their weight. `--validation 168h` could not be taken back for a week.

## Two changes at once

An order carries all settings, so it is a read, an edit and a write.

| Option | Why, or why not |
| --- | --- |
| Orders that carry only the changed fields | Both always hold. But two changes that are each harmless can lock hosts out together, and neither command would have seen the result. |
| The order names the hash that it replaces, and the loser is refused | Safe, but the operator has to repeat it. |
| The same, and the command edits, reviews and orders again (chosen) | Both hold, and each was reviewed against the settings that it really replaced. |

Only the last was built. The other orders need nothing: a roster names its generation, a transfer is a difference, and a hold is a whole value.

## Who is locked out

The review needs each weighted host's funds as they are now.

| Source | Why, or why not |
| --- | --- |
| The last settled epoch's payouts | Needs no new call. But it misses the credits that an operator gives just before raising a bond, and epoch 1 has none. |
| A keeper works out the review | One round trip, but it holds the ledger for every host at once, and puts a guess about hosts into the server. |
| Pages of accounts, reviewed by the command (chosen) | Each page holds the ledger for 1,000 accounts. A dry run over 100,000 hosts took 0.24 to 0.30 s in three runs, on loopback with one keeper. |

Two things about the forecast are easy to get wrong.

- **Scale weights from the settings that measured them,** which the checkpoint's `table_origin` gives, and not from the open epoch's. If the open epoch has a cost 10,000 times too high, the correction would seem to multiply every score by 10,000, which nobody could fund. The guard would refuse the very order that mends the mistake.
- **Count only hosts that could claim before.** Otherwise a market with a few unfunded hosts needs `--force` for everything, and the flag soon means nothing.

The limit is a tenth of the weight, because that is where the rules stop trusting an epoch's scores.

The forecast takes weight for speed. It is too gloomy for a host that caps its own score, and knows nothing of another puzzle.

## Typos that lock nobody out

Fixed ranges cannot work, since trials use windows of 100 ms and production 10 minutes. A plain factor of ten against the present value refuses both 4 s to 1 minute, which is ordinary in a trial, and the way back from a forced 168 hours. So a value is doubted only if it is over ten times from the next, open and measuring settings alike; growth only past an hour; and shrinking only from an hour or less. `TestUndoingAMistakeIsNeverRefused` holds every listed mistake to that.

A lower fee or bond is never doubted. It costs the operator something, but the next order ends it. A higher reward is, since what has been paid stays paid.

## Scores in place of weights

`params --min-score 65536` once exited 0 and left an epoch with no claim. Hosts scored 50,000, but their weights were blends with older scores. Under rules 3 every weight is such a blend, and genesis weights are in any unit.

| Source of a host's speed | Why, or why not |
| --- | --- |
| Its weight | Wrong both ways: too high for a host that has slowed, and a fifth of the truth for a newcomer. |
| The minimum score, until it has scored | Safe, but every rise of the cost before the first settlement would need `--force`. |
| A last score kept in each account | One read, but a change to the stored format for one command's sake. |
| Its newest accepted claim, with that epoch's settings (chosen) | No new state. The weight stands in only for a host with no claim in the open epoch or the four before, and the command says how many those are. |

Only the last was built. A dry run over 100,000 hosts went from 0.4 s to 1.8 s, as it now lists an epoch's hosts. It lists up to five if some host with weight has been absent.

`--reward-per-unit 0` passed because the guard allowed a loss as large as the default fee, as hosts did. Both allowances are gone. One host that would newly pay more than it earns is enough to need `--force`, whatever its weight: a lockout costs a host its income, but this takes its money.

## The finer rules, as of version 7

A change first lists the hosts that it would *lock out*: those whose estimated score would be under the minimum, who could not fund half of it, whose fee would exceed the reward, or who would find no place. Under another puzzle each is assumed to reach the minimum. `--dry-run` stops there, and needs no key.

Without `--force`, a change is refused if it:

- locks out over 10% of the weight;
- makes any host pay more than it earns, or sets the reward to 0;
- makes a phase or the period over ten times as long, and longer than an hour;
- cuts a phase of an hour or less to under a tenth;
- raises the reward for the same work more than tenfold, also through the pool, or from 0. A new puzzle is timed on your machine, with no runner.

`assay init` needs `--force` for a reward of 0, or a fee above what the minimum score earns.

To undo a mistake, order the old value, and add `--at-once` if the open epoch has the wrong one. An unsealed epoch then starts again. A sealed one keeps its settings but takes the shorter phases, and if that cuts the time to vote, hosts are paid for all their duties. An epoch that waits out a longer period begins.
