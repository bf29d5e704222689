package epochs

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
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

func failure[T any](_ T, err error) error { return err }

// history is a run of settled epochs, in which a few hosts are active and the rest only hold a balance.
type history struct {
	net     *ledgertest.Net
	settled []ledger.Record
}

func playHistory(t *testing.T, idle, epochs int) history {
	const active, score = 8, 256
	weights := slices.Concat(slices.Repeat([]uint64{score}, active), make([]uint64, idle))
	h := history{net: ledgertest.New(t, ledgertest.Config{Weights: weights})}
	hosts := h.net.Hosts[:active]
	for epoch := range epochs {
		newcomer := h.net.NewHost(fmt.Sprint("newcomer-", epoch))
		credit := []*pb.Transfer{{Host: newcomer.Public(), Credit: 1}}
		get(0, h.net.Order(&pb.Order{Id: newcomer.Name, Transfers: credit}).Err)
		for _, host := range hosts {
			get(0, host.Claim(score, score).Err)
		}
		h.net.Seal()
		for _, host := range hosts {
			get(0, host.Open().Err)
		}
		h.net.Vote(hosts, protocol.FirstRound, h.net.Honest)
		h.settled = append(h.settled, h.net.Settle())
	}
	return h
}

// store writes the epochs from the given one on, with no entries.
func (h history) store(first int) (*Store, *memdisk.Disk) {
	d := memdisk.New()
	s := NewStore(get(archive.Open(d)), protocol.NetworkID(h.net.Network))
	for _, epoch := range h.settled[first-1:] {
		get(0, s.Write(epoch, func(func(*pb.Entry, error) bool) {}))
	}
	return s, d
}

func (h history) check(t *testing.T, s *Store) {
	t.Helper()
	for _, epoch := range h.settled {
		before, after, err := s.Checkpoints(epoch.Number())
		if err != nil || !proto.Equal(before, epoch.Before()) || !proto.Equal(after, epoch.After()) {
			t.Fatalf("the checkpoints of epoch %d are not those that were stored: %v", epoch.Number(), err)
		}
	}
}

func record(epoch uint64) archive.File { return archive.File{Epoch: epoch, Part: archive.Record} }

// recordBytes returns the size of a record before it is packed.
func recordBytes(s *Store, epoch uint64) (size int) {
	for item, err := range s.archive.Stream(epoch, archive.Record, 0) {
		size += len(get(item, err))
	}
	return size
}

func TestIdleAccountsAddNothingToAStoredEpoch(t *testing.T) {
	testmode.Full(t)
	const epochs, idle = 12, 5000
	h := playHistory(t, idle, epochs)
	s, _ := h.store(1)
	h.check(t, s)
	for epoch := uint64(2); epoch <= epochs; epoch++ {
		if size := recordBytes(s, epoch); size >= idle {
			t.Errorf("the record of epoch %d has %d bytes, with %d idle accounts", epoch, size, idle)
		}
	}
}

func TestWholeCheckpointsBoundAReadAndRecordsOfTwoKeepersMix(t *testing.T) {
	testmode.Full(t)
	const epochs, idle = 12, 300
	h := playHistory(t, idle, epochs)
	ours, _ := h.store(1)
	var wholes []uint64
	for epoch := uint64(1); epoch <= epochs; epoch++ {
		whole, _, err := stored{store: ours, number: epoch}.readEnds()
		if get(whole, err) != nil {
			wholes = append(wholes, epoch)
		}
	}
	if !slices.Equal(wholes, []uint64{1, 5, 9}) {
		t.Errorf("the records of epochs %v are whole", wholes)
	}
	h.check(t, ours)
	// A keeper that began to store epochs later has its whole checkpoints elsewhere.
	theirs, _ := h.store(3)
	for _, epoch := range []uint64{4, 5, 7, 10} {
		get(0, ours.archive.Copy(t.Context(), theirs.archive.Source(), record(epoch)))
		h.check(t, ours)
	}
}

func TestAMissingOrForeignBaseIsDamage(t *testing.T) {
	s, d := playHistory(t, 1000, 3).store(1)
	foreign, _ := playHistory(t, 1001, 1).store(1)
	get(0, d.Remove(record(1).Name()))
	_, _, missing := s.Checkpoints(3)
	get(0, s.archive.Copy(t.Context(), foreign.archive.Source(), record(1)))
	_, _, misfit := s.Checkpoints(3)
	for _, err := range []error{missing, misfit} {
		if _, damage := errors.AsType[*disk.CorruptError](err); !damage {
			t.Errorf("got %v", err)
		}
	}
}

