# `assay watch` ended at any change of keepers

**Found by** a model's independent test of the fixes to clients.

**How it showed.** Within 30 s of `keepers replace` or `remove`, the watcher exited with 2: "the network has no keeper 3". It did so again after each restart.

**Cause.** Since the fix of bug 46, every client follows the roster. `Via` then refused for good to call a keeper that the roster had dropped.

**Fix.** `Via` can name any keeper of the network file. One that has gone is reported as not answering. Skipping it was set aside: a roster could then take out of the watch those who would contradict the rest. `At` still refuses such a keeper.

**Test.** `TestViaStillAsksAKeeperThatTheRosterHasDropped`.

**Cost.** None. The watcher still needs the new network file to watch the successor.
