# Recovery keys

**Problem.** A lost operator's key meant a new network, a thief who replaced it first owned the old one, and an owner's key could not be replaced at all.

## Who wins

Either key may be the stolen one, and the record cannot tell which.

| rule | the key in force is stolen | the recovery key is stolen |
| --- | --- | --- |
| the key in force can cancel a takeover | the thief cancels for ever | safe |
| nobody can cancel | safe | the thief wins, and the delay is only a warning |
| **only both keys together cancel** | safe | safe, if its holder still has a copy |

A thief copies a key, so the rightful holder has both and the thief one. For a *lost* recovery key, the key in force can appoint another after the same delay, which a takeover forestalls.
The recovery key itself becomes the key in force. Naming a third key would have needed rules for losing that one during the delay.

## What a thief can do meanwhile

Each of these defeated the plain design on paper, and has a test.

| the thief | so |
| --- | --- |
| voids the takeover by using its ID, its owner's nonce, or a cutoff | a takeover depends only on the entry that appointed its key |
| uses up all 32 successions | each recovery allows 8 more |
| grants itself rights before it is frozen | a takeover revokes all grants, unless asked not to |
| replaces all keepers within minutes, and runs other rules on them | with a recovery key, keepers change once in its delay |
| has its one keeper show the recovering program a false roster, whose keepers confirm a takeover that never happened | that program takes the settings only from the keepers of its own network file |
| orders the same keepers with junk commits, which ends the group key | such an order needs a signature by the new shares. The existing confirmations would not do: they sign the commits alone, and old ones could be used again. |

The pause for keepers is the real cost: a second failed keeper within 72 hours needs the recovery key out of its safe. A delay on every change would have cost that for the first too.

## How clients follow

Clients check successions with no state, and the thief will sign none. The appointment alone would let a stolen recovery key lead hosts away with no delay.
The group key alone would let a majority of old shares appoint an operator. So a recovery carries both: the appointment by an earlier key, and the group key's word, which keepers give only once the delay has passed.
From then on the takeover cannot be cancelled, since that word may be out.

**A wrong guess.** We first had the ledger ask for an entry when a delay ends, thinking that record time stands still in a held network. Keepers tick every 5 s anyway, and the code went.

**A bug that the first test found.** An owner's order could name a `signer`, but its signature was still checked against the first key. A recovered owner could give no order, and the stolen key could.

**What is left.** Freezing is a rule of the ledger. Until the recovery ends, the thief can still sign lists of relays, renewals and vouches, and show clients successions that were never logged.
Clients that followed those need the new network file. Letting a recovery outrank such a fork would not reach them, as they then talk only to the thief.

## What was run

Among real processes, five keepers, a relay and three hosts with the first network file went through a joint key, a new keeper, a theft, two killed keepers and a recovery. The two epochs that held those steps passed the audit, with all three claims accepted in each.
In virtual time, a recovery fell due near the seal on 20 bad days, and no promise was broken. At seeds 12 and 15 hosts lost up to 0.55% of their pay, which is over the limit. Without the recovery they lost up to 0.92% there.
