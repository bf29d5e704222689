# What version 7 deleted

**The goal was missed.** Version 7 was to do more with no more code than version 6. It has 18% more. Its redesigns deleted what they replaced, but were about as large themselves, and the new features came on top.

## The count

Lines of Go that are not blank, outside tests, frozen code, the lab, the benchmarks and the experiments:

    git grep -c . COMMIT -- '*.go' ':!*_test.go' ':!bench' ':!experiments' ':!internal/lab' ':!internal/legacy' \
      ':!internal/ledger/rules2' ':!internal/ledger/rules4' ':!internal/ledger/recall' | awk -F: '{n += $NF} END {print n}'

| | all | generated from the schema | written |
| --- | --- | --- | --- |
| version 6, `f0e808ab` | 122,802 | 18,696 | 104,106 |
| version 7, `79a12944e` | 145,430 | 23,511 | 121,919 |

Raft counts in the first row, and not in the second: it is now frozen in `internal/legacy`, with 5,993 lines that still ship.

## Each redesign

These are the lines of each redesign's main commit, by `git show --shortstat` over the same files but the generated ones. Blank lines count here, and later mends do not.

| redesign | what it deleted | removed | added | commit |
| --- | --- | --- | --- | --- |
| [Signed votes](signed-votes.md) | Raft, and all [checks of its leader](followers-check.md), from the live path | 6,217 | 6,196 | many; these are the packages' lines, by the count above |
| [One scheduler](one-scheduler.md) | the race of hedges, standbys, failover and redials | 2,189 | 2,061 | `de144bb23` |
| [Pushed news](pushed-news.md) | the host's [second opinions](second-opinions.md) and its own retries; then the work that it held in case an answer was false | 1,268 | 685 | `842b1ea5b`, `ac55f05f5` |
| [One way to confirm](one-confirm.md) | seconding, appeals and seconded streams | 791 | 606 | `79f997635` |
| [Deals on the record](logged-deals.md) | complaints, and the path of deals between keepers | 762 | 616 | `247c0338c` |
| [Listed backups](listed-backups.md) | the witnesses' protocol. Self-listing stays for earlier rules. | 401 | 1,103 | `cfbb7430f` |
| [One rule for files](bugs/116-one-rule-for-files.md) | readings of ditto marks, and guesses at currencies | 309 | 288 | `c4ee2459b` |
| [Closing notes](closing-notes.md) | [spare copies](spare-copies.md) at keepers and relays | 202 | 1,223 | `e3c88fb46` |
| [Service by facts](service-clock.md) | the judgement of lag, as a condition of serving | 6 | 8 | `3699f4ef8` |

The first five and the rule for files remove 1,084 lines more than they add. Backups and notes add 1,723, since each is also a new rule beside the old one.

## Where it grew

| written lines | more | mostly for |
| --- | --- | --- |
| `internal/keeper` | 3,869 | checkers, notes, bulletins, secret samples |
| `internal/operator` | 3,179 | the payout run, going live, sites, bans |
| `cmd/assay` | 2,370 | the commands for those |
| `internal/ledger` | 1,887 | rules 7 beside rules 5 and 6, and [the bank's seam](bank.md) |
| `internal/inspect` | 1,386 | a month's books, losses, weights |
| `internal/wire` | 1,319 | the scheduler, bulletins |
| all else | 3,008 | |

Only `internal/host` and `beacon` shrank, by 330 and 116.

## What we looked for, and kept

We expected that a release with so many redesigns had left dead code behind. It had not. `deadcode -test ./...` named one function of the product. A search for names that nothing uses found one more method and one field. The longest copy that a search for repeated lines found in the product's Go is a list of WebAssembly's opcodes. Deleting the unused code, and one fallback for keepers of version 5, saved about 20 lines.

| kept | lines, about | why |
| --- | --- | --- |
| `support/socket` and `support/stack` | 140 | Each has [a measured gain](waking.md) on the keepers' busiest path. |
| The client's care for servers of version 5 and before | 40 | This program must read such a network in order to upgrade it. Without `startsOver`, an export that resumed would be wrong with no error. |
| Functions of `protocol` and `client` that only tests now call | 60 | They were public in version 6. |
| The live ledger's wrapping of the frozen one | 150 | To start a smaller keeper for the upgrade would change a path that only stored networks take, late in a release. |

**A wrong guess.** A review of version 6 put the savings of six redesigns at 3,150 lines. It took the layers for the bulk. But nearly every rule in them answers a fault that a test holds, and each came back in the new design, now in one place.
