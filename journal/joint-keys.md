# Two people for dangerous orders: joint keys

**Problem.** One key could replace the keepers, the settings and itself, and had to be on a connected machine to do so.

**The obvious design has a bypass.** It is a policy in the ledger: `require 2 of A, B, C for keys, keepers, params`. But most of the key's power is outside the ledger.
Clients follow a signed roster, succession or list of relays with no look at the log. Keepers deal their shares, renew certificates and trust a disk on a signature,
two of those with no quorum. A lone master key could still have led every host to keepers of its own.

| option | outside the ledger | old clients | signing | new state |
| --- | --- | --- | --- | --- |
| a policy in the ledger | open, as above | work | one round | the policy, and rules for changing it |
| a threshold Ed25519 key (FROST) | closed | work | two rounds for each signature; a nonce that is used twice gives a share away | none, but a key ceremony |
| the key split in shares, and put together to sign | closed until it is used | work | one machine sees the whole key | none |
| **the key is a hash of m and the members** | closed | must be upgraded | one round | none |

Only the last was built. A joint key is 32 bytes like any other, and its signature lists the members. So it enters by an ordinary succession, which also ends the
single key, and the one function that checks the operator's signatures covers every use. It can also be a recovery key, or have a grant, with no further code.
"For keys, keepers and settings" falls out as all that no grant covers. Members sign a hash that names the joint key, since no order's hash covers its signer:
a member's part could otherwise be sent as that member's own order.

**What else lies beside the key.** `ca.key` is [trusted by no Assay program](certificate-authority.md). Anyone with a backup can found a new network, but it has
another ID, and no host follows it without a new file.

**Drafts.** A draft holds messages, never hashes. The signer's program works out the hashes and the words from the same messages, and lists by name any field for which
it has no sentence. Old settings are shown only if they have the hash that the order names. A key at hand signs through the same code, so there is one path to test.

A change of keepers had four signing steps, with keepers' answers between them. They became two drafts, since the order for a roster can be signed with its preparation.
That opened a hole: members cannot tell real commits from junk, and whoever carries the draft could order a roster for which nobody has a share, and end the group key.
So such an order carries a signature made with the *new* shares. The list of relays keeps its two drafts, as it is a round of Paxos.

**Cost.** A signature of 2 of 3 has 228 bytes in place of 64, and takes 85 µs to check (`BenchmarkJointSignature`, one run on a shared machine).
32 successions among keys of 7 of 7 are 45 KB, which a reshare sends twice, so the operator's calls may now have 256 KiB.
A vouch in an emergency needs m people. We left that so, since a false vouch can lose verdicts.
