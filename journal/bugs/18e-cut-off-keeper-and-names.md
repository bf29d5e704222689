# Bug 18e: a cut-off keeper gave the statement of a name's former key

**Found by** a model's independent test of the leads that reviews had left.

**How it showed.** A name had passed to another key. For a settled epoch, a keeper that had missed that gave the former key's lines.

**Cause.** Settled epochs need no quorum, but which key has a name now is no fact of a settled epoch.

**Fix.** A statement or a history by name needs a quorum, and the refusal says to ask by key. Without a quorum the explorer leads from a name to the hosts that have had it.

**Tests.** `TestACutOffKeeperGivesNoStatementByName` in `cmd/assay`.

**Cost.** Availability: without a quorum, statements and histories are given by key only. No keeper on its own can know better.
