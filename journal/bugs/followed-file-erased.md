# One start with another network's file erased what a host had followed

**Found by** a model's independent test of clients and connectors. It came from [our own fix](45a-restarted-host-forgets-the-relays.md).

**How it showed.** A host ran for 2 s with the wrong network file. Back on its own, whose relay had since been replaced, it was cut off. A read that failed at a start did the same. And a new key's folder knew nothing of what the old one had followed, so a leaked key could not be replaced without a new network file.

**Cause.** A folder had one file for all networks, and each start wrote over it with what the client knew.

**Fix.** The file is named after the network, as receipts are. One that cannot be read is tried again every 10 s, and gives way only to something that a server has shown. `host init --for` reads the files in the folders beside the new one, and stores the result. All of it is signed by the operator, so it does not matter whose folder it was.

**Tests.** `TestAHostThatRestartsWithItsFirstFileKnowsWhatItHadFollowed`, `TestAHostsNextKeyStartsFromWhatItsOldFolderHasFollowed`.

**Cost.** None. The old name was never released.
