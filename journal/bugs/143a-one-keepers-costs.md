# 143. One faulty keeper filled the others' memory, disks and logs

**Found by** testers, which are models, on real processes at 89479f2f. [Hosts' costs](143b-costs-by-key.md) are the other half.

**How it showed.** A leader's offers for far places took the others past `--memory`. Its closing blocks, with rejoins of 8 MiB, filled their disks at 15 MiB a second. Any keeper's batches of 15 bytes took 8 KiB each. And sound keepers dropped each other's batches once hosts had made them log useless ballots.

**Cause.** Rations counted the payload, and not what is spent. An offer's closing outlived the offer, and pinned its message. A closing block was free, and a rejoin's size was checked only in a `Submit`. No keeper knew its own ration.

**Fix.** [The price of a block](../price-of-a-block.md) has the design.

- A closing goes with its offer. Fetched items count with their overhead.
- One check of an item's size serves offers and proposals, and every block is charged.
- An entry costs 256 bytes beside its data, and each keeper has a ration of blocks.
- A keeper charges itself by the same function. At half of its ration it answers `OVERLOADED`, which counts as overload and not as an outage. A batch that is given up is refunded.
- A lane logs 20 changes at once, and then one a minute.

**Tests.** `TestALiarCostsASoundKeeperNoMoreThanIsStated` counts what a sound keeper holds, stores and logs under four floods. It replaces the three tests of known issues, with `TestAClosingBlockIsChargedToItsLeader` and `TestTinyBatchesWaitForABlockAndDelayNoOther`. For sound keepers: `TestALeaderThatHoldsNothingBackKeepsItsOffice`, `TestAKeeperRefusesWhatTheOthersWouldDrop`, `TestAKeeperThatIsOverItsRationRefusesPosts` and `TestABatchThatIsGivenUpCostsNoRation`. Also `TestAKeeperThatHangsUpWithoutEndFloodsNoLog`.

**Cost.** A keeper that has made 2,048 useless blocks in an epoch waits up to 0.5 s for each further one.
