# On a stock Debian, a keeper listened where nobody could reach it

**Found by** reading, in a model's comparison of the product with public bug reports.

**How it showed.** In a network namespace whose `/etc/hosts` gave `k1.example` as 127.0.1.1, as Debian does for a machine's own name, we followed the production steps. `keeper init` and the keeper said nothing, and refused every connection to the machine's real address. A relay listened in the same way.

**Cause.** A node listened at whatever its listed name resolved to on its own machine.

**Fix.** A listed name that resolves to 127.0.1.1 is served on all interfaces. Any other name, any IP address and any `--listen` mean what they did. We did not widen that to 127.0.0.1, which a trial on one machine may mean to keep private.

**Test.** `TestOnlyTheMachinesOwnNameIsServedOnAllInterfaces`. The run in the namespace then reached all three ports.

**Cost.** A trial that lists the machine's own name is now open to its network.
