package wal

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"kestrelgrid.example/assay/internal/storage/disk"
)

// A record is a checksum of the rest (4 bytes), the length of its body (4), a
// kind (1), three integers (8 each) and the body. All integers are big-endian.
const recordHead = 4 + 4 + 1 + 3*8

// Each kind's comment lists its integers, then its body.
const (
	kindEntry    = 1 + iota // index, term, type; data
	kindState               // term, vote, commit; meta
	kindBase                // index and term of the last entry discarded, zero; empty
	kindResume              // segment, offset, zero; empty
	kindSnapshot            // zeros; a raftpb.Snapshot
	kindPadding             // zeros; zeros to the end of a page
)

var errBadRecord = errors.New("a record is cut short or fails its checksum")

type record struct {
	kind byte
	ints [3]uint64
	body []byte
}

func (r record) size() int64 { return recordHead + int64(len(r.body)) }

func (r record) appendTo(out []byte) []byte {
	start := len(out)
	out = binary.BigEndian.AppendUint32(append(out, 0, 0, 0, 0), uint32(len(r.body)))
	out = append(out, r.kind)
	for _, v := range r.ints {
		out = binary.BigEndian.AppendUint64(out, v)
	}
	out = append(out, r.body...)
	binary.BigEndian.PutUint32(out[start:], disk.Checksum(out[start+4:]))
	return out
}

// recordReader decodes records from a stream of known length.
type recordReader struct {
	in     io.Reader
	left   int64
	buffer []byte
}

// next returns a record whose body is valid until the next call. A failure of
// the disk is returned as it is, so that it is never taken for a torn tail.
func (rr *recordReader) next() (record, error) {
	if rr.left < recordHead {
		return record{}, errBadRecord
	}
	raw := slices.Grow(rr.buffer[:0], recordHead)[:recordHead]
	if _, err := io.ReadFull(rr.in, raw); err != nil {
		return record{}, err
	}
	length := int64(binary.BigEndian.Uint32(raw[4:]))
	if length > rr.left-recordHead {
		return record{}, errBadRecord
	}
	raw = slices.Grow(raw, int(length))[:recordHead+length]
	if _, err := io.ReadFull(rr.in, raw[recordHead:]); err != nil {
		return record{}, err
	}
	rr.buffer, rr.left = raw, rr.left-int64(len(raw))
	return decodeRecord(raw)
}

// decodeRecord parses exactly one record, whose body shares raw's memory.
func decodeRecord(raw []byte) (record, error) {
	if len(raw) < recordHead || binary.BigEndian.Uint32(raw) != disk.Checksum(raw[4:]) {
		return record{}, errBadRecord
	}
	r := record{kind: raw[8], body: raw[recordHead:]}
	for i := range r.ints {
		r.ints[i] = binary.BigEndian.Uint64(raw[9+8*i:])
	}
	return r, nil
}

func entryRecord(e *raftpb.Entry) record {
	return record{kindEntry, [3]uint64{e.GetIndex(), e.GetTerm(), uint64(e.GetType())}, e.GetData()}
}

func (r record) entry() *raftpb.Entry {
	e := &raftpb.Entry{Index: new(r.ints[0]), Term: new(r.ints[1]), Type: new(raftpb.EntryType(r.ints[2]))}
	if len(r.body) > 0 {
		e.Data = r.body
	}
	return e
}

// state is Raft's hard state and the replica's meta blob.
type state struct {
	term, vote, commit uint64
	meta               string
}

func (s state) record() record {
	return record{kindState, [3]uint64{s.term, s.vote, s.commit}, []byte(s.meta)}
}

func (r record) state() state {
	return state{r.ints[0], r.ints[1], r.ints[2], string(r.body)}
}
