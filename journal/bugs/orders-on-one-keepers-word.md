# Some orders were reported done on one keeper's word, and a guard ignored the pool

Both came from a reading of the code.

**Orders.** The client listed the kinds of order for which it asks a second keeper, and each feature added one. So one faulty keeper could
acknowledge a hold, a lease or a change of settings that it never logged. Now every order is confirmed, and a new kind is safe by default.

The first try had no exception, and two tests of undoing a change of keepers failed: such an order changes who can answer, and the client
waited for a keeper that had never started. So a change of keepers is still one keeper's word.

So are a hold and a release. A case of bug 27 has followers that reach only the leader, so the record runs and one keeper serves. There
`assay release` was carried out, but exited with 3 after 10 s. The last whole run of the cases found that.

**The guard on new earnings.** `credit --earnings` asks for `--force` above what all hosts earn in an epoch. It took that for weight times
the full rate, so under a pool it asked too late, and with leased hosts too early. It now uses the rules' own rate.

`assay params` had found leased hosts by fetching every account from two keepers. The list of weighted accounts now includes excused
weight, and both commands read that.
