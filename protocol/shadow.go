package protocol

import (
	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// A network in shadow checks and weighs work beside a market's old system, and has no money. journal/shadow.md has the reasons.

const (
	// MaxImportRows is the most rows of a list that goes live. One order has up to MaxTransfers of them.
	MaxImportRows = MaxClaims
	// AwaitedEpochs is how long the imported weight of a host that has not come is kept for it.
	AwaitedEpochs = 1440
)

// InShadow reports whether a network is in shadow, given what its checkpoint or its settings say of that.
func InShadow(s *pb.Shadow) bool { return s != nil && s.GetLiveEpoch() == 0 }

// ShadowParams returns the settings that an epoch in shadow runs by: those given, with no prices.
func ShadowParams(p *pb.Params) *pb.Params {
	p = proto.CloneOf(p)
	p.Fee, p.BondFixed, p.BondPerUnit, p.RewardPerUnit, p.RewardPool = 0, 0, 0, 0, 0
	p.Shadow = true
	return p
}
