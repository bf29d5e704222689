# Bug 136: guards on orders had gaps

Model testers found these on version 7. [One judge](../one-judge.md) now sees every order.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A drafted switch was sent after a dearer bond, and nobody was paid. | `draft send` repeated four guards by hand, and lacked this one. | The judge foresees the switch from its rows. Each part also has `replaces_params`, so the rules refuse it under other settings. | `TestADraftedSwitchIsJudgedAsItIsSent` |
| After a payout, a file made 40 epochs' earnings with no `--force`. | Any debit as large excused any number of credits. | A debit excuses one credit of just its amount. | `TestOnlyACreditThatUndoesADebitIsNoNewEarnings` |
| A file of 10,002 rows was credited twice, by two roles in two orders of rows. | Keepers compare amounts part by part. | A file in parts needs `--force` under an ID of another role's. Payouts are exempt, or a thief could stop them. | `TestAFileInPartsIsJudgedWhole` |
| A further right reopened a key's IDs. | The default role follows the highest right. | A grant keeps the key's role. So does `keys payments` for those that it narrows. | `TestOtherRightsReopenNoneOfAKeysIDs` |
| The first command of `docs/market.md` cut pay by nine tenths. | It shortened the work, and kept the reward of a unit. | The command raises that, and `params` says what an epoch would pay. | `TestAChangeOfSettingsSaysWhatAnEpochWouldPay` |
| An honest latecomer got 9,000 of 10,000. | The rules scale old weights by the sums of all joined hosts, overstated ones too. | `go-live` raises absent hosts' weights to the scale of the middle joined host. | `TestALatecomerDoesNotPayForAnothersOverstatedScore` |
| A new class's reward had no guard. | Its units are its own. | It is doubted if a unit and the same work both earn over ten times as much as in the main class. | `TestANewClassWithATypoInItsRewardNeedsForce` |

Moving the guards showed three more gaps. A long file of earnings was judged part by part, so each could make an epoch's pay. A draft was not judged beside another role's ID (`TestADraftIsJudgedBesideAnotherRolesOrder`), or for forgetting the last backup.

## The latecomer

| option | why it lost or won |
| --- | --- |
| Pay an awaited host by its first pace | The whole cure, but it changes the rules. |
| Load the weight 0 for all joined hosts, which has that effect | A host that has just joined would lose the weight that is kept for it. |
| Cut overstated weights down | So would one that only tried a few cores in the shadow. |
| **Raise the absent ones** | Nobody gets less than before. Pay never exceeds the work. |

A latecomer that the old system rated lower than the middle joined host, for the same work, is still paid in proportion to its old weight at first.

No list can mend that. The rules pay a latecomer by its first pace only if no joined host of its class has an old weight, which is the second option. Otherwise they pay by the list's weight, and nothing shows a latecomer's pace before it claims. So the list would have to overstate every absent host without bound. But the guard on new earnings, the forecasts of `params`, `assay losses` and a host's stake all take that weight for a pace, and would then be wrong for every latecomer.

## What it cost

A return of part of a payment counts as new earnings. A forced `class add` that is drafted needs `--force` again when it is sent. A drafted switch is void after any change to the main class's settings.
