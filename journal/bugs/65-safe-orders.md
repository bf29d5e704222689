# Bug 65: orders that did something else than they said

Three faults, of which a model's checker found the first, and a model's reading the others.

**A debit took the money, and exited as refused.** A keeper paused between logging it and answering, and the payments key was replaced before the retry.
The rules looked at the signer before the ID. [An earlier fix](13b-carried-out-order-reported-refused.md) only added "WAS carried out" to the text.
Looking the ID up in the command was rejected: every other client would need the same, and a look-up does not wait for the backup.
Now an order with a used ID and the same content is a repeat, whoever signs it. That changes nothing, and past orders are public.

**A credit could reach whoever adopted the key.** The check was a flag of the order, which `examples/credit.ts` did not set.
Setting it there would have left every other program wrong. Rules 5 make the check for every credit.

**A plain debit that undid a credit wiped earnings.**

| option | why not |
| --- | --- |
| Take the deposit first | Programs that pay by a plain debit, as the docs said, would pay the same earnings twice. That is worse. |
| Refuse every plain debit of an account with earnings | It stops all those programs, also where no credit exists to be undone. |
| Refuse one that equals a credit | It misses the commonest slip: 5,000 typed for 500, and 4,500 taken back. |

So the command refuses a debit when both meanings are possible and differ: the account has earnings, its deposit covers the amount, and it had a credit of at least that much in 1,440 epochs.
A receipt or the payments key shows a payout. The refusal is made final on the record, like any other.

**Cost.** A plain debit looks up each row's account, and reads its statement if it has earnings. **Left:** an order sent straight to the API gets no such question.

**Tests.** `TestARevokedPaymentsKeyLearnsThatItsOrderWasCarriedOut`, `TestACreditReachesAMachineOnlyUnderItsName` and `TestAPlainDebitThatMayUndoACreditTakesNoEarnings`.
