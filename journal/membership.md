# Founding, changing the keepers, and restoring

> **Later:** A change's deals are [on the record](logged-deals.md). There are no complaints, and keepers fetch no handover from each other.

> **Later:** An expired certificate no longer needs the founding exchange, since [nodes check no dates](certificates.md).

> **Later:** A backup now holds the log too, and a refounding [replays it](backup-before-money.md).

Only the chosen designs were built. The others were set aside by argument, and have no figures.

## Founding

Each keeper must make its own secrets, and key generation needs three exchanges: public keys, deals, then the result. Carried in files, that is six commands in turn, three of them on every keeper's machine, with copies between.

Instead `assay keeper init` waits on the keeper's API port and prints a random code. Both ends derive one certificate from the code and use mutual TLS. So founding is one command on each keeper and one for the operator, nothing is copied but the code, and the same exchange serves a keeper that joins later or whose certificate has expired. The price is that the operator must reach all keepers at once.

The operator relays the public keys, and could swap some for its own. It can order any roster anyway, so this adds no trust.

## Where the deals live

A keeper that is down during a resharing must get its share later, so the encrypted deals have to be kept somewhere.

| Place | Why, or why not |
| --- | --- |
| In the roster, and so in the record | Simplest. But the record is public and permanent, and a keeper's key opens its piece. Destroying an old share would mean nothing. |
| With the operator, who runs a command again | A keeper would be without a share until somebody noticed. |
| In each keeper's key folder (chosen) | Fetched over the peer port, and destroyed with the share that they yield. |

Whoever copied a generation's deals and later steals a majority of signing keys can still rebuild that generation's shares. Keys that rotate with each ceremony would close that, but a keeper that is down cannot offer a new one.

The new keeper gets its share the way one that was down does. So it need not run during the change, and there is one path to test. For that to stall nothing, the keepers that stay and have confirmed their shares must be a majority of the new roster.

IDs come from the generation, not from the highest ID in the roster. Otherwise, removing keeper 5 and adding another would make the old certificate for `keeper-5` valid again.

## The keeper that slept through a change

A keeper admits only peers that it knows from the roster, and learns the roster only from the leader. If the leader joined while it was down, it never hears again.

The first idea was to ask peers for their roster. That misses the mirror case: a leader that has left the roster goes on leading until the newcomer has caught up, and the newcomer may never have heard of it. So a keeper that is not ready asks its contacts whom they talk to, once a second. With that switched off, `TestKeeperThatWasDownFindsALeaderItNeverKnewAndGetsItsShare` hangs at the returning keeper until its timeout.

That test's first form restarted leaders until the newcomer won an election, and it had not won after ten minutes. It now removes the leader, which hands over to the highest ID.

## Restoring after a total loss

The obvious restore installs the backup's checkpoint and carries on. It would run the next epoch a second time under the same group key, with a challenge that is already public, and sign a second tree of facts. Skipping epoch numbers does not help, because facts are numbered without gaps. A warning or a flag would leave the fork in place.

So there are two restores, and neither can fork. `assay keeper restore` fills only the archive, and the keeper counts as wiped until the others have refilled it. `assay init --from-backup` founds a network with another ID. It carries over order IDs, so that an operator who does not know which credits the backup has can give them all again. The costs are a new network file for hosts, and old epochs that are served only from the backup.

## A crowded port

`keepers replace` once failed with "unexpected EOF". Neither 720 foundings nor 696 replacements on a quiet network showed it again.
But a new keeper often has the address of the old one, which hosts still call, and `keeper init` kept only 64 connections. With 2,000
clients that each dialled twice a second, 30 of the operator's 200 calls ended in that error, and 17 in a reset. The port now keeps 4,096
connections, and the operator repeats a call whose connection was dropped, for up to 30 s. All 200 then passed.

## Times

Three keepers and the operator on one 32-core machine at a load of 90 to 150, one run each, with epoch 1 held. They show the order of size only.

| Command | 100 hosts | 100,000 hosts |
| --- | --- | --- |
| `init`, with key generation | 0.36 s | 2.1 s |
| `init --deal`, making every host's key | 0.22 s | 36 s |
| `keepers replace` | 0.15 s | 0.66 s |
| new keeper's start to `status --wait` | 0.64 s | 1.8 s |
| `keepers renew` | 0.06 s | 0.08 s |
| `credit --csv`, by key | 0.05 s | 1.4 s |
| `credit --csv`, by name, 64 look-ups at once | 0.12 s | 17.9 s |
| the same, 256 at once ([later](interfaces.md) 25 names a call) | not run | 9.3 s |

The last run had a lower load, under which the other commands were about a quarter faster. Making host keys writes a folder and a file for each host with syncs, and happens once in a network's life.

## The finer rules, as of version 7

The old roster stays in force until the new keeper has caught up. The change is then one step. So **replace a faulty or stolen keeper, and do not remove it first:** that leaves an odd number. From six, `add` and `remove` therefore need `--force`, unless the network was founded with an odd number and states no sites. A roster that grows to six bears a liar once five have followed the change. With `--wait 10m` the command succeeds only then, so start the new keeper meanwhile.

- The running keepers that stay must be a majority of the new roster, but a lone keeper may always get a second.
- One change runs at a time. If the new keeper never starts, `assay keepers remove` with its ID undoes the change. Replacing the operator's key cancels it too.
- Keepers rewrite their own network file, so its folder must be writable. Otherwise they show `no seed share` after a change.
- A replaced keeper has its vote and its seed share until its successor runs. Wipe its `keys/` then, since they open its old shares from the record.
- A keeper makes a lost or damaged share again from the record.
- A keeper that was down catches up by itself, however many changes it missed. If it has restarted and the others have no quorum without it, vouch for it.
- IDs are never reused. To move a keeper to another address, replace it.
