# The slow debit, and every command against version 6

**The problem.** A debit of 100,000 hosts took [30 s](commands-of-version-7.md), against 1.7 s in version 5. The machine's load was the suspect, and that was wrong: it took 31 s again, with a minute of CPU.

## The cause

In version 5, `--deposit` skipped the guard against slips. The guard has since learnt to refuse a debit that meets an open withdrawal, which needs the account of every row. It read each with a call of its own, eight at a time. Version 6 does so too.

| option | calls for 100,000 rows | verdict |
| --- | --- | --- |
| list all accounts | 100, one after another | A debit of one row would read the whole market. |
| **25 accounts a call, as names are looked up** | 4,000 | The same keepers' word counts as before. |

Such a call fails if one key has no account, and those 25 are then read singly. The payout delay's guard and the search for machines in a credit now read accounts in the same way. No guard's rule has changed.

| 100,000 rows, one keeper, one run | time | the command's CPU | the keeper's CPU |
| --- | --- | --- | --- |
| debit, before | 31.0 s | 31.3 s | 29.7 s |
| debit, after | 3.6 s | 4.1 s | 4.5 s |
| credit | 3.8 s | 2.7 s | 5.2 s |

## The other rows

`bench/timing` now shows each row's CPU time, of keepers and command together, since wall times on a shared machine say little. With 10,000 hosts and one run each, no row that shows one takes twice the CPU of f0e808ab.

| CPU, 10,000 hosts | f0e808ab | now |
| --- | --- | --- |
| `debit --csv`, every host | 6.9 s | 0.64 s |
| `debit --csv`, 4,000 rows with no flag | 6.6 s | 2.7 s |
| all claims | 0.92 s | 1.5 s |
| all votes | 3.6 s | 3.2 s |
| `export` | 1.9 s | 1.6 s |
| `audit` | 2.8 s | 2.2 s |
| `keeper backup` | 0.71 s | 0.71 s |

**Explaining the heaviest host's settled epoch** was slow in both versions. Each of its 5,348 claimants cost two look-ups, and each of those unpacked a block. A call for many claimants now unpacks each block once. The keeper's CPU fell from 1.36 and 1.53 s to 0.32 and 0.22, with the same text.

## What stands in the way

A debit with neither `--deposit` nor `--earnings` still reads the statement of each host that has earnings, to see whether it may undo a credit. That is 0.7 ms of CPU a row. The API has no call for many statements.
