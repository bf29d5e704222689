# Bug 13a: a debit that was reported as refused was carried out later

**Found by** three of a model's independent tests: of clients' histories under faults, of the clients and relays, and of the rules and money.

**How it showed.** `assay debit` exited with "has 100 free, so 500 cannot be debited", and the 500 went once the account was funded.
The sender was a keeper that had been cut off, a delayed connection, a relay, or anyone who copied the order from an export.

**Cause.** A refusal left no trace, and most were not even logged. The signed order stayed good for 1,440 epochs.

**Fix.** [Cutoffs](../order-cutoffs.md). Keepers log the refusal before they answer, and it voids every earlier try under that ID. The ID
stays free. Owners' orders have one cutoff for each owner. An order that was refused for its key is voided when that key comes into force.
The upgrade voids all earlier orders, since the exports of rules 3 are full of refused ones. An interrupted command now says that its order may count.

**Tests.** `cutoff_test.go` and `TestDelayedAndReplayedOrdersCountOnceOrNeverAndUndoNothing` in `internal/ledger`, which fail with the comparison
of dates taken out, and `TestADebitThatKeepersRefusedIsNotCarriedOutWhenItsBytesComeAgain` in `cmd/assay`. Both verifiers agree on invented logs with stale dates.

**An owner with no account** was left out at first. Its refusal cannot be logged, or any key could fill the log. So the credit that opens the account sets the cutoff.
One for each account would put a day's new accounts in every checkpoint, so keys with one first byte share it, and only an owner's first order is held against it.
The price: that order is void by 1 chance in 256 for each account opened between its draft and its sending, and one with no `seen_index` must wait for the epoch
after the credit. An order with a later nonce, or dated ahead, gets `TOO_EARLY`. `TestAnOrderThatWasRefusedForWantOfAnAccountStaysRefused` shows it.

**Cost.** Version 4, and a log entry for each such refusal. An order signed before the upgrade must be made again.
