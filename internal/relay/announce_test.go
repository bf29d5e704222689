package relay

import (
	"testing"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestNoWatcherIsWokenWhileTheChallengeIsSigned(t *testing.T) {
	for phase, want := range map[pb.Phase]uint64{pb.Phase_PHASE_CHALLENGE: 1, pb.Phase_PHASE_WORK: 2, pb.Phase_PHASE_SEALED: 2} {
		s := &state{epoch: &pb.Epoch{Revision: 2, Phase: phase}, announced: 1, revisedAt: time.Now().Add(-3 * time.Second), fedAt: time.Now()}
		if s.announce(s); s.announced != want {
			t.Errorf("after 3 s of %v, it has announced revision %d", phase, s.announced)
		}
	}
}
