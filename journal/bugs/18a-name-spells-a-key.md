# Bug 18a: a name could spell another account's key

**Found by** a model's independent test of the rules and money.

**How it showed.** A newcomer took another account's key in base64 as its name. `assay debit NAME 5000` then took the other account's funds.

**Cause.** Look-ups read base64 as a key, but only hex was barred from names. A name with decomposed accents, or with a space at its end, which files trim, could stand for its twin in the same way.

**Fix.** Keepers propose no order, the operator's or an owner's, that gives such a name (`protocol.CheckNewName`). Whether they do depends on the name alone, so the refusal is final.
A name of that kind from an earlier release is kept, and a look-up of one that spells a key is refused as ambiguous. For that, commands now send the text as it was typed: they used to turn base64 into hex themselves.

A rule of the log was the first idea. It would have made replay depend on the version of Unicode in each verifier, and names from earlier rules would still have needed the look-up's guard.

**Tests.** `TestNoAccountGetsANameThatReadsAsSomethingElse` and `TestAnOldNameThatSpellsAKeyIsAmbiguous` in `cmd/assay`; `TestNoOrderIsLoggedThatGivesANameWhichReadsAsAnother` in `internal/ledger`.

**Cost.** No format changes. [Old names of that kind](18h-old-untidy-names.md) were mended later.
