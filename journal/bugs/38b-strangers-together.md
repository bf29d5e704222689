# Bug 38b: eight addresses took all of a keeper's cores

**Found by** us, when shares by address were built, and written down as a limit. A model's independent test of limits showed that it cost hosts their pay.

**Cause.** Each address had an eighth of the cores, and nothing bounded their sum.

**What lost.** All of these were dropped on paper.

| design | why not |
| --- | --- |
| one queue for all strangers | A host is a stranger until its first post. It would wait behind each flooder's last charge, and one large order is half a second. |
| split a budget among the addresses that are waiting | Once the cores are full no flooder reaches its eighth, so none is ever seen waiting. |
| an equal split whenever strangers are over budget | With 4,000 addresses connected, one export at a bad moment would leave the operator in debt for minutes. |

**Fix.** Strangers together have a quarter of the cores. Every address's share halves for each 250 ms by which they are over that, down
to an equal split, which always fits. Heavy addresses settle at their fair share, and a light one waits for nobody. Known keys are not affected.

**Test.** `TestManyAddressesTogetherGetTheStrangersShareAndDelayNoModestOne` in `internal/serve/admit`, with 2 to 1,000 addresses in
virtual time. It fails without the fix.

**Cost.** Three or more heavy readers with no key share two eighths, where each had one. When all hosts dial again at once, their first
calls share that quarter too.

**What is left.** Handshakes have their own bound, half of the cores. Each known key still has an eighth. With 64 addresses flooding,
every honest claim passed, but the run's own export was refused until the flood stopped: the shared pool had no 16 MiB left.
