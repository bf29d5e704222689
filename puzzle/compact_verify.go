package puzzle

import "math/bits"

// compactRoot returns the root that an opening in the [Compact] layout leads
// to. It reads the proof in the order in which Tree.proveCompact wrote it, and
// hashes all the nodes of a level at once.
func compactRoot(salt Salt, score uint64, draws []draw, outputs, proof []byte) ([]byte, error) {
	v := compactVerifier{proof: proofReader{bytes: proof}}
	saltMessages(v.messages[:], salt)
	v.readLeaves(score, draws, outputs)
	for height, width := 1, compactLeaves(score); width > 1; height, width = height+1, parents(width) {
		v.climb(height, width)
	}
	return hashCompactRoot(score, v.nodes[0]), v.proof.finish()
}

// compactVerifier holds the nodes of one level that have a picked unit under them.
type compactVerifier struct {
	proof     proofReader
	known     int
	positions [Samples]uint64 // rising
	nodes     [Samples]compactNode
	messages  [Samples]message
}

func (v *compactVerifier) readLeaves(score uint64, draws []draw, outputs []byte) {
	for len(draws) > 0 {
		leaf, picks, unpicked := firstLeaf(draws, score)
		c := address(&v.messages[v.known], 0, leaf)
		for _, d := range draws[:picks] {
			*shortAt(c, d.unit()) = short(outputs[d.sample()*ShortSize:])
		}
		for sent := v.proof.next(bits.OnesCount8(unpicked) * ShortSize); unpicked != 0; unpicked &= unpicked - 1 {
			*shortAt(c, uint64(bits.TrailingZeros8(unpicked))) = short(sent)
			sent = sent[ShortSize:]
		}
		v.positions[v.known] = leaf
		v.known++
		draws = draws[picks:]
	}
	HashBlocks(v.messages[:v.known], v.nodes[:])
}

// climb replaces the nodes of a level of this width by their parents, which
// are at this height.
func (v *compactVerifier) climb(height int, width uint64) {
	positions, above := v.positions[:v.known], 0
	for i := 0; i < len(positions); i++ {
		position := positions[i]
		c := address(&v.messages[above], height, position/2)
		*childAt(c, position) = v.nodes[i]
		switch sibling := position ^ 1; {
		case i+1 < len(positions) && positions[i+1] == sibling:
			i++
			*childAt(c, sibling) = v.nodes[i]
		case sibling < width:
			*childAt(c, sibling) = compactNode(v.proof.next(compactNodeSize))
		default:
			*childAt(c, sibling) = compactNode{}
		}
		positions[above] = position / 2
		above++
	}
	v.known = above
	HashBlocks(v.messages[:v.known], v.nodes[:])
}
