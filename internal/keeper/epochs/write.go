package epochs

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/storage/archive"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// An epoch's index has these sections, each named by the first byte of its keys.
//
// Its record stream may start with the checkpoint before, and holds the entries,
// each as an ExportResponse. It ends with an Ending.
//
// Batches of versions 1 and 2 held openings whole. Their proofs are moved to the
// openings stream, in the same order, and so are their outputs in an epoch of rules
// 1 or 2. Later batches hold digests, which are the keys of the epoch's proofs.
const (
	sectionBallots   = 'b' // from rules 4 on, ballotKey: court.LoggedBallot; from rules 5 on, the salt comes first
	sectionClaims    = 'c' // claim index: HostRecord with only the key
	sectionDigest    = 'd' // from rules 5 on, 0: Figures, and from 1: OrderSummary
	sectionSummary   = 'e' // layout version: Epoch
	sectionFacts     = 'f' // seq: Fact
	sectionHosts     = 'h' // host key: HostRecord
	sectionLines     = 'l' // host key and place: a booked Line without its epoch and host
	sectionLineNames = 'm' // a name that only lines have: HostRecord with only the key
	sectionNames     = 'n' // host name: HostRecord with only the key
	sectionNotices   = 'o' // from rules 7 on, place: Notice
	sectionPrevious  = 'p' // from rules 4 on, one row: the Checkpoint before, with only its stamp and previous hash
	sectionSeats     = 's' // host key: Account with only the name, weight and class
	sectionTree      = 't' // from rules 7 on, one row: the weights.Blocks of the table that the settlement left
	sectionWeights   = 'w' // from rules 7 on, host key: WeightRow
)

// The versions of the index's layout. An epoch of rules 1 or 2 is always stored without lines.
const (
	layoutWithoutLines = 1
	layoutWithLines    = 2
)

func numberKey(section byte, n uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{section}, n)
}

func textKey[T string | []byte](section byte, text T) []byte { return append([]byte{section}, text...) }

// Write stores a settled epoch with its log entries, unless it is stored already.
// If another history's epoch is stored under its number, the error is a ForeignError.
func (s *Store) Write(epoch ledger.Record, entries iter.Seq2[*pb.Entry, error]) error {
	stored, err := s.archive.Has(epoch.Number())
	if err != nil {
		return fmt.Errorf("archive epoch %d: %w", epoch.Number(), err)
	}
	if stored {
		return s.checkStored(epoch)
	}
	packings, err := s.packings(epoch)
	if err != nil {
		return err
	}
	begun, err := s.archive.BeginPacked(epoch.Number(), packings)
	if errors.Is(err, fs.ErrExist) {
		return s.checkStored(epoch)
	} else if err != nil {
		return err
	}
	defer begun.Discard()
	ending, whole, err := s.planEnding(epoch.Before(), epoch.After())
	if err != nil {
		return fmt.Errorf("archive epoch %d: %w", epoch.Number(), err)
	}
	w := &writer{Writer: begun, putRow: begun.Put}
	w.index(epoch)
	rules := protocol.RulesOf(epoch.Summary())
	if whole {
		w.record(&pb.ExportResponse{Item: &pb.ExportResponse_Before{Before: epoch.Before()}})
	}
	for entry, err := range entries {
		if err := cmp.Or(err, w.err); err != nil {
			return fmt.Errorf("archive epoch %d: %w", epoch.Number(), err)
		}
		w.entry(entry, rules)
	}
	w.record(ending)
	if w.err != nil {
		return fmt.Errorf("archive epoch %d: %w", epoch.Number(), w.err)
	}
	return w.Commit()
}

// checkStored fails only if the stored epoch is another history's. Damage is repaired by other means.
func (s *Store) checkStored(epoch ledger.Record) error {
	if err := s.CheckEnd(epoch.After()); IsForeign(err) {
		return err
	}
	return nil
}

// MayBorrow reports whether an epoch is yet to be stored, and another keeper's record of it would do. That may rest on the one before.
func (s *Store) MayBorrow(number uint64) bool {
	stored, err := s.archive.Has(number)
	follows, _ := s.archive.Has(number - 1)
	return !stored && err == nil && (follows || number == 1) && !s.startWhole.Load()
}

// writer encodes messages into an epoch's files, and keeps the first error.
type writer struct {
	*archive.Writer
	// putRow adds a row to the index.
	putRow func(key, value []byte) error
	err    error
}

func (w *writer) encode(m proto.Message) []byte {
	data, err := proto.Marshal(m)
	w.note(err)
	return data
}

func (w *writer) note(err error) { w.err = cmp.Or(w.err, err) }

func (w *writer) put(key []byte, m proto.Message) { w.note(w.putRow(key, w.encode(m))) }

func (w *writer) record(item proto.Message) { w.note(w.Append(archive.Record, w.encode(item))) }

// entry moves what may be pruned out of the entry, which it modifies.
func (w *writer) entry(entry *pb.Entry, rules uint32) {
	for o := range wholeOpenings(entry) {
		moved := new(pb.Opening)
		moved.Proof, o.Proof = o.GetProof(), nil
		if rules < protocol.Version3 {
			moved.Outputs, o.Outputs = o.GetOutputs(), nil
		}
		w.note(w.Append(archive.Openings, w.encode(moved)))
	}
	w.record(&pb.ExportResponse{Item: &pb.ExportResponse_Entry{Entry: entry}})
}

func (w *writer) index(epoch ledger.Record) {
	summary := epoch.Summary()
	view, hasLines := epoch.(ledger.Details)
	if hasLines && protocol.RulesOf(summary) >= protocol.Version4 {
		w.putBallots(view)
	}
	for claim := range protocol.SealedClaims(summary.GetSeal()) {
		position, _ := epoch.Claimant(claim)
		w.put(numberKey(sectionClaims, uint64(claim)), &pb.HostRecord{Key: epoch.Key(position)})
	}
	today, isToday := epoch.(*ledger.View)
	if isToday {
		w.putDigest(today)
	}
	layout := uint64(layoutWithoutLines)
	if hasLines {
		layout = layoutWithLines
	}
	w.put(numberKey(sectionSummary, layout), summary)
	for _, fact := range epoch.Facts() {
		w.put(numberKey(sectionFacts, fact.GetSeq()), fact)
	}
	var names []named
	for position := range epoch.Hosts() {
		host := epoch.Host(position)
		w.put(textKey(sectionHosts, host.GetKey()), host)
		if host.GetName() != "" {
			names = append(names, named{host.GetName(), host.GetKey()})
		}
	}
	if hasLines {
		w.putLines(view.Booked(), view.Name)
	}
	w.putNames(sectionNames, names)
	if isToday {
		w.putNotices(today)
	}
	if before := epoch.Before(); protocol.RulesOf(summary) >= protocol.Version4 {
		w.put([]byte{sectionPrevious}, &pb.Checkpoint{Stamp: before.GetStamp(), PreviousHash: before.GetPreviousHash()})
	}
	table := epoch.Table()
	rows := make([]committee.Row, table.Len())
	for i := range rows {
		rows[i] = table.Row(i)
	}
	slices.SortFunc(rows, func(a, b committee.Row) int { return bytes.Compare(a.ID, b.ID) })
	for _, row := range rows {
		w.put(textKey(sectionSeats, row.ID), &pb.Account{Name: epoch.Name(row.ID), Weight: row.Weight, Class: row.Class})
	}
	if table := weightsOf(epoch); table != nil {
		w.putWeights(table)
	}
}
