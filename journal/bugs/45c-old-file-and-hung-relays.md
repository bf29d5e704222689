# Bug 45c: An old file failed though its keepers were up, and hung relays held calls for minutes

**Found by** a model's independent test of the clients.

**How it showed.** With a file whose relays had been replaced, every command failed after 10 s. With six relays paused and then removed, a command took 133 s to fail, and a host 163 s to come back.

**Cause.** A client asked a keeper for the list only when a call gave up, and in the background, so a command had exited before the answer came. It asked one keeper, which might be gone. And a call tried every relay before it looked at its patience, at 30 s each.

**Fix.** The 10 s are counted for the client, over failures and silence alike (`client/relay_seek.go`). The search goes from keeper to keeper, half a second apart, until one has answered. A call that is about to give up waits 2 s for it, and goes on if the list has changed. Calls that hang at a relay which is no longer listed are ended. Past its patience, a call makes no further try after one that hung. `assay relays list` asks relays and keepers at once.

**Tests.** `TestAFileWhoseRelaysAreGoneWorksWhileOneOfItsKeepersIsUp`, `TestHungRelaysHoldACallForNoMoreThanItsPatienceAndTwoTries`, `TestAClientOfHungRelaysAsksAKeeperInTimeWhateverItsDeadlines`.

**Cost.** A call that no relay serves can fail 2 s later. While keepers' ports are closed, a search dials each of them, and not one.
