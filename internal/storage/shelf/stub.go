package shelf

import (
	"crypto/sha256"
	"encoding/binary"
	"io"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"kestrelgrid.example/assay/internal/storage/bucket"
	"kestrelgrid.example/assay/internal/storage/disk"
)

// A stub is the magic, the file's name and a newline, some pieces, and a checksum of all that (4 bytes). A piece is a number,
// a length and that much data. The first has the file's size and the sums, and the second the fingerprint, or else
// shorter random text that matches no other keeper's. The rest are kept ranges.
const (
	stubMagic    = "assay/2/shelved/"
	checksumSize = 4
)

type stub struct {
	stubID
	size int64
	// sums has the SHA-256 of each chunk.
	sums, fingerprint []byte
	// kept are the ranges of the file that are read without the bucket, each under its offset.
	kept []piece
}

// stubID tells a stub from that of another copy of its file.
type stubID struct {
	name     string
	checksum uint32
}

type piece struct {
	number int64
	data   []byte
}

func stubHeader(name string) string { return stubMagic + name + "\n" }

func sumsOf(data []byte) (sums []byte) {
	for chunk := range slices.Chunk(data, bucket.ChunkBytes) {
		sum := sha256.Sum256(chunk)
		sums = append(sums, sum[:]...)
	}
	return sums
}

func (s *stub) sumsFrom(offset int64) []byte {
	return s.sums[min(offset/bucket.ChunkBytes*sha256.Size, int64(len(s.sums))):]
}

// keptAt returns a range of the file, or nil if the stub lacks it.
func (s *stub) keptAt(offset int64, length int) []byte {
	for _, p := range s.kept {
		if p.number == offset && len(p.data) == length {
			return p.data
		}
	}
	return nil
}

func (s *stub) encode() []byte {
	out := []byte(stubHeader(s.name))
	for _, p := range append([]piece{{s.size, s.sums}, {0, s.fingerprint}}, s.kept...) {
		out = protowire.AppendBytes(binary.AppendUvarint(out, uint64(p.number)), p.data)
	}
	return binary.BigEndian.AppendUint32(out, disk.Checksum(out))
}

func startsAsStub(local io.ReaderAt, name string) bool {
	head := make([]byte, len(stubHeader(name)))
	_, err := local.ReadAt(head, 0)
	return err == nil && string(head) == stubHeader(name)
}

// readStub returns nil unless the file is a sound stub. One that is damaged then reads as a damaged file of the archive.
func readStub(local disk.File, name string) *stub {
	if !startsAsStub(local, name) {
		return nil
	}
	size, err := local.Size()
	if err != nil || size < int64(len(stubHeader(name))+checksumSize) {
		return nil
	}
	data := make([]byte, size)
	n, _ := local.ReadAt(data, 0)
	checked, checksum := data[:size-checksumSize], binary.BigEndian.Uint32(data[size-checksumSize:])
	pieces := cutPieces(checked[len(stubHeader(name)):])
	if n < len(data) || disk.Checksum(checked) != checksum || len(pieces) < 2 || pieces[0].number <= 0 {
		return nil
	}
	return &stub{stubID: stubID{name, checksum}, size: pieces[0].number, sums: pieces[0].data, fingerprint: pieces[1].data, kept: pieces[2:]}
}

// cutPieces returns nil if one is malformed.
func cutPieces(rest []byte) (pieces []piece) {
	for len(rest) > 0 {
		number, n := protowire.ConsumeVarint(rest)
		data, m := protowire.ConsumeBytes(rest[max(n, 0):])
		if n < 0 || m < 0 {
			return nil
		}
		pieces, rest = append(pieces, piece{int64(number), data}), rest[n+m:]
	}
	return pieces
}
