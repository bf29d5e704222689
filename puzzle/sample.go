package puzzle

import (
	"crypto/aes"
	"encoding/binary"
	"math/bits"

	"kestrelgrid.example/assay/internal/support/canon"
)

// Picks holds the unit number of each sample, in draw order. A unit may be
// picked more than once.
type Picks = [Samples]uint64

// picksPerBlock picks come from each block of the AES-CTR key stream.
const picksPerBlock = aes.BlockSize / 8

// keyStream holds some or all of the blocks that a claim's picks come from.
type keyStream [Samples / picksPerBlock][aes.BlockSize]byte

// Pick draws the samples of a host's claim from the seal. The draws are
// independent, and no unit's chance differs from 1/score by more than 2^-64.
func Pick(sealID, host []byte, score uint64) (picks Picks) {
	var stream keyStream
	for i := range stream {
		stream[i][aes.BlockSize-1] = byte(i)
	}
	encryptCounters(sealID, host, score, stream[:])
	for sample := range picks {
		picks[sample] = pickFrom(&stream[sample/picksPerBlock], sample, score)
	}
	return picks
}

// PickSome sets units[i] to what [Pick] draws for samples[i], which must be
// below [Samples]. For a few samples it costs less than Pick.
func PickSome(sealID, host []byte, score uint64, samples []int, units []uint64) {
	var stream keyStream
	for len(samples) > 0 {
		some := samples[:min(len(samples), len(stream))]
		for i, sample := range some {
			stream[i] = [aes.BlockSize]byte{aes.BlockSize - 1: byte(sample / picksPerBlock)}
		}
		encryptCounters(sealID, host, score, stream[:len(some)])
		for i, sample := range some {
			units[i] = pickFrom(&stream[i], sample, score)
		}
		samples, units = samples[len(some):], units[len(some):]
	}
}

// encryptCounters turns counter blocks into blocks of the claim's key stream.
func encryptCounters(sealID, host []byte, score uint64, blocks [][aes.BlockSize]byte) {
	key := canon.New("picks").Bytes(sealID).Bytes(host).Uint(score).Sum()
	encrypt((*[32]byte)(key), blocks)
}

// pickFrom returns a sample's unit, given its block of the key stream.
func pickFrom(block *[aes.BlockSize]byte, sample int, score uint64) uint64 {
	unit, _ := bits.Mul64(binary.BigEndian.Uint64(block[uint(sample)%picksPerBlock*8:]), score)
	return unit
}

// encryptByLibrary encrypts each block in place with AES-256.
func encryptByLibrary(key *[32]byte, blocks [][aes.BlockSize]byte) {
	cipher, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // 32 bytes are always a valid AES key
	}
	var text [aes.BlockSize]byte // what the cipher is given moves to the heap
	for i := range blocks {
		text = blocks[i]
		cipher.Encrypt(text[:], text[:])
		blocks[i] = text
	}
}
