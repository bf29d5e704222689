# 137: commands took one keeper's status for the network's

**Found by** a tester of 9bf5e20e, which is a model. A mock with keeper 1's keys changed only its answer to `GetStatus`. Each row showed in 2 runs of 2 on six keepers, and not in the control.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `assay keeper backup` exited with 0 for a copy with 1 settled epoch of 4. | The keeper that said it had applied most set the goal. | The goal is the latest epoch and order that any keeper knows. | `TestOneKeeperHidesNoEpochOrOrderFromABackup` |
| `assay vouch` took a disk that ended 20 s before two sound ones. | It compared only with the furthest disk, and the liar's had an ancient stamp. | It compares with each further disk. | `TestOneKeeperHidesNoOldDisk` |
| `assay status` told the operator to empty sound keeper 3's data folder. | The liar called itself keeper 3. | A survey takes no status in another keeper's name. | `TestASurveyTakesNoStatusInAnotherKeepersName` |
| For two histories it exited with 2, where its help says 1. | The error had no code. | It has. | `TestTwoHistoriesHaveTheExitCodeOfAFailedCheck` |

All four tests were seen to fail without their fixes, which cost nothing.

## What is left

- `assay status` shows the open epoch, the backups and what the roster bears by the keeper that says it has applied most. A liar made it show epoch 777, and a backup in a network that had none. A fix must compare these field by field, and still say something when only one keeper answers.
- As before, a liar that overstates can make `keeper backup` exit with 3, and `vouch` ask for `--force`.
- By reading, `keeper backup` still takes the list of backups and the last commit from that one keeper.
