# The API's port computed handshakes for clients that had gone

**Found by** a model's reading of the code.

**How it showed.** A client that hung up while its handshake waited for a turn still cost a key exchange and a signature. That is the work which the queue should shed when clients give up and dial again.

**Cause.** The check needs the socket. The API's server wraps each connection to charge for reads, which hid the socket, and the check then answered "still there". Its test used a bare listener.

**Fix.** The check looks beneath wrappers, as the rest of its package does.

**Test.** `TestTheAPIComputesNoHandshakeForAClientThatHasGone`.

**Cost.** One system call for each handshake.
