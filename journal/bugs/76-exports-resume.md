# An export began again after each cut, and one with a full socket held up the next

## Resuming

After a cut, the client asked for the whole export again and dropped the messages that it had. Behind a balancer that ends connections after 10 s, an export of 18 s never ended. `TestAnExportOutlastsItsConnections` cuts each connection after 96 KiB: the old client gave up after 17 cuts, directly and through a relay.

| option | result |
| --- | --- |
| A file with HTTP ranges | Not built. An export is made as it is sent, so keepers would have to store it or make it twice, and relays would need a second path. |
| A cursor into the archive | Not built. It would spare the keeper reading the beginning again, but every message would carry one, and it would have to mean the same at every keeper. |
| The number of messages to skip | Chosen. Every keeper sends the same messages, and relays only pass the number on. |

Behind that balancer the export now takes 19 s with 2 cuts, and the link carries 1.0 MB for a file of 1.0 MB.

Reading the beginning again had one use: the client compared it with what the relay before had sent. So the request carries that digest, and the keeper compares it. The cases of lying relays pass unchanged. A server of an earlier release ignores the new fields, so a resumed stream that starts with the network ends with `ErrExportAgain`.

The keeper still reads and hashes what it skips, and charges the client for it as for bytes sent. An export that is not cut costs the same as before.

## Making way

An export that stalls for 5 s while another waits was ended by a write deadline. Under HTTP/2, `net/http` ends the stream only once it has written the reset, and a full socket prevents that. The next export waited 30.0 s, for the connection's own timeout. The older test stalled only the stream's window.

Hanging up always would cut the other calls of a relay or a proxy. Hanging up after a grace period would guess, and add to the 5 s. So a connection now records how long its write has waited, and is closed only if that has stalled too. It costs one reading of the clock for each write of HTTP/2.

## A message that outlasts every connection

Resuming counted whole messages, so an order of 3,000 rows never passed connections of half its size. Once a try ends with no message, the client now asks for long ones in pieces of 4 KiB, and says how many bytes it has. The last piece has the message's hash, so two servers' different messages are not mixed. An export that is not cut costs the same. Servers of version 5 send whole messages, as before.

`TestAnExportGoesOnInsideAMessageThatOutlastsEveryConnection` was the known issue's test. It now also goes through a relay.
