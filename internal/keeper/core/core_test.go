package core_test

import (
	"bytes"
	"cmp"
	"errors"
	"iter"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/storage/proofs"
	"kestrelgrid.example/assay/internal/support/testmode"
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
	late := r.net.Hosts[0].OpeningCommand()
	late.GetOpening().Epoch, late.GetOpening().Proof, late.GetOpening().ProofDigest = 1, nil, make([]byte, 32)
	r.net.Log(late)
	r.net.Vote(r.net.Hosts, protocol.FirstRound, r.net.Honest)
	r.settled = r.net.Settle()
	r.entries = slices.DeleteFunc(r.entries, func(e *pb.Entry) bool { return e.GetIndex() > r.settled.After().GetIndex() })
	return r
}

func (r *record) Entries(from, to uint64) iter.Seq2[consensus.Entry, error] {
	return func(yield func(consensus.Entry, error) bool) {
		for _, e := range r.entries {
			if e.GetIndex() >= from && e.GetIndex() <= to && !yield(consensus.Entry{Index: e.GetIndex(), Stamp: e.GetStamp(), Data: get(proto.Marshal(e.GetBatch()))}, nil) {
				return
			}
		}
	}
}

func (r *record) Compact(_ uint64, snapshot []byte) error {
	r.snapshot = snapshot
	return nil
}

// keeper is a core with its proof store. Nothing that the store sends to other keepers arrives.
type keeper struct {
	*core.Core
	proofs *proofs.Store
	// sent holds the last message for each other keeper.
	sent    map[uint64][]byte
	network *pb.Network
	skips   *[]ledger.Skip
}

func newKeeper(config core.Config, folder disk.FS) keeper {
	k := keeper{network: config.Network, sent: map[uint64][]byte{}, skips: new([]ledger.Skip)}
	config.ID, config.Archive = max(config.ID, 1), get(archive.Open(folder))
	config.Signer = ledgertest.Keeper(protocol.NetworkID(config.Network), config.ID)
	config.Skipped = func(_ *pb.Entry, skip ledger.Skip) { *k.skips = append(*k.skips, skip) }
	k.proofs = get(proofs.Open(proofs.Config{
		ID: config.ID, Signer: config.Signer, Dir: memdisk.New(), Archive: config.Archive, Wake: func() {},
		Send: func(to uint64, message []byte, _ bool) bool {
			k.sent[to] = message
			return true
		},
	}))
	config.Proofs = k.proofs
	k.Core = get(core.New(config))
	return k
}

func (r *record) newCore(folder disk.FS) keeper {
	return newKeeper(core.Config{
		Network: r.net.Network, Genesis: r.start, KeepOpenings: 1, Combine: ledgertest.Combine,
		Sign: func(*pb.Roster, []byte) ([]byte, error) { return []byte("partial"), nil },
	}, folder)
}

// gather gives a keeper the record's proofs, and has it archive them.
func (r *record) gather(k keeper) {
	for _, entry := range r.entries {
		for _, command := range r.net.WithProofs(entry).GetBatch().GetCommands() {
			if o := command.GetOpening(); len(o.GetProof()) > 0 {
				k.proofs.Save(o.GetEpoch(), proofs.Digest(o.GetProofDigest()), o.GetProof(), func(error) {})
			}
		}
	}
	for now := time.Duration(0); get(k.GatherProofs()) > 0; now += time.Second {
		k.proofs.Step(now, proofs.Keepers{Roster: []uint64{1}}, 0)
		get(0, errors.Join(k.proofs.Read(), k.proofs.Write()))
	}
}

// replay applies the whole record, and calls after with each entry.
func (r *record) replay(c keeper, after func(consensus.Entry)) keeper {
	for entry, err := range r.Entries(0, 1<<63) {
		get(0, c.Apply(get(entry, err)))
		if after != nil {
			after(entry)
		}
	}
	return c
}

func (r *record) export(c keeper) (items []*pb.ExportResponse, err error) {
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
	if _, err := r.export(c); pb.ReasonOf(err) != pb.Reason_REASON_UNAVAILABLE || !get(c.LacksProofs(r.settled.Number())) {
		t.Errorf("before the proofs are gathered, an export gives %v", err)
	}
	r.gather(c)
	want := []proto.Message{r.net.Network, r.start}
	for _, entry := range r.entries {
		want = append(want, r.net.WithProofs(entry))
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
	testmode.Full(t)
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
		r.gather(c)
		if _, err := r.export(c); err != nil || c.Position().Archived != r.settled.Number() {
			t.Fatalf("after a power cut at change %d, it is at %+v and export gives %v", changes, c.Position(), err)
		}
	}
}

