# A keeper that did not know record time served its own clock, or led and stamped nothing

**Found by** a model's independent test of the core, as two finds.

**How it showed.** A keeper restarted with its clock an hour fast, and heard no three clocks that agreed. It said that it was ready, and gave hosts its own clock as `now`. They took the seal for past, and claimed 256 where their
equals claimed 26,000 or more. Through a relay that reached nearly every host. With two wrong clocks and one keeper down, a keeper with a right clock could also restart, win an election, and stamp nothing for good.

**Cause.** Record time lives in memory, and a keeper that started could get it only from a majority of clocks that agree. Until then it fell back on its own, and nothing asked whether it had.

**Fix.** A keeper that has caught up and lacks record time lags from that moment, so it serves nobody and hands over the lead. And beats carry record time. A keeper that lacks it takes the clock, of those that it reads,
that is nearest to another keeper's record time, if that is within 500 ms. It takes a clock and not the time itself, or errors of half a round trip could add up from restart to restart.

**Wrong guesses.** The first fix was only the lag, since learning the time from a peer seemed a risk to safety. In the finder's case keepers restart in turn, and after four restarts none knew the time.
The lag also first needed another keeper that knew the time, as the other rules do. But one wrong reading costs a host the phase, so it is better that nobody serves.

**Tests.** `TestKeepersThatRestartAmongWrongClocksLearnRecordTime`, `TestAKeeperThatCannotKnowTheTimeNeverServesIt` and `TestKeepersThatAllLackTheTimeServeNone`. Each fails without its part of the fix. The finder's four cases pass.

**Cost.** Keepers whose clocks have not agreed since they all started now refuse look-ups too. The record did not run then in any case.

**Elsewhere.** [The host's side](one-wrong-reading-of-the-time.md) is mended too.
