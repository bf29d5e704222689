# `keeper init` refused to repair a keeper made by `init --deal`

**Found by** a model's check of the fix for [old clients of a new network](04b-old-clients-of-a-new-network.md), which caused it.

**How it showed.** For a lost certificate, it said that the keys had served a network, and asked for the network file.

**Cause.** It looked for that file in the keeper's folder. Such keepers share one, in the folder above.

**Fix.** It uses the file that the keeper's config names.

**Test.** `TestAKeeperThatWasDealtItsKeysCanHaveItsCertificateRepaired`.

**Cost.** None.
