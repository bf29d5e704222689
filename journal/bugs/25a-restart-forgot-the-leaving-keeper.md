# A restart during a change forgot the leaving keeper

**Found by** a model's independent test of the keepers' storage.

**How it showed.** A keeper that was no founder was being replaced, and the others restarted. With every process and disk back, the record said that the leaving keeper was not heard from, for good. And a leaving keeper refused to start from the updated network file, though it still voted.

**Cause.** The address and key of a voter that had left the roster were only in memory. A start knew the network file, the genesis and the present roster, and such a keeper is in none.

**Fix.** The roster now [waits for the successor](24-a-change-cost-a-fault.md), so for nearly all of a change the ledger itself names the leaving keeper. For the rest, a keeper remembers every roster that it applies, and looks in its archive for a voter that it still does not know. A keeper that the network file lacks takes its own entry from the genesis or, if it joined later, from a file in its key folder.

**Set aside.** A list of former keepers in the network file would have served the operator too, but released programs refuse a file with an unknown field. A file of contacts would be missing where a released network is upgraded in the middle of a change. The archive is there in every case.

**Tests.** `TestARestartDuringAChangeForgetsNobody`, and `TestAVoterThatOnlyTheArchiveNamesIsFoundAfterARestart`, which holds the voters back as a change of rules 3 does.

**Cost.** That rare start reads archived epochs, newest first, until it finds the voter. One small file in a later keeper's key folder.
