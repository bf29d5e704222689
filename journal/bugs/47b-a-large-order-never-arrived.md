# Bug 47b: a large order never arrived over a slow link

**Found by** the test that found [bug 47a](47a-a-modules-download-started-over.md).

**How it showed.** `assay credit --csv` of 10,000 rows at 12 KB/s gave up after 60 s, and credited nothing. An order with the largest module needed 35 KB/s.

**Cause.** Client and server each gave any request 30 s, whatever its size.

**Fix.** Both add a second for each 4 KiB of a request that is over 256 KiB. A dead keeper is left as soon as before, since that goes by its silence.

**Test.** `TestALargeOrderArrivesOverASlowLink`, to a keeper and through a relay. It showed that mending the framed calls was not enough, as one of the two orders went by HTTP.

**Cost.** A slow sender can hold a large request's memory for up to 9 minutes, though a keeper that is short of room still evicts one that stalls. A relay that sits on a large order is left that much later.

**What remains.** Any other answer must still arrive in 30 s. The large ones are pages, which a caller can make smaller.
