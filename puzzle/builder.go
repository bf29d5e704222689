package puzzle

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// Builder commits to a job's outputs as they come, in bounded memory.
//
// At first it keeps every output and node. Whenever its lowest level reaches a set width, it
// drops that level and the outputs. Each node of the next level then stands for a [Block] of
// units, which are computed again if one of them is picked. journal/host-memory.md has the costs.
type Builder struct {
	rows
	width uint64
}

// NewBuilder returns an empty builder. The width must be even. It keeps under
// twice that many nodes, and the outputs of under that many leaves or of one block.
func (l Layout) NewBuilder(salt Salt, width uint64) *Builder {
	return &Builder{width: width, rows: rows{layout: l, salt: salt, outputs: row{size: l.OutputSize()}}}
}

// Units returns how many outputs have been appended.
func (b *Builder) Units() uint64 { return b.outputs.end() }

// Append adds the outputs of the next units, of [OutputSize] bytes each.
func (b *Builder) Append(outputs []byte) {
	for len(outputs) >= OutputSize {
		fullAt := b.width * b.blockUnits()
		size := min(uint64(len(outputs)/OutputSize), fullAt-b.Units()) * OutputSize
		b.outputs.items = b.layout.appendOpened(b.outputs.items, outputs[:size])
		outputs = outputs[size:]
		b.hashNewNodes()
		if b.Units() == fullAt {
			b.blockHeight++
		}
		b.dropWholeBlocks()
	}
}

// hashNewNodes adds each node that now has all its units.
func (b *Builder) hashNewNodes() {
	sizes := layoutSizes[b.layout]
	below, children := b.outputs, uint64(sizes.leafUnits)
	for height := 0; below.end() >= children; height++ {
		if height == len(b.levels) {
			b.levels = append(b.levels, row{size: sizes.node})
		}
		level := &b.levels[height]
		if from, to := level.end(), below.end()/children; from < to {
			level.items = b.appendNodes(level.items, height, from, below.between(from*children, to*children))
		}
		below, children = *level, 2
	}
}

// dropWholeBlocks frees all that lies under the nodes of the blocks.
func (b *Builder) dropWholeBlocks() {
	if b.blockHeight == 0 {
		return
	}
	units := b.Units() - b.Units()%b.blockUnits()
	b.outputs.dropBefore(units)
	for height := range b.blockHeight {
		b.levels[height].dropBefore(units / b.layout.unitsUnder(height))
	}
}

// Tree returns the tree over the first units, which later appends leave as it is. It panics if there are too few.
func (b *Builder) Tree(score uint64) *Tree {
	if score > b.Units() {
		panic(fmt.Sprintf("puzzle: %d units make no tree of %d", b.Units(), score))
	}
	t := &Tree{rows: b.rows, score: score}
	t.levels = slices.Clone(t.levels)
	return t
}

// savedHeaderSize is one byte for the blocks' height, and eight for their number.
const savedHeaderSize = 1 + 8

// Save returns what [Builder.Load] needs, in parts to lay end to end: a header, the
// blocks' nodes, and the outputs after them. Later appends leave the parts as they are.
func (b *Builder) Save() [][]byte {
	header := binary.BigEndian.AppendUint64([]byte{byte(b.blockHeight)}, b.outputs.first/b.blockUnits())
	if b.blockHeight == 0 {
		return [][]byte{header, b.outputs.items}
	}
	return [][]byte{header, b.levels[b.blockHeight].items, b.outputs.items}
}

var errNotSaved = errors.New("no tree of this layout and width was saved so")

// Load fills an empty builder with what one of the same layout and salt has saved.
func (b *Builder) Load(saved []byte) error {
	if len(saved) < savedHeaderSize {
		return errNotSaved
	}
	sizes := layoutSizes[b.layout]
	height, blocks, body := int(saved[0]), binary.BigEndian.Uint64(saved[1:]), saved[savedHeaderSize:]
	if height > b.layout.heightOver(MaxScore) || (height == 0) != (blocks == 0) || blocks > uint64(len(body)/sizes.node) {
		return errNotSaved
	}
	blockUnits := b.layout.unitsUnder(height)
	nodes, outputs := body[:int(blocks)*sizes.node], body[int(blocks)*sizes.node:]
	dropped, kept := blocks*blockUnits, uint64(len(outputs)/sizes.output)
	tooMany := blocks > MaxScore/blockUnits || blocks+kept/blockUnits >= b.width || height > 0 && kept >= blockUnits
	if tooMany || len(outputs)%sizes.output != 0 {
		return errNotSaved
	}
	b.blockHeight = height
	b.outputs = row{first: dropped, size: sizes.output, items: slices.Clone(outputs)}
	for below := range height {
		b.levels = append(b.levels, row{first: dropped / b.layout.unitsUnder(below), size: sizes.node})
	}
	b.levels = append(b.levels, row{size: sizes.node, items: slices.Clone(nodes)})
	b.hashNewNodes()
	return nil
}
