package epochs

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/storage/archive"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// ofRules3 is stored as an epoch of rules 3 is: its index does not name the epoch before.
type ofRules3 struct{ ledger.Record }

func (r ofRules3) Summary() *pb.Epoch {
	summary := proto.CloneOf(r.Record.Summary())
	summary.Version = 0
	return summary
}

// settledLater is the same epoch in a history whose facts and settlement came a moment later.
type settledLater struct{ ledger.Record }

func (r settledLater) Summary() *pb.Epoch {
	summary := proto.CloneOf(r.Record.Summary())
	summary.SettledAt++
	return summary
}

func (r settledLater) After() *pb.Checkpoint {
	after := proto.CloneOf(r.Record.After())
	after.Stamp++
	after.FactsHash[0]++
	return after
}

func TestOnlyEpochsThatLeadToTheLogAreRead(t *testing.T) {
	played := playHistory(t, 0, 5)
	for name, as := range map[string]func(ledger.Record) ledger.Record{
		"rules 4": func(r ledger.Record) ledger.Record { return r },
		"rules 3": func(r ledger.Record) ledger.Record { return ofRules3{r} },
	} {
		t.Run(name, func(t *testing.T) {
			open := func(foreign ...int) *Store {
				h := history{net: played.net}
				for i, epoch := range played.settled {
					if epoch = as(epoch); slices.Contains(foreign, i+1) {
						epoch = settledLater{epoch}
					}
					h.settled = append(h.settled, epoch)
				}
				s, _ := h.store(1)
				s.LeadTo(played.settled[4].After)
				return s
			}
			get(open().Epoch(1))

			s := open(2, 3)
			for number := uint64(1); number <= 5; number++ {
				_, err := s.Epoch(number)
				books := s.ReadBooks(number, func() (*archive.Table, error) { return s.archive.Table(record(number)) }, func(Books) error { return nil })
				if want := number <= 3; IsForeign(err) != want || IsForeign(books) != want || !want && (err != nil || books != nil) {
					t.Errorf("with epochs 2 and 3 of another history, epoch %d gives %v, and its books %v", number, err, books)
				}
			}

			s = open()
			get(0, s.archive.Remove(archive.File{Epoch: 3, Part: archive.Index}))
			if _, err := s.Epoch(1); err != nil {
				t.Errorf("a lost index hides an earlier epoch: %v", err)
			}
		})
	}
}
