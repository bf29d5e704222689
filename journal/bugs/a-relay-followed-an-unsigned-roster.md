# A relay followed and stored one keeper's roster

**Found by** a model tester, on real processes. 42241152 has it too.

**How it showed.** For 3 s a keeper fed relays a roster of only itself. They called no other keeper from then on, and wrote that to their network files. An operator who shared such a file had a debit confirmed by the liar alone. A roster with no keeper ended the relay.

**Cause.** Only rosters from probes were verified. Those in the feed were not, and no list of relays was.

**Fix.** One function takes a roster and one a list, and both want the operator's signature. By reading, a false seal could also make a relay reserve any amount of memory, so it reserves none.

**Tests.** `TestARelayTakesNoUnsignedRosterOrListFromItsFeed` and `TestASealInTheFeedReservesNoMemory` fail without the fix.

**Cost.** One signature check for each change.

## A false revision

A feed with a frozen or a high revision cost all of a relay's hosts 4 to 20% of each minute's work, since the relay woke them by it. Its probes already bring each keeper's revision and phase. It now takes the next keeper's feed if at least two others serve, and for a second none has the feed's (`TestARelayLeavesAFeedOnlyIfAllOtherKeepersContradictIt`). A liar can so still make news a second late. If all others lag, a sound feed is left too, which costs one new stream.

## A feed with no end

A model tester found the first by reading, and a model developer the others. Each was shown by its test, and none on real processes.

| how it showed | fix | test |
| --- | --- | --- |
| A relay kept every row and claim that one keeper sent. | More claims than the rules allow end the feed. No rule bounds the table, so above 2^22 rows the relay copies nothing, and goes on serving. | `TestAFeedEndsAtMoreClaimsThanAnEpochCanHave`, `TestAnEndlessTableIsNotKept` |
| After one claim too many, every sound feed was taken for damaged until the next seal. | The copy is dropped when a feed does not fit it. | `TestSoundFeedsMendWhatALiarHasOverfilled` |
| A mark beyond the last claim made a call for that brief panic. | It gives no brief. | `TestAMarkBeyondTheLastClaimGivesNoBrief` |

**Cost.** With a sound table above that size, validators get their briefs from the keepers, 10 s late. A liar can still have a relay keep 168 MiB, beside one message of up to 256 MiB.
