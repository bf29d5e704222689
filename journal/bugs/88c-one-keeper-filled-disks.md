# One keeper filled the others' disks

**Found by** a model that read this journal, at 42241152.

**How it showed.** The log took every megabyte of one keeper's malformed rulings, and the store of proofs took any bytes with a right hash, even as the answer to no fetch. So a disk filled as fast as its link ran.

**Cause.** Single messages were bounded, but not their sum.

**Fix.** Each keeper has a ration of the log: 64 MiB, refilled by 8 KiB a second and by twice the bytes of all posts and rulings that change the record. The leader charges whoever sends it a proposal, and a follower whoever sends it a plea. Followers charge their leader before they write, against the sum of all rations, and refuse and depose one that has none left. What they only catch up on is free.

Proofs have a quota for each sender, which follows the open epoch's claims. An answer to a fetch stores only what was asked for.

| option | why not |
| --- | --- |
| Charge the keeper that signed a batch. | A liar could repeat a sound keeper's batches, and use up that one's ration. |
| Charge waste once it is applied. | A leader need never commit it. |
| A fixed rate. | 100,000 hosts send 1.1 GB after a seal, and an operator may load 160 MiB of orders into an idle network. |
| Skip wasteful entries by the rules. | They are on the disk by then. |

**Cost.** One `proto.Size` for each useful command. It was not timed. A sound keeper that uses up its ration has its proposals dropped until posts of others refill it. No run of 100,000 hosts has shown how near one comes.

**What stays.** A liar can still add its ration to the record: 0.7 GB a day and twice the useful log. By pleas it gets 2.5 times that among five keepers. As leader it gets five times that from each follower that is first to hold an entry. No ration can be zero, since sound keepers repeat posts too.

A second keeper's word names an index and no size. So a liar can give a keeper that is behind large junk in the place of the entries that it missed. That was not played.

**A forged backlog.** At first, entries of an earlier term were free if their leader was needed for a majority, since all who could speak for them might be down. A liar could pass junk off as those. Now they speak beforehand: each keeper renews [its attestation](90b-a-missed-removal.md) after each MiB that it applies, at most once a tick, and the leader stores and shows it. Only what that covers is free. It costs a signature, a message to each keeper and a small file's write at each. Keepers of 42241152 give none: if only they could speak for a backlog of over 64 MiB a keeper, the record waits for one to return. `TestOneFaultyLeaderThatIsNeededForgesNoBacklog` was the known issue, and `TestABacklogUsesUpNoRation` fails without the renewals.

**Tests.** `TestOneFaultyFollowerFillsNoDisk`, `TestOneFaultyLeaderFillsNoDiskAndIsDeposed`, `TestOneFaultyKeepersRulingsStopAtItsRation` and `TestOneFaultyKeepersProofsFillNoDisk` each failed with the rations taken out. For sound keepers: `TestUsefulEntriesUseUpNoRation`, `TestABacklogUsesUpNoRation`, `TestOnlyPostsAndRulingsThatChangeTheRecordAreUseful`, `TestOneKeeperMayStoreEveryClaimsProofTwiceInEachEpoch`.
