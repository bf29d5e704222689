# Downloads and caching

The market's developer needs a whole epoch in one file, and answers that a stock cache may keep. The alternatives here were reasoned about, not built.

- **A download is made on request,** a page of hosts at a time. Writing both files at settlement would make it cheaper, but would add two stored formats and lengthen archiving, which already takes 12 s at 100,000 hosts. [interfaces.md](interfaces.md) has the times.
- **A download states its length and digest.** At first one that failed part-way only broke the connection. We took that for enough, and it was not: nginx speaks HTTP/1.0 to its upstream by default, where a closed connection is the end of the body. It served 560 of 60,002 rows with status 200, and cached them for a year. Trailers do not exist in HTTP/1.0, and holding the file in memory would cost each download tens of megabytes at 100,000 hosts. So the file is made twice, once to be measured, and the measure is remembered. For 75,000 hosts (10 MB of CSV) the first download took 0.61 s and the next 0.37 s. Through nginx 1.22, with the keeper killed half-way, curl then failed with code 18 and the cache kept nothing. Connect's unary answers had the same gap, and state their length too.
- **Only a URL that names the network gets an immutable answer.** A network founded from a backup counts epochs from 1, often at the old address, and a cache served the old epoch 1 for the new. A redirect from the plain URL would have broken the documented `curl` commands, which lack `-L`. A path prefix would have needed a second route for every look-up. A query parameter serves both kinds, and look-ups already need a cache that keys on the query. Everything else is `no-store` by default, set in one place, so a new route cannot forget it.
- **An answer is marked immutable only if its epoch was settled before the read,** or it is a claim's final outcome. Checking afterwards could mark an answer that was read just before settlement.
- **A large checkpoint is split on the wire only.** At 75,000 accounts it passed the 4 MB that gRPC clients take by default. Splitting it in export files too would have given both verifiers a second format to read. The parts go ahead of their checkpoint, so that the last message still marks the end.
- **The OpenAPI description comes from a small generator of our own,** in `proto/openapi`. We wanted an existing plugin for Connect, but could not obtain it. The first version left out nested messages, and later it listed three calls that no keeper serves. Tests now check real answers against the description, and call every path in it.
