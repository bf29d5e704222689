# Bug 39a: bodies that nothing read took a keeper past its memory limit

**Found by** a model's independent test of limits and bad input.

**How it showed.** 720 HTTP/2 connections from one address each asked twice for `/openapi.json`, left the answer unread, and sent 1 MB
of body. A keeper with a limit of 1 GiB reached 1,142 to 1,478 MiB within 3 s.

**Cause.** A call reserved room for the largest body allowed, and that limit was enforced only when a handler read. `net/http` buffers
up to 1 MiB a stream for one that does not. It does hold a client to a stated length, so only bodies without one are affected.

**Fix.** Such a body is read to its end or its limit before the call begins, and is then closed, which makes `net/http` drop the rest.
A refused call's body is closed before the refusal is written; the finder had not listed that path. Reflection goes on reading, so it
reserves the whole window. Reserving the window for every such call lost: gRPC states no lengths, and each of its calls would have
taken 1 MiB. The finder's case now peaks at 478 MiB.

**Test.** `TestABodyOfUnstatedLengthIsDroppedPastItsLimit` in `internal/serve` fails without the fix.

**Cost.** One more copy of a request that comes by gRPC.
