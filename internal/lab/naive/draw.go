package naive

import (
	"bytes"
	"crypto/aes"
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"
)

const (
	firstSlots, firstWindow   = 128, 9
	secondSlots, secondWindow = 512, 16
	voteKeySize               = 15
)

var slotsOf = map[uint32]uint64{1: firstSlots, 2: secondSlots}

// Draw returns a function that gives the table row in each slot of a claim's committee.
// It takes one class's claims and weights, and counts claims and rows from that class's first.
func (e Epoch) Draw(round uint32, firstClaim, claims uint64, weights []uint64) func(claim uint64) []uint32 {
	var ends []uint64
	var total uint64
	for _, weight := range weights {
		total += weight
		ends = append(ends, total)
	}
	size := slotsOf[round]
	fields := []any{e.GetSeal().GetId(), uint64(round), claims, size, total}
	if firstClaim > 0 {
		fields = append(fields, firstClaim)
	}
	encrypt := drawCipher(hash("draw", fields...))
	word := func(i uint64) uint64 { return encrypt(0, i/2)[i%2] }
	return func(claim uint64) (rows []uint32) {
		for slot := range size {
			column := (claim + below(word(slot), claims)) % claims
			x := (word(2*size) + column) * 0xbf58476d1ce4e5b9
			line := (slot + below((x^x>>27)*0x94d049bb133111eb, size)) % size
			position := line*claims + (column+below(word(size+line), claims))%claims
			high, low := bits.Mul64(position, total)
			low, carry := bits.Add64(low, below(encrypt(1, position)[0], total), 0)
			point, _ := bits.Div64(high+carry, low, claims*size)
			row := sort.Search(len(ends), func(i int) bool { return ends[i] > point })
			rows = append(rows, uint32(row))
		}
		return rows
	}
}

// Windows returns the samples in each slot's window, in rising order.
func (e Epoch) Windows(round uint32) [][]int {
	hashes := make([][]byte, slotsOf[round])
	for slot := range hashes {
		hashes[slot] = hash("position", uint64(round), uint64(slot), e.GetSeal().GetId())
	}
	sorted := slices.SortedFunc(slices.Values(hashes), bytes.Compare)
	windows := make([][]int, len(hashes))
	for slot, h := range hashes {
		first, _ := slices.BinarySearchFunc(sorted, h, bytes.Compare)
		length := firstWindow
		if round == 2 {
			first, length = first/(secondSlots/samples), secondWindow
		}
		for i := range length {
			windows[slot] = append(windows[slot], (first+i)%samples)
		}
		slices.Sort(windows[slot])
	}
	return windows
}

// VoteKey returns what a validator's tags start from.
func (e Epoch) VoteKey(round uint32, validator []byte) [voteKeySize]byte {
	return [voteKeySize]byte(hash("vote-key", e.GetSeal().GetId(), uint64(round), validator))
}

func below(word, n uint64) uint64 {
	high, _ := bits.Mul64(word, n)
	return high
}

func drawCipher(key []byte) func(a, b uint64) [2]uint64 {
	order := binary.BigEndian
	cipher, _ := aes.NewCipher(key) // it fails only on a key of another length
	return func(a, b uint64) [2]uint64 {
		block := order.AppendUint64(order.AppendUint64(nil, a), b)
		cipher.Encrypt(block, block)
		return [2]uint64{order.Uint64(block), order.Uint64(block[8:])}
	}
}
