# Bug 85: a withdrawal was served twice, or never

Model testers found these on real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A withdrawal exited with 3, a payout served it, and the advised repeat asked again. | The repeat was a new signed message. | The command keeps the signed message in a file until it has told the outcome, and a repeat sends that. If the record no longer tells, it asks nothing and exits with 3. | `TestARepeatedWithdrawalIsServedOnce` |
| One that was paid by hand stayed open, and was paid again. | Under rules 5 only a debit with an address lowers the request. | The command refuses such a debit, and names the way. | `TestAWithdrawalIsNotPaidByHandAndAgain` |
| With no payout delay it stopped the host, and was never listed. | Only addresses needed a delay. | The commands refuse it. | `TestAWithdrawalThatNoPayoutWouldServeIsRefused` |

An ID for each withdrawal was not built: it needs new rules, and a new argument in every script.

**Cost.** The host's folder, or that of the owner's key, must be writable. A command that is killed between removing the file and its exit has printed its success, and its repeat is a new request. Debits with no address cost a look-up for each account.

**A second find.** A model tester repeated an owner's kept withdrawal after a refounding, and the bank paid it twice. The order hashes otherwise in the new network, and its `CONFLICT` was taken for proof that it never counted. The owner's last order is now compared under the kept network's ID (`TestAnOwnersKeptOrderIsKnownByItsOwnNetwork`).

**A third find.** A model tester used one owner's key in two markets. A withdrawal in the second deleted the order that was kept for the first, and the repeat there was paid again. One file served all networks, accounts and amounts. Each request now has its own file in each network, and only that network's answer removes it (`TestNoOtherRequestDisplacesAKeptWithdrawal`). The cost: nothing tells a second market from a refounded one, so the same words there can exit with 3 until they have been repeated in the first. So do the words of a request that was never repeated, until its file is deleted.
