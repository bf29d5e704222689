package engine

import (
	"encoding/binary"
	"errors"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/voting"
)

var errMalformed = errors.New("it is cut short, too long or malformed")

// coder writes or reads fields in order, so that one function defines both directions of a format.
// Integers take 8 big-endian bytes, and a list or a run of bytes starts with its length as one.
type coder struct {
	data    []byte
	reading bool
	failed  bool
}

func encode(code func(*coder)) []byte {
	c := coder{data: make([]byte, 0, 512)}
	code(&c)
	return c.data
}

// decode leaves references to data in the result.
func decode(data []byte, code func(*coder)) error {
	c := coder{data: data, reading: true}
	code(&c)
	if c.failed || len(c.data) > 0 {
		return errMalformed
	}
	return nil
}

// require fails a reading in which a condition does not hold.
func (c *coder) require(holds bool) {
	if c.reading && !holds {
		c.failed, c.data = true, nil
	}
}

func (c *coder) fixed(field []byte) {
	if !c.reading {
		c.data = append(c.data, field...)
		return
	}
	c.require(len(field) <= len(c.data))
	c.data = c.data[copy(field, c.data):]
}

func (c *coder) uints(fields ...*uint64) {
	for _, field := range fields {
		var raw [8]byte
		binary.BigEndian.PutUint64(raw[:], *field)
		c.fixed(raw[:])
		if c.reading {
			*field = binary.BigEndian.Uint64(raw[:])
		}
	}
}

func (c *coder) ints(fields ...*int64) {
	for _, field := range fields {
		bits := uint64(*field)
		c.uints(&bits)
		if c.reading {
			*field = int64(bits)
		}
	}
}

// codeByte takes a value from low to high.
func codeByte[T ~byte](c *coder, field *T, low, high T) {
	raw := [1]byte{byte(*field)}
	c.fixed(raw[:])
	c.require(low <= T(raw[0]) && T(raw[0]) <= high)
	if c.reading {
		*field = T(raw[0])
	}
}

// format is a byte that names a layout.
func (c *coder) format(only byte) { codeByte(c, new(only), only, only) }

func (c *coder) flags(fields ...*bool) {
	for _, field := range fields {
		var raw byte
		if *field {
			raw = 1
		}
		codeByte(c, &raw, 0, 1)
		if c.reading {
			*field = raw == 1
		}
	}
}

// length bounds a count by a limit, and by the bytes that are left.
func (c *coder) length(written, limit int) int {
	count := uint64(written)
	c.uints(&count)
	c.require(count <= uint64(min(limit, len(c.data))))
	if c.failed {
		return 0
	}
	return int(count)
}

func (c *coder) bytes(field *[]byte, limit int) {
	size := c.length(len(*field), limit)
	if !c.reading {
		c.data = append(c.data, *field...)
	} else if size > 0 {
		*field, c.data = c.data[:size:size], c.data[size:]
	}
}

func codeList[S ~[]T, T any](c *coder, list *S, limit int, code func(*T)) {
	count := c.length(len(*list), limit)
	if c.reading && count > 0 {
		*list = make(S, count)
	}
	for i := range count {
		code(&(*list)[i])
	}
}

func (c *coder) keepers(list *[]uint64) {
	codeList(c, list, consensus.MaxMembers, func(id *uint64) { c.uints(id) })
}

func (c *coder) digests(list *[]voting.Digest) {
	codeList(c, list, maxAskedItems, func(d *voting.Digest) { c.fixed(d[:]) })
}

func (c *coder) point(p *voting.Point) {
	c.uints(&p.Index)
	c.fixed(p.Hash[:])
}

func (c *coder) head(h *voting.Head) {
	c.uints(&h.View)
	c.point(&h.Point)
}

func (c *coder) vote(v *voting.Vote) {
	codeByte(c, &v.Kind, voting.Offer, voting.Complaint)
	c.uints(&v.View)
	c.point(&v.Block)
	c.uints(&v.LockView, &v.After, &v.Keeper)
	c.fixed(v.Runs[:])
	c.fixed(v.Signature[:])
}

func codeVotes[S ~[]voting.Vote](c *coder, votes *S) {
	codeList(c, votes, consensus.MaxMembers, c.vote)
}

func (c *coder) generation(g *voting.Generation) {
	c.uints(&g.Number)
	c.point(&g.Root)
	c.keepers(&g.Roster)
	c.uints(&g.Leader)
	c.require(checkRoster(g.Roster) == nil && g.Has(g.Leader))
}
