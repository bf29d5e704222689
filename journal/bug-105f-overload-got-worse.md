# An overload does more harm than at 6be6c20 (open)

**Found by** a model, in the journal's own figures.

**How it showed.** These runs had four threads of a machine at a load of 50 to 185, so they are rough. "Now" has the fixes of bugs 99 and 105.

| | 6be6c20 | now |
| --- | --- | --- |
| `bench/flood`, calm p99, s | 1.08, 1.06, 0.91 | 1.50, 1.17, 1.30 |
| flooded p99, s; no claim or pay was lost | 1.73, 2.00, 1.59 | 3.39, 2.12, 3.34 |
| hosts' CPU seconds in the first 4 s of validation, calm; flooded | 1.14; 0.46 | 2.69; 0.91 |
| cores of three keepers in the work phase, calm; flooded | 0.62; 1.38 | 0.68; 1.63 |
| 60,000 hosts, accepted by the midpoint, one run | 15,684 | 5,090 |
| CPU seconds of keepers, relays and hosts by then, of 144 | 62, 30, 48 | 53, 33, 54 |

**Cause.** In the flood, the stranger stays within its eighth of each keeper's cores. But the cores are full, the hosts have the lowest priority, and they need 2.4 times as much processor time as before. We suspect their cross-checks, and did not profile them. A fifth of a flooded keeper's time goes to unpacking the archive, for which a look-up is not charged. With 60,000 hosts the cores are full in both builds. [An earlier profile](starved-swarms.md#what-binds-now) blames small batches.

**Fix.** None. The network does recover. We held 8,000 hosts, five keepers and two relays to one core beside eight busy loops, through a validation window. That cost 5,777 claims. In the next epoch all 8,000 were accepted, and paid in full.

**Cost.** None.

**Tests.** None: both show only as speed. The recovery was one run by hand.
