package protocol

import (
	"cmp"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// OverdueMs returns how long ago an open epoch's phase would have ended if nothing had held the epoch up since it began, or 0.
func OverdueMs(e *pb.Epoch, now int64) int64 {
	p, end := e.GetParams(), now
	switch e.GetPhase() {
	case pb.Phase_PHASE_CHALLENGE:
		end = cmp.Or(e.GetServedUntil(), now)
	case pb.Phase_PHASE_WORK, pb.Phase_PHASE_SEALED:
		end = e.GetWorkAt() + p.GetWorkMs()
	case pb.Phase_PHASE_VALIDATION:
		end = e.GetWorkAt() + p.GetWorkMs() + p.GetValidationMs()
	case pb.Phase_PHASE_ESCALATION:
		end = e.GetWorkAt() + p.GetWorkMs() + p.GetValidationMs() + p.GetEscalationMs()
	}
	return max(now-end, 0)
}

// ChallengeAt returns the stamp of an epoch's challenge, or 0 if it has none.
func ChallengeAt(e *pb.Epoch) int64 { return e.GetWorkAt() - int64(e.GetToldAfterMs()) }
