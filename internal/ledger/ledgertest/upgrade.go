package ledgertest

import pb "kestrelgrid.example/assay/proto/assay/v1"

// Close logs a keeper's word that the open epoch of earlier rules may end.
func (n *Net) Close(keeper uint64, forgotten *pb.Recall) {
	n.tb.Helper()
	n.Log(&pb.Command{Kind: &pb.Command_Closing{Closing: &pb.Closing{Epoch: n.Open().Number(), Keeper: keeper, Parts: 1, Recall: forgotten}}})
}

// Upgrade has keepers give that word until today's rules are in force.
func (n *Net) Upgrade(forgotten *pb.Recall) {
	n.tb.Helper()
	for _, k := range n.Open().Roster().GetKeepers() {
		if n.Open().Upgrading() {
			n.Close(k.GetId(), forgotten)
		}
	}
}
