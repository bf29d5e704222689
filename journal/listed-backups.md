# Only an order lists a backup

## The problem

Keepers listed backups on their own word, and the record kept the furthest word on each. Three rounds of patches followed: a placeholder
with ID 0, an open or closed list, and a side protocol in which a keeper asked two others what they had seen. Three known issues stayed:
one keeper could invent a backup, release a payment early, or spoil a backup that it fed. [The last try](bugs/82a-a-backup-deleted-its-only-copies.md#a-faulty-feeder)
argued that no rule can tell a lone feeder from a liar. That is true, and is the reason to ask the operator.

Reading the feeder showed a fourth fault, which no test had. A keeper compared only the *last* entry of the backup's log with its own. So a faulty
feeder could write a piece that left a debit out and ended rightly, and every sound keeper then said that the backup had the debit.
An epoch's files were not compared at all.

## The design

- An order lists a backup, by the random ID that its feeders have agreed on in its store.
- The record keeps each keeper's last word. A backup reaches as far as the second highest says, so one sound keeper has seen it there.
- A keeper gives its word only after it has compared every entry, by SHA-256, and the last epoch's ending with its own.
- While nothing is listed, a keeper with `--backup` waits for that one.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Who makes the ID? | The feeders, in the store | The order: keepers whose mounts are missing would each start a local folder under the one ID, and confirm each other. |
| Does `init` list one by default? | Only with `--deal --backup` | Always: every trial would stop at its first credit, and the operator's machine seldom has the mount. |
| Could two keepers' words list it? | No | It needs no command, but a second backup, a moved one and a mistyped path would again change what payments wait for with nobody's signature. |
| Before the order? | Feeders wait for their own | Confirming at once: the shipped unit would lose its gate for whoever skips a step. Confirming nothing: the same people would find payments stopped, with a sound backup. |
| How many words? | Two, for any roster | A majority: one keeper is faulty at most, and lost mounts would stop payments. |
| Is the reach stored? | It is derived from the words | A stored one never falls, but is more state, and would carry a liar's word over from rules 6. |
| A lone feeder? | The order names that keeper | A flag on the backup: any keeper could then speak alone for it. |
| Forgetting the last? | The same order lists a successor, or it takes `--force` | The placeholder: it made the rules guess what the operator meant. |
| A piece that differs? | The keeper stops and names it | Writing over it: keepers that were rolled back would erase the only copy of a debit. |

Only this design was built. The others were weighed by reading.

The gate no longer depends on how many keepers a client asks. Under rules 6 a debit among six was safe only if four fed the backup. Now two feeders
are safe among any number, and more only help payments to go on. That makes two backups practical among six keepers, each with one feeder in each site.
No keeper can then write both, which is the only cure for a feeder that deletes files.

## The upgrade

The first epoch of rules 7 lists all that rules 6 had listed, the placeholder included, with no words. So payments can only wait longer. A backup
with one feeder would stop them, so `assay upgrade activate` names it and wants `--force`. Keepers tell in their status which backup they feed,
since rules 6 keep only one word.

Rules 5 and 6 stay in the ledger, for replay. Their side protocol is gone: under them a keeper that has lost its mount confirms nothing, where it
used to ask two others. That costs time during an upgrade, and no order.

## How far a copy reaches

[Files and time cannot tell](bugs/83c-a-stale-copy-founded-a-network.md#the-last-20-s) a copy of the last seconds from the backup. An earlier try demanded
the last order's ID, and lost because the flag had no default. `init` now takes evidence when there is some: the payouts' receipts, which are
what a lost debit would pay twice, and any IDs that the operator names. It prints the entry, the time and the last orders, and says if it checked nothing.
`--ended` stays, since it alone refuses last night's copy when no flag is given. The manual took that time from alerts, which fire minutes late, so
the true backup was refused. It now takes it from the last sample of the metrics, which errs early.

**A wrong guess.** A receipt is matched by its ID, and under rules 7 several roles can use one. The first check judged from a role's name whether it could debit.
A model tester credited 1 under a payout's ID with a deposit key of the role `shop`, and a copy that lacked the payout passed. Today's grants would not tell either, once
that key is revoked. The record now notes with each order that its key could not debit. Another role's *debit* under the same ID still passes: a receipt lacks the short rows, so the content's hash cannot be worked out from it.

## A linked `archive/`

`os.Root` follows no link out of a folder, so moving `archive/` to a larger volume stopped all payments. A feeder now also holds the link's target open.
A link whose target is missing is named, and nothing is made in its place.

## What stays

- A feeder can delete files that it may write. Sound feeders write them again while they run. If they are lost first, a deleted log shows as damage only
  if none of it is left. Otherwise it takes receipts, a survivor or a second backup.
- A feeder can stop payments by writing a false piece, until its access is taken away.
- Keepers compare only what a new network takes over. False verdicts in an epoch's files show in `assay keeper backup --verify`.
- Entries in a backup carry no proof that they were committed. With such proofs, a keeper could write over a false piece, and `init` could refuse one.

## The finer rules, as of version 7

**No money leaves before the backup has its entry.** Every order whose effect a new network takes over succeeds only once two keepers have found it in each listed backup. Each first compares the backup's log and last checkpoint with its own. Until then the command exits with 3, and writes no receipt. While none is listed, only keepers with `--backup` wait, for their own. Epochs never wait.

A network of one keeper takes that keeper's word. So does a backup that you list with `--lone-feeder KEEPER`, which then has every confirmed order only if that keeper is sound.

A backup is only as safe as its mount's `fsync`, and no network file system has been tested. While its volume is away, keepers start no other in that folder. It may be moved, and its `archive/` may be a link to another volume. Before you feed a *copy* beside the original, delete the copy's `entries/id`.

`assay keeper backup --config FILE FOLDER` copies once. With `--verify` it also reads back every byte, and compares each epoch with that keeper's. Run that now and then, on two keepers. A backup remembers how many epochs keep their proofs. Only `--keep-openings` on this command's own line lowers that number.

If it names a bad file of the backup's, delete just that file and run it again. Never prune its `archive/`: an epoch is read with the help of earlier ones. If a file only differs from the keeper's, either may be false: first verify on another keeper. If it waits for proofs that are lost, lower `--keep-openings`.
