# Bug 42a: both verifiers took an export's word for who may sign

**Found by** a model's independent review of the design and the code.

**How it showed.** A forger with the group key put its own key in an export's first checkpoint: as a succession of the operator that nobody
had signed, or as a host's owner and signer. With `--network`, both verifiers passed its credit of 10^12 and its false claim in an honest
host's name, 3 runs of 3. The audit warned only of "weights and balances", and the page said that the export alone catches such forgeries.

**Cause.** Rules 3 moved the keys that may sign into the checkpoint. The checks of a first checkpoint, and the page's table, were older.

**Fix.** Successions prove themselves, so both verifiers check them. They also hold the last checkpoint's to the network file's, which shows
a successor that a stolen key appointed. A host's signer and the payments key prove nothing by themselves: both verifiers now list them as
not checked unless the epoch before is given. A signer with no owner, which the ledger ignored and the second verifier followed, is a discrepancy.

**What we did not do.** A checkpoint could carry each machine's consent and its owner's orders. That is a signature or two for every
account in every checkpoint, and would still not show a key that had been replaced since. Linked epochs show both.

**Tests.** `TestEachForgeryIsCaughtByWhatTheDocsSayAndByNoLess` in `internal/inspect/audit` makes a real forgery for the rows of "What a forger
can do", checks that it had its effect, and audits it with more and more evidence. It must pass until the page's evidence is given, and
then fail. `TestTheSecondVerifierCatchesTheSameForgeries` gives the same files to the second verifier. The first row is
`TestEachPlantedChangeIsNamed`, the false brief [has its own](11-a-false-brief.md), and the watcher's head is in
`TestWatchLeavesEvidenceOfASecondHistory`. Writing them showed that the table lacked dropped orders, and overstated what an export
without proofs shows of an opening.

**Cost.** None.
