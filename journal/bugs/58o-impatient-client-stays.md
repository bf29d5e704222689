# A client with little patience never left an overloaded keeper

**Found by** reading, in a model's independent test of clients and relays.

**How it showed.** With a patience of 1.5 s, which the explorer has, a call failed at an overloaded keeper beside two free ones. We showed it with mock keepers, and not on real processes.

**Cause.** A call leaves after 4 s of such refusals. One that gave up sooner never did, and the next call began to count anew.

**Fix.** It leaves after half its patience, if that is less.

**Test.** `TestAnImpatientClientAlsoLeavesAnOverloadedKeeper` fails without the fix.

**Cost.** When all keepers are overloaded, such a client moves between them sooner.
