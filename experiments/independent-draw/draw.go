// Package independent is the draw that Assay does not use, kept for comparison:
// every slot is an independent word of one AES-CTR stream, scaled onto the
// cumulative weights. It cannot be inverted, so a host finds its duties by
// running all of it. The results are in journal/draw.md.
//
//	go test -v -cpu 1 -bench . ./experiments/independent-draw
package independent

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"math/bits"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/support/canon"
)

// Draw is every committee of one seal.
type Draw struct {
	block cipher.Block
	ends  []uint64
	guide []uint32 // the row at the start of each equal part of the weight line
	shift uint
}

// New prepares the draw, which takes the whole table.
func New(sealID []byte, table *committee.Table) (*Draw, error) {
	block, err := aes.NewCipher(canon.New("independent-draw").Bytes(sealID).Sum())
	if err != nil {
		return nil, err
	}
	partBits := uint(bits.Len(uint(table.Len()))) + 1
	d := &Draw{block: block, ends: make([]uint64, table.Len()), guide: make([]uint32, 1<<partBits), shift: 64 - partBits}
	for row := range d.ends {
		seat := table.Seat(row)
		d.ends[row] = seat.Offset + seat.Weight
	}
	var row uint32
	for part := range d.guide {
		row = d.holder(uint64(part)<<d.shift, row)
		d.guide[part] = row
	}
	return d, nil
}

// holder returns the row that a random word selects, searching from row on.
func (d *Draw) holder(word uint64, row uint32) uint32 {
	point, _ := bits.Mul64(word, d.ends[len(d.ends)-1])
	row += uint32((d.ends[row] - 1 - point) >> 63) // the usual single step, without a branch
	for d.ends[row] <= point {
		row++
	}
	return row
}

// Committees calls visit with each claim's rows, which are valid during the call.
func (d *Draw) Committees(claims int, visit func(claim int, rows []uint32)) {
	stream := cipher.NewCTR(d.block, make([]byte, aes.BlockSize))
	var zeros, words [8 * committee.Slots]byte
	var rows [committee.Slots]uint32
	for claim := range claims {
		stream.XORKeyStream(words[:], zeros[:])
		for slot := range rows {
			rows[slot] = d.guide[binary.LittleEndian.Uint64(words[8*slot:])>>(d.shift&63)]
		}
		for slot, row := range rows {
			rows[slot] = d.holder(binary.LittleEndian.Uint64(words[8*slot:]), row)
		}
		visit(claim, rows[:])
	}
}

// Duty says how many slots a host holds in the committee of a claim.
type Duty struct{ Claim, Slots uint32 }

// Duties returns one row's duties.
func (d *Draw) Duties(claims int, host uint32) []Duty {
	var duties []Duty
	d.Committees(claims, func(claim int, rows []uint32) {
		var held uint32
		for _, row := range rows {
			if row == host {
				held++
			}
		}
		if held > 0 {
			duties = append(duties, Duty{Claim: uint32(claim), Slots: held})
		}
	})
	return duties
}
