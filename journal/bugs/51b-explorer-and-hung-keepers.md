# Bug 51b: settled epochs did not open while most keepers hung

**Found by** a model's independent test of the explorer in a browser.

**How it showed.** With three of five keepers paused, 16 of 21 requests gave 503 after 5 to 10 s. Some said "Too busy".

**Cause.** A client leaves a keeper that has no quorum, even for one that hangs. It then needs longer to find a live one than a page may take, and the waiting calls fill the budget.
A second client for settled reads was the first idea, but its own keeper may be among those that hang.

**Fix.** A call that is late or refused makes the explorer ask all keepers at once. If none has a quorum, all calls, those under way too, go to the one that has most of the record, until one has. A full budget is then reported as "No quorum".

**Tests.** `TestSettledPagesOpenWhileMostKeepersHang` in `internal/inspect/explorer`.

**Cost.** While keepers hang, a page that looks at the open epoch waits 1 to 2 s for the survey.
