package ledgertest

import (
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Note returns the host's signed claim to a score, with real work behind it.
func (h *Host) Note(score uint64) *pb.Claim { return h.ClaimCommand(h.Work(score, score)).GetClaim() }

// NotesCommand returns a keeper's word that it held some notes at the open epoch's seal_at.
func (n *Net) NotesCommand(keeper uint64, claims ...*pb.Claim) *pb.Command {
	return &pb.Command{Kind: &pb.Command_Notes{Notes: protocol.NewNotes(keeper, n.Open().Summary(), claims)}}
}

// LogNotes has every keeper say that it held some notes.
func (n *Net) LogNotes(claims ...*pb.Claim) {
	n.tb.Helper()
	for _, k := range n.Open().Roster().GetKeepers() {
		n.Log(n.NotesCommand(k.GetId(), claims...))
	}
}
