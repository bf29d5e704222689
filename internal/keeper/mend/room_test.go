package mend

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/bounded"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const leastMemory = 1 << 30

func get[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type coreWith struct {
	Core
	store *epochs.Store
}

func (c coreWith) Store() *epochs.Store       { return c.store }
func (coreWith) LastArchived() *pb.Checkpoint { return nil }

// endingWith returns a record's last row, whose checkpoint has so many bytes of a module and empty accounts that take so much memory.
func endingWith(moduleBytes int, memory uint64) []byte {
	account := get(proto.Marshal(&pb.Checkpoint{Accounts: []*pb.Account{{}}}))
	each := bounded.Need(account, new(pb.Checkpoint)) - bounded.Need(nil, new(pb.Checkpoint))
	after := append(get(proto.Marshal(&pb.Checkpoint{Module: make([]byte, moduleBytes)})), slices.Repeat(account, int(memory/each))...)
	field := new(epochs.Ending).ProtoReflect().Descriptor().Fields().ByName("after").Number()
	return protowire.AppendBytes(protowire.AppendTag(get(proto.Marshal(&epochs.Ending{Layout: 2})), field, protowire.BytesType), after)
}

var firstRecord = archive.File{Epoch: 1, Part: archive.Record}

// withRecordToTake returns a keeper whose only peer has a record of one row.
func withRecordToTake(t *testing.T, memory uint64, row []byte) (*Mender, archive.Source) {
	t.Helper()
	donor, own := get(archive.Open(get(disk.OS(t.TempDir())))), get(archive.Open(get(disk.OS(t.TempDir()))))
	get(0, donor.WritePacked(firstRecord, new(archive.Packing), archive.Rows([]archive.Row{{Key: archive.PositionKey(0), Value: row}}, nil)))
	m := New(Config{Archive: own, Core: coreWith{store: epochs.NewStore(own, nil)}, Memory: memory, Others: func() (_, _ []uint64) { return nil, nil }})
	return m, donor.Source()
}

// takeRecord has that keeper take the record, and returns all that this allocated.
func takeRecord(t *testing.T, memory uint64, snapshot *pb.Checkpoint, row []byte) (allocated uint64, _ error) {
	t.Helper()
	m, source := withRecordToTake(t, memory, row)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := m.take(t.Context(), &donors{snapshot: snapshot}, 1, source, firstRecord, nil)
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc, err
}

func TestNoRowOfADonorsPassesTheLeastMemory(t *testing.T) {
	testmode.Full(t)
	for name, row := range map[string][]byte{
		"large when unpacked": endingWith(64<<20, leastMemory),
		"large when decoded":  endingWith(16<<20, leastMemory/4),
	} {
		if allocated, err := takeRecord(t, leastMemory, nil, row); !errors.Is(err, archive.ErrNoRoom) || allocated > leastMemory/8 {
			t.Errorf("a row that is %s took %d MiB: %v", name, allocated>>20, err)
		}
	}
}

func TestALargeRowIsCheckedIfTheMemoryOrTheNetworkIsAsLarge(t *testing.T) {
	const size = 16 << 20
	row, large := endingWith(0, size), &pb.Checkpoint{Accounts: make([]*pb.Account, 2*size/memoryARow)}
	for memory, snapshot := range map[uint64]*pb.Checkpoint{leastMemory: nil, size: large} {
		if _, err := takeRecord(t, memory, snapshot, row); !errors.Is(err, errOneWord) {
			t.Errorf("with %d MiB, it does not come to asking a second keeper: %v", memory>>20, err)
		}
	}
}

func TestACopyThatNeverGotItsTurnIsNotCalledTooLarge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, source := withRecordToTake(t, leastMemory, endingWith(0, 16<<20))
		m.turns.Store(uint64(1), semaphore.NewWeighted(0))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := m.take(ctx, new(donors), 1, source, firstRecord, nil); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("it gives %v", err)
		}
	})
}
