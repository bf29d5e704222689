# Bug 27a: record time ran while no keeper could serve

> **Later:** The leader no longer withholds stamps. Windows follow [the service clock](../service-clock.md).

**Found by** a model's independent test of clients' recorded requests. Our own journal had named the hang as untested ([time.md](../time.md#when-every-keeper-hangs)).

**How it showed.** All keepers applied nothing for a whole validation window, while a trickle of openings kept the log stamped. No outage was noted, and honest validators lost pay.
When no majority could store a proof, ticks ran on, every keeper said that it was ready, and honest claims were abandoned and charged.

**Cause.** The rules know an outage only as a gap between stamps. The leader left one when it could not commit, and it stopped its own ticks when it was stuck. It stamped whatever else came.

**Fix.** The leader withholds all stamps (`replica/pause.go`) while most of the keepers that have hosts apply nothing, are 10 s behind, or cannot store a proof. The store of proofs finds the last
out by probing its peers twice a second, so it needs no opening to fail first. No rule of the ledger changes.

**Choices.**

- While proofs cannot be stored, the leader stamps what it holds once in 10 s. With no stamps at all, the operator could not give the order that mends the roster. Each such gap is an outage.
- Keepers that lag are left out of the count, since their hosts have left. Otherwise two stuck keepers of three would stop a record that the third can serve.
- We first meant to pause at a backlog of 2 s. A pause excuses duties, and a burst of valid posts can make such a backlog. So it takes 2 s with nothing applied, or a backlog of 10 s.

**What an attacker gets.** A queue of posts pauses nothing, and a pause ends once the committed entries are applied, which needs no new one. Keepers let in only about a second's work at a time.
`TestBusyKeepersAndAStuckMinorityLeaveNoGap` shows no gap under a full load or after a burst of 8 s. This is an argument and a test in virtual time: we played no attack on real keepers.
Whoever can starve the keepers' processors or disks for seconds causes an outage, as it could before.

**Tests.** `TestPostsDoNotHideAHangOfAllKeepers`, `TestKeepersThatFallEverFurtherBehindLeaveGaps` and `TestTimeInWhichNoProofCanBeStoredIsAnOutageThatOrdersStillPass`, which fail without the pause;
`TestKeepersAreNotReadyWhileNoProofCanBeStored` on real keepers; and the planted bug "stamp while no keeper can serve", which the simulation catches.

**Cost.** The first 2 s of a hang, or 3 s without proofs, still count against hosts. Orders take up to 10 s while proofs cannot be stored.
