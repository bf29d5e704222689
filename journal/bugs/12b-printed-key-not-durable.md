# Bug 12b: a repeated command printed a key that was not durable

**Found by** a model's independent test of power cuts.

**How it showed.** `assay host init` was killed between naming the key and syncing the folder. The repeat printed the key, it was
credited, the power failed, and `host.key` was gone.

**Cause.** `disk.WriteNew` returned at once when the name existed. The loser of a race synced the folder, for this very reason, but a
later run did not.

**Fix.** Both go through one function that syncs the folder. That covers `keys new`, `operator.key.next` and a repeated `--receipt`
too. A folder that is read-only or cannot be synced is passed over, as nobody has just written there.

**Test.** `TestAKeyThatExistsIsMadeDurableBeforeItIsPrinted` in `cmd/assay`, tagged `external`. It fails at 12f23fd.

**Cost.** One more sync of a folder when a key exists.
