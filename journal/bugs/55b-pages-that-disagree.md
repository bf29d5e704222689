# Bug 55b: the pages contradicted each other or the first design in 35 places

**Found by** a model's list of every promise that the pages and the first design make.

**How it showed.** One page promised what another took back.

**Cause.** Summaries were written before the exceptions that later work added.

**Fix.** We asked of each whether the system could meet the stronger statement. [One claim's repeat](55a-claim-repeated-after-a-raise.md) now does, and version 4 had already mended
orders' IDs, damaged files and the order of an upgrade. Most others were loose wording, and the page now says what the code does. For these, the system stays short of the stronger statement:

| the stronger statement | why it is not met |
| --- | --- |
| An attacker near half the weight passes no fake. | A claim with a share `r` of real work shows only right samples with chance `r^128`, whoever checks. That is 0.28 at 1% of padding. Only running all the work makes it 0. |
| A claim is accepted only on 86 valid votes. | With half the weight silent no claim gets 86, and each must still get an outcome. So votes cannot be needed. *Passed* still takes 86, and acceptance has the stated odds. |
| Verdicts wait only while no majority is reachable. | Of three keepers that return, one may be an old copy, and it may be the only one of them that acknowledged some entry. They cannot tell that from a sound return. Going on would lose seen verdicts, so [we wait](../recovery.md#what-it-costs). |
| A seen verdict never disappears. | It is on three disks of five. If all three are lost or rolled back, no copy is left. Writing to all five would stop the record at the first crash. |
| An honest host never loses its bond. | A wrong output that a machine repeats is, byte for byte, what a cheat would send. Sparing one spares both. |
| Weights move only a fifth of the way, and a key that leaves has none. | If every key leaves, both together give an empty table, from which no committee can be drawn. The old weights stand for lack of any other, and count for nothing once someone scores. |
| A flood always raises an alert. | One that shuts out a few hosts is what a few hosts that stop look like. The thresholds are now stated. |
| A post can be repeated after its key is replaced. | A thief's key would go on getting answers of success. The refusal is the point of replacing it. |
| Every claim has a committee and a fact. | A claim that is opened late has all its samples run by keepers, which is a stricter check. One past `max_claims` is refunded, or anyone could make an epoch of any size. |
| No client can enlarge the record. | An owner can, within a limit, by spending funds that the operator gave it. |

The README's limits name the first six.

A ballot that is repeated after the settlement was [a bug of its own](55c-ballot-repeated-after-the-settlement.md).

**Test.** None for the wording.

**Cost.** None.
