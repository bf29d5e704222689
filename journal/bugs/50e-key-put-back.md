# A host whose key was replaced and put back made no claim

**Found by** a model's independent test of clients, owners and relays.

**How it showed.** An owner replaced a running host's key by mistake in the work phase, and put it back. The host had no claim in that epoch.

**Cause.** A replacement refunds the claim, but the host's own idea of its score only ever rose. It also took `WRONG_KEY` for final, for openings and ballots too.

**Fix.** A host that sees no score, in an answer that was made after its claim was taken, posts again. An owner's machine with no raise to make looks at the record when one would be due, since its poll may last until the seal. A post that meets `WRONG_KEY` waits until the record names the host's key again.

**Tests.** `TestHostClaimsAgainOnceItsKeyIsPutBack` and `TestHostOpensAndVotesOnceItsKeyIsPutBack`.

**Cost.** A keeper that lags can make a host send its claim twice, which changes nothing. An owner's machine that has reached its goal makes up to four more `Watch` calls in an epoch.
