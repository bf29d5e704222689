# Downloads and caching

The market's developer needs a whole epoch in one file, and answers that a stock cache may keep. The alternatives here were reasoned about, not built.

- **A download is made on request,** a page of hosts at a time. Writing both files at settlement would make it cheaper, but would add two stored formats and lengthen archiving, which already takes 12 s at 100,000 hosts. The answer is immutable, so a cache can carry repeats. [interfaces.md](interfaces.md) has the times.
- **A download that fails part-way breaks the connection.** Its status and caching header are already sent, so a clean end would let a cache keep half an epoch for a year.
- **An answer is marked immutable only if its epoch was settled before the read,** or it is a claim's final outcome. Checking afterwards could mark an answer that was read just before settlement.
- **The OpenAPI description comes from a small generator of our own,** in `proto/openapi`. We wanted an existing plugin for Connect, but could not obtain it. The first version left out nested messages. A test that loads the description and checks real answers against it caught that.
