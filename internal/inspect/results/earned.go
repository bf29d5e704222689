package results

import (
	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Earned returns what a host's accepted claim earned in full. Rules 1 did not record it.
func Earned(epoch *pb.Epoch, host *pb.HostRecord) uint64 {
	if protocol.RulesOf(epoch) == protocol.Version1 && lacksEarned(host) {
		return host.GetClaim().GetScore() * epoch.GetParams().GetRewardPerUnit()
	}
	return host.GetPayout().GetEarned()
}

func lacksEarned(host *pb.HostRecord) bool {
	p := host.GetPayout()
	return p != nil && p.GetEarned() == 0 && p.GetOffence() == pb.Offence_OFFENCE_UNSPECIFIED && protocol.ClaimAccepted(host.GetClaim())
}

// WithEarned fills in what hosts earned under rules 1. It calls summary only for the epochs that may need that.
func WithEarned(hosts Hosts, summary func(epoch uint64) (*pb.Epoch, error)) Hosts {
	return func(yield func(*pb.HostRecord, error) bool) {
		var epoch *pb.Epoch
		for host, err := range hosts {
			if lacksEarned(host) && epoch.GetNumber() != host.GetEpoch() {
				epoch, err = summary(host.GetEpoch())
			}
			if lacksEarned(host) && err == nil {
				host = proto.CloneOf(host)
				host.Payout.Earned = Earned(epoch, host)
			}
			if !yield(host, err) || err != nil {
				return
			}
		}
	}
}
