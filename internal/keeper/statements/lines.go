package statements

import (
	"encoding/hex"
	"errors"
	"math"
	"slices"
	"sync/atomic"

	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

var errUpgrading = pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "this keeper is upgrading its record")

// readEpoch reads an epoch that has begun, from memory or else from the archive.
// One of earlier rules has no lines while it is open, and under rules 1 or 2 until it is archived.
func readEpoch[T any](x *Index, number uint64, inMemory func(ledger.Details) T, archived func(epochs.Books) (T, error)) (answer T, err error) {
	if record := x.record.InMemory(number); record != nil {
		epoch, hasLines := record.(ledger.Details)
		if view, isView := record.(*ledger.View); !hasLines || isView && view.Upgrading() {
			return answer, errUpgrading
		}
		return inMemory(epoch), nil
	}
	err = x.readBooks(span{number, 1}, func(b epochs.Books) (err error) {
		answer, err = archived(b)
		return err
	})
	return answer, err
}

// EachLine passes on a key's lines, oldest first, in an epoch that has begun.
func (x *Index) EachLine(number uint64, key protocol.Key, take func(*pb.Line)) error {
	inMemory := func(epoch ledger.Details) (none any) {
		if view, isView := epoch.(*ledger.View); isView {
			view.EachLine(key, take)
			return none
		}
		for _, line := range epoch.Lines(key) {
			take(line)
		}
		return none
	}
	_, err := readEpoch(x, number, inMemory, func(b epochs.Books) (none any, _ error) { return none, b.EachLine(key, take) })
	return err
}

// KeyOf finds the key that last had a name, in epochs up to the one given.
func (x *Index) KeyOf(name string, last uint64, reach func(epoch uint64) error) (Found[[]byte], error) {
	return Find(x, Search{Host: name, First: 1, Last: last, Want: 1, Reach: reach}, func(number uint64) ([][]byte, error) {
		key, err := readEpoch(x, number,
			func(v ledger.Details) []byte { return v.Account(name).GetKey() },
			func(b epochs.Books) ([]byte, error) { return b.KeyOf(name) })
		if key == nil {
			return nil, err
		}
		return [][]byte{key}, err
	})
}

// Place is where a line stands in an account's statement.
type Place struct {
	Epoch uint64
	Index uint32
}

// Query asks for one page of a key's statement.
type Query struct {
	Key protocol.Key
	// First and Last bound the epochs. Last must have begun.
	First, Last uint64
	OldestFirst bool
	// TransfersOnly leaves out all but credits and debits.
	TransfersOnly bool
	// From is the Next of the page before, or the zero Place.
	From Place
	Size int
	// Open, if set, is read in place of its epoch as that is now.
	Open *ledger.View
	// Reach is that of a Search.
	Reach func(epoch uint64) error
}

// Page is some lines of a statement.
type Page struct {
	Lines []*pb.Line
	// Next is the zero Place on the last page.
	Next Place
	// Reads counts the files that were looked for, and LinesRead all of the key's lines in the epochs that were read.
	Reads, LinesRead int
}

// List returns one page of a statement. It may be short and still have a next one.
func (x *Index) List(q Query) (Page, error) {
	// The line after the page's last shows where the next page starts.
	search := Search{Host: hex.EncodeToString(q.Key[:]), First: q.First, Last: q.Last, OldestFirst: q.OldestFirst, Want: q.Size + 1}
	if q.OldestFirst {
		search.First = max(q.First, q.From.Epoch)
	} else if q.From.Epoch > 0 {
		search.Last = min(q.Last, q.From.Epoch)
	}
	var linesRead atomic.Int64
	found, err := Find(x, search, func(number uint64) (lines []*pb.Line, err error) {
		take := func(line *pb.Line) {
			linesRead.Add(1)
			lines = q.keep(lines, line)
		}
		if q.TransfersOnly {
			err = x.eachCopiedTransfer(number, q.Key, take)
		}
		if !q.TransfersOnly || errors.Is(err, errLost) {
			lines = nil
			_, err = reachAndRead(q.Reach, number, func(uint64) ([]any, error) { return nil, x.eachQueried(q, number, take) })
		}
		if !q.OldestFirst {
			slices.Reverse(lines)
		}
		return lines, err
	})
	page := Page{Lines: found.Items, Reads: found.Reads, LinesRead: int(linesRead.Load())}
	switch {
	case len(found.Items) > q.Size:
		next := found.Items[q.Size]
		page.Lines, page.Next = slices.Clone(found.Items[:q.Size]), Place{next.GetEpoch(), next.GetIndex()}
	case found.Next > 0 && q.OldestFirst:
		page.Next = Place{found.Next, 0}
	case found.Next > 0:
		page.Next = Place{found.Next, math.MaxUint32}
	}
	return page, err
}

func (x *Index) eachQueried(q Query, number uint64, take func(*pb.Line)) error {
	if q.Open == nil || q.Open.Number() != number {
		return x.EachLine(number, q.Key, take)
	}
	q.Open.EachLine(q.Key, take)
	return nil
}

// keep adds an epoch's next line to those that may be on the page, or just after it.
func (q Query) keep(lines []*pb.Line, line *pb.Line) []*pb.Line {
	full, inFirstEpoch := len(lines) > q.Size, line.GetEpoch() == q.From.Epoch
	switch {
	case q.TransfersOnly && !epochs.IsTransfer(line):
		return lines
	case q.OldestFirst && (full || inFirstEpoch && line.GetIndex() < q.From.Index):
		return lines
	case !q.OldestFirst && inFirstEpoch && line.GetIndex() > q.From.Index:
		return lines
	case full:
		lines = lines[1:]
	}
	return append(lines, line)
}
