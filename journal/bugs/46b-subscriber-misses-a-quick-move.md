# Bug 46b: A subscriber missed a quick move of a lone keeper

**Found by** a model's independent test of clients and connectors.

**How it showed.** A lone keeper was moved by the documented steps within 1.5 s. Hosts followed, and `Facts` hung in silence.

**Cause.** [The first fix](46-subscribers-never-follow-the-keepers.md) sampled the roster: after a quiet second, and every 30 s. A whole move fitted between two samples.

**Fix.** `Facts` holds a poll open beside a keeper's stream, so it hears of a roster when hosts do.

**Test.** `TestASubscriberHearsOfARosterBeforeItsOnlyKeeperGoes`.

**Cost.** A subscriber that calls the keepers costs them as many polls as a host.
