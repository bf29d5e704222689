package wal

import (
	"bufio"
	"errors"
	"io"
	"slices"

	"kestrelgrid.example/assay/internal/storage/disk"
)

// replay rebuilds the index from the folder. It changes no segment until all
// have been checked, so that a damaged log stays as it was found.
func (l *Log) replay() error {
	names, err := disk.RemoveDrafts(l.dir)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(names, func(name string) bool { _, ok := segmentNumber(name); return ok || name == checkpointName }) {
		first, err := createSegment(l.dir, 1, l.pageBytes)
		if err == nil {
			l.segments = []*segment{first}
		}
		return err
	}
	needless, err := l.scan(names)
	if err != nil {
		return err
	}
	for _, name := range needless {
		if err := l.dir.Remove(name); err != nil {
			return err
		}
	}
	return l.mend()
}

// scan reads the folder and changes nothing. It returns the names of the segments before the checkpoint.
func (l *Log) scan(names []string) ([]string, error) {
	c, err := l.readCheckpoint(names)
	if err != nil {
		return nil, err
	}
	l.index.base, l.index.baseTerm, l.state = c.base, c.baseTerm, c.state
	needless, err := l.replaySegments(names, c)
	if err != nil {
		return nil, err
	}
	if at := c.snapshot.GetMetadata().GetIndex(); at > l.index.last() {
		return nil, disk.Corrupt(l.dir, segmentName(l.tail().number), "the log ends before its snapshot at entry %d", at)
	}
	l.adopt(c.snapshot, l.state)
	return needless, nil
}

// mend finishes what a stop has cut short. A roll may have marked the last segment but one, and failed to sync that.
func (l *Log) mend() error {
	full := l.segments[:len(l.segments)-1]
	for i, s := range full {
		if s.continued && i < len(full)-1 {
			continue
		}
		if err := s.markContinued(); err != nil {
			return err
		}
	}
	return l.tail().mend()
}

func (l *Log) readCheckpoint(names []string) (checkpoint, error) {
	if !slices.Contains(names, checkpointName) {
		return checkpoint{segment: 1, snapshot: l.snapshot}, nil
	}
	raw, err := disk.ReadFile(l.dir, checkpointName)
	if err != nil {
		return checkpoint{}, err
	}
	if err := disk.CheckMagic(l.dir.Path(checkpointName), raw, checkpointMagic); err != nil {
		return checkpoint{}, err
	}
	c, err := decodeCheckpoint(raw[len(checkpointMagic):])
	if err != nil {
		return checkpoint{}, disk.Corrupt(l.dir, checkpointName, "%v", err)
	}
	return c, nil
}

// replaySegments replays from the checkpoint on, and returns the names of the
// segments before it.
func (l *Log) replaySegments(names []string, c checkpoint) (needless []string, err error) {
	newest := c.segment
	for _, name := range names {
		if number, ok := segmentNumber(name); ok && number < c.segment {
			needless = append(needless, name)
		} else if ok {
			newest = max(newest, number)
		}
	}
	for number, offset := c.segment, c.offset; number <= newest; number, offset = number+1, 0 {
		if !slices.Contains(names, segmentName(number)) {
			return nil, disk.Corrupt(l.dir, segmentName(number), "it is missing, or the checkpoint that replaced it is")
		}
		s, err := openSegment(l.dir, number)
		if err != nil {
			return nil, err
		}
		l.segments = append(l.segments, s)
		if number < newest {
			s.synced = s.size
		}
		if err := l.replaySegment(s, max(offset, s.head())); err != nil {
			return nil, err
		}
	}
	if l.tail().continued {
		return nil, disk.Corrupt(l.dir, segmentName(newest+1), "it is missing")
	}
	return needless, nil
}

// replaySegment applies the whole batches from offset on, and leaves the
// segment's size at the end of the last.
func (l *Log) replaySegment(s *segment, offset int64) error {
	name, left := segmentName(s.number), s.size-offset
	if left < 0 {
		return disk.Corrupt(l.dir, name, "it has %d bytes, but %d were synced", s.size, offset)
	}
	records := recordReader{in: bufio.NewReaderSize(io.NewSectionReader(s.file, offset, left), int(min(left, 256<<10))), left: left}
	s.size, s.synced = offset, max(s.synced, offset)
	var first uint64
	var batch []place
	for {
		r, err := records.next()
		switch {
		case errors.Is(err, errBadRecord) && s.size >= s.synced:
			return nil
		case errors.Is(err, errBadRecord):
			return disk.Corrupt(l.dir, name, "at offset %d, %v", offset, err)
		case err != nil:
			return err
		}
		if len(batch) == 0 {
			first = r.ints[0]
		}
		switch {
		case r.kind == kindEntry && l.index.follows(first) && r.ints[0] == first+uint64(len(batch)):
			batch = append(batch, place{segment: s, offset: offset, size: r.size(), term: r.ints[1]})
		case r.kind == kindState:
			if len(batch) > 0 {
				l.index.replace(first, batch)
			}
			l.state, s.size, batch = r.state(), offset+r.size(), batch[:0]
		case r.kind == kindPadding && len(batch) == 0:
			s.size = offset + r.size()
		default:
			return disk.Corrupt(l.dir, name, "the record at offset %d is out of sequence", offset)
		}
		offset += r.size()
	}
}
