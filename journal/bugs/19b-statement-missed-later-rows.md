# Bug 19b: a statement by order denied debits past row 10,000

**Found by** a model's independent test of the rules and money.

**How it showed.** An account in row 10,001 was debited, but `assay statement --order ID` listed nothing, and `--proof` failed.

**Cause.** A file is sent in parts, whose IDs end in `from row N`. The filter compared whole IDs.

**Fix.** The filter makes the part's ID by the same function as the sender, so the hashed form of a long ID matches too.

**Tests.** `TestAnOrdersStatementHasTheRowsOfItsLaterParts` in `cmd/assay`.

**Cost.** None.
