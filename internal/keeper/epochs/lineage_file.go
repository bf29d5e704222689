package epochs

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"kestrelgrid.example/assay/internal/storage/disk"
)

// The lineage's file spares a keeper the walk after each start. It holds the magic, the marks from epoch 0 on, and a
// checksum. Nothing in it counts until the log confirms it, so one that is missing, damaged or foreign costs only time.
const (
	lineageName  = "lineage"
	lineageMagic = "assay/1/lineage\n"
	// saveEvery is how many epochs the file may fall behind.
	saveEvery = 8
)

type lineageFile struct {
	dir disk.FS
	// known is how many marks it has.
	known int
}

// RecallLineage reads what KeepLineage has left in a folder. Call it after LeadTo, and before the store is shared.
func (s *Store) RecallLineage(dir disk.FS) {
	l := s.lineage
	if data, err := disk.ReadFile(dir, lineageName); err == nil {
		l.recalled = decodeMarks(data)
	}
	l.file = lineageFile{dir, countKnown(l.recalled)}
}

// KeepLineage goes back as far as the files allow, so that reads need not, and saves what it has learnt now and then.
// It needs RecallLineage, and must not run beside itself.
func (s *Store) KeepLineage(ctx context.Context) error {
	l := s.lineage
	last := l.learnEnd()
	for last > 0 && l.stepsTo(1) > 0 && ctx.Err() == nil {
		if s.stepBack(1) != nil {
			break // the scan of the archive reports it
		}
	}
	l.mu.Lock()
	marks, known := slices.Clone(l.marks), countKnown(l.marks)
	if last > 0 && l.marks[1] != (mark{}) && l.recalled != nil {
		l.recalled, l.file.known = nil, 0 // the file is of another history
	}
	l.mu.Unlock()
	if known < l.file.known+saveEvery {
		return nil
	}
	l.file.known = known
	return disk.WriteFile(l.file.dir, lineageName, encodeMarks(marks))
}

func countKnown(marks []mark) (known int) {
	for _, m := range marks {
		if m != (mark{}) {
			known++
		}
	}
	return known
}

func encodeMarks(marks []mark) []byte {
	data := []byte(lineageMagic)
	for _, m := range marks {
		data = append(data, m[:]...)
	}
	return binary.BigEndian.AppendUint32(data, disk.Checksum(data))
}

// decodeMarks returns nil unless the data is sound.
func decodeMarks(data []byte) (marks []mark) {
	const size = len(mark{})
	for rest := data[min(len(lineageMagic), len(data)):]; len(rest) >= size; rest = rest[size:] {
		marks = append(marks, mark(rest))
	}
	if !bytes.Equal(encodeMarks(marks), data) {
		return nil
	}
	return marks
}
