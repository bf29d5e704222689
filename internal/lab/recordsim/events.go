package recordsim

// event is something that happens at a moment of virtual time. Events of one moment run in the order of their making.
type event struct {
	atMs, order int64
	run         func()
}

func (e event) before(other event) bool {
	return e.atMs < other.atMs || e.atMs == other.atMs && e.order < other.order
}

// timeline is virtual time, and a binary heap of what is yet to happen.
// It does not use container/heap, which would allocate for each event.
type timeline struct {
	nowMs  int64
	made   int64
	events []event
}

func (t *timeline) after(delayMs int64, run func()) {
	t.made++
	t.events = append(t.events, event{t.nowMs + delayMs, t.made, run})
	for i := len(t.events) - 1; i > 0; {
		parent := (i - 1) / 2
		if !t.events[i].before(t.events[parent]) {
			break
		}
		t.events[i], t.events[parent] = t.events[parent], t.events[i]
		i = parent
	}
}

// step runs the next event. If none is due by the deadline, it moves time there and returns false.
func (t *timeline) step(deadlineMs int64) bool {
	if len(t.events) == 0 || t.events[0].atMs > deadlineMs {
		t.nowMs = deadlineMs
		return false
	}
	next := t.pop()
	t.nowMs = next.atMs
	next.run()
	return true
}

func (t *timeline) pop() event {
	first, last := t.events[0], len(t.events)-1
	t.events[0], t.events[last] = t.events[last], event{}
	t.events = t.events[:last]
	for i := 0; ; {
		child := 2*i + 1
		if child+1 < last && t.events[child+1].before(t.events[child]) {
			child++
		}
		if child >= last || !t.events[child].before(t.events[i]) {
			return first
		}
		t.events[i], t.events[child] = t.events[child], t.events[i]
		i = child
	}
}
