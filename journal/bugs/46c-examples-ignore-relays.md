# Bug 46c: The TypeScript examples ignored relays

**Found by** a model's independent test of the clients. A later one found, by reading, that the example host skipped a check.

**How it showed.** All three programs called only keepers, so they stopped once the keepers' ports were private. And under a module the example host posted without checking the epoch's `version`, which the API's page demands.

**Cause.** [The first fix](46-subscribers-never-follow-the-keepers.md) left them so on purpose: they checked no signatures, and a relay's plain API is only that relay's word.

**Fix.** They now speak the format in `docs/relays.md`. Each call is a question whose answer a keeper must have signed, and openings are sealed with the HPKE library that the verifier's tests already use. They follow signed lists, and after 10 s without service ask the keepers and the old addresses for one. `facts.ts` holds a poll beside a keeper's stream, in place of asking for the status each second.

**What lost.** Calling the relay's plain API would have been ten lines. But people copy examples, and this one would have printed verdicts that a relay can invent.

**Tests.** `TestTheExamplesRunAModuleBehindRelaysThatAreReplaced`, `TestAnExampleWithAnOldFileFindsTheNewRelay`, `TestTheExamplesRefuseWhatTheyCannotTrust`.

**Cost.** About 170 more lines of example. The example host asks a keeper for every brief, where the Go host takes most from the relay, and it leaves a slow relay only when a call times out. It stores no list, so a restart needs a file of which some address still answers.
