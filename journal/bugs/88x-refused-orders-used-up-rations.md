# Refused orders used up sound keepers' rations

**Found by** a model tester, at 2a5e841b.

**How it showed.** A tool kept signing one unfunded debit of 10,000 rows. After 230 to 370 tries, the leader dropped a sound follower's proposals. Once, at try 480, a sound leader was deposed.

**Cause.** A keeper must log such a refusal, to make the order void. [The rations](88c-one-keeper-filled-disks.md) counted it as waste.

**Fix.** Whatever needs an entry is useful. A repeat of a void order needs none, so a faulty keeper gains nothing by it.

**Test.** `TestOnlyPostsAndRulingsThatChangeTheRecordAreUseful` has such an order, and fails without the fix.
