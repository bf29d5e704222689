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
	block := picksCipher(sealID, host, score)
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

// PickSome sets units[i] to what [Pick] draws for samples[i]. It costs less
// than Pick for a few samples.
func PickSome(sealID, host []byte, score uint64, samples []int, units []uint64) {
	block := picksCipher(sealID, host, score)
	var text [aes.BlockSize]byte
	for i, sample := range samples {
		text = [aes.BlockSize]byte{15: byte(sample / 2)}
		block.Encrypt(text[:], text[:])
		units[i], _ = bits.Mul64(binary.BigEndian.Uint64(text[sample%2*8:]), score)
	}
}

func picksCipher(sealID, host []byte, score uint64) cipher.Block {
	block, err := aes.NewCipher(canon.New("picks").Bytes(sealID).Bytes(host).Uint(score).Sum())
	if err != nil {
		panic(err) // a SHA-256 digest is always a valid AES key
	}
	return block
}