func TestAnotherLayoutIsNamedAndIsNotDamage(t *testing.T) {
	s := NewStore(get(archive.Open(memdisk.New())), nil)
	begun := get(s.archive.Begin(1))
	w := &writer{Writer: begun, putRow: begun.Put}
	w.put(numberKey(sectionSummary, layoutWithLines+1), new(pb.Epoch))
	w.record(&Ending{Layout: recordLayout + 1})
	get(0, w.Commit())
	_, _, recordErr := s.Checkpoints(1)
	for err, want := range map[error]uint64{failure(s.Epoch(1)): layoutWithLines + 1, recordErr: recordLayout + 1} {
		if other, ok := errors.AsType[*disk.VersionError](err); !ok || other.Found != want {
			t.Errorf("layout %d gives %v", want, err)
		}
	}
}

func TestAnExportDoesNotDependOnTheAgeOfTheNetworkFile(t *testing.T) {
	h := playHistory(t, 0, 1)
	s, _ := h.store(1)
	export := func(network *pb.Network) (all []byte) {
		get(0, s.Export(network, 1, false, func(item *pb.ExportResponse) (err error) {
			all, err = proto.MarshalOptions{}.MarshalAppend(all, item)
			return err
		}))
		return all
	}
	other := proto.CloneOf(h.net.Network)
	other.Version, other.Keepers = other.GetVersion()-1, ledgertest.Roster(2, 3).GetKeepers()
	if !slices.Equal(export(h.net.Network), export(other)) {
		t.Error("the exports differ")
	}
}

func TestJoinUndoesSplit(t *testing.T) {
	order := rapid.Custom(func(t *rapid.T) *pb.PastOrder {
		return &pb.PastOrder{Id: rapid.StringMatching(`[a-h]`).Draw(t, "id"), Epoch: rapid.Uint64Max(1).Draw(t, "epoch")}
	})
	rapid.Check(t, func(t *rapid.T) {
		older, newer := rapid.SliceOf(order).Draw(t, "older"), rapid.SliceOf(order).Draw(t, "newer")
		kept, added := split(older, newer, (*pb.PastOrder).GetId)
		joined, err := join(older, kept, added)
		if err != nil || !slices.EqualFunc(joined, newer, func(a, b *pb.PastOrder) bool { return proto.Equal(a, b) }) {
			t.Errorf("got %v, %v", joined, err)
		}
	})
}

func TestAnEpochIsSizedByItsOwnAccountsAndOrders(t *testing.T) {
	const active, idle = 8, 100
	s, _ := playHistory(t, idle, 3).store(1)
	for epoch := uint64(1); epoch <= 3; epoch++ {
		if rows, least := get(s.CheckpointRows(epoch)), active+idle+2*epoch; rows < least || rows > least+epoch {
			t.Errorf("epoch %d has %d rows, and not about %d", epoch, rows, least)
		}
	}
}

func TestAnEndingHasOnlyTheEncryptedAddressesThatChanged(t *testing.T) {
	account := func(key byte, balance uint64, inForce, next *pb.EncryptedAddress) *pb.Account {
		return &pb.Account{Key: []byte{key}, Balance: balance, Payee: &pb.Payee{Encrypted: inForce, NextEncrypted: next}}
	}
	first, second := ledgertest.Encrypted(1), ledgertest.Encrypted(2)
	before := &pb.Checkpoint{Accounts: []*pb.Account{account(1, 1, first, second), account(2, 1, first, second), account(3, 1, first, nil)}}
	after := &pb.Checkpoint{Accounts: []*pb.Account{account(1, 2, first, second), account(2, 2, second, nil), account(3, 2, nil, nil), account(4, 2, first, nil)}}
	want := proto.CloneOf(after)
	stored, ending := get(proto.Marshal(newEnding(before, after))), new(Ending)
	get(0, proto.Unmarshal(stored, ending))
	if !proto.Equal(get(ending.apply(before)), want) || !proto.Equal(after, want) || len(stored) >= 3*proto.Size(first) {
		t.Errorf("the ending has %d bytes, and is %v", len(stored), ending)
	}
}
