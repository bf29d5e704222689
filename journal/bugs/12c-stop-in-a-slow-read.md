# A stop during a slow read destroyed the saved work

**Found by** a model's independent test of leads from earlier tests.

**How it showed.** Reading `outputs` took 3 s, and the host got SIGTERM after 2. The file went from about 300,000 bytes to 19,764.

**Cause.** A host waits only 1 s for that file, and then works without it. Any save before the read ended wrote the little new work over it.

**Fix.** Nothing is saved while the read is under way. A host that has reached its goal saves once the read ends, and one that stops waits 1 s more for it.

**Tests.** `TestAStopDuringASlowReadKeepsTheSavedWork`.

**Cost.** A host that stops during such a read loses the work that it did meanwhile.
