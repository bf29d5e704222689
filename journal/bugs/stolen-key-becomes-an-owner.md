# A thief with a host's key could leave, become an owner, and move the funds

**Found by** a model's independent test of the fix that made adoptions need an approval.

**How it showed.** After `host leave`, the stolen key adopted a fresh key with an allowance of all that it held. No approval was asked, and 5,009,415 of 5,029,415 moved.

**Cause.** The approval guarded the machine's funds. Any account with no weight and no claim could be the owner.

**Fix.** A key that has ever had weight or an accepted claim cannot become an owner. Its account remembers that in `weighted_epoch`.

**Test.** `TestAHostsKeyCannotLeaveAndBecomeAnOwner`.

**Cost.** A retired host's key cannot be reused as an owner's.

## A funded host that had never worked

It looked just like a new owner, and so did one that left before a refounding. We had taken that for a limit, since the record holds nothing that tells them apart. But the key can.

**Fix.** `assay owner init` draws keys until one ends in `000`, and every other command avoids such keys. A key without that mark needs the operator's approval for its first adoption.
A thief cannot choose the key that it steals.

| rejected | why |
| --- | --- |
| approve every owner's first adoption | It adds a step for every owner, and puts the operator's key in daily use. |
| have the credit say that the account is an owner's | It needs a field in every account and transfer, and a flag that the operator can forget. |
| a mark of 16 bits | Making a key would take over a second, and tests make many. |

**Tests.** `TestAFundedKeyThatNeverWorkedBecomesAnOwnerOnlyByItsMarkOrAnApproval`, and `TestAHostWithFundsIsAdoptedOnlyWithTheOperatorsApproval` for the commands.

**Cost.** An owner's key from an earlier release or another program needs one approval, unless it has a machine already. Making a key takes about 4,096 tries.

**Limit.** One host key in 4,096 from an earlier release or another program has the mark by chance. It shows in the key, and the pages say not to fund it.
