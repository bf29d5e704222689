# A limited key stores orders, and takes IDs (open for credits)

**Found by** a model tester, at 42241152.

**How it showed.** A key with a limit of 1 stored 2,000 orders in 10 s. Its credit of 1 under the ID `week-1` blocked the payout of that name.

**Cause.** All keys have the same quota, and share one space of IDs.

**Fix.** Under rules 6 each grant has its own quota. The command gives it a tenth of the old one: about 30,000 orders or 5.5 MB a day. A key with a limit under 15,000 gets less, as it has no use for more orders than it can move units. So the tester's key stores 65, but a useful key's thief still stores 30,000, unless its operator chooses less.

The record also notes that an order's key could not debit. That order is then no earlier try of a debit, so `assay debit` goes on to the next ID of a fixed series.

**Left.** A credit's ID can still be taken (`TestKnownIssueAThiefTakesTheIDOfACredit`). A thief's credit under `invoice-7` looks like an honest try with another amount, and to go past that would credit the invoice twice. A space of IDs for each key fails likewise: an order that is repeated under a new key would count twice. Neither was built.

**Cost.** A busy key needs `--quota`. Each kept order of a deposit key takes 4 bytes more, and a debit needs a look-up for each taken ID. A debit under the ID of such a key's credit is no longer refused as a slip.

**Tests.** `TestAGrantHasItsOwnQuota` and `TestALimitedKeyNeitherSwellsTheRecordNorBlocksADebit`. Both fail without the change of the rules.
