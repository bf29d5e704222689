# With slow disks, no election ever ended

**Found by** a model's independent test of the fixes to the keepers' liveness. Those fixes exposed it: 12f23fd kept its leader under the same fault.

**How it showed.** Three keepers, with fsyncs of 1.6 s on a disk that the majority needed. The leader resigned, and in 60 s there were 20
terms, no leader and no order carried out. The released build carried out 17.

**Cause.** Three things met. A write now waits for two syncs, a leader that logs nothing for 5 s now resigns, and the wait between
elections had always been capped at about 2 s. A vote that takes 3.2 s to store never comes back within that. So the released build
could not have elected a leader on such disks either, but never gave one up.

**Fix.** From the fourth failed election on, each doubles the wait, up to 32 s.

**What that missed.** With all three disks slow there were still 10 terms a minute: each new leader resigned after 5 s, until its own
limit had doubled, and each election took a dozen seconds. A leader whose election took more than two terms now begins with a longer limit.

**Test.** `TestAnElectionEndsThoughEveryWriteTakesSeconds` in `internal/consensus/replica` fails without either part.

**Cost.** After many failed elections, a keeper waits up to 32 s before it stands. With such disks the first leader still resigns once, and the record stands still for that election.

The finder's case then passed with one slow disk and with all three: 2 terms in the minute, and 8 and 7 orders. That is half of what 12f23fd carried out, which is the price of the second sync.
