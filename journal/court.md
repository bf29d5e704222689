# The court

**The problem.** One struct held the accounts, the clock and the counting, and any method could touch any of them. Pay read a
claim's status in four places. Classes need several counts beside one bank, and counting on more cores or machines needs a part
that touches no account.

| option | verdict |
| --- | --- |
| A struct inside `ledger` | The least change, but nothing would keep the seam. |
| A court with its own clock and roster | Each view would copy them, and classes are to share one moment of work and one roster. |
| **A package that is told the moment** | Taken. The compiler keeps accounts out of it. |

A court starts from the seal, the weight table and the list of claims. The ledger checks who may sign, and hands over a row of
the table or a claim's index. With each call comes a `Moment`: the entry, the published times and the roster. At the end the
court gives a `Judgement`: one of five ends for each claim, and each validator's slots and offence. That is all that pay reads.

**What still ties them.** The court adds to the epoch's counts, and publishes facts through a function of the ledger's, since all
facts form one chain. Classes will need counts of their own, and an order among courts' facts.

**No rule changed.** The ledger's tests passed with only names changed, among them the naive twin, and the second verifier still
agrees on its invented networks.

**What it costs.** `BenchmarkEpoch/mixed`, 100,000 hosts on four cores of a loaded machine, in turns: 2.40, 2.15 and 2.38 s before,
and 2.40, 2.46 and 2.56 s after. The medians differ by 4%, which is less than the spread before. Both builds were from just before
batches were signed.
