# The testers of version 7

Testers are models that wrote none of the code. Each had the newest code, the brief and the known bugs, and showed its finds on real processes, with a control.

## A host's steps, files of rows and figures, at f67aba86

| find | outcome |
| --- | --- |
| A line inside a bank's quoted memo confirmed a false credit to the auditor. | [fixed](bug-116-one-rule-for-files.md) |
| `alpha,EUR 2,500` credited 500. | fixed, at the cost of more files that need a total |
| `host pause` returned before the votes, which cost 16 to 20% of the pay. | [fixed](bug-118-a-hosts-folder.md) |
| A host of version 6 did not see the new marker of leaving, when still running and after a rollback. | both fixed |
| A bare `host join` cleared another network's marker. | fixed |

Five of the six were regressions of that day's fixes. Three runs with kills, pauses, a change of keepers and an old disk kept all 408 acknowledged credits and 17 seen epochs.

## Payouts, addresses, backups and IDs, from e93ebe7f on

| find | outcome |
| --- | --- |
| A leaked payments key got a host's deposit sent to its own address, through `--reconcile`. | [fixed](payouts-run.md) |
| With an old folder and a key of another role, a host was debited twice and paid once. | fixed, at the second try |
| `--reconcile` sent a debit that no backup had, and repeated a debit without its return. | both fixed |
| A rolled-back record was paid again. | fixed |
| A return was missed between two runs, in a newest-first report, and under two dated names. | all three fixed |
| After a refounding, a return to a closed account failed every run. | fixed |
| `rekey` dropped the offline spare key, and a payout by hand had no address. | both [fixed](private-addresses.md) |
| A payout that was taken over passed the bank's limit of lines. | fixed |
| The old script, left running, gave the bank tags for addresses. | not fixed: a step of the upgrade |
| A deposit that the operator repeated by name was credited twice. | [fixed](roles.md) |
| A credit under a custom role passed for a receipt's debit in a refounding. | [fixed](listed-backups.md) |

The tester saw eleven of these pass afterwards. Five runs with kills, pauses, an absent backup and a refounding lost nothing and leaked no address. They cut no link, and had no lying keeper.

## Notes, bulletins, sites and changes of keepers, at f94b6327

Both finds need a change of keepers that waits for its newcomer, while one keeper of three is down. Relays and bulletins followed the ordered roster, and the ledger the one in force.

| find | outcome |
| --- | --- |
| No closing note counted through relays, which cost 18 to 24% of a phase of 16 s. | [fixed](closing-notes.md) |
| Posts waited for a second signature that never came, so hosts closed 850 ms early. | [fixed](bulletins.md) |
| Version 6's `relays add` drops the stated sites. | not fixed: a step of the upgrade |
| By reading: `spareVotes` does not count idle slots, so keepers may call second committees in vain. | not tried |

Kills and pauses at the seal, lost sites, the roll from version 6, 30 random changes of keepers, and 15 keepers with 6 down all held. It cut no link, had no lying keeper, and never saw a second committee.

## Tests that changed

Those testers also read the changes to existing tests. They found these looser, and they still are:

- The case `ordinary_sheet_is_refused_as_a_split_number` fails, by design: `b,fra1,850` needs a total. `TestAPlaceOrModelThatLooksLikeAPriceNeedsATotal` is stricter on misreads, and looser on refusals.
- Seven of 13 notes in `TestQuotedCellsOfSeveralLinesAreRead` need a total, and a fleet's mistitled column of `USD 5000` is named as ignored, not refused.
- No test runs `assay payouts run` for four cases of the old script: two lost mounts, a withdrawal paid by hand, and two with a faulty keeper.
- The test of the operator's rows counts rows, and measures no memory.
- Without `-soak`, the test of the soak's planted bugs checks only that they fit the code. It passes where it used to be skipped.
