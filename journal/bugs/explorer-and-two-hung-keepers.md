# The explorer said "No quorum" while two of five keepers hung

**Found by** reading, during [the fix for most keepers hanging](51b-explorer-and-hung-keepers.md). It was then shown with 14 explorers on five keepers, two of them paused.

**How it showed.** One explorer gave 503 after 5 s, on every request, although three keepers had a quorum.

**Cause.** A client whose keeper hangs asks one rival after 2.5 s, and the next 3 s later. The explorer's read of the open epoch ends after 5 s, and the next read starts the comparison afresh. So an explorer whose first two choices hung never moved. Its survey saw who answered, but was used only if there was no quorum.

**Fix.** If the survey finds a quorum and a silent keeper, calls go to a keeper that serves, for as long as it does. The client takes over for any call that this keeper refuses. A longer limit would have passed the time that a page may take with three of seven hung.

**Test.** `TestTheOpenEpochIsShownWhileTwoOfFiveKeepersHang` in `internal/inspect/explorer`. Its first forms passed without the fix: they took the order of a client's dials for its order of choice, but a new client dials all keepers at once.

**Cost.** Reads that are under way start again once, when the keeper is chosen.
