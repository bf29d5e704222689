package epochs

import (
	"bytes"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/shallow"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

//go:generate sh -c "cd ../../.. && buf generate --config '{\"version\":\"v2\",\"modules\":[{\"path\":\"proto\"},{\"path\":\"internal/keeper/epochs\"}]}' --template internal/keeper/epochs/buf.gen.yaml --path internal/keeper/epochs/ending.proto"

// A record ends with the rows that its epoch changed. It starts with a whole
// checkpoint only once the endings since the last whole one have as many rows
// as that would. So on average an epoch stores at most twice its changes,
// however many accounts lie idle, and a read takes at most twice a checkpoint.
//
// No record names another as its base. Keepers may therefore differ on which
// records are whole, and still copy any file from each other.
const (
	recordLayout = 2
	// fileRows is how many rows take as long to read as one more file does to open.
	fileRows = 64
	// A module counts as one row for each rowBytes of it.
	rowBytes = 64
)

// newEnding returns what turns one checkpoint into the next.
func newEnding(before, after *pb.Checkpoint) *Ending {
	ending := &Ending{Layout: recordLayout, After: shallow.Copy(after)}
	accountKey := func(a *pb.Account) string { return string(a.GetKey()) }
	ending.Accounts, ending.After.Accounts = split(before.GetAccounts(), after.GetAccounts(), accountKey)
	ending.After.Accounts = editAddresses(before, ending.After.GetAccounts(), omitIfKept)
	ending.Orders, ending.After.Orders = split(before.GetOrders(), after.GetOrders(), protocol.KeyOfPastOrder)
	if samePuzzle(before, after) {
		ending.After.Module = nil
	}
	ending.After.Classes = withKeptModules(before, after, func(*pb.Class) []byte { return nil })
	ending.ReplayRows = fileRows + rows(ending.GetAfter())
	return ending
}

// apply is the inverse of newEnding.
func (x *Ending) apply(before *pb.Checkpoint) (*pb.Checkpoint, error) {
	after := shallow.Copy(x.GetAfter())
	var accountsErr, ordersErr error
	after.Accounts, accountsErr = join(before.GetAccounts(), x.GetAccounts(), editAddresses(before, after.GetAccounts(), restoreIfOmitted))
	after.Orders, ordersErr = join(before.GetOrders(), x.GetOrders(), after.GetOrders())
	if samePuzzle(before, after) {
		after.Module = before.GetModule()
	}
	after.Classes = withKeptModules(before, after, (*pb.Class).GetModule)
	return after, errors.Join(accountsErr, ordersErr)
}

// withKeptModules returns the classes after an epoch. Each that has kept its puzzle gets the module that is given for its former self.
func withKeptModules(before, after *pb.Checkpoint, module func(former *pb.Class) []byte) (classes []*pb.Class) {
	for _, c := range after.GetClasses() {
		if former := protocol.FindClass(before.GetClasses(), c.GetName()); former.GetParams().GetPuzzle() == c.GetParams().GetPuzzle() {
			c = shallow.Copy(c)
			c.Module = module(former)
		}
		classes = append(classes, c)
	}
	return classes
}

func samePuzzle(a, b *pb.Checkpoint) bool {
	return a.GetParams().GetPuzzle() == b.GetParams().GetPuzzle()
}

func rows(c *pb.Checkpoint) uint64 {
	moduleBytes := len(c.GetModule())
	for _, class := range c.GetClasses() {
		moduleBytes += len(class.GetModule())
	}
	return uint64(len(c.GetAccounts()) + len(c.GetOrders()) + moduleBytes/rowBytes)
}

// planEnding returns an epoch's ending, and whether its record starts with a whole checkpoint.
func (s *Store) planEnding(before, after *pb.Checkpoint) (ending *Ending, whole bool, _ error) {
	ending = newEnding(before, after)
	previous := stored{store: s, number: before.GetEpoch() - 1}
	has, err := s.archive.Has(previous.number)
	if err != nil || s.startWhole.Swap(false) || !has || ending.GetReplayRows() >= rows(before) {
		return ending, true, err
	}
	// A record that starts whole depends on no other, so a bad one before it stops nothing.
	_, last, err := previous.readEnds()
	if usable := err == nil && SameEnd(last.GetAfter(), before); !usable || last.GetReplayRows()+ending.GetReplayRows() >= rows(before) {
		return ending, true, nil
	}
	ending.ReplayRows += last.GetReplayRows()
	return ending, false, nil
}

// readEnds returns the whole checkpoint that a record starts with, or nil, and its ending.
func (e stored) readEnds() (*pb.Checkpoint, *Ending, error) {
	table, err := e.store.archive.Table(e.file(archive.Record))
	if err != nil {
		return nil, nil, e.decode(archive.Record, nil, err, nil)
	}
	defer table.Close()
	return e.endsOf(table)
}

// StartsWhole reports whether an epoch's checkpoints can be read with no earlier record.
func (s *Store) StartsWhole(number uint64) (bool, error) {
	whole, _, err := stored{store: s, number: number}.readEnds()
	return whole != nil, err
}

// endsOf is readEnds for a record that is open.
func (e stored) endsOf(table *archive.Table) (*pb.Checkpoint, *Ending, error) {
	ending, err := e.endingOf(table)
	if err != nil {
		return nil, nil, err
	}
	first := new(pb.ExportResponse)
	err = e.readItem(table, 0, first)
	return first.GetBefore(), ending, err
}

// readEnding is readEnds without the start, which can be as large as the ending.
func (e stored) readEnding() (*Ending, error) {
	table, err := e.store.archive.Table(e.file(archive.Record))
	if err != nil {
		return nil, e.decode(archive.Record, nil, err, nil)
	}
	defer table.Close()
	return e.endingOf(table)
}

func (e stored) endingOf(table *archive.Table) (*Ending, error) {
	ending := new(Ending)
	if err := e.readItem(table, table.Len()-1, ending); err != nil {
		return nil, err
	}
	if found := uint64(ending.GetLayout()); found > recordLayout {
		return nil, &disk.VersionError{Path: e.path(archive.Record), Found: found, Newest: recordLayout}
	}
	if ending.GetAfter() == nil {
		return nil, e.damaged(archive.Record, errors.New("it does not end with a checkpoint"))
	}
	return ending, nil
}

func (e stored) readItem(record *archive.Table, position uint64, into proto.Message) error {
	e.from = record
	value, _, err := record.Get(archive.PositionKey(position))
	return e.decode(archive.Record, value, err, into)
}

// Checkpoints returns the state before and after a stored epoch. It may read earlier epochs' records.
func (s *Store) Checkpoints(number uint64) (before, after *pb.Checkpoint, err error) {
	var endings []*Ending
	e := stored{store: s, number: number + 1}
	for after == nil {
		e.number--
		var ending *Ending
		if after, ending, err = e.readEnds(); err != nil {
			return nil, nil, err
		}
		endings = append(endings, ending)
	}
	for _, ending := range slices.Backward(endings) {
		before = after
		if after, err = ending.apply(before); err != nil {
			return nil, nil, e.damaged(archive.Record, err)
		}
		e.number++
	}
	if !bytes.Equal(after.GetPreviousHash(), protocol.CheckpointHash(before)) {
		e.number = number
		return nil, nil, e.damaged(archive.Record, errMisfit)
	}
	return before, after, nil
}

// CheckpointRows returns the size of the larger of a stored epoch's checkpoints, in rows. The first call for an epoch decodes them.
func (s *Store) CheckpointRows(number uint64) (uint64, error) {
	s.sizesLock.Lock()
	defer s.sizesLock.Unlock()
	if _, counted := s.sizes[number]; !counted {
		before, after, err := s.Checkpoints(number)
		if err != nil {
			return 0, err
		}
		size := func(c *pb.Checkpoint) uint64 {
			return uint64(len(c.GetAccounts()) + len(c.GetOrders()) + len(c.GetCutoffs()))
		}
		s.sizes[number] = max(size(before), size(after))
	}
	return s.sizes[number], nil
}

// WholeStart returns the checkpoint before a stored epoch if its own record has that, and otherwise nil.
func (s *Store) WholeStart(number uint64) (*pb.Checkpoint, error) {
	whole, _, err := stored{store: s, number: number}.readEnds()
	return whole, err
}

// StartWhole has the next record start with a whole checkpoint, since one that it would depend on may be lost.
func (s *Store) StartWhole() { s.startWhole.Store(true) }
