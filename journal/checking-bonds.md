# Checking P10: payouts are not enough

## The problem

`storm.toml` once burnt 4,039 of 6,000 honest bonds, and `assay run` exited 0. The report did count them, but no
promise covered it: P8 excused any host that had left its claim unopened.

## Who is honest

Only the scenario knows. A host is honest in an epoch unless its behaviour there is `lazy`, `collude`, `inflate` or `fake`.
The checker takes no account of faults, so no kill or outage can serve as an excuse.

## What to look at

Four bugs are planted in the ledger (`go test -tags external ./internal/lab/testnet/planted`). Each is reported by a
different clause of the checker.

| planted bug | what shows it |
| --- | --- |
| abandonment burns the bond, as under rules 1 | the payout's `burnt` and `offence` |
| an absent host's bond is booked as its fee | the funds before and after. `burnt` is 0, and the ledger's own totals add up. |
| a goodbye leaves the bond locked | a bond with no weight behind it. Nothing is burnt, and no sum changes. |
| the bond leaves the account after the payout is written | the account. In a run's last epoch every payout is right. |

So reading `burnt` alone would catch one of the four. The checker follows each host's funds from the first balance
that the scenario gave it, through each payout, to `GetAccounts` after the last epoch.

Accounts could also come from the checkpoints in each epoch's export. That was not built: an export holds the whole log,
and fetching it would load the next epoch, whose times are being measured. Reading accounts once costs a call for
each 25 hosts. It needs the record to stand still, so `assay demo --keep` now holds the next epoch until they are read.

A credit by hand passes, since funds may be higher than expected. A debit is reported as a loss.
A history from 47fe53b has no first balances, and is judged by its payouts alone.

## Shutting hosts out

A partition takes whole processes for a length of time. "All but 1% of the weight, for exactly this step" needs single
hosts, so `cannot_claim` and `cannot_open` fail each host's posts before they leave. The hosts are real, and keep trying.

At a change of cost, scores move against the cost. With scores left as they were, a table that wrongly blended amounts
in two units would pass. With the cost cut to an eighth, it would give the 1% that got through (4 + 8) / (400 + 8), or 2.9%.

`cannot-claim.toml` and `cannot-open.toml` have 1,000 hosts, of which 40 get through. In both, and in all three epochs
that shut the rest out, those 40 go from 1.00% to 1.25% of the weight, and no bond burns.
