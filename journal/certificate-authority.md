# Replacing the certificate authority

**Problem.** `ca.key` could not be replaced. If it was lost, no keeper or relay could be added or renewed. If it leaked,
its holder could pose as a keeper to the others for as long as the network lived. A replacement had to work without
the old key, from the network file that hosts already have, and with some keepers and hosts down.

| option | a keeper that was down | a change that is cut short | a client with the original file | new state |
| --- | --- | --- | --- | --- |
| the roster names the authority | is refused, so it cannot fetch the roster that tells it why | needs a period in which both count, and so two orders | cannot connect to learn the roster, unless both certificates are served | the log, the checkpoint's hash, the verifier |
| the operator signs the new authority, and servers present that | is refused until the operator renews it, over a connection that nothing vouches for | keepers that have seen the new one refuse each other | trusts the leaked one after every start, until it meets the new one | a number that only rises, in every process |
| **trust no authority: the roster's key endorses the TLS key** | serves again by itself | harms nothing | refuses a forged certificate, even before anyone knows of the leak | a key's hash for each relay |

The first two were worked out on paper only, and the second was our plan until its row was filled in. Both move trust from one
authority to the next, and all their trouble is in the move. But the roster already gave every keeper a key that the operator
had signed for, so the authority was a second root of trust for the same fact. We took it away. What is left of a replacement is a
renewal under another key, which existed, and which relays now take too. The roster, the log and the verifier did not change.

**How the endorsement travels.** A keeper signs the hash of its TLS key at each start, so key folders of formats 1 and 2 need no step.

| way | why not |
| --- | --- |
| inside the authority's certificate | every stored certificate would have to be issued again before an upgraded keeper could start |
| the Ed25519 key as the TLS key, chosen by a special server name | proxies that route or filter by that name would break |
| **a second certificate in the handshake** | Chosen. It is plain ECDSA and on no path to the authority. Chromium, curl, grpcurl and Node ignore it; Firefox and Safari were not tried. |

**Cost.** Both ends of one handshake, on one core over an in-memory pipe, median of five alternating runs on a shared machine:
596 µs before and 573 µs after, which is within the noise (551 to 687). One Ed25519 check takes the place of one ECDSA check.
The server sends 1,161 bytes in place of 783.

**What was run.** `TestTheAuthorityIsReplacedWhileEpochsRun` replaces a deleted key twice, among real processes, with a keeper and a host down.
By hand, networks founded by the releases of formats 1 and 2 were upgraded and had their authority replaced, and their hosts were paid afterwards.

**What it gave up.**

- Today's programs cannot connect to a keeper of an earlier release, which sends no endorsement. They say that the keepers must be upgraded.
  A fallback to the authority would have let a leaked one ask for the fallback.
- A proxy that ends a keeper's TLS must present both of its certificates. That was not tried.
- A keeper that is not ready admits the keepers that its contacts name. It now takes their keys on the same word, until its roster names them.
- Ordinary TLS clients still need the new `ca.pem` from the operator. We did not let a keeper hand it out: a browser that imports an authority trusts it for every site.
  For the same reason a new authority takes host names from the operator's list, and not from the certificate that a server presents.
