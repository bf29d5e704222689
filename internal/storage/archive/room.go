package archive

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/bounded"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// The format's limits are for the largest network, so a forged file can be within them and past its reader's memory.
// A copy that is being checked therefore has a room: the most that any one step of reading it may take.

// ErrNoRoom means that a step of reading a copy would take more than its room.
var ErrNoRoom = errors.New("the copy is too large to check")

// rowMemory is what a row takes in a list, beside its contents.
const rowMemory = 64

// Admit fails with ErrNoRoom unless a step may take so many bytes. Every step may if the table is nil, or has no room set.
func (t *Table) Admit(bytes uint64) error {
	if !t.isCramped() || bytes <= t.room {
		return nil
	}
	return fmt.Errorf("%w: a part of %s takes %d MiB, and --memory leaves %d for one", ErrNoRoom, t.path, bytes>>20, t.room>>20)
}

// AdmitDecoding is Admit for the decoding of a value. It adds that to what the step has taken.
func (t *Table) AdmitDecoding(taken *uint64, value []byte, as proto.Message) error {
	if !t.isCramped() {
		return nil
	}
	*taken += bounded.Need(value, as)
	return t.Admit(*taken)
}

func (t *Table) admitEntries(rows []Row) (err error) {
	var taken uint64
	for i := 0; i < len(rows) && err == nil; i++ {
		err = t.AdmitDecoding(&taken, rows[i].Value, (*pb.ExportResponse)(nil))
	}
	return err
}

func (t *Table) isCramped() bool { return t != nil && t.room > 0 }
