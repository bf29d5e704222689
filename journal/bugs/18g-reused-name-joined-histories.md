# Bug 18g: a reused name joined two hosts' histories

**Found by** a model's independent test of clients, owners and relays.

**How it showed.** `assay results --host lab` listed the epochs of the key that had the name before, as if they were the new key's.

**Cause.** A history looked the name up in each epoch, while a statement looked it up once.

**Fix.** Both find the key once, by the same code, and the Go client asks for later pages by key.

**Tests.** `TestAReusedNameHasOnlyItsNewKeysHistory` in `cmd/assay`.

**Cost.** As for [statements](18e-cut-off-keeper-and-names.md).
