# 137: One keeper's word was still taken

**Found by** two testers, which are models, with a mock in front of one keeper of six, and by a review of the design.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `assay accounts` gave a false `payable` and weight in a third of its runs, and `go-live` lost its guard. | `confirm` compared a gist of two answers, and returned the whole of one. | It compares all that a question returns. Lists of accounts are compared page by page, as of one entry. | `TestOneFaultyKeeperFalsifiesNoFieldOfALookUp` |
| A liar's longer page would have passed. This was a lead. | An alignment returned the later answer if the earlier was its start. | It goes through the same comparison. | `TestOneFaultyKeeperLengthensNoPageThatAnotherEndsEarly` |
| A false crowd and false deadlines let one keeper hold openings until they were abandoned. | The scheduler learnt from each single answer to `Watch`. | It takes only an `agree.Confirmed`. A plain `Watch` asks two keepers. | `TestOneFaultyKeeperSetsNoDeadline` |
| A look-up rested on one keeper while four served. | The failure of a second opinion, which tries only some keepers, passed for that of all. | A lone word is taken in one place, after all were asked by name. | `TestALookUpTakesALoneWordOnlyAfterAllKeepersWereAsked` |
| Hosts were sealed at 573 in place of 1,100. | A bare success hid a refusal. The repeat met it, and told nobody. | The host keeps the claim open, and takes its score back if two keepers refuse it. | `TestOneFaultyKeeperHidesNoRefusalOfAClaim` |
| Superseded claims doubled the load of an outage. | Each had its own loop of repeats. | There is one open claim. | `TestAHostRepeatsOnlyItsLastUnknownClaim` |
| A host with an old file of three keepers lost all its pay. | Among fewer than four, a host took a lone word. | It never does. | `TestAHostTakesNoLoneStandingHoweverFewKeepersItKnows` |
| All hosts lost the epoch when followers reached only their leader. | No second keeper would give a standing. | [The leader fetches one's signature.](../witnessed-standings.md) | `TestAHostThatOnlyOneKeeperServesIsPaid`, `TestHostsThatOnlyOneKeeperServesLearnTheirStandings` |

## A lying relay

A third tester, also a model, then put a mock in front of one relay.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| One flipped bit made the auditor fail a sound epoch, and skip its credits for good. | It audited one server's export, once. | An epoch fails only once two servers' exports do. | `TestNoReaderOfAnExportActsOnOneRelaysWord` |
| A tester of that fix stopped the sound relay for 20 s, and the credits were skipped again. | All exports that could be had just then were enough. | One server's failure alerts, and the epoch is audited again until a second has answered. | the same |
| `assay books --month` printed swapped names and false totals. | Between two epochs no answer had the last checkpoint's hash. | `Watch` gives it on request. Names for the repeat of a lease are checked so too. | the same |
| The repeat of a debit that was carried out exited with 2. | Its absence from one export was believed. | A second server must lack it. | the same |
| A look-up rested on one keeper while all six served. | The home relay carried, and held, all questions by name. | One more goes by a second relay. | `TestOneRelayMakesNoLookUpRestOnOneKeeper` |
| The feed ran a minute late. | Both of its sources went through the home relay. | The second takes another. | `TestOneRelayDoesNotCarryBothSourcesOfTheFeed` |

By reading, the explorer and a host's log dropped the client's warning of a lone word. Both now show it (`TestAPageSaysSoIfTheExplorerReachesOnlyOneKeeperOfAQuorum`).

## What the fixes cost

None of this was timed.

- A plain `Watch` waits at one keeper. It then asks two, and a third if their times differ. A first try had both hold the request, and a frozen one then held the news up for the whole wait.
- On a busy record, the first page of a list of accounts is read three times, to align it. If over 65,536 changes to accounts come during a list, its later pages agree only while no claim changes them, so it may have to wait for a pause in the claims.
- A look-up that only one keeper answers dials all the others first.
- An opening with no acknowledgement counts as made a quarter of a second and a round trip later.
- Among two or three keepers, a host waits if no second one serves or signs.
- A reader of the feed keeps a second connection to a relay. An epoch that fails its audit is audited three times.

## What is left

- A plain call is one server's word. No fix is possible for a caller that checks nothing.
- The explorer checks no proof of a verdict, and may keep a settled epoch's summary from a lone keeper after its warning has gone.
- Two relays can take their exports from one faulty keeper. The name of an account that opened and closed within one epoch is one server's word when a lease is repeated.
- A frozen key's list of relays is still followed. Keepers would have to certify each list.
