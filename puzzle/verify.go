package puzzle

import (
	"bytes"
	"errors"
	"fmt"
)

// MaxProofSize is the size in bytes of the largest valid proof. At MaxScore a
// leaf is 39 levels down, and 128 paths fill the top 7 levels between them.
const MaxProofSize = Samples * ((leafUnits-1)*OutputSize + (39-7)*nodeSize)

// Verify checks that outputs are the picked units of the tree that root
// commits to. It does not check that they are right: [FirstWrong] does. An
// opening has exactly one valid encoding.
func Verify(root []byte, score uint64, picks Picks, outputs, proof []byte) error {
	if score == 0 || score > MaxScore {
		return fmt.Errorf("score %d is not between 1 and %d", score, uint64(MaxScore))
	}
	if len(outputs) != Samples*OutputSize {
		return fmt.Errorf("opening has %d bytes of outputs, want %d", len(outputs), Samples*OutputSize)
	}
	draws, ok := sortDraws(&picks, score)
	if !ok {
		return fmt.Errorf("a pick is not below the score of %d", score)
	}
	v := verifier{outputs: outputs, proof: proof}
	top := v.node(span{0, score}, draws[:])
	switch {
	case v.err != nil:
		return v.err
	case len(v.proof) > 0:
		return fmt.Errorf("proof has %d bytes too many", len(v.proof))
	case !bytes.Equal(hashRoot(score, top), root):
		return errors.New("opening does not match the claim's root")
	}
	return nil
}

var errShortProof = errors.New("proof is too short")

// verifier rebuilds the top node, reading the proof in the order in which
// Tree.appendProof wrote it.
type verifier struct {
	outputs []byte
	proof   []byte // what is still unread
	err     error
}

func (v *verifier) node(s span, draws []draw) (n node) {
	switch {
	case v.err != nil:
		return n
	case len(draws) == 0:
		v.read(n[:])
		return n
	case s.isLeaf():
		return v.leaf(s, draws)
	default:
		left, right := s.split()
		below, rest := cut(draws, right.lo)
		return hashInner(v.node(left, below), v.node(right, rest))
	}
}

func (v *verifier) leaf(s span, draws []draw) node {
	leaf := make([]byte, 0, leafUnits*OutputSize)
	for unit := s.lo; unit < s.hi; unit++ {
		var here []draw
		here, draws = cut(draws, unit+1)
		output := v.output(here)
		leaf = append(leaf, output[:]...)
	}
	return hashLeaf(leaf)
}

// output returns the output of a unit, given the draws that picked it. Every
// copy is compared, or a claimant could put unproven bytes in a repeated sample.
func (v *verifier) output(draws []draw) (output Output) {
	if len(draws) == 0 {
		v.read(output[:])
		return output
	}
	output = outputAt(v.outputs, draws[0].sample())
	for _, d := range draws[1:] {
		if outputAt(v.outputs, d.sample()) != output {
			v.err = fmt.Errorf("samples %d and %d are one unit but have different outputs", draws[0].sample(), d.sample())
		}
	}
	return output
}

func (v *verifier) read(into []byte) {
	n := copy(into, v.proof)
	v.proof = v.proof[n:]
	if n < len(into) {
		v.err = errShortProof
	}
}
