package puzzle

// wideRoot returns the root that an opening in the [Wide] layout leads to.
func wideRoot(score uint64, draws []draw, outputs, proof []byte) ([]byte, error) {
	v := wideVerifier{outputs: outputs, proof: proofReader{bytes: proof}}
	top := v.node(span{0, score}, draws)
	return hashRoot(score, top), v.proof.finish()
}

// wideVerifier rebuilds the top node, reading the proof in the order in which
// Tree.proveWide wrote it.
type wideVerifier struct {
	outputs []byte
	proof   proofReader
}

func (v *wideVerifier) node(s span, draws []draw) node {
	switch {
	case len(draws) == 0:
		return node(v.proof.next(wideNodeSize))
	case s.isLeaf():
		return v.leaf(s, draws)
	default:
		left, right := s.split()
		below, rest := cut(draws, right.lo)
		return hashInner(v.node(left, below), v.node(right, rest))
	}
}

func (v *wideVerifier) leaf(s span, draws []draw) node {
	leaf := make([]byte, 0, wideLeafUnits*OutputSize)
	for unit := s.lo; unit < s.hi; unit++ {
		var here []draw
		here, draws = cut(draws, unit+1)
		var output Output
		if len(here) == 0 {
			output = Output(v.proof.next(OutputSize))
		} else {
			output = Output(v.outputs[here[0].sample()*OutputSize:])
		}
		leaf = append(leaf, output[:]...)
	}
	return hashLeaf(leaf)
}
