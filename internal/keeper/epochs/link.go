package epochs

import (
	"kestrelgrid.example/assay/internal/storage/archive"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// A Link is one epoch's part of a Trace. Links can be read side by side, and compared with their neighbours afterwards.
type Link struct {
	store *Store
	facts []*pb.Fact
	// End is the checkpoint after the epoch, with only what SameEnd compares.
	End *pb.Checkpoint
}

// ReadLink has an epoch's files checked against each other. Nothing vouches for them until trusted epochs follow from the link.
func (s *Store) ReadLink(number uint64, ensure Ensure) (Link, error) {
	return s.readLink(number, func(*pb.Checkpoint) bool { return true }, ensure)
}

// readLink also refuses a record whose ending does not lead on.
func (s *Store) readLink(number uint64, leadsOn func(after *pb.Checkpoint) bool, ensure Ensure) (Link, error) {
	e := stored{store: s, number: number, summary: new(pb.Epoch)}
	var end *pb.Checkpoint
	err := ensure(e.file(archive.Record), func(table *archive.Table) error {
		ending, err := e.endingOf(table)
		after := ending.GetAfter()
		end = &pb.Checkpoint{Index: after.GetIndex(), Stamp: after.GetStamp(), PreviousHash: after.GetPreviousHash(), FactsHash: after.GetFactsHash()}
		if err == nil && !leadsOn(end) {
			return e.ofAnotherHistory(archive.Record)
		}
		return err
	})
	if err != nil {
		return Link{}, err
	}
	facts, err := e.traceRest(end, ensure)
	return Link{s, facts, end}, err
}

// Follows reports whether the epoch's facts lead from a checkpoint to its end.
func (l Link) Follows(before *pb.Checkpoint) bool { return l.store.chains(before, l.facts, l.End) }