func TestSnapshotWithoutItsArchiveIsRestoredAndItsEpochIsDamage(t *testing.T) {
	r := newRecord(t)
	c := r.newCore(memdisk.New())
	get(0, c.Restore(r.settled.After().GetIndex(), get(proto.Marshal(r.settled.After()))))
	_, err := c.Epoch(r.settled.Number())
	if _, ok := errors.AsType[*disk.CorruptError](err); !ok {
		t.Errorf("got %v", err)
	}
}

func TestSeedShareIsProposedOnlyAfterTheSealAndOnlyWhenCaughtUp(t *testing.T) {
	r := newRecord(t)
	for _, recovering := range []bool{false, true} {
		c, view, seeds := r.newCore(memdisk.New()), core.Moment{Status: consensus.Status{Leader: 2, Recovering: recovering}}, 0
		r.replay(c, func(consensus.Entry) {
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

// FuzzLog gives a keeper any bytes as an entry, signed by another keeper or not, or as a snapshot. No entry may halt it.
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
		get(0, c.Apply(consensus.Entry{Index: next.GetIndex(), Stamp: next.GetStamp(), Data: data}))
		if batch := ledger.DecodeEntry(0, 0, data).GetBatch(); batch != nil {
			batch.Keeper = min(batch.GetKeeper(), protocol.MaxKeepers)
			get(0, ledgertest.SignBatch(r.net.Operator.Network, r.start.GetRoster(), batch))
			get(0, c.Apply(consensus.Entry{Index: next.GetIndex() + 1, Stamp: next.GetStamp(), Data: get(proto.Marshal(batch))}))
		}
		restoreErr := c.Restore(r.settled.After().GetIndex(), data)
		if got, err := core.DecodeSnapshot(data); restoreErr == nil && (err != nil || got.GetEpoch() != c.LastArchived().GetEpoch()) {
			t.Errorf("a snapshot that restores starts epoch %d (%v)", got.GetEpoch(), err)
		}
	})
}

// FuzzStoredEpoch replaces one value of an archived epoch, under a right checksum.
func FuzzStoredEpoch(f *testing.F) {
	r, good := newRecord(f), memdisk.New()
	original := r.replay(r.newCore(good), nil)
	get(original.Archive(r))
	r.gather(original)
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
		target := get(archive.Open(folder))
		get(0, target.Copy(t.Context(), source.Source(), archive.File{Epoch: number, Part: archive.Proofs}))
		w := get(target.Begin(number))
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
		epoch, err := c.Store().Epoch(number)
		failures = append(failures, err)
		if failures[0] == nil && err == nil {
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

func TestAnOpeningIsProposedOnlyOnceAMajorityHasItsProof(t *testing.T) {
	r := newRecord(t)
	k := r.newCore(memdisk.New())
	host := r.net.Hosts[0]
	host.Claim(256, 256)
	r.net.Seal()
	opening := get(ledger.NewVerifier(r.net.Network).Verify(host.OpeningCommand()))
	k.Submit(opening, func(ledger.Result) {})
	proposed := func() (found bool) {
		get(k.Step(core.Moment{Status: consensus.Status{Leader: 2}, Now: time.Second}, func(data []byte) error {
			found = found || bytes.Contains(data, opening.Command().GetOpening().GetProofDigest())
			if bytes.Contains(data, opening.Proof()) {
				t.Error("the proof is in the log")
			}
			return nil
		}))
		get(0, k.proofs.Write())
		return found
	}
	proposed()
	if want := protocol.Majority(len(k.View().Roster().GetKeepers())) - 1; want == 0 || len(k.sent) != want {
		t.Fatalf("the proof went to %d other keepers, want %d", len(k.sent), want)
	}
	for id, message := range k.sent {
		if proposed() {
			t.Fatalf("it was proposed before keeper %d had the proof", id)
		}
		k.acknowledge(id, message)
	}
	if !proposed() {
		t.Error("it was never proposed")
	}
}

func TestAnEpochWithoutItsProofsStillHasItsOutputs(t *testing.T) {
	r, folder := newRecord(t), memdisk.New()
	k := r.replay(r.newCore(folder), nil)
	get(k.Archive(r))
	r.gather(k)
	get(0, get(archive.Open(folder)).Prune(r.settled.Number()+1))
	if _, err := r.export(k); pb.ReasonOf(err) != pb.Reason_REASON_NOT_FOUND || get(k.LacksProofs(r.settled.Number())) {
		t.Errorf("an export with openings gives %v", err)
	}
	var entries []*pb.Entry
	get(0, k.Export(r.settled.Number(), false, func(item *pb.ExportResponse) error {
		if item.GetEntry() != nil {
			entries = append(entries, item.GetEntry())
		}
		return nil
	}))
	if !slices.EqualFunc(entries, r.entries, func(a, b *pb.Entry) bool { return proto.Equal(a, b) }) {
		t.Error("the entries are not those of the log")
	}
}
