package epochs

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"sync"

	"kestrelgrid.example/assay/internal/storage/archive"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// A mark tells an epoch from those that have its number in other histories. The zero mark is an unknown one.
type mark [16]byte

func newMark(checkpointBefore []byte, settledAt int64) mark {
	sum := sha256.Sum256(append(binary.BigEndian.AppendUint64(nil, uint64(settledAt)), checkpointBefore...))
	return mark(sum[:])
}

// markBefore is the mark of the epoch that led to a checkpoint.
func markBefore(c *pb.Checkpoint) mark { return newMark(c.GetPreviousHash(), c.GetStamp()) }

func (e stored) mark() mark {
	return newMark(e.summary.GetSeal().GetCheckpointHash(), e.summary.GetSettledAt())
}

// longestWalk is how many epochs a read may go back by itself. One of rules 1 to 3 takes some 17 ms at 4,000 hosts.
const longestWalk = 256

// errUnchecked does not last: KeepLineage is on its way.
var errUnchecked = pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "this keeper is still checking that its older epochs lead to its log")

// lineage holds, by epoch, the marks that are known to lead to a keeper's log.
type lineage struct {
	end func() *pb.Checkpoint
	// stepping is held for one step back, so that all walks share their work.
	stepping sync.Mutex

	mu    sync.Mutex
	marks []mark
	// recalled led to the log of an earlier run. Once one of them is known to be right, so are all before it.
	recalled []mark

	file lineageFile
}

// LeadTo makes every read refuse an epoch that does not lead to the trusted checkpoint which end returns.
// Call it before the store is shared.
func (s *Store) LeadTo(end func() *pb.Checkpoint) { s.lineage = &lineage{end: end} }

func (l *lineage) learn(number uint64, m mark) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.marks = append(l.marks, make([]mark, max(int(number)+1-len(l.marks), 0))...)
	l.marks[number] = m
	if number > 0 && number < uint64(len(l.recalled)) && l.recalled[number] == m {
		copy(l.marks, l.recalled[:number])
		l.recalled = nil
	}
}

// learnEnd returns the last epoch that is known, or 0.
func (l *lineage) learnEnd() uint64 {
	end := l.end()
	l.learn(end.GetEpoch()-1, markBefore(end))
	return end.GetEpoch() - 1
}

// firstKnown returns the first epoch from number on whose mark is known. There must be one.
func (l *lineage) firstKnown(number uint64) (uint64, mark) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.marks[number] == (mark{}) {
		number++
	}
	return number, l.marks[number]
}

// stepsTo returns how many steps back are likely to be left until an epoch's mark is known.
func (l *lineage) stepsTo(number uint64) uint64 {
	known, _ := l.firstKnown(number)
	l.mu.Lock()
	defer l.mu.Unlock()
	if count := uint64(len(l.recalled)); number < count && count <= known {
		return known - count + 1
	}
	return known - number
}

// stepBack learns one more mark on the way to an epoch, unless that is known.
func (s *Store) stepBack(to uint64) error {
	l := s.lineage
	l.stepping.Lock()
	defer l.stepping.Unlock()
	number, own := l.firstKnown(to)
	if number == to {
		return nil
	}
	previous, err := s.markOfPrevious(number, own)
	if err == nil {
		l.learn(number-1, previous)
	}
	return err
}

// checkLineage goes back to the epoch from the nearest later one that is known to be right. The
// error names the latest file that does not fit. If one on the way cannot be read, and is not being copied, the epoch is taken at its word.
func (e stored) checkLineage() error {
	l := e.store.lineage
	if l == nil || e.number > l.learnEnd() {
		return nil
	}
	for l.stepsTo(e.number) > 0 {
		switch err := e.store.stepBack(e.number); {
		case IsForeign(err):
			return err
		case err != nil && e.store.Untraced(e.number):
			return errUnchecked
		case err != nil:
			return nil //nolint:nilerr // One lost file must not hide all earlier epochs.
		case l.stepsTo(e.number) > longestWalk:
			return errUnchecked
		}
	}
	if _, want := l.firstKnown(e.number); e.mark() != want {
		return e.ofAnotherHistory(archive.Index)
	}
	return nil
}

// markOfPrevious returns the mark of the epoch before one that must have the given mark.
func (s *Store) markOfPrevious(number uint64, own mark) (previous mark, _ error) {
	e := stored{store: s, number: number, summary: new(pb.Epoch)}
	err := e.read(func(i index) error {
		if _, err := i.readSummary(); err != nil {
			return err
		}
		if e.mark() != own {
			return e.ofAnotherHistory(archive.Index)
		}
		start := new(pb.Checkpoint)
		err := i.get([]byte{sectionPrevious}, start, errNoPrevious)
		if errors.Is(err, errNoPrevious) {
			start, err = i.startByFacts()
		}
		previous = markBefore(start)
		return err
	})
	return previous, err
}

var errNoPrevious = errors.New("the index does not name the epoch before")

// startByFacts returns the end of the epoch before, if this one's facts go on from there.
func (i index) startByFacts() (*pb.Checkpoint, error) {
	after, err := i.store.End(i.number)
	if err != nil {
		return nil, err
	}
	if !i.endsAt(after) {
		return nil, i.ofAnotherHistory(archive.Record)
	}
	facts, err := i.factsUpTo(after)
	if err != nil {
		return nil, err
	}
	before, err := i.store.End(i.number - 1)
	if err == nil && !i.store.chains(before, facts, after) {
		return nil, stored{store: i.store, number: i.number - 1}.ofAnotherHistory(archive.Record)
	}
	return before, err
}
