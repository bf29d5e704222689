package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"kestrelgrid.example/assay/internal/storage/disk"
)

// A segment's header is the magic and two marks. A mark is the segment's number
// (8 bytes), a length known to be synced (8) and a checksum of both (4). Marks
// are written in turn, each after a sync, so at most one can be torn. Once the
// next segment exists, the number in both has continuedBit set.
const (
	segmentMagic  = "assay/1/wal-segment\n"
	segmentSuffix = ".segment"
	markSize      = 8 + 8 + 4
	segmentHead   = int64(len(segmentMagic) + 2*markSize)
	continuedBit  = 1 << 63
)

type segment struct {
	number   uint64
	file     disk.File // guard: segment-file
	size     int64     // the end of the last whole batch
	synced   int64
	nextMark int // which of the two marks to overwrite
	// continued is set if the next segment is known to have been created.
	continued bool
}

func segmentName(number uint64) string { return fmt.Sprintf("%012d%s", number, segmentSuffix) }

func segmentNumber(name string) (uint64, bool) {
	number, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 64)
	return number, err == nil && name == segmentName(number)
}

func encodeMark(number uint64, synced int64) []byte {
	mark := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, number), uint64(synced))
	return binary.BigEndian.AppendUint32(mark, disk.Checksum(mark))
}

func createSegment(dir disk.FS, number uint64) (*segment, error) {
	mark := string(encodeMark(number, segmentHead))
	if err := disk.WriteFile(dir, segmentName(number), []byte(segmentMagic+mark+mark)); err != nil {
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

func (s *segment) readHeader(dir disk.FS) (err error) {
	name := segmentName(s.number)
	if s.size, err = s.file.Size(); err != nil {
		return err
	}
	header := make([]byte, segmentHead)
	if _, err := s.file.ReadAt(header, 0); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if err := disk.CheckMagic(dir.Path(name), header, segmentMagic); err != nil {
		return err
	}
	marks := string(header[len(segmentMagic):])
	for i := range 2 {
		mark := marks[i*markSize:][:markSize]
		synced := int64(binary.BigEndian.Uint64([]byte(mark[8:])))
		continued := mark == string(encodeMark(s.number|continuedBit, synced))
		s.continued = s.continued || continued
		if (continued || mark == string(encodeMark(s.number, synced))) && synced > s.synced {
			s.synced, s.nextMark = synced, 1-i
		}
	}
	if s.synced < segmentHead {
		return disk.Corrupt(dir, name, "its header fails its checksum")
	}
	if s.size < s.synced { // guard: segment-size
		return disk.Corrupt(dir, name, "it has %d bytes, but %d were synced", s.size, s.synced)
	}
	return nil
}

// sync makes the segment durable and then marks it so. The mark needs a sync of its
// own: without it, damage to what was acknowledged last would look like a torn tail.
func (s *segment) sync() error {
	if err := s.file.Sync(); err != nil {
		return err
	}
	s.file.Release(s.synced, s.size)
	s.synced = s.size
	return s.writeMark(s.number)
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

func (s *segment) writeMark(number uint64) error {
	offset := len(segmentMagic) + s.nextMark*markSize
	s.nextMark = 1 - s.nextMark
	if _, err := s.file.WriteAt(encodeMark(number, s.synced), int64(offset)); err != nil {
		return err
	}
	return s.file.Sync()
}

// mendContinued is markContinued for a segment whose header may not be durable as it was read.
func (s *segment) mendContinued() error {
	if err := s.rewrite(0, segmentHead); err != nil {
		return err
	}
	if err := s.file.Sync(); err != nil {
		return err
	}
	return s.markContinued()
}

// mend cuts a torn tail and makes the whole batches before it durable, since
// Raft is about to acknowledge them. The header and the batches past the mark are
// written again: after a failed sync Linux keeps lost writes readable, and does
// not retry them.
func (s *segment) mend() error {
	if err := errors.Join(s.rewrite(0, segmentHead), s.rewrite(s.synced, s.size), s.file.Truncate(s.size)); err != nil {
		return err
	}
	return s.sync()
}

func (s *segment) rewrite(from, to int64) error {
	_, err := io.Copy(io.NewOffsetWriter(s.file, from), io.NewSectionReader(s.file, from, to-from))
	return err
}
