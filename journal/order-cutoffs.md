# Cutoffs: how an order stops being good

Anyone who has seen a signed order can send it again for 1,440 epochs: a delayed first try, a relay, or a reader of an export.
Bugs [13](bugs/13a-refused-order-carried-out.md) and [14](bugs/14-old-order-undoes-a-later-one.md) both follow.

| option | what is wrong with it |
| --- | --- |
| the client reports doubt after an unanswered try | A relay or an export needs no doubt. |
| orders expire in seconds | Every refusal must wait that long to be final, and owners sign offline. |
| remember each refused order's hash | An earlier try has other bytes, and an unrefused old hold still undoes a release. |
| a sequence number for each signer | Orders that have nothing to do with each other collide, as a payout and a hold do. A refusal would use an owner's nonce, and a nonce makes an account an owner for good. Programs written for rules 3 would all stop. |
| **a date on the order, and a cutoff for each subject** | Chosen. |

An order names the last log entry that its signer had seen. The log notes where it last refused an ID or an owner, and where it last set
the hold, the settings or a key. An order dated before a cutoff on one of its subjects is void. Cutoffs only rise, so every refusal is
either stateless, or is logged before it is answered, or rests on a cutoff. The client and the relay therefore needed no notion of doubt:
a refusal of any try is true of all tries.

The date is the pair of epoch and index. An order with no index, from a program written for rules 3, is then simply one signed at the
start of its epoch. It is as safe as any other, and needs no code of its own. Its price is that it cannot follow a cutoff in the same epoch.
Holding such orders only against earlier epochs would have broken nothing, and left them open to both bugs.

**A wrong guess.** At first every void order got `CONFLICT`. The test of the page of refusals sends the same bytes over each transport,
and showed what users would have met after any retry: "void" in place of "has 100 free". A void order is now told what else is wrong with it.
The seeded history then showed that such an answer sets no new cutoff, so it says nothing of a try that was signed *later*.

**The verifiers disagreed once.** On an invented network that was upgraded in mid-epoch, the second verifier counted an owner's refusals
under rules 3 toward its 16. The page and the keepers count only those that set a cutoff. The same model wrote both sides of these rules.

**Cost.** A refusal that could pass later takes a log entry and a signature check. Each cutoff is in every checkpoint for 1,440 epochs,
and unlike accounts is stored whole with each epoch. An owner is limited to 16 such refusals in an epoch. The payments key is not.
