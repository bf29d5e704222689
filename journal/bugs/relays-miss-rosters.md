# A removed relay lost the keepers, and a cancelled change never passed a relay

**Found by** a model's independent test of clients and connectors: the first by a run, and the second by reading.

**How it showed.** A removed relay was kept running, as the manual advises, while every keeper was replaced. It then gave a returning host a list of dead relays, which the host stored. And after a new key of the operator's had cancelled a change of keepers, a client behind a relay that made only look-ups went on refusing the restored keeper's answers.

**Cause.** Only the feed brought a relay the roster, and a removed relay gets no feed. A relay passed a roster on only if its generation was above the client's, but a cancellation goes back to a lower one.

**Fix.** While it has no feed, a relay takes the roster from the statuses that it fetches anyway, if the operator has signed it. It passes its roster on whenever the generation differs, as a keeper does. Equal generations cannot hide other keepers, because a cancelled generation stays used.

**Tests.** `TestARemovedRelayHasTheLatestListAfterEveryKeeperIsReplaced`, `TestAClientBehindARelayLearnsThatANewKeyHasCancelledAChange`.

**Cost.** A relay that is briefly behind a client sends it a roster that it does not need.
