# "A restart is safe" came while votes were owed

**Found by** a model's independent test of hosts, modules and runners.

**How it showed.** Three newcomers opened in the last 2 s before the midpoint. A host that was stopped at that line did 211 of 256 slots.

**Cause.** From the midpoint on, duties that had no brief counted as void, though the host had not yet asked for them again. Those of second committees never counted.

**Fix.** A duty of either round is owed until the record says that it is done.

**Tests.** `TestARestartIsNotSafeWhileVotesOnNewcomersAreOwed`.

**Cost.** The line comes later: by one request for briefs after the midpoint, and once committees have been called, when the host's claims of that round are all decided or voted on.
