package puzzle

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"math/bits"
	"sync"

	"kestrelgrid.example/assay/internal/canon"
)

// Picks holds the unit number of each sample, in draw order. A unit may be
// picked more than once.
type Picks = [Samples]uint64

// streams holds buffers for Pick, which runs once for each check.
var streams = sync.Pool{New: func() any { return new([8 * Samples]byte) }}

// Pick draws the samples of a host's claim from the seal. The draws are
// independent, and no unit's chance differs from 1/score by more than 2^-64.
func Pick(sealID, host []byte, score uint64) Picks {
	block, err := aes.NewCipher(canon.New("picks").Bytes(sealID).Bytes(host).Uint(score).Sum())
	if err != nil {
		panic(err) // a SHA-256 digest is always a valid AES key
	}
	var iv [aes.BlockSize]byte
	stream := streams.Get().(*[8 * Samples]byte)
	defer streams.Put(stream)
	clear(stream[:])
	cipher.NewCTR(block, iv[:]).XORKeyStream(stream[:], stream[:])

	var picks Picks
	for s := range picks {
		picks[s], _ = bits.Mul64(binary.BigEndian.Uint64(stream[8*s:]), score)
	}
	return picks
}

// FirstWrong is [FirstWrongContext] for a caller that never cancels.
func FirstWrong(p Puzzle, job Job, picks Picks, outputs []byte, from, to int) (sample int, right Output, found bool) {
	sample, right, found, _ = FirstWrongContext(context.Background(), p, job, picks, outputs, from, to)
	return sample, right, found
}

// FirstWrongContext recomputes samples from to to-1 in order and stops at the
// first whose opened output is wrong. It returns that sample and its right
// output. If ctx ends first it returns ctx's error, which says nothing of the claim.
//
// It panics if outputs ends before sample to-1: a caller's mistake must never
// pass for a wrong sample.
func FirstWrongContext(
	ctx context.Context, p Puzzle, job Job, picks Picks, outputs []byte, from, to int,
) (sample int, right Output, found bool, err error) {
	err = RecomputeContext(ctx, p, job, picks[from:to], func(i int, computed Output) bool {
		if computed != outputAt(outputs, uint64(from+i)) {
			sample, right, found = from+i, computed, true
		}
		return !found
	})
	return sample, right, found, err
}

// outputAt returns the i-th of a run of outputs.
func outputAt(outputs []byte, i uint64) Output {
	return Output(outputs[i*OutputSize:])
}
