# A relay whose disk hung froze, and said that it was ready

**Found by** a model's independent test of the clients, owners and relays.

**How it showed.** At the next change of keepers the relay stayed in epoch 1, with `/readyz` at 200. Its hosts missed all their votes.

**Cause.** It wrote the new roster to its network file on the goroutine that takes the feed, and only that goroutine could take it out of service.

**Fix.** A goroutine of its own writes the latest roster. The feed and the relay's exit do not wait for it.

**Test.** `TestARelayGoesOnWhileItCannotStoreARoster`.

**Cost.** A relay that is stopped just after a change may not have written it. It learns the roster again from any keeper of its file.
