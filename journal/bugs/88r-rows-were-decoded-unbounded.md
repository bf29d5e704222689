# An archive's rows were decoded with no bound

**Found by** a model, while it bounded other messages.

**How it showed.** By reading. In a unit test, a row of 2 MiB decodes to a million accounts.

**Cause.** A keeper decodes another's file to check it.

**Fix.** A row's structs may take 64 MiB and 16 times its size. A fixed bound would have called a large, sound checkpoint damaged.

**Cost.** One more pass over each row.

**Tests.** `TestARowOfEmptyAccountsIsNotDecodedButAnyNumberOfRealOnesFits`.

## A very large row

That left a row of 73 MiB, which decodes to 1 GiB. A block's stated size, its packing, a directory and an index's facts could take as much, and a refill checks eight files at once.

**Fix.** A donor's copy is checked in a room, which each of those steps must fit before it allocates. All copies first get 1/256 of `--memory`. One that needs more waits for its donor's turn, and gets a tenth. It is not fetched again.

| weighed | why it lost |
| --- | --- |
| A lower limit in the format | It would call a large network's files damaged. |
| A second keeper's hash before any parsing | Sound copies may differ, version 5 gives none, and a lone copy must still do. |
| One turn for all donors | A faulty one could hold it while a replay waits for its hints. |

**Tests.** `TestNoRowOfADonorsPassesTheLeastMemory` fails with no room. `TestALargeRowIsCheckedIfTheMemoryOrTheNetworkIsAsLarge`.

**Cost, and what is left.** A donor's large files are checked one at a time, which was not timed. The room is at least 1 KiB for each row of the trusted checkpoint, so a keeper with too little memory for its network still refills, and can pass its limit as before. If the network was once far larger, such a keeper names `--memory` and waits.

**A second reading,** by a model that built none of this. It holds that no fixed bound suits every network, and that a keeper must take a row as large as its own network's. It also asked whether a donor can swell a replay's ledger.

## A swollen replay

It could. A replay compared its result with the trusted hash only at the end. In a unit test, a donor began its record with a checkpoint that granted its own key, and opened all 500 accounts that it tried.

**Fix.** The record's ending must have the trusted hash before any entry is run, and that hash covers the start. No entry is run whose index or stamp is past the ending's, so no forged hours renew a quota. A replay can then hold only what the rules allowed in that very epoch. Charging its growth to the room lost on paper: a keeper could then not replay an epoch that it could have run.

**Cost.** None was measured, and the same checks are made in another order. A replay's ledger is still not counted against `--memory`.

**Test.** `TestADonorCannotSwellAReplay` fails without the fix in each of its three cases.
