# Bug 18f: a host's new name denied its earlier claims

**Found by** a model's independent test of clients, owners and relays.

**How it showed.** A host was named after it had been paid. By that name, `assay explain` said that it had had no claim in that epoch.

**Cause.** An epoch's index has only the names of its time.

**Fix.** A name that an epoch lacks stands for its key. A name that the epoch has keeps its meaning there, even if it has passed on: otherwise a verdict asked for by name could change, and could be neither cached nor served without a quorum.

**Tests.** `TestANewNameFindsOldClaims` in `cmd/assay`.

**Cost.** A look-up by name reads the host's record twice. "Not in that epoch" needs a quorum if it is asked by name, and an answer by a later name is not cached.
