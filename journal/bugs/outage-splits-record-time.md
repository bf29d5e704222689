# After clocks were put back, an outage split record time between keepers

**Found by** a model's independent test of the fixes to membership and clocks. It came with [the fix of bug 34](34a-corrected-clocks-stop-the-record.md).

**How it showed.** Record time was ahead of the clocks. A majority restarted after an outage of 25 s while one keeper stayed up, and a restarted one was elected. The other's `now` stayed 19 s ahead of the log. Its host claimed 256 in each epoch, and a twin on another keeper about 40,000. When that keeper led, a window of 16 s closed after 1 s. No bond was lost.

**Cause.** The keeper that stayed up counted the whole outage, and the others resumed 10 s after their last stamp. Each count only moved forward, and keepers never compared them. We had shown that no count gets too far ahead, and taken that for agreement.

**Fix.** A beat carries its sender's count, and the term of the leader from whose stamps it comes (`replica/lead.go`). A keeper follows its leader's count, and any of a later term, in both directions. It moves only as far as the beat's round trip demands, so errors do not add up.

- A restarted keeper has no term, so it takes the count of one that stayed up. The outage is then measured, and a vote after it is late if it truly is.
- A leader without a count waits up to 1 s for voters that it has not heard. Only then does it leave the gap of 10 s.
- If the log has gone on without the keeper that stayed up, that one has the earlier term and gives way. Any follower can tell it, so it cuts no window when it leads.

**Two more of the kind,** found by the new tests. A count began only when the clocks went back, so an outage that had begun earlier was cut short. And a keeper kept the stamp of an entry that was never committed: if the clocks had been an hour ahead just then, it stayed an hour ahead, and took the record there when it led.

**Set aside.**

| idea | why not |
| --- | --- |
| Followers count from each stamp that they get | An entry's age is unknown. A follower that woke from a pause would go back, and stamp late votes as timely once it led. |
| All take the latest count of any keeper | One that was cut off would move time forward when it came back, in the middle of a window. |

**Tests.** `TestAKeeperThatStaysUpMeasuresAnOutageForAll` and the four after it in `lead_test.go`. All five fail without the fix.

**Cost.** 16 bytes in a beat. While record time is ahead, a restart of all keepers with one missing takes 1 s longer.

**What is left.** If no keeper that can be reached stayed up, the outage counts as 10 s, whatever it lasted. Hosts see the same time as the log, so none loses by it.
