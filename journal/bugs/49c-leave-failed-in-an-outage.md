# `host leave` failed if it began in an outage

**Found by** the second fault check.

**How it showed.** The command exited with an error after about 10 s, and a host that was not running then did none of its last duties.

**Cause.** Every look at the record was tried again, except the first.

**Fix.** All looks share one loop, which says that it waits and ends if `assay host join` is run. `--now` still exits with 3, as it promises to return at once.

**Tests.** `TestLeaveWaitsOutAnOutage`.

**Cost.** None.
