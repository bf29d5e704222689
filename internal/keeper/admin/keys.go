package admin

import (
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// checkOperator refuses a signature that is not by the operator's latest key. It needs no quorum:
// a keeper that was down while the key was replaced learns of that from the caller's chain.
func (s *Service) checkOperator(offered []*pb.Succession, hash, signature []byte) error {
	chain := protocol.Longest(s.Latest.State().Roster.GetSuccessions(), s.Network.GetSuccessions())
	if protocol.Extends(offered, chain) {
		chain = offered
	}
	return protocol.CheckOperator(s.Network, chain, hash, signature)
}
