package epochs

import (
	"bytes"
	"errors"

	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A file's checksums show that it is whole, but not whose it is. That follows from its neighbours:
//
//	index     its seal is the network's, and names the checkpoint before and the stamp of the one after
//	record    its ending has the chain over all facts, which the next index continues
//	proofs    they are those that the record names
//	openings  they are as many as the record has

// ForeignError reports a file that is whole, but belongs to another network or to another history of this one.
type ForeignError struct {
	*disk.CorruptError
	OtherNetwork bool
}

func (e ForeignError) Unwrap() error { return e.CorruptError }

// IsForeign reports whether an error is a ForeignError.
func IsForeign(err error) bool {
	_, foreign := errors.AsType[ForeignError](err)
	return foreign
}

func (e stored) ofAnotherNetwork() error {
	const reason = "it is of another network, or else the network file is damaged and must be copied from another keeper"
	return ForeignError{CorruptError: &disk.CorruptError{Path: e.path(archive.Index), Reason: reason}, OtherNetwork: true}
}

func (e stored) ofAnotherHistory(part archive.Part) error {
	return ForeignError{CorruptError: &disk.CorruptError{Path: e.path(part), Reason: "it belongs to another history of this network"}}
}

// Ensure returns nil only once a file has passed a check, or may be done without.
type Ensure func(archive.File, archive.Check) error

// endsAt reports whether the summary is that of the epoch which led to a checkpoint.
func (e stored) endsAt(after *pb.Checkpoint) bool { return e.mark() == markBefore(after) }

// SameEnd compares two checkpoints, either of which may be an ending's and so lack rows.
func SameEnd(a, b *pb.Checkpoint) bool {
	return a.GetIndex() == b.GetIndex() && a.GetStamp() == b.GetStamp() &&
		bytes.Equal(a.GetPreviousHash(), b.GetPreviousHash()) && bytes.Equal(a.GetFactsHash(), b.GetFactsHash())
}

// CheckEnd refuses the stored epoch before a checkpoint unless it is the one that led there. It reads only the file's summary and ending.
func (s *Store) CheckEnd(after *pb.Checkpoint) error {
	e, err := s.summarized(after.GetEpoch() - 1)
	if err != nil {
		return err
	}
	if !e.endsAt(after) {
		return e.ofAnotherHistory(archive.Index)
	}
	end, err := s.End(e.number)
	if err == nil && !SameEnd(end, after) {
		return e.ofAnotherHistory(archive.Record)
	}
	return err
}

// End returns the checkpoint after a stored epoch without its unchanged rows, which is enough for Trace.
func (s *Store) End(number uint64) (*pb.Checkpoint, error) {
	ending, err := stored{store: s, number: number}.readEnding()
	return ending.GetAfter(), err
}

// Trace goes back from a trusted checkpoint to epoch first, and has each file checked against those that have passed.
// So the file that fails is the one at fault, and another copy of it can be tried.
func (s *Store) Trace(end *pb.Checkpoint, first uint64, ensure Ensure) error {
	leadsOn := func(after *pb.Checkpoint) bool { return SameEnd(after, end) }
	for number := end.GetEpoch() - 1; number >= max(first, 1); number-- {
		link, err := s.readLink(number, leadsOn, ensure)
		if err != nil {
			return err
		}
		leadsOn = link.Follows
	}
	return nil
}

// Follow checks the epoch that starts from a trusted checkpoint, and returns the checkpoint after it.
func (s *Store) Follow(before *pb.Checkpoint, ensure Ensure) (after *pb.Checkpoint, _ error) {
	e := stored{store: s, number: before.GetEpoch(), summary: new(pb.Epoch)}
	err := ensure(e.file(archive.Record), func(table *archive.Table) error {
		whole, ending, err := e.endsOf(table)
		if err != nil {
			return err
		}
		hash := protocol.CheckpointHash(before)
		if !bytes.Equal(ending.GetAfter().GetPreviousHash(), hash) || whole != nil && !bytes.Equal(protocol.CheckpointHash(whole), hash) {
			return e.ofAnotherHistory(archive.Record)
		}
		if after, err = ending.apply(before); err != nil {
			return e.damaged(archive.Record, err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	facts, err := e.traceRest(after, ensure)
	if err == nil && !s.chains(before, facts, after) {
		return nil, e.ofAnotherHistory(archive.Index)
	}
	return after, err
}

// chains reports whether some facts lead from one checkpoint to the next.
func (s *Store) chains(before *pb.Checkpoint, facts []*pb.Fact, after *pb.Checkpoint) bool {
	chain := before.GetFactsHash()
	for _, fact := range facts {
		chain = protocol.ChainFact(s.network, chain, fact)
	}
	return bytes.Equal(chain, after.GetFactsHash())
}

// traceRest has an epoch's other files checked against its record, and returns its facts.
func (e stored) traceRest(after *pb.Checkpoint, ensure Ensure) (facts []*pb.Fact, _ error) {
	err := ensure(e.file(archive.Index), func(table *archive.Table) (err error) {
		facts, err = index{e, table}.factsUpTo(after)
		return err
	})
	if err != nil {
		return nil, err
	}
	census := e.store.Census(e.number)
	if err := ensure(e.file(archive.Proofs), census.checkProofs); err != nil {
		return nil, err
	}
	return facts, ensure(e.file(archive.Openings), census.checkOpenings)
}

// factsUpTo returns all facts, if the index is that of the epoch which led to a checkpoint.
func (i index) factsUpTo(after *pb.Checkpoint) (facts []*pb.Fact, _ error) {
	if _, err := i.readSummary(); err != nil {
		return nil, err
	}
	if !i.endsAt(after) {
		return nil, i.ofAnotherHistory(archive.Index)
	}
	var taken uint64
	for r, err := range withPrefix(i.table, []byte{sectionFacts}) {
		fact := new(pb.Fact)
		if err == nil {
			err = i.table.AdmitDecoding(&taken, r.Value, fact)
		}
		if err := i.decode(archive.Index, r.Value, err, fact); err != nil {
			return nil, err
		}
		facts = append(facts, fact)
	}
	return facts, nil
}
