package puzzle

import (
	"bytes"
	"errors"
	"fmt"
)

// Verify checks that outputs are the picked units of the tree that root
// commits to. It does not check that they are right: that takes [Compute]. An
// opening has exactly one valid encoding.
func (l Layout) Verify(salt Salt, root []byte, score uint64, picks Picks, outputs, proof []byte) error {
	if score == 0 || score > MaxScore {
		return fmt.Errorf("score %d is not between 1 and %d", score, uint64(MaxScore))
	}
	if want := Samples * l.OutputSize(); len(outputs) != want {
		return fmt.Errorf("opening has %d bytes of outputs, want %d", len(outputs), want)
	}
	draws, ok := sortDraws(&picks, score)
	if !ok {
		return fmt.Errorf("a pick is not below the score of %d", score)
	}
	err := checkRepeats(draws[:], outputs)
	if err != nil {
		return err
	}
	var rebuilt []byte
	if l == Wide {
		rebuilt, err = wideRoot(score, draws[:], outputs, proof)
	} else {
		rebuilt, err = compactRoot(salt, score, draws[:], outputs, proof)
	}
	if err == nil && !bytes.Equal(rebuilt, root) {
		return errors.New("opening does not match the claim's root")
	}
	return err
}

// checkRepeats compares the samples that picked the same unit. Only one of
// them is hashed, so a claimant could otherwise put unproven bytes in the rest.
func checkRepeats(draws []draw, outputs []byte) error {
	size := uint64(len(outputs)) / Samples
	for i, d := range draws[1:] {
		before := draws[i]
		if d.unit() == before.unit() && !bytes.Equal(outputs[d.sample()*size:][:size], outputs[before.sample()*size:][:size]) {
			return fmt.Errorf("samples %d and %d are one unit but have different outputs", before.sample(), d.sample())
		}
	}
	return nil
}

// proofReader reads a proof from the start. Past its end it gives zeros, and
// finish reports that.
type proofReader struct {
	bytes []byte
	used  int
}

// zeros is as long as the longest part of a proof that is read at once.
var zeros content

func (r *proofReader) next(size int) []byte {
	r.used += size
	if r.used > len(r.bytes) {
		return zeros[:size]
	}
	return r.bytes[r.used-size : r.used]
}

// finish returns an error unless exactly the whole proof was read.
func (r *proofReader) finish() error {
	switch extra := len(r.bytes) - r.used; {
	case extra < 0:
		return errors.New("proof is too short")
	case extra > 0:
		return fmt.Errorf("proof has %d bytes too many", extra)
	}
	return nil
}
