package sim

import "testing"

// The usual schedules, on package engine. The build tag "votes" puts every test here on it, and -replay too.
func TestSchedulesOnSignedVotes(t *testing.T) {
	t.Parallel()
	for seed := range max(*schedules/6, 1) {
		w := newWorld(seed, nil)
		w.signedVotes = true
		if result, err := w.play(phase, (*world).planFaults); err != nil {
			t.Errorf("seed %d: %v\n%s", seed, err, keep(result))
		}
	}
}
