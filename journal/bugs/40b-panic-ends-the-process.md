# Bug 40b: one reader's request could end a process

**Found by** a model's independent test of the operator's tools, which ended the explorer with one page view ([40a](40a-upgraded-second-committee.md)).

**Cause.** `net/http` and the API's server recover a panic only on the request's own goroutine. Each place that hands a request's work
to another goroutine lost that. We listed every `go`, `Go` and `AfterFunc` in the keeper, relay and explorer, and found five with no
`recover`: the explorer's shared rounds and its census, and a keeper's relayed questions, its search of statements and its signing of proofs.

**Fix.** `internal/support/panics` turns a panic into an error, for those five and for the two places that had each written it out.
A page that panics gets status 500, and the stack goes to the log and not to the viewer. Applying the log does not use it: a panic
there still halts the keeper. A relay answers its readers on their own goroutines, so it needed nothing.

**Tests.** A planted panic in each: `panic_test.go` in `internal/inspect/explorer` and in `internal/keeper/uplink`, `statements` and
`prover`. Without the catch each ends the test's process. The explorer's test first failed with the fix in place, since a failed census
is kept for a second before another is taken. It now waits for that.

**Cost.** One deferred call for each such goroutine.
