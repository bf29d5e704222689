# Bug 52: the explorer and `explain` said things that were not so

**Found by** models' independent tests of the explorer in a browser and of escalation, and by reading every sentence against the rules of versions 1 to 4.

| what was said | cause | now |
| --- | --- | --- |
| a vote on a claim that was never opened "counted" | recorded votes were taken for a committee | it is told as void, and a host that did not vote there is not blamed |
| an invalid vote's "slot is not paid", on a spoilt or given-up claim, after a late call, or with duties excused | the sentence knew only false claims as not owed | each case is told, and the ledger and `explain` share `protocol.LastOwedCall` |
| after an upgrade in validation, a vote "is an offence", and a claim that had passed "was not accepted" | such an epoch was told by rules 2 for votes, and by rules 3 for offences | both follow what the ledger does |
| a spoilt claim's host "would have earned more" with more work; a given-up claim "cannot be accepted until" | written for absent hosts and open claims | left out; told in the past |
| "No host matches", of a funded account | search reads sealed epochs, and the API has no list of all accounts | it says what it searched, and whether whole names could be looked up |
| an account named `7` led to epoch 7 | numbers came first | the account does, and `epoch 7` is the epoch |
| today's funds above an old statement | search linked to the host's last epoch | it links to the newest page, and older pages say which figures are today's |
| "Not all is well" under a sound epoch | the last epoch's troubles were added to the open one's | they have their own heading |
| "Keepers are running what is left", with nothing left | only the time was looked at | the counts say what is awaited |
| weight "had no accepted work behind it", with every claim accepted | a lower pace counts too | it gives the share that was backed |
| "69 of 69" slots, and "0 of 54" | one counts votes, the other valid votes that were owed | the list gives both where they differ |
| an owner's rows did not add up; a plain host was an owner; an unknown key had a page; a funded host had none | a wrong column, and missing cases | each is mended, and the explorer gives `explain`'s reasons for an absent host |

**Tests.** `duties_test.go` in `internal/inspect/explain`, and `sentences_test.go` in `internal/inspect/explorer`. Two older tests expected the false "No host matches" and "Not all is well", and now expect the true sentences.

**Cost.** A search for a number first looks it up as a name. An account that has never been in a sealed epoch is still not found by part of its name.
