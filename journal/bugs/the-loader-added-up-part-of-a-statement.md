# The PostgreSQL example added up part of a statement

**Found by** a tester, which is a model, in plain use.

**How it showed.** After `load.py URL --from now`, the view `accounts` gave a machine -95,053,933. It held 5,000,000.

**Cause.** The view added up the stored lines, and a feed that starts later lacks the first.

**Fix.** It takes the total of each account's last line. A restart of the loader replaces the view. An account is in it once it has a line.

**Test.** `TestThePostgreSQLCopyHasTrueTotalsFromALaterEpochOn`, which fails without the fix.
