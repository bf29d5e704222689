# A relay let caches keep another host's verdict

**Found by** a model tester, at 42241152.

**How it showed.** One URL gave a verdict as `immutable`, and later another key's.

**Cause.** A name that a host got after its epoch can pass to another key. A keeper then says `no-store`, but that mark is not in what a relay gets.

**Fix.** A relay says `no-store` for every look-up by name. A mark in the answer would not have worked beside earlier keepers.

**Cost.** Caches in front of a relay keep only look-ups by key.

**Tests.** `TestARelayLetsCachesKeepNoAnswerAboutAName`.
