package archive

import (
	"bytes"
	"cmp"
	"errors"
	"iter"
	"slices"

	"kestrelgrid.example/assay/internal/storage/basis"
	"kestrelgrid.example/assay/internal/storage/columns"
)

// A packed file gives its readers the same rows as a plain one, byte for byte. Each block is
// unpacked again before it is written, and one that does not come back whole is packed less.
const (
	// These are sizes before packing. A look-up unpacks one block of an index. A record is read from end to end.
	packedIndexBlock, packedRecordBlock = 32 << 10, 1 << 20
	// packedAtOnce is enough blocks for a keeper's cores.
	packedAtOnce = 8 * packedRecordBlock
	// maxBasisBytes is room for the most claims that an epoch can have.
	maxBasisBytes = 1 << 30
)

// Packing is what a packed file holds once, so that its blocks need not.
type Packing struct {
	Keys columns.Keys
	// Basis is an encoded basis.Epoch. Only a record has one.
	Basis []byte
}

// packer packs the blocks of one file.
type packer struct {
	keys  columns.Keys
	basis *basis.Basis
}

func newPacker(p Packing) *packer {
	parsed, _ := basis.Parse(p.Keys, p.Basis) // without one, nothing is stripped
	return &packer{keys: p.Keys, basis: parsed}
}

func (p *packer) strips(row Row) bool { return p.basis != nil && basis.IsEntry(row.Value) }

// joins reports whether a row may share a block of the given size with another. Rows
// of different kinds never do, so that a summary or a checkpoint is read by itself.
func (p *packer) joins(first, row Row, size int) bool {
	if p.basis != nil {
		return size <= packedRecordBlock && p.strips(first) && p.strips(row)
	}
	return size <= packedIndexBlock && len(first.Key) > 0 && first.Key[0] == row.Key[0]
}

// pack returns the smallest form of a plain block from which its rows come back whole.
func (p *packer) pack(plain []byte) (kind, []byte) {
	rows, _ := cutRows(plain)
	if p.strips(rows[0]) {
		editor := p.basis.NewEditor()
		stripped, err := editor.Strip(rows)
		data := columns.Pack(stripped, p.keys)
		if err == nil && p.givesBack(rows, data, editor) {
			return kindStripped, data
		}
	}
	data := columns.Pack(rows, p.keys)
	if p.givesBack(rows, data, nil) {
		return kindColumns, data
	}
	return kindPlain, plain
}

func (p *packer) givesBack(rows []Row, data []byte, stripped *basis.Editor) bool {
	back, err := unpackAll(data, p.keys)
	if err == nil && stripped != nil {
		back, err = stripped.Restore(back, func(int) bool { return true })
	}
	return err == nil && slices.EqualFunc(rows, back, func(a, b Row) bool { return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) })
}

func unpackAll(data []byte, keys columns.Keys) (rows []Row, _ error) {
	for row, err := range columns.Unpack(data, nil, keys) {
		if err != nil {
			return nil, err
		}
		rows = append(rows, row)
	}
	return rows, nil
}

// Skim returns the same open file, but with a record's entries read several times faster. Their
// claims, openings, ballots and witnesses may then lack all that package basis derives.
func (t *Table) Skim() *Table {
	skimmed := *t
	skimmed.skims = true
	return &skimmed
}

func (t *Table) unpack(b block, data, from []byte) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		for row, err := range columns.Unpack(data, from, pagedKeys{t}) {
			if !yield(row, t.blame(b, err)) {
				return
			}
		}
	}
}

func (t *Table) restore(b block, data []byte) ([]Row, error) {
	keys, err := t.allKeys()
	if err != nil {
		return nil, err
	}
	parsed, err := t.parsedBasis()
	if err != nil {
		return nil, t.blame(b, err)
	}
	rows, err := unpackAll(data, keys)
	if err == nil {
		err = t.admitEntries(rows)
	}
	var noRoom error
	if err == nil {
		rows, err = parsed.NewEditor().Restore(rows, func(bytes int) bool {
			noRoom = t.Admit(uint64(bytes))
			return noRoom == nil
		})
	}
	return rows, cmp.Or(noRoom, t.blame(b, err))
}

func (t *Table) readBasis() (*basis.Basis, error) {
	keys, err := t.allKeys()
	if err != nil {
		return nil, err
	}
	encoded, err := t.readBlock(t.basis)
	if err != nil {
		return nil, err
	}
	return basis.Parse(keys, encoded)
}

// blame takes a block that cannot be unpacked for damage to the file.
func (t *Table) blame(b block, err error) error {
	if errors.Is(err, columns.ErrMalformed) || errors.Is(err, basis.ErrMalformed) {
		return t.corrupt("the block at offset %d: %v", b.offset, err)
	}
	return err
}
