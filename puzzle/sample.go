package puzzle

import (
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

// FirstWrong recomputes samples from to to-1 in order and stops at the first
// whose opened output is wrong. It returns that sample and its right output.
//
// It panics if outputs ends before sample to-1: a caller's mistake must never
// pass for a wrong sample.
func FirstWrong(p Puzzle, job Job, picks Picks, outputs []byte, from, to int) (sample int, right Output, found bool) {
	for i, computed := range Recompute(p, job, picks[from:to]) {
		if computed != outputAt(outputs, uint64(from+i)) {
			return from + i, computed, true
		}
	}
	return 0, Output{}, false
}

// outputAt returns the i-th of a run of outputs.
func outputAt(outputs []byte, i uint64) Output {
	return Output(outputs[i*OutputSize:])
}
