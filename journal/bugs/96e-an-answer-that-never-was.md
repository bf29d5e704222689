# Look-ups gave an answer that never was, or none

**Found by** two model testers at 8b4c0e86, and a model that then read that commit.

**How it showed.** While orders moved funds among four accounts, 29 of 7,417 answers of `GetAccounts` had a sum that the accounts never had. While votes arrived, 5 of 58 views of the explorer said "No quorum". In tests, a busy record also failed lists of earnings, orders, lines and votes, and the open epoch's books. So did two keepers that ended a page of orders or figures at different places.

**Cause.** Where keepers differed, the client took the second highest value of each number, each by itself. All other fields had to be equal, which they need never be.

**Fix.** The client returns one keeper's answer, unchanged, once others bear it out.

1. An answer that another keeper also gives comes first. Dates and counts may lie between the others'.
2. From the second round on, each part may be that of any other keeper's answer, and each number may lie between theirs. Accounts and lines are matched by what they are, not by place.
3. From the third round on, the answer with the least doubt is taken. Funds go both ways, so those that others show changing may lie outside their values, in all by no more than those differ. A hash or a list of votes that they show changing may be any.

A date may be lower than all others', and never higher. A page that ends early is compared as far as it goes. Keepers that answer get six rounds, however short the patience.

| option | why not |
| --- | --- |
| Only equal answers. | Keepers that are unequally far need never read the same entry. |
| Read at an entry that the client names. | A keeper holds no earlier states of claims, and earlier releases lack the field. |
| The middle one of three answers. | Answers with several numbers have no middle, and only two keepers may be up. |

**Cost.** Funds that differ at all keepers take one or two more rounds. With two keepers up, the tester's case made 4,181 look-ups in 15 s in place of 7,417, and the slowest took 0.6 s in place of 0.02 s. None had a false sum.

**Replaced.** While an answer changed, a faulty keeper could make up one within those bounds. Keepers now [answer as of one entry](96g-answers-as-of-one-entry.md).

**Tests.** `TestALookUpInABusyRecordGivesOneKeepersWholeAnswer`, `TestALookUpInABusyRecordNeedsNoPatience`, `TestOneFaultyKeeperFalsifiesNothingThatABusyRecordRulesOut` and `TestPagesThatEndEarlyAgreeAsFarAsTheyGo` fail without the fix.
