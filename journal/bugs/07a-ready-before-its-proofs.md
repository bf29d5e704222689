# A keeper was ready before it had its proofs

**Found by** the design notes on proofs, which listed it as a limit. Two models' independent tests showed it, of the keepers' storage and of the clients' history.

**How it showed.** Three disks of five were replaced in one epoch, each as soon as the last keeper was ready. Acknowledged proofs were then on no keeper, and the epoch could never be audited in full.

**Cause.** Readiness looked only at the log. Proofs were fetched afterwards, and only a line in the status said so.

**Fix.** After a start a keeper is not ready until it has every proof that it may have lost and that any keeper has. It serves meanwhile, and its status has `fetching_proofs`, by which clients and relays stay with it. Without that, a power cut would have made every keeper look down to its hosts.

Two smaller causes went with it:

- A keeper that could not reach a proof's holders would have stayed unready for good. Its second request now makes the keeper that it asks fetch what it lacks too, so proofs travel round a broken link.
- Proofs that a killed run had written and not synced counted as held. They are synced when they are loaded.

**Tests.** `TestAKeeperIsNotReadyWhileAnotherMayHaveTheLastCopyOfAProof`, `TestProofsOutOfReachComeByWayOfAnotherKeeper` and `TestProofsThatAKilledRunLeftUnsyncedAreMadeDurable`. `TestProofsOutlastTheLossOfEveryDiskInOneEpoch` now waits for readiness alone.

**Cost.** After a restart in validation, `/readyz` waits for about two fifths of the epoch's proofs, which yield to new openings. A keeper stays unready while a proof may be only on one that is down, until that returns or is removed. A load balancer that goes by `/readyz` keeps hosts from it for that long.
