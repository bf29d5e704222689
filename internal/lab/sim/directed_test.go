package sim

import (
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/support/testmode"
)

// Chance takes hundreds of schedules to bring about each of the stories in this file.

// playOnRaft plays a few schedules of a story on a network that stays on Raft.
func playOnRaft(t *testing.T, keepers uint64, story func(*world)) {
	testmode.Full(t)
	t.Parallel()
	for seed := range uint64(4) {
		w := newWorld(seed, nil)
		w.size, w.rollout.staysOnRaft = keepers, true
		if result, err := w.play(phase, story); err != nil {
			t.Errorf("seed %d: %v\n%s", seed, err, keep(result))
		}
	}
}

// Only a bare majority has the proofs, and one of those leaves.
func TestAKeeperLeavesWithProofsThatOthersMissed(t *testing.T) {
	playOnRaft(t, 5, func(w *world) {
		w.after(phase/2, func() { w.cutOff([]uint64{4, 5}, true) })
		changed := false
		w.every(pollInterval, func() {
			if changed || len(w.auditor.proofs) == 0 {
				return
			}
			changed = true
			w.changeTo([]uint64{2, 3, 4, 5})
			w.after(phase/2, w.heal)
		})
	})
}

// The beats that were on their way to the leader's last run show clocks that are over a second old.
func TestALeaderRestartsWithOldMessagesOnTheirWay(t *testing.T) {
	const delay = 1400 * time.Millisecond
	playOnRaft(t, 3, func(w *world) {
		w.after(delay, func() {
			leader := w.leader()
			for _, k := range w.keepers {
				w.net.slow[k.id][leader.id] = slowness{delay, w.now + delay}
			}
			w.after(delay, func() { leader.stop(false, 0) })
			w.after(3*delay, w.heal)
		})
	})
}

// It must be filled with no election and no new snapshot, either of which makes the leader forget how much it held.
func TestAFollowerLosesItsDiskUnderOneLeader(t *testing.T) {
	playOnRaft(t, 3, func(w *world) {
		w.after(phase/2, func() {
			follower := w.keepers[w.leader().id%3]
			w.wipeKeeper(follower, 0)
			w.after(phase, func() {
				if follower.lostLog() {
					w.fail("progress", "keeper %d has not been filled", follower.id)
				}
				w.heal()
			})
		})
	})
}
