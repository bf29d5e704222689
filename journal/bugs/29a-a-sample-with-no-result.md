# Bug 29a: a sample with no result, or a very slow one, kept an epoch open for good

**Found by** a model's independent test of hosts and modules. Slow units, and a module that no keeper can load, had been noted as risks.

**How it showed.** Some units of a module recursed in a function with a huge native frame, and three fakes claimed them. With windows of 4 s and 2 s the epoch was still open
after 45 s, `params --at-once` did not help, and no keeper logged why. An honest validator cast 0 of its 135 votes.

**Cause.** The compiler met its own limit on the stack before the rules' limit, and so had no result. A keeper dropped the whole job, with other claims' samples, and tried again
for ever. A validator's worker ended. The rules had no ending for an opened claim that is neither covered nor false.

**Fix.**

- The interpreters give that unit's result, so those fakes now lose their bonds.
- A module's samples run one at a time, each for at most 10 s. One with no result spoils only its own claim, and is logged.
- Rules 4 let a keeper give a claim up after the time of abandonment. It is abandoned: no pay, no burnt bond, and no votes owed. So giving up can pass no fake.
- A keeper does so after a sample has failed twice, once the claim has been stuck, and no claim's cover has changed, for 10 s.

**Tests.** `TestAClaimThatKeepersCannotDecideIsGivenUpAndHoldsUpNoOther`, `TestAnEpochEndsOnAModuleThatNoKeeperCanLoad`, `TestAKeeperThatWasTooSlowOnceGivesUpNoHonestClaim`,
`TestASampleWithNoResultCostsOnlyTheVoteOnItsClaim`, `TestAUnitThatOverflowsTheCompilersStackFailsByTheRules` and `TestAnEngineThatCannotGoDeepEnoughIsNotAskedAgain`.

**What failed.**

- The first version never tried a sample again. One busy moment on a lone keeper gave up an honest claim.
- The finder's script passed once in a run in which the honest host owed no votes, and then failed twice with 0 of 129 cast. Each deep unit took the compiler 60 to 230 ms to fill its
  stack, against 1 to 5 ms in an interpreter, and one fake used up the validator's window. A sample now goes to the interpreter first, and one that goes too deep there is
  confirmed by the engine that confirmed the last such unit. Always asking wazero's interpreter broke the script's control: with small frames it is the one that fails slowly.
- Even then the script failed on a busy machine, with 47 of 131 cast: some 360 samples of fakes took 5 ms each. A validator now stops checking a claim at a sample that fails,
  since no true claim can be opened with one. That was later undone: see `TestACheckThatMeetsAFailedSampleIsSetAsideAndThenFinished`.
- The test network's own checker of the promises knew nothing of giving up, and reported P3 and P8 as broken. The test that showed this passed, as it did not look at them. It does now.

**Cost.** A new field and rule. One dishonest keeper can give up any claim that is still open at the time of abandonment. A fake whose samples take over 10 s keeps its bond,
takes 20 s of a core on each keeper, and can make the next epoch late.

**Later.** The limit also [lost sound claims](slow-samples-lost-honest-claims.md), and a slow fake could still [cost a validator its other votes](a-slow-fake-cost-other-votes.md).
Both are fixed, and the second fix took the place of stopping at a failed sample.
