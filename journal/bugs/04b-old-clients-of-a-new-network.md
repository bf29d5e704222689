# A refounded network answered the old one's clients

**Found by** the model's independent test that followed up the other tests' leads.

**How it showed.** A network was founded again at the same addresses, in folders that still had their keys. With the old network file, `assay verdict` then denied a verdict that it had verified, and `assay results` gave the new network's rows.

**Cause.** `assay keeper init` used the keys that it found. A client knows a keeper by its key alone, and a look-up names no network.

**Fix.** Both halves. `keeper init` refuses keys that have a seed share or a handover beside them and no network file, which also protects clients of earlier releases. And a keeper's endorsement, the second certificate that it sends, now names its network, so the client refuses the handshake and says why. That covers keys that were copied, and those of a removed keeper, which has destroyed its shares. Sending the ID with each call would have cost bytes on every post, and a change to the frames.

**Tests.** `TestAClientOfAnotherNetworkWithTheSameKeepersGetsNoAnswer` and `TestANewKeeperTakesNoKeysThatHaveServed`. Each fails without its half.

**Cost.** About 75 bytes in a handshake. A refounding needs new key folders, as the manual already asked.
