package proofs

import (
	"bufio"
	"encoding/binary"
	"iter"

	"kestrelgrid.example/assay/internal/storage/disk"
)

// Messages and files hold proofs as the same records, so a batch is encoded once.
//
//	message  kind (1 byte), nonce (8), epoch (8), body
//	file     the magic, then records
//	record   checksum of the rest (4), the proof's length (4), its digest (32), the proof
//
// Numbers are big-endian.
const (
	magic = "assay/1/proofs\n"

	messageHeadBytes = 1 + 8 + 8
	checksumBytes    = 4
	digestOffset     = checksumBytes + 4
	recordHeadBytes  = digestOffset + len(Digest{})

	// MaxProofBytes is far above the proof of the largest score.
	MaxProofBytes = 1 << 20
)

// kind says what a message's body is. An answer has the nonce of its request.
type kind byte

const (
	// kindKeep holds records to make durable. One with none is a probe. For a witness they are followed by
	// an empty record with a digest of zeros, and then one that holds each proof's opening. The body of its answer
	// is then the receiver's signature for those, or empty if it has found one false and kept none.
	kindKeep kind = iota + 1
	// kindDone answers a kindKeep once it is durable, and a kindFetch as soon as it arrives.
	kindDone
	// kindFetch holds the digests of proofs that the sender lacks.
	kindFetch
	// kindFound holds the records of those that the receiver of a kindFetch has.
	kindFound
	// kindSeek is a kindFetch for proofs that may be on a keeper which the sender cannot reach. The receiver fetches what it lacks too.
	kindSeek
	// kindBusy says that a message of its receiver is arriving slowly. It has no nonce, and waits for the disk like the answer to a probe.
	kindBusy
)

type message struct {
	kind         kind
	nonce, epoch uint64
	body         []byte
	// openings holds the records that only a witness gets, once splitOpenings has taken them from its body.
	openings []byte
}

// splitOpenings takes any openings from a body of intact records.
func (m *message) splitOpenings() {
	for offset, r := range records(m.body) {
		if r.digest() == (Digest{}) {
			m.body, m.openings = m.body[:offset], m.body[offset+len(r):]
			return
		}
	}
}

// newMessage returns the head of a message, with room for its body.
func newMessage(k kind, nonce, epoch uint64, bodyBytes int) []byte {
	data := append(make([]byte, 0, messageHeadBytes+bodyBytes), byte(k))
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, nonce), epoch)
}

func parseMessage(data []byte) (m message, ok bool) {
	if len(data) < messageHeadBytes {
		return m, false
	}
	return message{kind: kind(data[0]), nonce: binary.BigEndian.Uint64(data[1:]), epoch: binary.BigEndian.Uint64(data[1+8:]), body: data[messageHeadBytes:]}, true
}

// record is one encoded proof.
type record []byte

func appendRecord(data []byte, digest Digest, proof []byte) []byte {
	start := len(data)
	data = binary.BigEndian.AppendUint32(data, 0)
	data = binary.BigEndian.AppendUint32(data, uint32(len(proof)))
	data = append(append(data, digest[:]...), proof...)
	binary.BigEndian.PutUint32(data[start:], disk.Checksum(data[start+checksumBytes:]))
	return data
}

// pageBytes is the largest sector that a disk is expected to tear.
const pageBytes = 4096

// fillerAt returns a record that ends a file of the given size at a page, so that no later write touches a sector that was synced.
// It fails its checksum, so every release passes over it.
func fillerAt(size int64) []byte {
	used := (size + int64(recordHeadBytes)) % pageBytes
	filler := appendRecord(nil, Digest{}, make([]byte, (pageBytes-used)%pageBytes))
	filler[0] ^= 1
	return filler
}

func (r record) digest() Digest { return Digest(r[digestOffset:]) }

func (r record) content() []byte { return r[recordHeadBytes:] }

func (r record) intact() bool { return binary.BigEndian.Uint32(r) == disk.Checksum(r[checksumBytes:]) }

// splitRecord is a bufio.SplitFunc. It yields nothing for a record that is cut short.
func splitRecord(data []byte, _ bool) (advance int, token []byte, err error) {
	if len(data) < recordHeadBytes {
		return 0, nil, nil
	}
	length := binary.BigEndian.Uint32(data[checksumBytes:])
	if length > MaxProofBytes {
		return 0, nil, bufio.ErrTooLong
	}
	size := recordHeadBytes + int(length)
	if len(data) < size {
		return 0, nil, nil
	}
	return size, data[:size], nil
}

// records yields each whole record of a body with its offset.
func records(body []byte) iter.Seq2[int, record] {
	return func(yield func(int, record) bool) {
		for offset := 0; ; {
			size, r, _ := splitRecord(body[offset:], true)
			if size == 0 || !yield(offset, r) {
				return
			}
			offset += size
		}
	}
}

// allIntact reports whether a body is nothing but intact records.
func allIntact(body []byte) bool {
	intactBytes := 0
	for _, r := range records(body) {
		if r.intact() {
			intactBytes += len(r)
		}
	}
	return intactBytes == len(body)
}
