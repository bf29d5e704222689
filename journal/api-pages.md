# Keeping the API's pages true

The API page covered only reading. A host in another language needed the Go code for the posts, the refusals,
the frames and the key files. The page had also gone stale: it promised immutable downloads at URLs that are
now `no-store`. So the new pages had to be complete, and had to fail a test when the keeper changes.

## Refusals

| option | outcome |
| --- | --- |
| Generate the table from the code's calls of `Refuse` | Not built. A call site does not know which RPCs reach it, and a host's author asks by RPC. |
| Write the table, and have a test read it | Chosen. The test provokes every pair of call and reason on running keepers, and fails for a pair that only the page or only the test has. |

The test keys on call and reason, so a row can be reworded freely. Where a row lists several causes, not all are
provoked. Two cases stand in a sentence below the table, untested there: an expired order needs 1,440 epochs, and
a vouch for an empty disk needs a wiped keeper.

## The example host

It imports the second verifier's hashes, draw and puzzle, so that there is no third copy. That has two costs:

- The verifier's draw goes only from slot to row. The host draws every committee over a table of three rows, and
  so does not show that the protocol page's shortcut from seat to duties is enough.
- The tree comes from the verifier's tests, and is built again for each post. With no cap on the score, a cost of
  1 and 4-second phases, the host reached 525,140 units. Hashing the tree then blocked it past the seal and past
  abandonment, and the claim lost its fee. The default cap is 100,000.

The test gives the example over a third of the weight, so no committee of either round reaches a quorum without
its votes. Every keeper of its network file is replaced or stopped before it leaves.
