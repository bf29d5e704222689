# A relay followed and stored one keeper's roster

**Found by** a model tester, on real processes. 42241152 has it too.

**How it showed.** For 3 s a keeper fed relays a roster of only itself. They called no other keeper from then on, and wrote that to their network files. An operator who shared such a file had a debit confirmed by the liar alone. A roster with no keeper ended the relay.

**Cause.** Only rosters from probes were verified. Those in the feed were not, and no list of relays was.

**Fix.** One function takes a roster and one a list, and both want the operator's signature. By reading, a false seal could also make a relay reserve any amount of memory, so it reserves none.

**Tests.** `TestARelayTakesNoUnsignedRosterOrListFromItsFeed` and `TestASealInTheFeedReservesNoMemory` fail without the fix.

**Cost.** One signature check for each change.
