# Bug 13a: a debit that was reported as refused was carried out later

**Found by** three of a model's independent tests: of clients' histories under faults, of the clients and relays, and of the rules and money.

**How it showed.** `assay debit` exited with "has 100 free, so 500 cannot be debited", and the 500 went once the account was funded.
The sender was a keeper that had been cut off, a delayed connection, a relay, or anyone who copied the order from an export.

**Cause.** A refusal left no trace, and most were not even logged. The signed order stayed good for 1,440 epochs.

**Fix.** [Cutoffs](order-cutoffs.md). Keepers log the refusal before they answer, and it voids every earlier try under that ID. The ID
stays free. Owners' orders have one cutoff for each owner. An order that was refused for its key is voided when that key comes into force.
The upgrade voids all earlier orders, since the exports of rules 3 are full of refused ones. An interrupted command now says that its order may count.

**Tests.** `cutoff_test.go` and `TestDelayedAndReplayedOrdersCountOnceOrNeverAndUndoNothing` in `internal/ledger`, which fail with the comparison
of dates taken out, and `TestADebitThatKeepersRefusedIsNotCarriedOutWhenItsBytesComeAgain` in `cmd/assay`. Both verifiers agree on invented logs with stale dates.

**Left open.** The refusal of an owner that has no account cannot be logged, or any key could fill the log. It says that it is not final.
Giving every new account a cutoff would close that, at one row for each account opened. `TestKnownIssueRefusedOrderOfAnOwnerWithNoAccount` shows it.

**Cost.** Version 4, and a log entry for each such refusal. An order signed before the upgrade must be made again.
