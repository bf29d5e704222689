package epochs

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/legacy/rules2"
	"kestrelgrid.example/assay/internal/storage/archive"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Replay runs an epoch's record through the rules again, to judge files for which there is no second keeper's word.
type Replay struct {
	Store *Store
	Epoch uint64
	// NewLedger returns the ledger at a checkpoint.
	NewLedger func(*pb.Checkpoint) (*ledger.Ledger, error)
	// Hints returns another keeper's Hints for the epoch. It is called only if they are needed.
	Hints func() (*Hints, error)
}

// Hints returns what another keeper may lack to replay a stored epoch.
func (s *Store) Hints(number uint64) (*Hints, error) {
	before, _, err := s.Checkpoints(number)
	hints := &Hints{Before: before}
	if err != nil || before.GetVersion() >= protocol.Version3 {
		return hints, err
	}
	for host, err := range scan[pb.HostRecord](stored{store: s, number: number}, []byte{sectionHosts}) {
		if err != nil {
			return nil, err
		}
		if claim := host.value.GetClaim(); claim != nil {
			hints.Claims = append(hints.Claims, claim)
		}
	}
	return hints, nil
}

// CheckRecord refuses a copy of the record unless its entries lead to the checkpoint with a trusted hash.
func (r Replay) CheckRecord(ctx context.Context, table *archive.Table, afterHash []byte) error {
	_, err := r.run(ctx, table, func(after *pb.Checkpoint) bool { return bytes.Equal(protocol.CheckpointHash(after), afterHash) })
	return err
}

// WriteIndex stores the index that follows from the stored record, in place of any other.
func (r Replay) WriteIndex(ctx context.Context) error {
	e := r.stored()
	var settled ledger.Record
	err := r.Store.archive.Check(e.file(archive.Record), func(table *archive.Table) (err error) {
		settled, err = r.run(ctx, table, func(*pb.Checkpoint) bool { return true })
		return err
	})
	if err != nil {
		return err
	}
	packings, err := r.Store.packings(settled)
	if err != nil {
		return err
	}
	err = r.Store.archive.WritePacked(e.file(archive.Index), packings[archive.Index], indexRows(settled))
	if err != nil {
		return fmt.Errorf("%w: %w", archive.ErrCannotStore, err)
	}
	return nil
}

// indexRows yields an epoch's index. An error ends it.
func indexRows(settled ledger.Record) iter.Seq2[archive.Row, error] {
	return func(yield func(archive.Row, error) bool) {
		wanted := true
		w := &writer{putRow: func(key, value []byte) error {
			wanted = wanted && yield(archive.Row{Key: key, Value: value}, nil)
			return nil
		}}
		w.index(settled)
		if wanted && w.err != nil {
			yield(archive.Row{}, w.err)
		}
	}
}

func (r Replay) stored() stored { return stored{store: r.Store, number: r.Epoch} }

// run returns the epoch that a record's entries settle, if that ends as the record says.
// Its ends are checked first, and no entry beyond them is run. So a forger can make the ledger hold no more than the rules allowed in that epoch.
func (r Replay) run(ctx context.Context, table *archive.Table, trusts func(after *pb.Checkpoint) bool) (settled ledger.Record, _ error) {
	e := r.stored()
	e.from = table
	whole, ending, err := e.checkedEnds(table)
	if err != nil {
		return nil, err
	}
	before, err := r.findStart(whole, ending)
	if err != nil {
		return nil, err
	}
	after, err := ending.apply(before)
	if err != nil {
		return nil, e.damaged(archive.Record, err)
	}
	if !trusts(after) {
		return nil, e.ofAnotherHistory(archive.Record)
	}
	l, err := r.NewLedger(before)
	if err != nil {
		return nil, e.damaged(archive.Record, err)
	}
	entries := e.decodeEntries(e.encodedEntries(table, whole != nil))
	standIns, err := r.findStandIns(before, entries)
	if err != nil {
		return nil, err
	}
	if standIns != nil {
		l.Earlier().AssumeBriefs(standIns)
	}
	for entry, err := range entries {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		if entry.GetIndex() > after.GetIndex() || entry.GetStamp() > after.GetStamp() {
			return nil, e.damaged(archive.Record, fmt.Errorf("entry %d comes after its ending", entry.GetIndex()))
		}
		for _, command := range entry.GetBatch().GetCommands() {
			standIns.Rewrite(command)
		}
		applied, err := l.Apply(entry)
		if err != nil || applied.Skipped != nil || settled != nil {
			return nil, e.damaged(archive.Record, fmt.Errorf("entry %d can be no part of the epoch", entry.GetIndex()))
		}
		settled = applied.Settled
	}
	if settled == nil || !proto.Equal(after, settled.After()) {
		return nil, e.damaged(archive.Record, errors.New("its entries do not lead to its ending"))
	}
	return settled, nil
}

// ErrNoStart means that neither this keeper nor the one that it asked has the checkpoint from which an epoch starts.
var ErrNoStart = errors.New("the checkpoint before the epoch cannot be had")

// findStart returns the checkpoint before the epoch: from its record, from this archive, or else from the hints.
func (r Replay) findStart(whole *pb.Checkpoint, ending *Ending) (*pb.Checkpoint, error) {
	if whole != nil {
		return whole, nil
	}
	if _, own, err := r.Store.Checkpoints(r.Epoch - 1); err == nil && ending.startsFrom(own) {
		return own, nil
	}
	hints, err := r.Hints()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNoStart, err)
	}
	if hints.GetBefore() == nil || !ending.startsFrom(hints.GetBefore()) {
		return nil, r.stored().damaged(archive.Record, errMisfit)
	}
	return hints.GetBefore(), nil
}

// findStandIns returns nil unless the record's openings lack their outputs, as those of rules 1 and 2 do.
func (r Replay) findStandIns(before *pb.Checkpoint, entries iter.Seq2[*pb.Entry, error]) (rules2.StandIns, error) {
	if before.GetVersion() >= protocol.Version3 {
		return nil, nil
	}
	for entry, err := range entries {
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(entry.GetBatch().GetCommands(), rules2.LacksOutputs) {
			continue
		}
		hints, err := r.Hints()
		standIns := rules2.StandIns{}
		for _, claim := range hints.GetClaims() {
			standIns.Note(claim)
		}
		return standIns, err
	}
	return nil, nil
}
