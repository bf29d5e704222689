# A backup deleted its only copies

**Found by** a model tester, in two ways.

## Old proofs

Keepers that began to stream to an old backup deleted the proofs of 11 epochs of 59. So did `--verify` without `--keep-openings`.

**Cause.** Each writer pruned to its own number.

**Fix.** The backup records the number in `keep-openings`, with a checksum. Writers only raise it, and only `assay keeper backup --keep-openings` lowers it. A backup that has epochs and no such file is not pruned. A field in the manifest would have made keepers of version 5 refuse the backup during a rolling upgrade.

**Test.** `TestABackupKeepsItsProofsUntilItIsToldToKeepFewer`. **Cost.** An earlier release's backup grows until its operator gives the number once.

**A wrong guess.** The flag was at first taken as given if it had any value. A model tester found that the keeper's config sets it too, so `--config FILE --verify` still deleted proofs (`TestOnlyTheCommandLineLowersABackupsRetention`).

## A confirmed debit

All keepers were rolled back to just before a debit. Their next epoch replaced the piece that had it.

**Cause.** Only the epoch's entries were looked up in the piece. The debit's index had become a new leader's empty entry, so nothing differed.

**Fix.** If the piece goes on past the last entry that the epoch shares with it, the backup's log is replayed, and the rules must skip all of the rest. Refusing without the replay would let one unsound batch stop a sound backup.

**Test.** `TestAnEpochReplacesAnEntryThatItLacksOnlyIfTheRulesSkipThat`. **Cost.** One replay of an epoch in that rare case. If an earlier piece of that epoch is damaged too, the copy stops and names it.

## A faulty feeder

This is how it stood under rules 6. [Rules 7 replace it.](../listed-backups.md) Three faults of one keeper stayed. Two fixes were [built](../../experiments/faulty-feeder), and lost.

**It can spoil a backup that it feeds** (`TestKnownIssueAFeederSpoilsItsBackup`). While sound feeders run, they [write again](94d-rot-in-a-backup-stayed.md) what is missing or damaged. Once they are lost, no program can keep a process from deleting files that it may write. `init` now [refuses](83c-a-stale-copy-founded-a-network.md) what that test leaves, but not a log whose last 20 s are gone or whose end is forged. Only a store that keeps old versions helps, or a second backup that the keeper cannot write.

**It can release a payment early, if fewer than three feed the backup** (`TestKnownIssueALoneFeederReleasesAPaymentEarly`). With `witnesses.patch`, every keeper wanted two sightings. The false debit was withheld, but so was each debit beside a sound lone feeder: `TestABackupThatIsDownCountsUntilTheOperatorForgetsIt` got none in 134 s. No rule can do better, since a lone feeder that lies sends the very messages of one that writes. With two, a sound one that is down and one that is ignored look alike, so either one could stop all payments. With the shipped unit, all feed it.

**It can invent a backup while the list is open** (`TestKnownIssueAKeeperInventsABackup`). That looks just like the only feeder of a real one, so only the operator's word tells them apart, which is `assay backups close`. With `closing.patch` the list closed itself after the first backup. The invention failed, but 2 of 14 tests waited in vain for a real backup to be listed. A liar that is first would also keep the real one out while payments go on. That trades a loud stop, in which nothing is lost, for confirmed orders that no backup has.

A second reader, a model that built none of this, named one more fix for each. None was taken.

**A backup for each keeper, which only it may write.** That needs no code, and was played on five real keepers. With one of them killed, a debit exited with 3 after 14 s. With one shared backup it exited with 0 within a second. So any restart would stop all payments, and a faulty keeper could stop them at will. To wait for only some of the five backups would mend that, but then none is sure to be whole. A refounding would need most of them, as it needs most disks today, and that is the loss which a backup is for.

**The paying command reads the backup itself.** A lone faulty feeder then writes the entry, lets it be read, and deletes it. The payment and the backup end just as they do today. So this fault cannot be removed while the first stays.

**Only an order lists a backup.** Until the operator has spoken, a keeper that names a backup is a liar or a sound lone feeder, and sends the same messages either way. If the others pay meanwhile, the sound one's backup lacks confirmed orders, which was [a bug](80c-a-forgotten-backup-left-none.md). If they wait, the liar stops payments until an order comes, as it does today. If they always wait, every network has that stop. After the operator's word, which is `assay backups close`, nobody can invent one. This was not built.

**A reading of this,** by a model that wrote none of it. The first of these three does not hold. It plays only a wait for all five backups. Five prefixes of one distant store are not lost with the keepers' disks, so a refounding can read them all, as it reads survivors. Left to try: each keeper writes only its own prefix, a payment waits for three, and `init` joins them. That costs five times the storage. The second holds only while the first does. The third holds for a network that runs. Left to try for a new one: `init` names its backup, or none, and founds it with the list closed.

**Both were then tried on real keepers, and lost.**

With `own-backups.patch`, a payment waits until most keepers have each seen it in their own backup. The lone feeder's false debit was withheld. With one of five keepers killed, a debit exited with 0 in 0.3 s, where today it exits with 3 after 13 s. But:

- `init` took the killed keeper's backup, as the guide lets it take any listed one, and lacked that confirmed debit of 5,000,000. So a plain crash does what took a faulty keeper before. An `init` that demands and joins three backups would mend that. It was not built, since it would refuse the documented refounding from one.
- A sound backup that fewer than most keepers feed confirms nothing: `TestKeepersWithNoBackupWaitForTheSuccessorOfAForgottenOne` got no debit in 137 s.
- Whoever shares one backup, as the shipped unit does, gains nothing: `TestKnownIssueAFeederSpoilsItsBackup` still fails.

It could work as a second kind of backup that the record marks as such. That takes new rules, and new credentials for each keeper.

With `founded-closed.patch`, `init` closes the list, so nobody can invent a backup. But no real one is listed either. Keepers were started with `--backup` as the guide says, and three orders of three exited with 3 after 11 to 13 s. `assay backups open` ends that, and lets the liar in too. A flag that names the backup was not built. Without a default it breaks every documented `init`, and with one it protects only those who give it, as `assay backups close` does today.
