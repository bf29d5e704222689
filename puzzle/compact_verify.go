package puzzle

// compactRoot returns the root that an opening in the [Compact] layout leads
// to. It reads the proof in the order in which compactTree.prove wrote it.
func compactRoot(salt Salt, score uint64, draws []draw, outputs, proof []byte) ([]byte, error) {
	var messages [Samples]message
	var nodes [Samples]compactNode
	saltMessages(messages[:], salt)
	r := proofReader{bytes: proof}
	known := make([]uint64, 0, Samples)
	for len(draws) > 0 {
		leaf := draws[0].unit() / compactLeafUnits
		c := address(&messages[len(known)], 0, leaf)
		known = append(known, leaf)
		for unit := leaf * compactLeafUnits; unit < min((leaf+1)*compactLeafUnits, score); unit++ {
			var here []draw
			here, draws = cut(draws, unit+1)
			into := c[unit%compactLeafUnits*ShortSize:][:ShortSize]
			if len(here) == 0 {
				r.read(into)
			} else {
				copy(into, outputs[here[0].sample()*ShortSize:])
			}
		}
	}
	HashBlocks(messages[:len(known)], nodes[:])
	for height, width := 1, compactLeaves(score); width > 1; height, width = height+1, parents(width) {
		above := known[:0]
		for i := 0; i < len(known); i++ {
			sibling := known[i] ^ 1
			c := address(&messages[len(above)], height, sibling/2)
			*c = content{}
			copy(c[known[i]%2*compactNodeSize:], nodes[i][:])
			into := c[sibling%2*compactNodeSize:][:compactNodeSize]
			if i+1 < len(known) && known[i+1] == sibling {
				i++
				copy(into, nodes[i][:])
			} else if sibling < width {
				r.read(into)
			}
			above = append(above, sibling/2)
		}
		known = above
		HashBlocks(messages[:len(known)], nodes[:])
	}
	return hashCompactRoot(score, nodes[0]), r.finish()
}
