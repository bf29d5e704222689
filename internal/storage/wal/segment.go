package wal

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"kestrelgrid.example/assay/internal/storage/disk"
)

const segmentSuffix = ".segment"

type segment struct {
	geometry

	number   uint64
	file     disk.File // guard: segment-file
	size     int64     // the end of the last whole batch or padding
	synced   int64
	unmarked bool // no mark says yet that so much is synced
	nextMark int  // which mark to overwrite
	// continued is set if the next segment is known to have been created.
	continued bool
}

func segmentName(number uint64) string { return fmt.Sprintf("%012d%s", number, segmentSuffix) }

func segmentNumber(name string) (uint64, bool) {
	number, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 64)
	return number, err == nil && name == segmentName(number)
}

func createSegment(dir disk.FS, number uint64, page int64) (*segment, error) {
	if err := disk.WriteFile(dir, segmentName(number), newHeader(number, page)); err != nil {
		return nil, err
	}
	return openSegment(dir, number)
}

// openSegment reads the header, and leaves size at the length of the file.
func openSegment(dir disk.FS, number uint64) (*segment, error) {
	file, err := dir.Edit(segmentName(number))
	if err != nil {
		return nil, err
	}
	s := &segment{number: number, file: file}
	if err := s.readHeader(dir); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return s, nil
}

// pad fills the last page, so that the next batch shares none with those before it.
func (s *segment) pad() error {
	if s.page == 0 || s.size%s.page == 0 {
		return nil
	}
	filler := (s.page - (s.size+recordHead)%s.page) % s.page
	padding := record{kind: kindPadding, body: make([]byte, filler)}
	if _, err := s.file.WriteAt(padding.appendTo(nil), s.size); err != nil {
		return err
	}
	s.size += padding.size()
	return nil
}

// sync makes the segment durable and then marks it so. The mark needs a sync of its
// own: without it, damage to what was acknowledged last would look like a torn tail.
func (s *segment) sync() error {
	if err := s.flush(); err != nil {
		return err
	}
	s.unmarked = false
	return s.writeMark(s.number)
}

// flush makes the segment durable, and in the same sync marks what was durable before.
func (s *segment) flush() error {
	if err := s.pad(); err != nil {
		return err
	}
	sync := s.file.Sync
	if s.unmarked {
		sync = func() error { return s.writeMark(s.number) }
	}
	if err := sync(); err != nil {
		return err
	}
	s.file.Release(s.synced, s.size)
	s.synced, s.unmarked = s.size, s.synced < s.size
	return nil
}

// markContinued notes that the next segment exists, so that its loss is noticed.
func (s *segment) markContinued() error {
	for range 2 {
		if err := s.writeMark(s.number | continuedBit); err != nil {
			return err
		}
	}
	s.continued = true
	return nil
}

// mend cuts a torn tail and makes the whole batches before it durable, since
// Raft is about to acknowledge them. The batches past the mark are
// written again: after a failed sync Linux keeps lost writes readable, and does
// not retry them.
func (s *segment) mend() error {
	if err := errors.Join(s.rewrite(s.synced, s.size), s.file.Truncate(s.size)); err != nil {
		return err
	}
	return s.sync()
}

func (s *segment) rewrite(from, to int64) error {
	_, err := io.Copy(io.NewOffsetWriter(s.file, from), io.NewSectionReader(s.file, from, to-from))
	return err
}
