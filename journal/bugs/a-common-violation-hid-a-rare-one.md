# A common kind of improper vote hid a rare one, and failed CI by chance

**Found by** the project's CI, in the test that plants bugs for the checkers of `assay run`. It failed on a commit that had passed an hour
before, and so kept 81 commits of fixes from being merged.

**How it showed.** With the guards against outsiders' votes and second votes taken out, the checker of P2 must say "it has no slot". It
found 25 improper votes, spelt out ten repeats, and said "and 15 more".

**Cause.** The checker, and not the test. A report spells out ten violations of each kind, so that a common kind cannot hide a rare one, and
it tells kinds apart by their format string. P2 passed its four kinds of improper vote as an argument to one format. They were listed in
the order of the claims, so whether an outsider's vote was among the first ten hung on the committees that the seed drew.

**Fix.** The kind is part of the format, there and for the four kinds of unexplained vote. The planted test is unchanged.

**Test.** `TestP2CatchesVotesThatMustNotCount`, "from outside, after many repeats", fails every time without the fix.

**Cost.** None. A real run's verdict was never wrong: only the report's list was short.
