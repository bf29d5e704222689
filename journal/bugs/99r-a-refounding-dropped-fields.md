# A refounding dropped fields of rules 6

**Found by** a model tester, in [the fix that gave debits spare IDs](99f-a-limited-key-takes-ids.md).

**Showed.** A payout ran as `p1 (debit 1)`. After a refounding its repeat was refused, and the payout script paid nobody. A debit that never ran was told that it had. Also, an ID of over 118 bytes got no spare.

**Cause.** A refounding copied a kept order field by field, and lacked `could_not_debit`. A search for more found that it dropped keys' spending too, so a key that was granted again could move its limit twice in a day. A spare's suffix made a long ID too long.

**Fix.** An order is copied whole, and under rules 6 all spending goes into the genesis's `former_grants`. One function makes the IDs of parts and spares, and hashes a long one. `last_credit` already passed on. A grant's `quota` goes with the grant, which `init` lists, and the rows that were used are of the old record.

**Cost.** A key that had spent its limit must wait in the new network too, or get a higher one.

**Tests.** `TestARefoundingCopiesEveryFieldThatIsNotListed`, `TestAKeysSpendingOutlastsARefounding` and `TestTheLongestIDHasASpare` fail without the fix. The first also fails for any new field of a checkpoint, until it is shown to pass on or is listed.

Passing the spending on was undone for a time, because `TestATimersPayoutsSendOrReturnEveryDebit` paid with a spent key straight after its refounding. That test now demands the refusal, raises the limit by a day's worth, and then makes all its old checks.
