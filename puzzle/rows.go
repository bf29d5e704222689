package puzzle

import "slices"

// row is a tree's outputs, or its nodes of one height, from some position on. Items
// are appended and never changed, so a copy of a row stays as it was.
type row struct {
	first uint64
	// size is the bytes of one item.
	size  int
	items []byte
}

// end returns the position after the last item.
func (r row) end() uint64 { return r.first + uint64(len(r.items)/r.size) }

// between returns the items from one position up to another.
func (r row) between(from, to uint64) []byte {
	return r.items[int(from-r.first)*r.size : int(to-r.first)*r.size]
}

// at returns an item, or nil if the row does not have it.
func (r row) at(position uint64) []byte {
	if position < r.first || (position-r.first)*uint64(r.size) >= uint64(len(r.items)) {
		return nil
	}
	return r.between(position, position+1)
}

// dropBefore frees the items before a position.
func (r *row) dropBefore(position uint64) {
	if position > r.first {
		r.items, r.first = slices.Clone(r.between(position, r.end())), position
	}
}

// rows is what is kept of a tree.
type rows struct {
	layout Layout
	salt   Salt
	// outputs are cut to the size that an opening has.
	outputs row
	// levels holds the nodes that have all their units, from the leaves up.
	levels []row
	// blockHeight is the lowest level that is whole. If that is not the leaves, the
	// outputs and the levels below it begin after the units of its last node.
	blockHeight int
}

func (r *rows) blockUnits() uint64 { return r.layout.unitsUnder(r.blockHeight) }

// appendNodes appends the nodes of one height from a position on, given their outputs or
// children end to end. There is at least one node, and the last may lack some of its content.
func (r *rows) appendNodes(nodes []byte, height int, position uint64, contents []byte) []byte {
	if r.layout == Wide {
		return appendWideNodes(nodes, height, contents)
	}
	return appendCompactNodes(nodes, r.salt, height, position, contents)
}
