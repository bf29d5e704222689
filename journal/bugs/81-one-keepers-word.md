# Commands signed and believed what one keeper said

**Found by** model testers, with a mock that held the keys of one keeper of five.

**How it showed.** The keeper had the operator sign a roster of itself alone, got a second seat, wrote the network file, and dated a grant ahead so that a revoked key came back. The bank paid 4,000,000 of invented earnings. It also acknowledged and dropped holds, its own removal, a revocation beside a hold, goodbyes and pauses.

**Cause.** Each call had to opt in to a second keeper, and these had not.

**Fix.** A table in `client/trust.go` says whose word each call takes. The default is two keepers that agree on every field. Numbers that move with the log take the second highest value given, so one keeper cannot date an order ahead. Commands confirm their look-ups of epochs, accounts and hosts, unless they only show them. Every order and goodbye is repeated at all keepers. An order of nothing but a hold passes on one keeper's word after 3 s, if another's status bears it out or no other can be reached.

An agreement now takes in a roster that it learns meanwhile, and counts the keepers in force while a change waits. So a freeze works with an old network file, and a leaving keeper confirms a debit.

**Tests.** `client/trust_test.go` walks the schema, and has the quickest keeper falsify each field of six look-ups. It fails for a call that the table lacks.

**Cost.** Each confirmed call takes one more round trip, and a call to every keeper. That was not timed. A command that reaches only one keeper signs nothing but a hold. A recovery needs two keepers of the network file.

**What stays.**

- A running host compares only chosen fields of its news, and [a test walks them all](89b-false-news-kept-hosts-unpaid.md).
- Paged look-ups other than lists of accounts are one keeper's word.
- Of two keepers, the older is believed that the newer has not joined, while that one cannot be reached.
- Through relays, a leaving keeper counts only if its own port can be reached.
