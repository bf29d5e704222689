# 145: a frozen keeper held a reader's facts back

**Found by** a tester of version 7, which is a model. If the leader's site froze just after the seal, 10,000 hosts on a cheap puzzle were final after 8.6, 9.4 and once 22 s, where version 6 took 5.

**How it showed.** We first suspected the hosts' openings and the relays. But in virtual time 30 hosts had the same tail: keepers made every verdict within 3.5 s of the seal, and the reader had none until 6.3 s. That happened just when one of its two keepers was frozen.

**Cause.** A reader asks all keepers once the second is half a second later than the first, plus as long as the first took, since keepers may be far. But a question for facts lasts until there is one. So after a work phase of ten minutes, the reader allowed ten more. A frozen keeper was left only when its question's 5 s were over. One that answered, and showed no fact, kept the reader for all that time.

**Fix.** The time that a question has waited for news is not counted.

**Test.** In `TestAKeeperThatFallsSilentAfterALongQuietHoldsNoFactBack`, the fact was as late as the quiet had been long.

**Cost.** A reader whose two keepers are over half a second apart asks all of them.

**Left open.** The runs of 10,000 hosts were not repeated, so this may not be all of their tail. A reader whose own relay freezes still waits up to 5 s, since both of its questions go there. Hosts of frozen relays opened 2 to 4 s later than the others.
