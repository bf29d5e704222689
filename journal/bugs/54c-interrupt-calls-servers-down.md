# Ctrl-C reported sound servers as down

**Found by** a model's independent test as a new user.

**How it showed.** An interrupted `assay status` or `assay relays list` printed each server that had not answered yet as down, and exited 3.

**Cause.** A cancelled call was shown like any other failed one.

**Fix.** Both print nothing then, and exit 130 like other commands.

**Test.** `TestAnInterruptedCommandCallsNoServerDown`. **Cost.** None.
