# A relay that lied about openings cost its validators their duties' pay

**Found by** reading, in a model's independent test of clients and relays. We reproduced it in virtual time, with the relay's answers played on the host's API.

**How it showed.** Of 120 claims 10 were opened, and a validator had time for a quarter of all. Told that all were opened, it voted 25 of the 131 slots that it owed, and lost 16% of its reward. Told that none was, it did the same.

**Cause.** No keeper signs a relay's briefs or its `GetProgress`. Keepers refuse a ballot on false briefs, but nothing checks the word "opened", which sets the order of the work. So the client never left such a relay.

**Fix.** Order matters only if time is short. Once its whole queue would take over half of the time that is left, a validator asks for the queue's briefs in its own name, which only a keeper may answer (`host/review.go`). Only that answer then makes a check a paid one. It asks again at growing gaps, of up to about a sixteenth of the window.

**Set aside.** A signed `GetProgress` would have keepers send each validator three bits for every claim of the epoch, where briefs grow only with its duties.

**Tests.** `TestARelaysLieAboutOpeningsCostsNoPay`, which fails both ways without the fix, and `TestAValidatorWithTimeToSpareAsksForItsBriefsOnce`.

**Cost.** Up to about 20 more requests an epoch to keepers from each validator that is short of time. It hears of a late opening up to a sixteenth of the window later. A liar still wastes the time until the first review, and can delay each answer up to the client's time limit.
