package epochs

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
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

// keeperRun is a store as one run of a keeper has it. It counts the indexes that it opens.
type keeperRun struct {
	*Store
	disk.FS
	opened atomic.Int64
}

func (r *keeperRun) Open(name string) (disk.File, error) {
	if strings.HasSuffix(name, string(archive.Index)) {
		r.opened.Add(1)
	}
	return r.FS.Open(name)
}

func (h history) startRun(files, data disk.FS) *keeperRun {
	r := &keeperRun{FS: files}
	r.Store = NewStore(get(archive.Open(r)), protocol.NetworkID(h.net.Network))
	r.LeadTo(h.settled[len(h.settled)-1].After)
	r.RecallLineage(data)
	return r
}

func (h history) underRules3() history {
	old := history{net: h.net}
	for _, epoch := range h.settled {
		old.settled = append(old.settled, ofRules3{epoch})
	}
	return old
}

func TestEpochsAreTracedToTheLogOnceAndNotAfterEachStart(t *testing.T) {
	testmode.Full(t)
	const epochs = 3 * saveEvery
	h, data := playHistory(t, 0, epochs).underRules3(), memdisk.New()
	_, files := h.store(1)
	lookUp := func(data disk.FS, times int) int64 {
		r := h.startRun(files, data)
		var all sync.WaitGroup
		for range times {
			all.Go(func() { get(r.Epoch(1)) })
		}
		all.Wait()
		return r.opened.Load()
	}
	if opened := lookUp(data, 8); opened != epochs-1+8 {
		t.Errorf("8 look-ups at once opened %d indexes", opened)
	}

	earlier := history{net: h.net, settled: h.settled[:epochs-2]}
	get(0, earlier.startRun(files, data).KeepLineage(t.Context()))
	if opened := lookUp(data, 1); opened != 3 {
		t.Errorf("two epochs and a start later, a look-up opened %d indexes", opened)
	}

	saved := get(disk.ReadFile(data, lineageName))
	foreign := decodeMarks(saved)
	for i := range foreign {
		foreign[i][0]++
	}
	flipped := slices.Clone(saved)
	flipped[len(lineageMagic)+len(mark{})]++
	for name, content := range map[string][]byte{"damaged": flipped, "cut short": saved[:5], "another history's": encodeMarks(foreign)} {
		get(0, disk.WriteFile(data, lineageName, content))
		if opened := lookUp(data, 1); opened != epochs {
			t.Errorf("with a file that is %s, a look-up opened %d indexes", name, opened)
		}
		get(0, h.startRun(files, data).KeepLineage(t.Context()))
		if opened := lookUp(data, 1); opened != 1 {
			t.Errorf("once a file that was %s is replaced, a look-up opened %d indexes", name, opened)
		}
	}

	r := h.startRun(files, data)
	get(0, r.archive.Remove(archive.File{Epoch: 3, Part: archive.Index}))
	other := history{net: h.net, settled: []ledger.Record{h.settled[0], settledLater{h.settled[1]}}}
	_, otherFiles := other.store(1)
	index := archive.File{Epoch: 2, Part: archive.Index}
	get(0, disk.WriteFile(files, index.Name(), get(disk.ReadFile(otherFiles, index.Name()))))
	if _, err := r.Epoch(2); !IsForeign(err) {
		t.Errorf("another history's epoch, before a lost one, gives %v", err)
	}
}

func TestALookUpLeavesALongWalkToTheBackground(t *testing.T) {
	testmode.Full(t)
	h := playHistory(t, 0, longestWalk+3)
	_, files := h.store(1)
	r := h.startRun(files, memdisk.New())
	stopped, stop := context.WithCancel(t.Context())
	stop()
	get(0, r.KeepLineage(stopped))
	if _, err := r.Epoch(1); !errors.Is(err, errUnchecked) || r.opened.Load() != 2 {
		t.Errorf("after %d indexes, the first epoch gives %v", r.opened.Load(), err)
	}
	get(r.Epoch(longestWalk))
	get(0, r.KeepLineage(t.Context()))
	get(r.Epoch(1))
}
