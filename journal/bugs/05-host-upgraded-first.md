# Bug 5: a host that was upgraded before its keepers lost its bond

**Found by** a model's independent test that followed the other tests' leads. It began as a contradiction between two pages.

**How it showed.** With keepers of version 1, a host was upgraded between its claim and its opening, as the changelog allowed. The
claim was abandoned, and rules 1 burn the bond for that: 4 runs of 4. Under version 2 the host lost the fee, the reward and a fifth of its weight.

**Cause.** The changelog said "hosts may also go first", since a new host posts nothing under other rules. But posting nothing is not
safe for a key that has a claim on the record.

**What failed.** The first fix had the new host open such a claim under the old rules. It already knows their layout, for the epoch of
an upgrade. That passed against the tests' stand-in for an old keeper, and changed nothing against the real one: the host never gets as
far as `Watch`. A keeper of version 1 or 2 does not endorse its TLS key, so today's client hangs up. To reach it, a host would have to
trust the certificate authority again whenever the endorsement is missing. Whoever had a leaked authority could then pose as an old
keeper and collect openings, which [the endorsement](../certificate-authority.md) exists to prevent. We undid that fix. Nor can new keepers
help, since the old ones settle the burn.

**What that showed.** The documented error, `the keepers must be upgraded`, never appeared with real old keepers. The host logged a
warning that advised checking its connection, while the page said that its bond was safe.

**Fix.** From versions 1 and 2 the order is now keepers first, in which no bond burns in any phase. A host that is started too early
logs the error, and says to start the old release again at once. From version 3 any order is safe, as version 4 changes nothing for
hosts. The finder's case follows the changelog's order, and so passes by that change. A host that goes first against the notes, and is
left so, still loses its bond under version 1.

**Tests.** `TestAHostBesideKeepersThatItCannotTrustSaysToRunTheirRelease` in `internal/host` fails without the fix. The tests in
`internal/lab/upgrade` play the documented order in every phase.

**Cost.** Hosts of a network of version 1 or 2 can no longer be upgraded at leisure beforehand.
