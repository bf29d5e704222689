# A debit that the command itself refused was carried out by its first try

**Found by** a model's independent test of the core, with a proxy that held one message back.

**How it showed.** `debit --id invoice-17 payee 500` was interrupted while its order was on the way. The account closed, and the repeat exited with
`host "payee" has no account`. Once it was funded again the first try arrived, and took the 500.

**Cause.** A refusal is final because keepers [log it](13a-refused-order-carried-out.md). This one came from the look-up of the name, so no keeper saw it.

**Fix.** The command then has keepers refuse an order under that ID: a debit that no balance covers. If the first try wins that race, the command goes on as its repeat.
Holds, settings and changes of keepers have no ID that a repeat shares. An interrupted one says that it may count, and does until a later order sets the same thing. The page now says so.

**Test.** `TestADebitThatWasRefusedForAClosedNameIsNotCarriedOutByItsFirstTry` in `cmd/assay`.

**Cost.** A log entry and a cutoff for each order with an unknown name.
