# One keeper's word

## The problem

Two known issues said that one faulty keeper can make a reader believe something false: a caller of the plain API, and the explorer while there is no quorum. We wanted to keep such an entry only if no fix is possible.

## The explorer: fixed while two keepers answer

Without a quorum the explorer took the open epoch from the keeper that said it had most of the record. A liar only had to say so. In a test with three of six keepers up, one false status made it show epoch 1,000,000 as open, and 999,999 as settled. Verdicts were already put to a second keeper; the status was not, because honest keepers differ by an entry or two and we feared empty pages.

| option | why it lost or won |
| --- | --- |
| Show nothing new without a quorum | An explorer that starts during an outage would be blank, just when it is wanted. |
| Take the second furthest status | A liar can be second, with any counts that it likes. |
| **Show the furthest epoch that two keepers have alike, and count as settled what two have passed** | Most entries leave the epoch's summary alone, so honest keepers usually agree. If none do, pages keep what a quorum last confirmed, and settled epochs still open. |

If only one keeper answers, the page is its word, and says so.

## The plain look-up: no fix is possible

A caller that asks one server and checks no signature sees only bytes that this server chose. Whatever a sound keeper would have sent about some other history, a faulty one can send. So nothing on the servers' side helps, short of refusing all plain look-ups, which would break every program that follows the manual and still bind only sound keepers.

The cure is on the caller's side, and exists: the Go client and every command ask a second keeper, unless a program pins the client to one, and [a proof](../docs/verify.md) can be checked with no trust in the server. `TestKnownIssueOneKeeperFalsifiesAPlainLookUp` stays, as the statement of this limit.
