# A thief with a host's key could leave, become an owner, and move the funds (partly open)

**Found by** a model's independent test of the fix that made adoptions need an approval.

**How it showed.** After `host leave`, the stolen key adopted a fresh key with an allowance of all that it held. No approval was asked, and 5,009,415 of 5,029,415 moved.

**Cause.** The approval guarded the machine's funds. Any account with no weight and no claim could be the owner.

**Fix.** A key that has ever had weight or an accepted claim cannot become an owner. Its account remembers that in `weighted_epoch`.

**Test.** `TestAHostsKeyCannotLeaveAndBecomeAnOwner`.

**Cost.** A retired host's key cannot be reused as an owner's.

**What remains.** A host that is funded and has never worked looks just like a new owner, and so does one that left before a refounding: `TestKnownIssueUnusedHostKeyBecomesOwner`.
Asking the operator to approve every owner's first adoption would close that, and would stop every program that follows the owners' page.
