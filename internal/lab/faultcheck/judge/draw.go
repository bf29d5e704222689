package main

import (
	"crypto/aes"
	"encoding/binary"
	"math/bits"
	"sort"
)

// draw returns the key in each slot of each claim's committee. It follows docs/protocol.md.
func (e *epoch) draw(round uint32, size uint64) [][]string {
	var keys []string
	var ends []uint64
	var total uint64
	for _, account := range e.before.GetAccounts() {
		if account.GetWeight() > 0 {
			total += account.GetWeight()
			keys, ends = append(keys, string(account.GetKey())), append(ends, total)
		}
	}
	claims := uint64(len(e.claimants))
	encrypt := drawCipher(hash("draw", e.GetSeal().GetId(), uint64(round), claims, size, total))
	word := func(i uint64) uint64 { return encrypt(0, i/2)[i%2] }
	committees := make([][]string, claims)
	for claim := range claims {
		for slot := range size {
			column := (claim + below(word(slot), claims)) % claims
			x := (word(2*size) + column) * 0xbf58476d1ce4e5b9
			line := (slot + below((x^x>>27)*0x94d049bb133111eb, size)) % size
			position := line*claims + (column+below(word(size+line), claims))%claims
			high, low := bits.Mul64(position, total)
			low, carry := bits.Add64(low, below(encrypt(1, position)[0], total), 0)
			point, _ := bits.Div64(high+carry, low, claims*size)
			row := sort.Search(len(ends), func(i int) bool { return ends[i] > point })
			committees[claim] = append(committees[claim], keys[row])
		}
	}
	return committees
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
