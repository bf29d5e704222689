# Joining by a URL, and fleets

## The problem

Each adoption took the owner's next nonce. So 500 machines took 500 trips to an offline key, and of 100 adoptions sent 20 at a time, 56 were refused. Changing all allowances took 499 commands, 41 s and 467 fees.

## Tokens

Only the last was built.

| option | why it lost or won |
| --- | --- |
| One order with 500 consents | The machines must all exist before the signature. |
| A window of nonces | Each machine still needs the owner's signature. |
| A certificate that each enrolment carries | The record must count its uses and remember its revocation anyway, and for good, or it would work again. |
| A secret that enrolments reveal | The first one shows it to every relay and reader. |
| **An order puts a public key and a count on the owner's account** | The owner's nonce guards the order. An enrolment needs no nonce, since its machine's account stays for good. A token that is used up or has ended is forgotten. |

A token enrols only keys with no account. So a thief cannot use one of its own to adopt a funded host.

Enrolments first were to travel as orders do. But a relay passes on one order at a time, and each is confirmed at every keeper. As ordinary posts they would have shared batches with claims, and held those up while a backup was down. They are a kind of their own.

An order with many changes pays one fee for each 128, which is about a claim's bytes. Free, it would have let an owner add 3 MB to the log in every epoch. An owner's first order pays too, since it makes an account that is never dropped.

## Figures

Five keepers with a backup, one relay, the explorer and all 500 `assay host join` processes shared four cores. The network was founded with no hosts. The times include making each key and fetching the network file, and were not profiled.

| | |
| --- | --- |
| 500 processes at once, three runs | 9.4, 9.6 and 8.5 s; none refused |
| the same, with the leader killed after 2 s, one run | 8.5 s; none refused |
| `owner apply` on 500 machines, one run | 0.25 s and 4 fees |
| `owner show` with the states of 2,000 machines, one run | 0.6 s |

`owner show` asks for each machine's record, 32 at a time. A new call would save little.

## The URL

A network's ID covers its name, its keys and its genesis, but not today's keepers. So the ID alone does not make a downloaded file safe: a false list of keepers could hide a change of address from the host. The URL must be HTTPS, and the ID then guards against the wrong network.

For that reason keepers and relays do not serve the file. Their certificates come from the network's own authority, which a stranger does not know yet. The explorer serves it, and any web site can.

An application signs a name, and the market's site checks it against its own customer's. A request to join on the record lost: any key could fill the log with those.
