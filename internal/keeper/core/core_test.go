package core_test

import (
	"cmp"
	"errors"
	"iter"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/archive"
	"kestrelgrid.example/assay/internal/disk"
	"kestrelgrid.example/assay/internal/disk/memdisk"
	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/replica"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func get[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// record is the log of one settled epoch, and its last compaction.
type record struct {
	net      *ledgertest.Net
	start    *pb.Checkpoint
	settled  ledger.Record
	entries  []*pb.Entry
	snapshot []byte
}

// newRecord plays epoch 2, since a network starts with entries of epoch 1 already applied.
func newRecord(tb testing.TB) *record {
	r := &record{net: ledgertest.New(tb, ledgertest.Config{Weights: []uint64{256, 256, 256}})}
	r.net.OnEntry = func(e *pb.Entry) { r.entries = append(r.entries, e) }
	r.start = r.net.Settle().After()
	r.entries = slices.DeleteFunc(r.entries, func(e *pb.Entry) bool { return e.GetIndex() <= r.start.GetIndex() })
	for _, h := range r.net.Hosts {
		h.Claim(256, 256)
	}
	r.net.Seal()
	for _, h := range r.net.Hosts {
		h.Open()
	}
	r.net.Vote(r.net.Hosts, protocol.FirstRound, r.net.Honest)
	r.settled = r.net.Settle()
	r.entries = slices.DeleteFunc(r.entries, func(e *pb.Entry) bool { return e.GetIndex() > r.settled.After().GetIndex() })
	return r
}

func (r *record) Entries(from, to uint64) iter.Seq2[replica.Entry, error] {
	return func(yield func(replica.Entry, error) bool) {
		for _, e := range r.entries {
			if e.GetIndex() >= from && e.GetIndex() <= to && !yield(replica.Entry{Index: e.GetIndex(), Stamp: e.GetStamp(), Data: get(proto.Marshal(e.GetBatch()))}, nil) {
				return
			}
		}
	}
}

func (r *record) Compact(_ uint64, snapshot []byte) error {
	r.snapshot = snapshot
	return nil
}

func (r *record) newCore(folder disk.FS) *core.Core {
	return get(core.New(core.Config{
		ID: 1, Network: r.net.Network, Genesis: r.start, Archive: get(archive.Open(folder)), KeepOpenings: 1, Combine: ledgertest.Combine,
		Sign: func(*pb.Roster, []byte) ([]byte, error) { return []byte("partial"), nil },
	}))
}

// replay applies the whole record, and calls after with each entry.
func (r *record) replay(c *core.Core, after func(replica.Entry)) *core.Core {
	for entry, err := range r.Entries(0, 1<<63) {
		get(0, c.Apply(get(entry, err)))
		if after != nil {
			after(entry)
		}
	}
	return c
}

func (r *record) export(c *core.Core) (items []*pb.ExportResponse, err error) {
	err = c.Export(r.settled.Number(), true, func(item *pb.ExportResponse) error {
		items = append(items, item)
		return nil
	})
	return items, err
}

func TestExportHoldsTheWholeEpochInOrder(t *testing.T) {
	r := newRecord(t)
	c := r.replay(r.newCore(memdisk.New()), nil)
	get(c.Archive(r))
	want := []proto.Message{r.net.Network, r.start}
	for _, entry := range r.entries {
		want = append(want, entry)
	}
	want = append(want, r.settled.Summary())
	for _, fact := range r.settled.Facts() {
		want = append(want, fact)
	}
	for position := range r.settled.Hosts() {
		want = append(want, r.settled.Host(position))
	}
	want = append(want, r.settled.After())
	if !slices.EqualFunc(get(r.export(c)), want, func(item *pb.ExportResponse, want proto.Message) bool {
		m := item.ProtoReflect()
		return proto.Equal(m.Get(m.WhichOneof(m.Descriptor().Oneofs().Get(0))).Message().Interface(), want)
	}) {
		t.Error("the export is not the epoch")
	}
	epoch := get(c.Epoch(r.settled.Number()))
	if host := get(epoch.Claimants([]uint32{0, 2}))[1]; host.GetClaim().GetIndex() != 2 {
		t.Errorf("claim 2 leads to %v", host)
	}
	if _, err := epoch.Claimants([]uint32{3, 0}); pb.ReasonOf(err) != pb.Reason_REASON_NOT_FOUND {
		t.Errorf("claim 3 of 3 gives %v", err)
	}
}

func TestLogIsCompactedOnlyOnceTheArchiveIsDurable(t *testing.T) {
	r := newRecord(t)
	for changes, finished := 0, false; !finished; changes++ {
		folder := memdisk.New()
		c := r.replay(r.newCore(folder), nil)
		r.snapshot = nil
		folder.StopAfter(changes)
		_, err := c.Archive(r)
		finished = err == nil
		folder.Crash(nil)

		c = r.newCore(folder)
		if r.snapshot != nil {
			get(0, c.Restore(r.settled.After().GetIndex(), r.snapshot))
		} else {
			get(r.replay(c, nil).Archive(r))
		}
		if _, err := r.export(c); err != nil || c.Position().Archived != r.settled.Number() {
			t.Fatalf("after a power cut at change %d, it is at %+v and export gives %v", changes, c.Position(), err)
		}
	}
}

func TestSnapshotWithoutItsArchiveIsDamage(t *testing.T) {
	r := newRecord(t)
	err := r.newCore(memdisk.New()).Restore(r.settled.After().GetIndex(), get(proto.Marshal(r.settled.After())))
	if _, ok := errors.AsType[*disk.CorruptError](err); !ok {
		t.Errorf("got %v", err)
	}
}

func TestSeedShareIsProposedOnlyAfterTheSealAndOnlyWhenCaughtUp(t *testing.T) {
	r := newRecord(t)
	for _, recovering := range []bool{false, true} {
		c, view, seeds := r.newCore(memdisk.New()), core.Moment{Status: replica.Status{Leader: 2, Recovering: recovering}}, 0
		r.replay(c, func(replica.Entry) {
			view.Now += 1 << 40 // so that an earlier share, which this log never takes, is given up
			phase := get(c.Epoch(0)).Summary().GetPhase()
			for range 2 {
				get(c.Step(view, func(data []byte) error {
					batch := new(pb.Batch)
					get(0, proto.Unmarshal(data, batch))
					if batch.GetCommands()[0].GetShare().GetPurpose() == pb.Purpose_PURPOSE_SEED {
						if seeds++; phase != pb.Phase_PHASE_SEALED {
							t.Errorf("a seed share was proposed in %v", phase)
						}
					}
					return nil
				}))
			}
		})
		if seeds == 0 != recovering {
			t.Errorf("recovering: %v, seed shares: %d", recovering, seeds)
		}
	}
}

// FuzzLog gives a keeper any bytes as an entry or a snapshot. It may refuse them, but not panic.
func FuzzLog(f *testing.F) {
	r := newRecord(f)
	entries := slices.DeleteFunc(slices.Clone(r.entries), func(e *pb.Entry) bool { return len(e.GetBatch().GetCommands()) == 0 })
	for _, entry := range entries {
		f.Add(uint8(slices.Index(r.entries, entry)), get(proto.Marshal(entry.GetBatch())))
	}
	f.Add(uint8(0), get(proto.Marshal(r.settled.After())))
	stored := memdisk.New()
	get(r.replay(r.newCore(stored), nil).Archive(r))
	f.Fuzz(func(t *testing.T, applied uint8, data []byte) {
		c, next := r.newCore(stored), r.entries[int(applied)%len(r.entries)]
		for entry, err := range r.Entries(0, next.GetIndex()-1) {
			get(0, c.Apply(get(entry, err)))
		}
		_ = c.Apply(replica.Entry{Index: next.GetIndex(), Stamp: next.GetStamp(), Data: data})
		restoreErr := c.Restore(r.settled.After().GetIndex(), data)
		if last, _, err := c.Needs(data); restoreErr == nil && (err != nil || last != c.Position().Archived) {
			t.Errorf("a snapshot that restores needs epoch %d (%v)", last, err)
		}
	})
}

// FuzzStoredEpoch replaces one value of an archived epoch, under a right checksum.
func FuzzStoredEpoch(f *testing.F) {
	r, good := newRecord(f), memdisk.New()
	get(r.replay(r.newCore(good), nil).Archive(r))
	source, number := get(archive.Open(good)), r.settled.Number()
	f.Add(uint16(0), []byte{})
	for at := range uint16(24) {
		f.Add(at, []byte{0xff})
		f.Add(at, get(proto.Marshal(r.settled.Summary())))
	}
	f.Fuzz(func(t *testing.T, at uint16, value []byte) {
		folder, seen := memdisk.New(), uint16(0)
		swap := func(old []byte) []byte {
			if seen++; seen-1 == at {
				return value
			}
			return old
		}
		w := get(get(archive.Open(folder)).Begin(number))
		for row, err := range source.Scan(number, nil) {
			get(0, cmp.Or(err, w.Put(row.Key, swap(row.Value))))
		}
		for _, part := range []archive.Part{archive.Openings, archive.Record} {
			for item, err := range source.Stream(number, part, 0) {
				get(0, cmp.Or(err, w.Append(part, swap(item))))
			}
		}
		get(0, w.Commit())

		c := r.newCore(folder)
		failures := []error{c.Restore(r.settled.After().GetIndex(), r.snapshot)}
		if failures[0] == nil {
			epoch := get(c.Epoch(number))
			failures = append(failures, failure(r.export(c)), failure(epoch.Host("host-1")), failure(epoch.Claimants([]uint32{0})),
				failure(epoch.Hosts(nil, 9)), failure(epoch.Facts(0, 9)), failure(epoch.Seats()))
		}
		for _, err := range failures {
			if _, damage := errors.AsType[*disk.CorruptError](err); err != nil && !damage {
				t.Errorf("%v is not reported as damage", err)
			}
		}
	})
}

func failure[T any](_ T, err error) error { return err }
