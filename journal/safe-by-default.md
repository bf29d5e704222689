# Safe by default

**The problem.** A model that compared the documents with the promises found that a market which changed no setting could lose money in four ways ([bug 133](bugs/133-defaults-lost-money.md)).
Each had a setting that prevented it, and a warning. A warning is no fix.

**Chosen.** Three safeguards, and one way to waive them: `--waive backup,delay,evidence`, or the same in `ASSAY_WAIVE`.
The two for payments are checked in `Operator.send`, which every order passes, drafted or not.
A refusal there exits with 3, since 2 would promise that no earlier try can count, and an earlier try may have had the waiver.

None of the other designs was built. They were weighed by what they would break.

| design | why not |
| --- | --- |
| The genesis lists the placeholder backup 0, so that keepers hold their answers until a backup is listed or forgotten. | It holds credits and settings too, after carrying them out. Networks that run today get nothing. |
| Keepers refuse a debit at admission, unless their config waives it. | It would also cover programs that sign debits themselves. But a keeper of version 7 would admit what its neighbour refuses, and the waiver would be six keepers' word, not the operator's. |
| A waiver on the record. | That needs new rules. |
| `init --deal` counts as the waiver. | Nearly every earlier test case would have gone on unchanged. But `compose.yaml` founds a real network in that way, and nobody who types `--deal` has said that payments may be lost. |
| A typed `--ended`, or a survivor, counts as evidence. | A copy from the last 20 s passes the first, and a survivor may be an old disk. |

**Two backups.** The guide, the unit and the compose file now give each keeper one of two. The code had allowed that since [only an order lists a backup](listed-backups.md), but a keeper would not begin a backup in an empty folder once two others fed any.
It now passes over one that it has never fed, and that is neither listed nor has an epoch. The first try passed over any unlisted one, and in an older test case a refilled keeper then wrote under its mount point.

**What it costs.** Twice the room for backups. Payments wait if two of one backup's three feeders are down, though the record runs; a lost site takes only one of each.
A network with no backup or delay stops paying at the upgrade, until its operator sets them or waives them.

**What is left.** Hosts' and owners' orders have no receipt that the operator holds, so a copy from after the operator's last order can lack them. Entries in a backup still have no proof of their commit, so a faulty keeper can forge the one that it feeds.

**A debit that does not say what it takes.** The rules let it take earnings first, so it needs the delay too if its account has any. With a delay, one by a granted key or with a receipt may not take earnings that are frozen or held. The operator's plain debit still may, since that is how a thief's credit is taken back. It costs a look-up for each account (`TestAnUnmarkedDebitOfEarningsIsHeldToTheDelay`).

**Why keepers cannot hold a program's own debit.** A debit by `assay` of version 7 is, byte for byte, what such a program sends, and neither can carry a waiver. So a keeper that refuses the one refuses the other. On a network with no backup or delay, payouts would then fail or pass by which keeper was asked during the roll, and stop after it. Nor would it hold anything while one keeper runs version 7, since that one logs the order and the rules carry it out. It takes a waiver on the record, and so new rules (`TestKnownIssueAProgramsOwnDebitNeedsNoSafeguard`).
