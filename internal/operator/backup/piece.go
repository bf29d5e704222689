package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// A piece is a file with a run of the log's entries. It has the magic, the network's ID, the index and stamp of the
// entry before its first, the entries, and a checksum of all that (4 bytes). An entry is its index (8), its stamp (8),
// the length of its batch (4) and the batch. All integers are big-endian.
const (
	pieceMagic = "assay/1/backup-entries\n"
	// pieceName has the indexes of the entry before the first, and of the last.
	pieceName    = "%020d-%020d.entries"
	markSize     = 8 + 8
	entryHead    = markSize + 4
	checksumSize = 4
	// pieceBytes is the size past which a new piece starts.
	pieceBytes = 16 << 20
)

// mark is a place in one history of the log.
type mark struct {
	index uint64
	stamp int64
	// sum is the hash of the entry's batch, or all zeros if that is not known.
	sum [sha256.Size]byte
}

func markOf(e consensus.Entry) mark { return mark{e.Index, e.Stamp, sha256.Sum256(e.Data)} }

func markAt(c *pb.Checkpoint) mark { return mark{index: c.GetIndex(), stamp: c.GetStamp()} }

func (m mark) matches(other mark) bool {
	var unknown [sha256.Size]byte
	return m.index == other.index && m.stamp == other.stamp && (m.sum == other.sum || m.sum == unknown || other.sum == unknown)
}

func (m mark) appendTo(out []byte) []byte {
	out = binary.BigEndian.AppendUint64(out, m.index)
	return binary.BigEndian.AppendUint64(out, uint64(m.stamp))
}

func parseMark(data []byte) mark {
	return mark{index: binary.BigEndian.Uint64(data), stamp: int64(binary.BigEndian.Uint64(data[8:]))}
}

// span is what a piece's name says: it has the entries after one index, through another.
type span struct{ after, last uint64 }

func (s span) name() string { return fmt.Sprintf(pieceName, s.after, s.last) }

// continues reports whether a piece has the entry after an index.
func (s span) continues(index uint64) bool { return s.after <= index && index < s.last }

// spanOf reads a name that starts as a piece's does.
func spanOf(name string) (s span, ok bool) {
	_, err := fmt.Sscanf(name, pieceName, &s.after, &s.last)
	return s, err == nil
}

type piece struct {
	after mark
	// entries is never empty in a stored piece.
	entries []consensus.Entry
}

func (p piece) end() mark { return markOf(p.entries[len(p.entries)-1]) }

func (p piece) span() span { return span{p.after.index, p.entries[len(p.entries)-1].Index} }

// from returns the part of a piece that follows a mark, and reports whether the piece passes through that.
func (p piece) from(m mark) (rest piece, ok bool) {
	for len(p.entries) > 0 && p.entries[0].Index <= m.index {
		p = piece{markOf(p.entries[0]), p.entries[1:]}
	}
	return p, p.after.matches(m)
}

func (p piece) encode(network []byte) []byte {
	out := p.after.appendTo(append([]byte(pieceMagic), network...))
	for _, e := range p.entries {
		out = mark{index: e.Index, stamp: e.Stamp}.appendTo(out)
		out = binary.BigEndian.AppendUint32(out, uint32(len(e.Data)))
		out = append(out, e.Data...)
	}
	return binary.BigEndian.AppendUint32(out, disk.Checksum(out))
}

// parsePiece accepts only what encode writes for the given network and span. The entries share data's memory.
func parsePiece(path string, data, network []byte, named span) (p piece, _ error) {
	damaged := func(reason string) (piece, error) { return piece{}, &disk.CorruptError{Path: path, Reason: reason} }
	if err := disk.CheckMagic(path, data, pieceMagic); err != nil {
		return p, err
	}
	checked := len(data) - checksumSize
	if checked < len(pieceMagic)+len(network)+markSize || binary.BigEndian.Uint32(data[checked:]) != disk.Checksum(data[:checked]) {
		return damaged("it fails its checksum")
	}
	rest, ours := bytes.CutPrefix(data[len(pieceMagic):checked], network)
	if !ours {
		return damaged("it is of another network")
	}
	p.after, rest = parseMark(rest), rest[markSize:]
	for len(rest) >= entryHead {
		at, size := parseMark(rest), entryHead+int64(binary.BigEndian.Uint32(rest[markSize:]))
		if size > int64(len(rest)) {
			break
		}
		p.entries = append(p.entries, consensus.Entry{Index: at.index, Stamp: at.stamp, Data: rest[entryHead:size]})
		rest = rest[size:]
	}
	if len(rest) > 0 || len(p.entries) == 0 || p.span() != named {
		return damaged("it does not hold the entries that its name says")
	}
	return p, nil
}
