# Bug 29b: two keepers that disagreed never settled the epoch

**Found by** a model's independent test of escalation, from a limit that the documents stated. It used the miscompile of [bug 1a](01a-the-compiler-gave-wrong-outputs.md).

**How it showed.** With a roster of two, 6 and 10 of 30 claims were still open 25 s after the seed, with windows of 4 s and 2 s. The keepers had run 13,754 and 21,370 samples, of 3,840 in all.

**Cause.** A dispute ends when two keepers agree. With no third, each ran the sample again as fast as it could, for ever.

**Fix.** A keeper runs a contested sample at most once a second, and [gives the claim up](29a-a-sample-with-no-result.md) if the dispute lasts. That holds too where a third keeper is down.

**Tests.** The finder's script passes once the compiler is right, so it shows nothing of this. `TestAnEpochEndsThoughTheOnlyTwoKeepersDisagree` plants a wrong engine in one of two real
keepers. `TestTwoKeepersThatKeepDisagreeingGiveTheClaimUp` also bounds the samples that they run.

**What failed.** The 10 s were first counted only from the last change of any cover. A disagreement that came late was then given up at once, before a third keeper could rule.
They now count from the disagreement too (`TestALateDisagreementWaitsForTheThirdKeeper`).

**Cost.** With one faulty keeper of two, the honest claims that it disputes are abandoned: their hosts lose the reward, the fee and some weight, but no bond.
