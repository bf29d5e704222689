# One keeper could misstate what was changing

**Found by** the model that wrote [the earlier fix](96e-an-answer-that-never-was.md), which left it as a known issue.

**How it showed.** Two accounts always held 1,000 together. Two sound keepers were one transfer apart, a faulty one gave balances between theirs, and the client took a sum of 1,080. By reading, `assay earnings` could also fail while hosts with `--restake` raised their claims.

**Cause.** Each keeper read at its own moment, so sound answers differed, and the client guessed which differences were fair.

**Fix.** A look-up has the field `as_of`. Two keepers each read the latest entry, and say which that was. If their answers differ, the earlier one is asked again as of the other's entry, and must give the same. No keeper is taken back, so a true but stale answer fails too. The guessing is deleted.

A keeper keeps the ledger's views after the open epoch's last 2,048 entries. Accounts and votes are changed in place, so the ledger notes the old values of the last 65,536 changes to accounts and 262,144 votes. A list's later pages need only the former. Once those are gone, it leaves out only later orders, as before.

| option | why not |
| --- | --- |
| Ask the second keeper at once as of the first's entry. | The first could name an old one. |
| Name an entry to come, and read as it is applied. | Readers would hold up the log, and a list has many pages. |
| Keep each version for the whole epoch. | It takes about 350 bytes for every claim and raise. |

**Cost.** One more round trip while an answer changes. By reckoning, a keeper holds up to 35 MB more. In one run of `BenchmarkEpoch` on four cores of a busy machine, applying the votes of 100,000 hosts took 1.1 to 1.4 s, in place of 0.8 to 1.2 s.

On real processes, with steady credits, ten kinds of look-up had no failure or warning: with keepers 40 to 440 ms away, with two paused, and with two down. With four keepers of version 5, and then a relay of it too, none failed, and 5 of about 4,600 warned.

**What stays.** Keepers of version 5 know no `as_of`. While fewer than two that answer do, an answer that changes between all reads fails. Beside such a keeper, and in `Watch`, a faulty one can give an earlier date or a lower count. Under rules 6, pretending to be of version 5 gains it nothing. Lists for payouts, and `Identify`, still compare only payees and amounts.

**A reading of this,** by a model that wrote none of it. At first such an answer was shown on one keeper's word, with a warning. That word could be the liar's, with any figure: 60 and 63 of 200 look-ups on mocks showed a false balance, and none did at d1f0995a. The reader deleted that fallback. `TestBesideKeepersOfVersion5ABusyLookUpShowsNoLie` fails with it. Beside five real keepers of version 5 and 19 credits a second, none of 851 runs of `status`, `statement` and `orders` then failed.

Left to try: `Watch` could take `as_of` too (`TestKnownIssueOneKeeperLowersTheCountsOfAWaryWatch`), and payouts' lists could now be compared whole.

**Tests.** `TestOneFaultyKeeperInventsNoStateBetweenTwoTrueOnes`, `TestKeepersAnswerAlikeAsOfOneEntry` and `TestAnExactViewShowsNoLaterEntry` fail without the fix. `TestOneFaultyKeeperMisstatesNothingThatIsChanging` has lies about the entry, and `TestALookUpThatChangesAtEveryReadNeedsTwoKeepersOfVersion6` old keepers.

**Later names and orders.** A model tester found that an answer as of an entry showed names and orders' IDs that came after it, since their two indexes were not undone. An exact view now checks what those give against its own accounts and orders, and the search for a name that is gone skips the open epoch. Tests: `TestAnExactViewFindsNoLaterNameOrOrder`, `TestKeepersAnswerAlikeAsOfOneEntry`.

**A wary `Watch` stays open** (`TestKnownIssueOneKeeperLowersTheCountsOfAWaryWatch`). No fix was tried. Its `now` belongs to no entry, and through relays one signed epoch serves all questions of a batch, so `as_of` does not fit it as it is.

**Then it was tried another way:** to take no answer to `Watch` whose numbers are below all that another keeper has given during the call. That ended the known issue. But `now` is such a number, so sound keepers must be asked until their readings overlap. On mocks, with two sound keepers up:

| their readings differ by | before | with it |
| --- | --- | --- |
| 20 ms | 2 ms | 0.2 s |
| 0.5 s | 2 ms | 0.6 s |
| 5 s | 2 ms | fails after 13 s |

A host's commands begin with this call, so it was not kept. Left to try: the same for the counts alone.

**Payouts' lists were compared whole** in the same trial, and the client's tests of liars and of busy records passed. That was not kept either, on a reading and no measurement. Keepers of version 5, and later pages after 65,536 changes, show later stakes, so sound keepers might never agree on a payout. The amounts that are paid are compared already.
