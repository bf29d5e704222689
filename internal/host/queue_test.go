package host

import "testing"

func TestNoUnpaidTaskGoesBeforeAPaidOneThatIsSlow(t *testing.T) {
	quick, slow := &task{rank: rankDecided}, &task{rank: rankWaiting, level: levels - 1}
	unopened, slowUnopened, untrue := &task{rank: rankUnopened}, &task{rank: rankUnopened, level: 2}, &task{rank: rankFalse}
	var q queue
	q.push(untrue)
	q.push(slowUnopened)
	q.push(unopened)
	if q.hasBefore(slow) {
		t.Error("a paid task makes way for unpaid ones")
	}
	q.push(slow)
	if !q.hasBefore(unopened) {
		t.Error("an unopened claim makes no way for a paid one")
	}
	q.push(quick)
	for i, want := range []*task{quick, slow, unopened, slowUnopened, untrue} {
		if got := q.pop(); got != want {
			t.Errorf("task %d has rank %d and level %d", i, got.rank, got.level)
		}
	}
}
