# A founder leaves notes in the genesis

**The problem.** A refounded network has its predecessor's books, and none of its log. Two commands needed more, and [each lost money](bugs/a-refounding-forgot-roles-and-payouts.md): `keys grant` needs each key's last grant, and `payouts run` needs something that all networks of one line share from birth. No rule or format could change.

**Chosen.** `assay init --from-backup` adds past orders to the genesis that nobody gave. One has the first network's ID, and one for each key has its last rights and role. Every release already hashes past orders, passes them on to the next refounding, and looks them up by ID with two keepers' word. Their IDs have 64 hex digits, which all rules refuse in an order, so a thief cannot add one (`TestNoOrderPassesForAFoundersNote`).

The others were weighed by reading.

| option | why not |
| --- | --- |
| The old grants pass on as expired ones | It is the plainest, but a list has at most 64, and revoked keys need a place too. It has no room for the network's ID. |
| `former_grants` | The first settlement drops those that have spent nothing, so commands would have to fetch the genesis. The rules rewrite the others without their roles. |
| The genesis's `previous_hash` | Keepers use it to tie epochs together, and no look-up gives it. |
| A file beside the network file | The payout is lost because files were lost. |
| Ask for `--role` whenever a role has orders and no key | It refuses the documented steps after nearly every refounding. |

**Payments' IDs.** The lineage was the first address key, or else the first payout's hash. Both come into being some time after a network does, so a backup can lack them. It is now always the first network's ID. A network that has made no payout of its own also asks the bank under the two old lineages, for payouts of the release before (`TestALostPayoutOfAnEarlierReleaseIsFoundByTheFirstPayoutsHash`).

**What it costs.**

- Until a network's first payout, a run asks the bank about each account up to three times, where it asked at most once.
- If any role has used an ID, `init` reads the list of orders of each epoch in which the operator's own key gave one. That was not timed on a long history. A damaged epoch is passed over, so the role of a key that was granted there and revoked since is forgotten.
- An earlier release's `init` writes no notes. A payout of this release that such a refounding loses, with its file, is not found.
