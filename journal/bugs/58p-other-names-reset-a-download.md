# Calls for unknown modules made a relay's download start over

**Found by** reading, in a model's independent test of the fixes to modules.

**How it showed.** Over a link that needs 50 s for a module, ten calls of 10 s never fetched it if other names were asked for in between. A relay fetches for 20 s at a time, and asks for any name that a stranger gives it. We showed it with a mock keeper in virtual time.

**Cause.** The client kept four unfinished downloads, and forgot them all when a fifth name was asked for, even one that did not exist.

**Fix.** A download is kept only if part of it has arrived, and only such a one can displace another.

**Test.** `TestCallsForOtherNamesCostADownloadNoProgress` fails without the fix.

**Cost.** None.
