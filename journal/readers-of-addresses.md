# Who may read an address is judged where it is encrypted

## The problem

Nine things end a key's right to debit, and four of them rekeyed ([bug 134](bugs/134-former-readers.md)). One of the others is the passing of time. So the check has to be on the state: every reader of the address key in force may debit now, or is the spare. But the record did not say which reader is the spare, and the rules could not change.

Only the options in bold were built. The others were weighed by reading.

## Telling the spare

| option | why it lost or won |
| --- | --- |
| Allow one reader with no right | If the spare is also a payer, a revoked key takes its place unseen. Nothing ends a stolen spare. It stays for keys that version 7 made, if the record knows no right of that reader's, and the operator's key has never been replaced. |
| A new field of `AddressKey` | It needs new rules, and so an activation. |
| The operator's signature on the spare | An offline key would sign twice. |
| **An entry of `earlier` that names the spare and the operator's key** | A mark and two keys make just the 80 bytes of a secret. The rules carry it unread, and version 7 skips it as it does any secret that it cannot open. |

The guides keep the spare with the operator's key, so whoever steals one has both. Naming the operator's key ends the spare at a replacement, a recovery and a refounding, with no command's help.

The entry proves nothing against a thief of the operator's key, who can write any. So `rekey` takes a spare only from a file or a flag, never from the record, and "After a theft" still has a rekey.

## While a reader has no right

| option | why it lost or won |
| --- | --- |
| Rekey from public halves, and link the earlier secrets later | A new payer would read no older address, and its payouts would hold those hosts back and still succeed. An offline operator's key would need a draft anyway. |
| **Take no address until the rekey, and alert** | Any payer's key opens the ring, so the spare can stay in the safe. |

## A debit with a clear address

The first plan was to refuse the order. But a public address from before rules 7 can be replaced between a payout's plan and its debit. That row looks just like a leak, and a planned payout is tried until it is carried out, so one host would have stopped all pay. Such a row now gets a tag that nobody has. A repeat finds the order as it was given, with the rows withheld, or in the log.
