# A host made no claim after a debit that was undone

**Found by** a model's independent test of leads from earlier tests.

**How it showed.** A claim met a mistaken debit. The funds were back 41 s before the seal, and the host made no claim.

**Cause.** A refused claim was repeated only once the funds changed. The host compared with its last view, from before the debit, and so saw no change.

**Fix.** On `UNFUNDED` the host looks its funds up at once, and posts again if they cover the claim. While they do not, it looks again at the time of each planned post, since a credit ends no poll.

**Tests.** `TestHostClaimsOnceADebitIsUndone` and `TestHostFindsACreditThatComesInItsLastPoll`.

**Tried or weighed.** The first fix sent the claim again at each planned post. An existing test showed that an unfunded host then warns each time, and keepers check a signature for nothing.

**Cost.** An unfunded host makes up to five more `Watch` calls in an epoch.
