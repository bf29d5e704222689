package archive

import (
	"context"
	"crypto/sha256"
	"hash"
	"io"
)

// SumChunkBytes is the size of the chunks that a Sum is made from.
const SumChunkBytes = 32 << 10

// Sum names the very bytes of a file: it is the SHA-256 of its chunks' SHA-256. Unlike a Digest, it is known of a file that has left the disk.
type Sum [sha256.Size]byte

// Summed is a file that has the SHA-256 of each chunk at hand.
type Summed interface{ ChunkSums() []byte }

// Sum checks nothing, and reads the file unless it is Summed.
func (a *Archive) Sum(ctx context.Context, f File) (Sum, error) {
	file, err := a.dir.Open(f.Name())
	if err != nil {
		return Sum{}, err
	}
	defer file.Close()
	if summed, is := file.(Summed); is {
		return sha256.Sum256(summed.ChunkSums()), nil
	}
	sum := newSummer()
	_, err = io.CopyBuffer(sum, io.NewSectionReader(untilDone{ctx, file}, 0, MaxFileBytes), make([]byte, copyBytes))
	return sum.finish(), err
}

// summer makes the Sum of what is written to it.
type summer struct {
	chunks, chunk hash.Hash
	filled        int
}

func newSummer() *summer { return &summer{chunks: sha256.New(), chunk: sha256.New()} }

func (s *summer) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		n := min(len(rest), SumChunkBytes-s.filled)
		s.chunk.Write(rest[:n])
		s.filled, rest = s.filled+n, rest[n:]
		if s.filled == SumChunkBytes {
			s.endChunk()
		}
	}
	return len(p), nil
}

func (s *summer) endChunk() {
	s.chunks.Write(s.chunk.Sum(nil))
	s.chunk.Reset()
	s.filled = 0
}

func (s *summer) finish() Sum {
	if s.filled > 0 {
		s.endChunk()
	}
	return Sum(s.chunks.Sum(nil))
}
