package ledgertest

import (
	"fmt"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// DealingFor returns a stand-in for the dealing of an order with a roster, or nil if it needs none. The last keeper has escrows.
func DealingFor(view *ledger.View, next *pb.Roster) *pb.Dealing {
	inForce, keepers := view.Roster(), next.GetKeepers()
	if view.Rules() < protocol.Version7 || len(keepers) == 0 || protocol.IsProposal(next) || next.GetGeneration() == inForce.GetGeneration() {
		return nil
	}
	d := &pb.Dealing{OldCommits: inForce.GetCommits()}
	for i := range inForce.GetCommits() {
		d.Deals = append(d.Deals, fmt.Append(nil, "deal ", i, " for generation ", next.GetGeneration()))
		d.Escrows = append(d.Escrows, &pb.Escrow{Keeper: keepers[len(keepers)-1].GetId(), Piece: fmt.Append(nil, "escrow ", i)})
	}
	return d
}
