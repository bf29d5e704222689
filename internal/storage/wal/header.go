package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"kestrelgrid.example/assay/internal/storage/disk"
)

// A power cut may ruin the whole sector that is being written, so nothing that must outlast a write shares its page.
// A segment's header is four pages. The first has the magic and the size of a page, and never changes. Each of the
// others is a mark. A page ends in a checksum of the rest of it, and all integers are big-endian.
const (
	segmentMagic = "assay/2/wal-segment\n"
	checksumSize = 4
	minPageBytes = 64
	maxPageBytes = 64 << 10
)

// The header that releases 1 to 4 wrote has no pages: its magic, and two marks.
// Such a segment is replayed and marked, but takes no more batches.
const (
	unpagedMagic    = "assay/1/wal-segment\n"
	unpagedMarkSize = 8 + 8 + checksumSize
)

// continuedBit is set in a mark's number once the next segment exists.
const continuedBit = 1 << 63

// A mark says how much of a segment is synced. The oldest is overwritten next. There are three, since
// a failed sync may have ruined the newest on the disk, and left it readable.
type mark struct {
	number uint64
	synced int64
}

// A geometry says where a segment's marks are.
type geometry struct {
	marks               int
	firstMark, markSize int64
	// page is 0 in a segment that has none.
	page int64
}

var unpaged = geometry{marks: 2, firstMark: int64(len(unpagedMagic)), markSize: unpagedMarkSize}

func paged(page int64) geometry {
	return geometry{marks: 3, firstMark: page, markSize: page, page: page}
}

func (g geometry) markOffset(i int) int64 { return g.firstMark + int64(i)*g.markSize }

// head is the offset of the first record.
func (g geometry) head() int64 { return g.markOffset(g.marks) }

// sealed cuts or pads content to a size, of which the last bytes are its checksum.
func sealed(content []byte, size int64) []byte {
	out := make([]byte, size-checksumSize, size)
	copy(out, content)
	return binary.BigEndian.AppendUint32(out, disk.Checksum(out))
}

func (g geometry) encodeMark(m mark) []byte {
	return sealed(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, m.number), uint64(m.synced)), g.markSize)
}

func (g geometry) decodeMark(raw []byte) (m mark, whole bool) {
	m = mark{number: binary.BigEndian.Uint64(raw), synced: int64(binary.BigEndian.Uint64(raw[8:]))}
	return m, bytes.Equal(raw, g.encodeMark(m))
}

func firstPage(page int64) []byte {
	return sealed(binary.BigEndian.AppendUint32([]byte(segmentMagic), uint32(page)), page)
}

func newHeader(number uint64, page int64) []byte {
	g := paged(page)
	return slices.Concat(firstPage(page), bytes.Repeat(g.encodeMark(mark{number, g.head()}), g.marks))
}

// readPadded returns part of a segment, with zeros for what lies past its end.
func (s *segment) readPadded(offset, size int64) ([]byte, error) {
	raw := make([]byte, size)
	if _, err := s.file.ReadAt(raw, offset); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return raw, nil
}

func (s *segment) badHeader(dir disk.FS) error {
	return disk.Corrupt(dir, segmentName(s.number), "its header fails its checksum")
}

func (s *segment) readGeometry(dir disk.FS) (geometry, error) {
	start, err := s.readPadded(0, max(min(s.size, maxPageBytes), minPageBytes))
	if err != nil || bytes.HasPrefix(start, []byte(unpagedMagic)) {
		return unpaged, err
	}
	if err := disk.CheckMagic(dir.Path(segmentName(s.number)), start, segmentMagic); err != nil {
		return geometry{}, err
	}
	page := int64(binary.BigEndian.Uint32(start[len(segmentMagic):]))
	if page < minPageBytes || page > maxPageBytes || !bytes.HasPrefix(start, firstPage(page)) {
		return geometry{}, s.badHeader(dir)
	}
	return paged(page), nil
}

// readMarks takes the newest mark's length, and chooses a torn mark or else the oldest to overwrite first.
func (s *segment) readMarks() error {
	lengths := make([]int64, s.marks)
	for i := range lengths {
		raw, err := s.readPadded(s.markOffset(i), s.markSize)
		if err != nil {
			return err
		}
		if m, whole := s.decodeMark(raw); whole && m.number&^continuedBit == s.number {
			lengths[i] = m.synced
			s.continued = s.continued || m.number&continuedBit != 0
		}
	}
	s.synced = slices.Max(lengths)
	s.nextMark = slices.Index(lengths, slices.Min(lengths))
	return nil
}

func (s *segment) readHeader(dir disk.FS) (err error) {
	if s.size, err = s.file.Size(); err != nil {
		return err
	}
	if s.geometry, err = s.readGeometry(dir); err != nil {
		return err
	}
	if err := s.readMarks(); err != nil {
		return err
	}
	if s.synced < s.head() {
		return s.badHeader(dir)
	}
	if s.size < s.synced { // guard: segment-size
		return disk.Corrupt(dir, segmentName(s.number), "it has %d bytes, but %d were synced", s.size, s.synced)
	}
	return nil
}

func (s *segment) writeMark(number uint64) error {
	offset := s.markOffset(s.nextMark)
	s.nextMark = (s.nextMark + 1) % s.marks
	if _, err := s.file.WriteAt(s.encodeMark(mark{number, s.synced}), offset); err != nil {
		return err
	}
	return s.file.Sync()
}
