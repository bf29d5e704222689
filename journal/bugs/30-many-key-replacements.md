# After many new keys, nothing could be renewed or vouched for

**Found by** two models' independent tests, of the operator's tools and under stress.

**How it showed.** After 20 of the 32 allowed replacements of the operator's key, `keepers renew` got "the request is too large". After 25 so did `vouch`, and a record that needed one stayed down.

**Cause.** Both calls carry the whole chain of keys, and had the default limit of a look-up, 4 KiB.

**Fix.** They have the 64 KiB of the operator's other calls, on keepers and relays.

**Test.** `TestTheOperatorsCallsWorkAfterTheMostReplacementsOfItsKey` renews, replaces the authority, vouches and changes the keepers at 32.

**Cost.** None.
