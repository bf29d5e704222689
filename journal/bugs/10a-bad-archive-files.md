# A bad archive file halted its keeper at every read, and nothing looked for one

**Found by** the archive's design notes, which listed it as a limit. A model's independent test of the keepers' storage showed it.

**How it showed.** One look-up of a damaged index halted the keeper, after each of three starts. Any client could set that off. Damage that nobody read stayed until the last good copy might be gone too.

**Cause.** The only remedy for damage was a refill of the whole disk.

**Fix.** Package `mend` fetches the one file from a keeper that has it, and checks it [against its neighbours](04a-another-networks-epochs.md) before it replaces anything. The look-up is answered `unavailable`, so its client moves on. A sector that cannot be read counts as damage. If no keeper has the file, the status names it, `status --wait` fails, and a copy from a backup is taken up without a restart. A scan reads the whole archive after each start and once a day, newest first.

Four other readers halted on such a file, and no longer do: a start, which reads the last epoch; the archiving of the next epoch, which now stores a whole checkpoint; the gathering of proofs; and the answer to another keeper's fetch.

**Tests.** `TestALookUpOfADamagedFileHasItFetchedAgain`, `TestEveryBadFileIsFoundUnaskedAndReplaced`, `TestABadSectorIsDamageToItsFile` and `TestALoneKeeperNamesItsDamagedFileAndGoesOn`. The last replaces a test that expected the halt.

**Cost.** The scan takes a twentieth of one core's time while it runs, and reads every byte through the page cache.
