# A crash left a hidden copy of a secret

**Found by** reading, in a model's independent test of power cuts. Nobody had run it.

**How it showed.** `assay keys replace` was killed at its first rename, and repeated. The old key stayed in `.operator.key.RANDOM.draft` for good, and so in every copy of the folder. The same held for the next key and the authority's key.

**Cause.** A draft beside a path has a random name, since several processes may write there. So no later run knew whether its writer lived, and none removed it.

**Fix.** A writer holds a lock on its draft. Before a key is saved, a file is replaced or an export is written, the drafts of that path that nobody holds are removed. A writer whose draft was removed before it had the lock starts another.

**Tests.** `TestNoDraftOfASecretOutlivesItsReplacement` and `TestOnlyTheDraftsOfAPathWhoseWritersDiedAreRemoved` fail without the fix. `TestWritersThatRemoveDraftsDoNotFailEachOther` guards the race.

**Wrong guesses.** We took the drafts of seed shares to be left too. `Retire` already overwrote those, and a general sweep would have unlinked them unerased, so they stay with it. A lock on the folder would be simpler, but would hang under a script's own `flock FOLDER`.

**Cost.** One listing of the folder for each such write. Replaced keys are unlinked and not overwritten, as before.
