# Exports and watchers behind a relay without a quorum

**Found by** a model's independent test of the fixes to clients.

**How it showed.** While three of five keepers hung, the export of a settled epoch through a relay failed in 6 of 8 tries, and never directly. `assay watch --once` through such a relay gave nothing for a minute.

**Cause.** The relay was not ready, so the client gave the export up after 2 s, while the relay was still looking for a keeper that did not hang. And such a relay refused a question for a lost keeper as its own failure, which the client retried for 10 s each time.

**Fix.** An export leaves a relay that is not ready only for one that is; its own time limit still holds. A relay that reaches any keeper says `keeper_gone` of the others, with or without a quorum.

**Tests.** `TestAnExportLeavesARelayThatIsNotReadyOnlyForOneThatIs` and `TestARelayServesWhatOneKeeperCan`.

**Cost.** If no relay is ready, one that is cut off holds an export for up to 40 s.
