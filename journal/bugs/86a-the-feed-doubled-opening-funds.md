# After an upgrade in epoch 1, the feed doubled all funds

**Found by** a model tester, at 42241152.

**How it showed.** Keepers signed lines that added up to twice the books, and served others once the epoch had settled.

**Cause.** The restart of an upgraded epoch took any epoch 1 for a genesis, and booked opening lines again. It then replaced the accounts' lines, but only appended to the list that the open feed reads.

**Fix.** Only a checkpoint that follows no entry books opening funds. A keeper also remembers a hash of what it served of an open epoch, and refuses a settled feed that does not begin with it. That memory ends with the process.

**Tests.** `TestAnOldLogCanBeUpgradedAtAnyEntryThoughAKeeperLies` compares the feed's lines with the statements. `TestASettledEpochThatDiffersFromWhatWasServedIsRefused`. For each earlier format, `TestAnUpgradeInEpoch1ChangesNoItemOfTheFeed` and `TestAnOpenEpochFinishesAfterAnUpgrade` compare the live feed with the settled one, and with the books.
