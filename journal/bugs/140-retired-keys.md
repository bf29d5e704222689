# 140: retired keepers' keys give every future seed

**Open.** Found by a reader of version 7's promises, which is a model. `TestKnownIssueRetiredKeysGiveEveryFutureSeed` shows it.

**Cause.** A change of keepers shares the same secret anew. Its deals are [on the public record](../logged-deals.md), and a keeper's signing key opens its pieces of them. So the signing keys of a majority of any one roster give the secret, however long ago that roster was in force.

## The cures that we weighed

None was built. This is reasoning from the code, with no trial.

| cure | what it closes | why not |
| --- | --- | --- |
| A keeper that has left destroys its own signing key | Keepers that leave while they run | Those are the ones that the operator wipes in the same procedure. A machine that has died cannot do it, and its disk is the one that gets thrown away. It also cannot be undone: a leaver of a pair may be the only one to have the commit that drops it, and must then restart and vote. It would need a new message from the keepers that stay, and a removed keeper could no longer start and say that it was removed. |
| Pieces go to a key that is made for one roster, and destroyed with its share | Dead machines too, in a new network. A roster loses at most a minority at a change, so no majority of one roster is ever retired. | The receivers' keys must be in the order, which takes a new field, and so rules 8. It does nothing for a network that runs today: its founding deals are already public, and open with the founders' signing keys. |
| A new group key at each change | All of it | The rules refuse a roster with another group key (`internal/ledger/roster.go`), and every network file, proof and verifier trusts the one key. That is rules 8, a chain of keys in each proof, and an upgrade of every host. |

**Under rules 7 no cure is whole.** While the group key stays, its secret follows from public deals and a majority's old signing keys. No later act of the keepers changes either.

**What works today.** The guide has the operator wipe a retired keeper's `keys/`. If a majority's may have leaked, a refounding makes a new group key.
