# An owner's refused top-up exited with 0

**Found by** a model's independent test of [the second fix to owners' repeats](an-owners-repeat-met-its-first-try.md). It was never released.

**How it showed.** `owner fund` at the allowance that stands tops a machine up. When another order took its nonce, it exited with 0 and moved nothing: 3 of 5 commands that ran at once.

**Cause.** After a conflict we compared the allowance, and not the funds. We had thought of this case, and wrongly guessed that the printed figures would do.

**Fix.** The machine must also hold that much, and nothing free above it. We first checked only the former, and a model's independent test of the clients then saw an overtaken `owner fund MACHINE 0` exit with 0 and take nothing back. An adoption, a name and a new key were already compared in full.

**Test.** `TestAnOwnersOvertakenOrderSucceedsOnlyIfItsWorkIsDone`.

**Cost.** None.
