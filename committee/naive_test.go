package committee

import (
	"crypto/aes"
	"encoding/binary"
	"maps"
	"math/big"
	"slices"

	"kestrelgrid.example/assay/internal/support/canon"
)

// naiveCommittee follows the protocol page word for word, in unbounded
// integers, and shares no code with Draw.
func naiveCommittee(rows []Row, sealID []byte, round uint32, claims, slots, claim int) []string {
	weights := map[string]uint64{}
	var total uint64
	for _, row := range rows {
		weights[string(row.ID)] = row.Weight
		total += row.Weight
	}
	ids := slices.Sorted(maps.Keys(weights))
	n, m := uint64(claims), uint64(slots)
	block, _ := aes.NewCipher(canon.New("draw").Bytes(sealID).Uint(uint64(round)).Uint(n).Uint(m).Uint(total).Sum())
	encrypt := func(a, b uint64) []byte {
		text := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, a), b)
		block.Encrypt(text, text)
		return text
	}
	word := func(i uint64) uint64 { return binary.BigEndian.Uint64(encrypt(0, i/2)[8*(i%2):]) }
	integer := func(v uint64) *big.Int { return new(big.Int).SetUint64(v) }
	times := func(a, b uint64) *big.Int { return new(big.Int).Mul(integer(a), integer(b)) }
	below := func(w, limit uint64) uint64 { return new(big.Int).Rsh(times(w, limit), 64).Uint64() }

	var members []string
	for slot := range m {
		column := (uint64(claim) + below(word(slot), n)) % n
		x := (word(2*m) + column) * 0xbf58476d1ce4e5b9
		x = (x ^ (x >> 27)) * 0x94d049bb133111eb
		line := (slot + below(x, m)) % m
		column = (column + below(word(m+line), n)) % n
		position := line*n + column
		jitter := below(binary.BigEndian.Uint64(encrypt(1, position)), total)
		sum := new(big.Int).Add(times(position, total), integer(jitter))
		point := sum.Div(sum, times(n, m)).Uint64()
		for _, id := range ids {
			if point < weights[id] {
				members = append(members, id)
				break
			}
			point -= weights[id]
		}
	}
	return members
}
