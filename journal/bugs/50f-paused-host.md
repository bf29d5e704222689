# A host that was paused missed its last raises

**Found by** a model's independent test of clients, owners and relays.

**How it showed.** An answer to `Watch` lay unread while the host was paused. On waking, the host made its last posts after the seal.

**Cause.** The host took any time that was over 2 s behind its own for the truth, and so set its clock back by the length of the pause.

**Fix.** An answer was made between the question and its arrival, and one with no news only after the whole wait. The host moves its clock no further than into those bounds.

**Tests.** `TestAPausedHostMakesItsLastRaises`.

**Tried or weighed.** Asking again at once after each late answer would double the polls just when keepers are overloaded.

**Cost.** None.

**What remains.** A machine whose monotonic clock stops too, as in a suspension, is behind until its next answer.
