# Leases and pauses

**Decision.** In an excused epoch a host stays known, and the weight that it loses moves to `excused_weight`, which counts for pay and not for votes. An excuse forbids nothing.

## The problem

A rented machine had to stop its customer or miss epochs. After four it was a stranger, and it came back at as little as 80% of its pay.

## Options

| question | option | outcome |
| --- | --- | --- |
| weight | Freeze it. | A host could lease one key, and earn a second weight under another. |
| | Store the weight that it would have had. | Rounding keeps the two apart for ever, so the field would never go. |
| | **Store the difference.** | It falls by a fifth an epoch, as the weight returns, and reaches 0. |
| claims | Refuse them, or have hosts stop by default. | A stolen key that may only lease could empty the table of honest weight. |
| | **Hosts rest only with `--rest-when-leased`.** | It takes both the market and the machine's owner. |
| a pause | A new kind of post. | It needs a call in keepers, relays and clients. |
| | **A goodbye with `pause_until`.** | The signature covers the field, so a server that drops it makes no goodbye. |

A pause of `n` epochs bars the next for `10n`. That is one number, where an allowance would need two.

## The tournament

A cartel of half holds a key that may lease, for 100 epochs.

| strategy | earns | its most weight |
| --- | --- | --- |
| leasing itself, and working on; leasing all rivals | 100.00% | 52.1% |
| leasing itself, and working under new keys | 98.82% | 52.1% |
| leasing two sets of keys, the idle one silent | 99.03% | 52.1% |
| pausing, and working under new keys | 99.80% | 52.1% |

The first rule lost to the first row, which earned 100.03%: every dip of a noisy pace was excused, so the host was paid by its best epochs. A pace within a tenth of the weight now gets no excuse.

The third row does only 45% of its checks for 99% of its pay. So whoever may lease can sell that.

Rivals that do rest give up their votes: three epochs lift a cartel from 33% to 49%. That follows from letting weight fade. The alerts for floods count excused work as done, or each lease would page someone. `AssayMuchExcused` fires instead, at a third.

## Coming back with too little to stake

A host stakes earnings only as far as it needs to claim its weight. A lease fades that weight, so a host whose stake rested on earnings came back with a lower score, and kept it. Its excused weight now counts too.

If leases had faded all of a class's weight, the class forgot its units, and excused weights missed a change of cost. It now keeps them while its puzzle is the same.

## Another puzzle, with no weight left

Nothing then relates the old units to the new. A host that scored eight times as much came back at 82% of its pay.

| option | why not |
| --- | --- |
| Scale all excused weights by the first hosts to return. | The class must remember old units beside new ones, and one host's token claim would shrink everyone's. |
| Cap every excused weight by the next pace. | A host that claims slowly beside its customer would lose its excuse. |
| **Mark the weight `unscaled`, and let the host's own next pace take its place.** | |

A host can gain by it once, if it returns with more machines: at most the one epoch's pay that a newcomer forgoes. It gains no votes, and only the operator can bring it about.

A tester then brought a host back, still with some weight, in the very epoch of a new puzzle. Paces are capped there, so its weight did not return, while its excuse faded as if it had. We excused what the cap holds back. The tester then found the same after a table had only stood, which drops the last of the old weight, at a cost of 0.9%. So the rule now names no cause: whatever the next weight lacks of the usual blend stays excused.

A reading found one more of this kind: the excuse faded when a failing module spoilt the returning host's claim, though no weight returns by that. Such a claim now keeps it whole. It earns nothing, so keeping an excuse that way gains no more than a pause does.
