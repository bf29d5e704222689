package serve

import (
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// WaitOf returns how long a poll with the given wait_ms may be held.
func WaitOf(ms int64) time.Duration {
	return time.Duration(min(max(ms, 0), MaxWait.Milliseconds())) * time.Millisecond
}

// CheckBriefs refuses a request for too many briefs.
func CheckBriefs(r *pb.GetBriefsRequest) error {
	if claims := len(r.GetClaims()); claims > protocol.MaxVotes {
		return pb.Refuse(pb.Reason_REASON_LIMIT, "a call may ask for %d briefs, not %d; split it", protocol.MaxVotes, claims)
	}
	return nil
}
