# Certificates without dates

**Problem.** A host whose clock was days wrong could not connect. A network whose certificates had all expired
could not be renewed, because keepers refused each other and renewal needed a quorum. And clients checked only
the host name, so a removed keeper could answer for any keeper on a machine of the same name, and hand out
a roster of its own.

| option | the wrong clock | all expired | cost |
| --- | --- | --- | --- |
| check dates against record time | no: a client has none before it connects | no | |
| accept expired certificates only in `keepers renew` | no | yes, after an outage until someone notices | a second kind of client |
| **check the authority and the keeper's ID, and no date** | yes | there is no outage | expiry revokes nothing |

We asked what expiry had protected. A renewal keeps the key, and any client can fetch the renewed certificate,
so a stolen key never ran out. What does end a keeper's standing is the roster, which peers always checked.
Clients now do too: they call keeper N only on a certificate for N, and follow only a later roster that the operator signed.
Dates remain for curl, browsers and Prometheus.

Checking the ID in place of the host name also lets a network file name any forwarder.

**A first idea that failed on paper:** telling an older roster from the keepers' IDs alone, since they only rise.
Removing the newest keeper leaves no trace in the IDs. So the network file states its generation.

**What is left.** A client whose file still lists a removed keeper may call it. If that keeper lies about being
ready, the client has no reason to ask another. Asking a second keeper at each start would double the connections.

**Later.** A keeper refused any renewal that expired sooner, so that an old one could not be played again. A certificate made on a clock a year fast
could then not be mended for a year. The keeper now makes one exception, by its own clock: the old certificate was made in the future, and the new one is valid now.
Dropping the rule would have let an operator's slow clock install an expired certificate. A new authority is valid from 1970, since it cannot be renewed at all.

**Later.** Assay's own programs no longer check the authority either, and it can be replaced: see [Replacing the certificate authority](certificate-authority.md).
