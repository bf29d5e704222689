# A limited key stores orders, and takes IDs

> **Later:** Rules 7 give [each role its own IDs](../roles.md).

**Found by** a model tester, at 42241152.

**How it showed.** A key with a limit of 1 stored 2,000 orders in 10 s. Its credit of 1 under the ID `week-1` blocked the payout of that name.

**Cause.** All keys have the same quota, and share one space of IDs.

**Fix.** Under rules 6 each grant has its own quota. The command gives it a tenth of the old one: about 30,000 orders or 5.5 MB a day. A key with a limit under 15,000 gets less, as it has no use for more orders than it can move units. So the tester's key stores 65, but a useful key's thief still stores 30,000, unless its operator chooses less.

The record also notes that an order's key could not debit. That order is then no earlier try of a debit, so `assay debit` goes on to the next ID of a fixed series.

**Left.** A credit's ID can still be taken (`TestKnownIssueAThiefTakesTheIDOfACredit`). A thief's credit under `invoice-7` looks like an honest try with another amount, and to go past that would credit the invoice twice. A space of IDs for each key fails likewise: an order that is repeated under a new key would count twice. Neither was built.

No rule can mend it. Take two histories in which a deposit key credits 1 under `invoice-7`, and a credit of 5 then comes under that ID. In one a thief gave the first. In the other the market did, and the second is its slip. Keepers and commands see the same bytes in both, and the promise that an ID's other content is refused covers the second. So the first is refused too. That holds for a lease, and for a debit by a key that may debit. Only the operator knows of the theft, and it says so by choosing another ID. Nothing is lost meanwhile: the refusal is true and final.

**A reading of this,** by a model that wrote none of it. It holds. IDs of each key's own would not help, since a repeat under a new key would then count twice.

**Cost.** A busy key needs `--quota`. Each kept order of a deposit key takes 4 bytes more, and a debit needs a look-up for each taken ID. A debit under the ID of such a key's credit is no longer refused as a slip.

**Tests.** `TestAGrantHasItsOwnQuota` and `TestALimitedKeyNeitherSwellsTheRecordNorBlocksADebit`. Both fail without the change of the rules.

## Two leads of a later tester

**An ID that was taken under rules 5 blocked its debit under rules 6.** Such an order has no `could_not_debit`, and a checkpoint lacks its signer. So `assay debit` reads the order in its epoch's log, and goes past it if a granted key gave it and it has no debit. The content's hash proves the latter, so no keeper's lie can cause a second debit. A repeat finds itself under the spare ID with no log, as a refounding keeps none. It costs a download of that epoch, and a network that is refounded before the first try still needs another ID (`TestKnownIssueAnIDTakenUnderRules5BlocksADebitAfterARefounding`). A refounding could mark such orders from the backup's logs, which was not built. `TestAnIDThatAKeyTookUnderRules5BlocksNoDebitUnder6` fails without the fix.

**A refusal advised a larger quota, which did not help until the next epoch or hour.** The key's bar outlasted its grant. An order that sets a key's grant now ends the bar, and what the key signed before stays void. `TestALargerQuotaEndsTheBarAtOnce` fails without that.
