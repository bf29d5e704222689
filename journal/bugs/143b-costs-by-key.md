# 143: hosts' costs were charged to connections, or to nobody

**Found by** a tester of version 7, which is a model, with `one_host_takes_all_known_hosts_room.py` and `spare_ballots_stall_the_epoch.py`. The cores, the relays, the copies and the notes were its leads.

## Room and cores

**How it showed.** One light host showed its key on 420 connections in turn, and held all the room for known hosts. A flood then cost every host its pay.

**Cause.** The limit of 1 MiB a key was checked for each connection, and a key moved for free. Its debt of work stayed behind too. A relay likewise had 128 MiB on each of any number of connections.

**Fix.** Room is drawn from the key's own share, which gets it back only when the call ends. A new connection inherits the key's debt. The share is forgotten once it has no connection, holds nothing and owes nothing. A relay has one share, as large as its three connections had.

**Tests.** `TestAKeyHasOneRoomOnAnyNumberOfConnections`, `TestARelayHasOneRoomOnAnyNumberOfConnections` and `TestAKeyKeepsItsDebtOnANewConnection` fail without it. `TestNoNumberOfStrangersTakesAKnownKeysRoom` had asked for the bug: a second full room while the first was held.

**Cost.** What a dead connection holds counts against its key until it is found dead. The host's calls use the strangers' room meanwhile, if they need more.

## Ballots

**How it showed.** 300 keys of weight 1 each sent 16 full ballots to each keeper at once. All were logged, which used up the keepers' rations and held the epoch open.

**Cause.** A preview sees only applied entries. A ballot that then changes nothing is not held against its validator, and the rules cannot change that.

| option | verdict |
| --- | --- |
| One ballot a key at a time | A host with a tenth of the weight has 300 full ballots among 100,000 claims, and each takes a commit. |
| Preview against the key's ballots that are under way | It does not see other keepers'. A key could send a real vote to one, and padded copies to five, for each slot. And each light key would still log one full ballot at each keeper. |
| **An allowance that follows the key's slots** | Chosen. |

**Fix.** In each round a keeper logs for a key twice as many votes as it has slots, and 64 more, on the preview's word alone. Past that it takes one ballot at a time, and only if every vote is of use. So it logs at most three votes for each slot, and 64, and no honest vote is shut out. A ballot that the keeper gives up, or has no ration for, does not count. Copies of a ballot or opening that come together share one place in the log, since a relay can send those without the key.

**Tests.** `TestUselessBallotsThatComeTogetherAreNotLogged` takes the place of the known issue's test, which previewed on the ledger and so could not see a keeper's admission. Without the fix, `TestWhatAKeeperLogsForAKeyFollowsItsSlots` logs 42,672 votes for 128 slots, and `TestAKeyPastItsAllowanceHasOneBallotUnderWay` and `TestCopiesThatComeTogetherAreLoggedOnceAndAllAnswered` fail. `TestAnHonestValidatorHasManyBallotsUnderWayHoweverOftenTheyAreGivenUp` is the other way. The tester's case now settles 26 s after the seal, with 2 MB in a data folder.

**Cost.** About 100 bytes of a keeper's memory for each validator that it hears from. A ballot with far more votes than its key has slots gets `LIMIT`, where it got a receipt. A keeper forgets its counts when it restarts.

## Notes

**Cause.** A keeper passed every note that it was sent to all other keepers: also those of keys with no claim, and copies.

**Fix.** It passes on only notes that could raise a claim, and each once. A host's first two go unchecked, and up to 16 more if they are valid. It does not go by the notes that it holds, since a faulty keeper could then stop a note by sending it first. `TestOnlyNotesThatCouldCountArePassedOnAndEachOnce` shows it.

**Left open.** A relay has no record, so it still passes on any signed note, within its strangers' share of the cores.
