# Bug 38a: one address stopped the record with frames that are no call

**Found by** a model's independent test of limits and bad input.

**How it showed.** 300 HTTP/2 connections from one address sent only `PRIORITY` frames. Keepers used 1.99 of their 2 cores, lost each
other's pulses, and sealed no epoch in 40 s.

**Cause.** A client was charged for calls and for bodies that a handler read. All that `net/http` and TLS dealt with by themselves was free.

**What lost.** The finder proposed charging every byte at the socket, at the rate of the smallest frame. That is about 500 ns a byte,
a hundred times the cost of an opening's bytes, so bodies would need a refund once they were read. On paper that fails both ways. If the
charge comes first, thousands of uploads behind one proxy all wait for a debt that only their own reading would clear. If each connection
gets credit for a record's worth, thousands of connections get a free burst of a minute. `golang.org/x/net/http2` can serve a wrapped
connection, but its server is deprecated.

**Fix.** The two layers are counted exactly. The socket charges for each read, byte and TLS record. HTTP/2 connections go, decrypted,
to a second `http.Server` that speaks unencrypted HTTP/2, through a counter of frames. Both wait for the client's share before they go on.
The same flood then takes 0.64 of the 2 cores, which is the address's eighth at each of three keepers, and all hosts are paid.

**Tests.** `TestFramesThatAreNoCallAreCharged` and `TestTinyRecordsOfTLSAreCharged` in `internal/serve` fail with the charge taken out.
`bench/flood` sends every such kind of frame.

**Cost.** A small call is charged about 0.12 ms, where it was 0.1, so one address can make a sixth fewer. An HTTP/2 connection has one more goroutine.
