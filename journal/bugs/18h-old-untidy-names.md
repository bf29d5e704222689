# Bug 18h: an old name with a space at its end, or decomposed accents, missed its account

**Found by** reading, as what [the guard on new names](18a-name-spells-a-key.md) left.

**How it showed.** No look-up found a decomposed name. A file's row for `lab ` was refused, even beside the right key, or credited the account `lab` if there was one.

**Cause.** Keepers composed every name before they looked, and files trim their cells. Both did so in version 3 too, so nothing that worked then had broken: `lab ` on a command line or in the API worked throughout.

**Fix.** A keeper first looks for the name as it is typed. A row keeps its cell as typed if an account has just that name. If the tidy form names another account, both refuse it as ambiguous.

Letting `lab` find `lab ` was the other way. Whoever then took the name `lab` would have been paid in its place.

**Test.** `TestOldNamesThatAreNotTidyMeanTheirAccounts` in `cmd/assay`.

**Cost.** One more look-up for each row whose name is not tidy. A space at a cell's start counts only inside quotes.
