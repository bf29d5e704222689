# Bug 46: Subscribers never followed a change of keepers

**Found by** a model's independent test of the clients.

**How it showed.** While the keepers were replaced one by one, `Facts` and `examples/facts.ts` stopped at epoch 2 of 15, with no error.

**Cause.** Only `Watch`, `GetStatus` and `GetSettings` brought a client the roster, and only `Watch` the relays. A subscriber calls none of them. Nor does a client that only makes look-ups.

**Fix.** The probe that watches over a stream takes the roster from the status that it fetched anyway. A client that calls the keepers, and has begun no `Watch` for 30 s, makes one beside its next call or its stream. That brings the relays. An explorer that nobody visits makes no call at all, as a run with every relay replaced then showed, so it holds a poll open with `Client.KeepUp`. `facts.ts` asks for the status once a second. It still calls only keepers: it checks no signatures, so through a relay it would print the relay's word.

**Tests.** `TestASubscriberOfTheKeepersLearnsOfTheirRosterAndRelays`, `TestAnIdleClientThatKeepsUpOutlivesItsRelay`, `TestTheExamplesTakePartWhileKeepersAreReplaced`.

**Cost.** One small call in 30 s for each such client. A client that makes no call at all while every keeper is replaced must run `KeepUp`, or get a new file.
