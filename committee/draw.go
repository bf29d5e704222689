// Package committee draws each claim's validators in proportion to weight.
//
// The weight line is cut into claims*slots equal strata. Each stratum is one
// position, held by the host whose seat lies under a random point in it, and a
// keyed shuffle deals the positions out to claims. The shuffle runs both ways:
// keepers go from a claim to its committee, and a host goes from its own seat
// to its places without the table.
//
// Whatever the table, one committee's slots are independent and a set of hosts
// expects exactly its share of them. So it exceeds that share by a slot or more
// no more often than in the binomial distribution of package odds.
package committee

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"sync"

	"kestrelgrid.example/assay/internal/support/canon"
)

// Committee sizes.
const (
	Slots       = 128 // the first round
	SecondSlots = 512 // the round that an undecided claim is escalated to
)

// Quorum returns the least number of slots that is more than two thirds of a
// committee: 86 of 128, 342 of 512.
func Quorum(slots int) int { return 2*slots/3 + 1 }

// Draw is every committee of one class in one round of one seal. It is immutable and safe
// for concurrent use.
type Draw struct {
	shuffle shuffle
	block   cipher.Block
	strata  uint64 // claims * slots
	total   uint64
	// firstClaim and offset are where its class begins in the list of claims, and on the weight line.
	firstClaim uint32
	offset     uint64
}

// NewDraw returns the draw of slots validators for each of claims claims, from
// a table of this total weight. Its cost depends on slots alone. It panics
// unless claims is in [0, 2^31) and slots is in [1, 2^16].
func NewDraw(sealID []byte, round uint32, claims, slots int, total uint64) *Draw {
	return NewClassDraw(sealID, round, 0, claims, slots, Seat{Weight: total})
}

// NewClassDraw is NewDraw for a class that has the claims from firstClaim on, and a stretch of the weight line.
func NewClassDraw(sealID []byte, round, firstClaim uint32, claims, slots int, stretch Seat) *Draw {
	if claims < 0 || claims > math.MaxInt32 || slots < 1 || slots > math.MaxUint16+1 {
		panic(fmt.Sprintf("committee: cannot draw %d slots for %d claims", slots, claims))
	}
	key := canon.New("draw").Bytes(sealID).Uint(uint64(round)).
		Uint(uint64(claims)).Uint(uint64(slots)).Uint(stretch.Weight)
	if firstClaim > 0 {
		key = key.Uint(uint64(firstClaim))
	}
	block, err := aes.NewCipher(key.Sum())
	if err != nil {
		panic(err) // a SHA-256 digest is always a valid key
	}
	return &Draw{
		shuffle:    newShuffle(block, uint64(claims), uint64(slots)),
		block:      block,
		strata:     uint64(claims) * uint64(slots),
		total:      stretch.Weight,
		firstClaim: firstClaim,
		offset:     stretch.Offset,
	}
}

// Offline returns the first-round draw for a table on its own, outside any
// network: every row claims, and claim i is row i's.
func Offline(t *Table, seed []byte) *Draw {
	sealID := canon.New("offline-seal").Bytes(t.hash).Bytes(seed).Sum()
	return NewDraw(sealID, 1, t.Len(), Slots, t.Total())
}

// Committee returns the table row that holds each of the claim's slots, in
// slot order. It panics if the claim is out of range or no class of the table has
// the draw's stretch.
func (d *Draw) Committee(t *Table, claim int) []uint32 { return d.appendCommittee(nil, t, claim) }

func (d *Draw) appendCommittee(to []uint32, t *Table, claim int) []uint32 {
	claim -= int(d.firstClaim)
	class := t.stretchAt(Seat{d.offset, d.total})
	if uint64(claim) >= d.shuffle.claims || class == nil {
		panic(fmt.Sprintf("committee: claim %d on total weight %d is not in a draw of %d claims on %d",
			claim, t.Total(), d.shuffle.claims, d.total))
	}
	to = append(to, make([]uint32, d.shuffle.slots)...)
	rows := to[len(to)-int(d.shuffle.slots):]
	var buffer [Slots]uint64
	for first := 0; first < len(rows); first += Slots {
		positions := buffer[:min(Slots, len(rows)-first)]
		d.shuffle.positions(positions, uint64(claim), uint64(first))
		d.holders(class, positions, rows[first:])
	}
	return to
}

// holders fills rows with the row that holds each position.
func (d *Draw) holders(t *stretch, positions []uint64, rows []uint32) {
	// In the guide's units a stratum lies within reach after position*step:
	// step is rounded down, which loses less than one unit a position.
	step := wholeLine / d.strata
	reach := step + d.strata
	t.guide.estimate(rows, positions, step)
	rows, ends := rows[:len(positions)], t.guide.ends
	for i, position := range positions {
		// Most strata lie within one seat, and then the point does not matter.
		if start := position * step; ends[rows[i]] <= start+reach {
			row := holder(ends, start, rows[i])
			if ends[row] <= start+reach {
				row = holder(t.ends, d.point(position), row)
			}
			rows[i] = row
		}
		rows[i] += t.firstRow
	}
}

// blocks saves an allocation for each point: what a cipher is given moves to the heap.
var blocks = sync.Pool{New: func() any { return new([aes.BlockSize]byte) }}

// point returns the random point of the weight line in a position's stratum.
func (d *Draw) point(position uint64) uint64 {
	block := blocks.Get().(*[aes.BlockSize]byte)
	defer blocks.Put(block)
	// The leading 1 keeps these blocks apart from the shuffle's key stream.
	*block = [aes.BlockSize]byte{7: 1}
	binary.BigEndian.PutUint64(block[8:], position)
	d.block.Encrypt(block[:], block[:])
	jitter := scale(binary.BigEndian.Uint64(block[:]), d.total)
	return mulAddDiv(position, d.total, jitter, d.strata)
}

// mulAddDiv returns (a*b + c) / divisor rounded down, which must fit 64 bits.
func mulAddDiv(a, b, c, divisor uint64) uint64 {
	high, low := bits.Mul64(a, b)
	low, carry := bits.Add64(low, c, 0)
	quotient, _ := bits.Div64(high+carry, low, divisor)
	return quotient
}
