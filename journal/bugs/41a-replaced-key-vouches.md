# A replaced key could still vouch

**Found by** the independent fault check, and shown again by a model's independent test of the clients' history.

**How it showed.** A keeper was down during `assay keys replace`. After a power cut it took the old key's vouch, although both keepers beside it knew the new key. A false vouch can lose verdicts. Renewals were open in the same way.

**Cause.** A vouch must work without a quorum, so the keeper went by its own log and file, and by the caller's chain.

**Fix.** Once a signature has passed that check, a keeper that is not up to date asks the others for their chains, and checks it again against the longest. Any one of them is enough, since a chain proves itself.

**Test.** `TestAKeeperThatMissedANewKeyAsksTheOthersBeforeItObeysTheOld`.

**Cost.** Such a vouch or renewal takes up to 3 s longer while a keeper is silent.

**What is left.** A keeper that reaches none that knows the new key takes the old one, and that vouch lasts until it restarts.

**Relays.** One that had missed the replacement took the old key's renewal. It now has a quorum confirm the operator's key first, and refuses if it reaches none: it then serves no host, so its certificate can wait. The test is `TestARelayThatMissedANewKeyTakesNoRenewalFromTheOld`.
