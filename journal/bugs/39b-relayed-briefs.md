# Bug 39b: cancelled calls through a relay took a keeper past its memory limit

**Found by** a model's independent test of limits and bad input.

**How it showed.** One address asked a relay for 4,096 briefs at a time, and cancelled each call. The keeper reached 1,285 MiB of 1,024,
and used over half of its cores.

**Cause.** A question of 4 KB has an answer of 180 KB. At the relay, a cancel freed the caller's room and skipped its charge, though
the question still went out. The keeper built all answers of a batch before it sent any, and reserved nothing for them.

**Fix.** The relay reserves the briefs' room before it asks, and a caller stays until its question has an outcome, so it is charged for
the answer too. The keeper sends polls' answers in parts of 256 KiB, and reserves room for each part, look-ups' too. The finder's case now
peaks at 198 MiB at the keeper and 553 at the relay. Refusing repeated claims, as proposed, would not have helped: a real epoch has 4,096 different ones.

**Tests.** `TestACallerThatLeavesIsHeldUntilItsQuestionHasAnOutcome` in `internal/relay` and `TestLargeAnswersToABatchAreSentInParts` in
`internal/keeper/uplink`. Both fail without the fix.

**Cost.** One more signature for each 256 KiB of answers, and the relay decodes each request for briefs. A host that gives up on a
question keeps that room at the relay until the keeper answers or is found silent.
