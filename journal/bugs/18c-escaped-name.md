# Bug 18c: a name that was escaped in CSV read back as another

**Found by** a model's independent test of reports and exports.

**How it showed.** The `host` and `name` of `assay results --csv`, with an amount added, credited the host `'=1+1` for the row of `=1+1`, and refused the row of `-rack7`.

**Cause.** Nothing undid the apostrophe that keeps a name from being a formula, and the keys under `host` were ignored.

**Fix.** Beside a `name` column, `host` is read as the key if it starts with one. Beside a key the apostrophe is undone, but only in a text that the product could have written, so `'t Hooft` stays.
A row of amounts with such a name and no key is refused. Always undoing it would only have moved the mistake to files that people type. The first version did that to hosts files with a `key` column, and the finder's script caught it, so those are read as typed.

**Tests.** `TestAnEscapedNameCreditsNoOtherAccount` in `cmd/assay`, `TestNamesAreReadAsTheyWereMeant` in `internal/operator/csvfile`, and a seeded round trip in `internal/support/formula`.

**Cost.** In a file of amounts, the name `'=1` must be written `''=1`.
