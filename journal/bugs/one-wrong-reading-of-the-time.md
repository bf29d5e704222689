# One wrong reading of the time cost a host its raises

**Found by** a model's reading of the host, after [a keeper had served its own clock](keeper-without-record-time.md).

**How it showed.** In a test, one answer whose `now` was off by 20 s or an hour, either way, cost the host the rest of its work phase. A keeper in service now gives only the time that a majority of clocks agree on, so one wrong clock no longer causes this.

**Cause.** A reading that was ahead made the host send its last posts at once, and nothing planned them again. One that was behind stood for a whole poll.

**Fix.** After a reading that moves its clock by over 2 s, a host asks again at once. When its clock goes back, it plans its posts afresh. Votes never depended on the clock, except for how long a ballot is held.

**Tests.** `TestOneWrongReadingOfTheTimeCostsNoRaise`.

**Cost.** One more `Watch` after such a reading.

**What remains.** A keeper that keeps giving a wrong time is believed, as keepers are trusted not to lie. A relay cannot, since the time is signed.
