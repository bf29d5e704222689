# One keeper falsified what `assay status` said of the network

**Found by** a tester, which is a model, and kept as a known issue.

**How it showed.** One keeper of four was built to claim 1,000 more entries than it had, epoch 777 and a backup 42. `assay status` showed both as the network's, hid the true backup, and advised `assay backups forget 42`. Scripts read the same epoch from `--json`.

**Cause.** Four places each took the status of the keeper that said it had applied most: the survey's epoch, the notes on backups, the line on which faults the roster bears, and the explorer's count of voters. `assay keeper backup` took its list of backups from there too.

**Fix.** All call `client.Agreed`. It goes through the keepers from the furthest, and takes the first epoch, list of backups and list of voters that a second one repeats. `agree` compares them, so counts that move with every entry may differ. It costs no call.

- The first to be *repeated* wins, not the first that has a match anywhere. Otherwise a liar could echo a keeper that is cut off, and hide the present.
- An empty disk is no witness, or two of them would outvote the only keeper that has the record. Nor is a leaver, since one keeper can invent that and answer for it.
- If no two agree, the furthest keeper's word is shown, and the command says so. That is the usual case in a disaster, when the command is needed most.

`GetSettings` already has two keepers' word, but lost: it needs a quorum, and adds a round trip to each poll of `--wait`.

**Tests.** `TestOneKeeperFalsifiesNothingThatStatusSaysOfTheNetwork` has eight lies beside a laggard and an empty disk. `TestStatusSaysWhenItHasOnlyOneKeepersWord` has sound keepers that are behind, down or empty. With real processes, the same liar now changes only its own row.

One expectation of `bearing_test.go` changed. While only one keeper says that the roster has grown to six, the status now describes the five, and so promises less.

**What is left.** A liar can lower a moving count to that of a sound keeper in the same phase, or freely if only one other shares that phase. The exit code is 0 if any keeper calls itself ready, as the help says. `--wait` needs all.
