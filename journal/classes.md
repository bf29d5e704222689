# Classes of machine

A network had one puzzle and one price. A market with phones and GPUs needed two networks, with two sets of keepers,
keys and accounts. One weight table cannot serve both, as a phone cannot check a GPU's samples in time.

## One list and one court

| option | verdict |
| --- | --- |
| A court, a list and a seal for each class, as [the court's page](court.md) foresaw | Every ballot, fact, proof, file and call would have to name a class. |
| One of each. A class is a run of the sealed list and a stretch of the weight line | Chosen. A claim's number says its class, and its committee is drawn on that stretch. Counting, ballots and proofs are as before. |

`protocol.InClass` gives an epoch as one class sees it, so most of the host, the pay and the judge know nothing of classes.
The seal's own fields stay the main class's, and the others are bound through `claims_hash`. So a network with no
class hashes as before, and hosts of the last release passed in the main class beside two others.

With one class, an epoch of `kestrel.toml` on an idle machine of 32 cores had a p99 of 0.40 s before (0.35 to 0.44 in five
runs) and 0.40 s after (0.38 to 0.49). Keepers used 1.46 and 1.51 ms of CPU a host. Eight other changes lie between the two.

A key is in one class in an epoch. Otherwise it would need a weight, a stake and duties for each.

## Small classes

One party can fill the committees of a new class. So in a small class keepers run every sample. A network that is
founded with no hosts is the same case.

| small by | why not |
| --- | --- |
| the number of claims | Fakes would switch the keepers off. |
| total weight | One large machine would. |
| hosts with half the minimum score as weight | Chosen, with 256 as the default. |

A full small class has 32,768 samples. On 35 cores of keepers that is 936 a core, and an average host checks 1,152.

Keys are free, so the threshold is only a price: 256 fees and bonds, and real work. Past it, a captor is held only by the
two samples that keepers always run. The tournament, in 40 epochs, as a share of honest pay
(`go test ./internal/lab/tournament -run Classes -v -full`):

| strategy | pay | padded claims that passed |
| --- | --- | --- |
| one machine, its time split between two classes | 100.0% | |
| the same, claiming all its time in each | -20.5% | 0 of 640 |
| hopping each epoch, with one key | 82.1% | |
| hopping each fifth epoch | 88.8% | |
| hopping with a key in each class | 89.9% | |
| padding alone in a small class | -11.3% | 0 of 320 |
| capturing a class with 256 keys | 98.8% | |
| the same, padding a tenth | 84.0% | 7,203 of 10,240 |
| the same, doubling | 43.3% | 1,178 of 10,240 |

Capture does not pay. But a captor who will lose money can pass false scores, as in any network that one party owns.

## The keepers' cores

One unit of a module can hold a core for minutes, and cannot be suspended.

| option | why not |
| --- | --- |
| one queue | A slow module holds every worker. |
| cancel a slow job for another class's | Its work is lost, and it may never end. |
| fixed shares | Cores stand idle. |
| all cores for each class | 17 classes would run 17 jobs a core. |
| any idle worker, and always a share by claims, of at least one job | Chosen. About twice as many jobs as workers may run for a while. |

Three keepers and 100 hosts of a small main class shared four cores of a busy machine. Another class had 100 fakes on a module that never ends. One run each:

| the other class | the main class's last claim is final after | the run takes |
| --- | --- | --- |
| none | 0.46 s | 14 s |
| a trial | 0.71 s | 18 s |
| a paying class | 0.61 s | 48 s |

The last figure is the cost of one settlement for all. A trial's claims are given up at the second deadline. A paying
class's are not, or a flood would get its fakes out of their bonds.

## What went wrong

- The archive took the order of seats to be that of keys, which holds only within a class. Keepers halted at the first
  settlement. The ledger's tests could not see it; the simulation and the first real run did.
- A move first named no class, so one to a class that was being retired gave up a weight for nothing. It is now refused.
- A backup whose open epoch had retired a class could found no network: the class was gone, and its accounts still named it.
  A refounding now ends such weights as the settlement would have. It had also dropped the main class's peak, and so raised a pool's rate.
