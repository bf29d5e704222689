package puzzle

import "iter"

// lanes is how many chains the processor can run side by side.
const lanes = 16

// Work fills outputs with the outputs of units first, first+1 and so on. It is
// several times as fast as [Puzzle.Unit] where chains run side by side, if it
// is given a multiple of 16 units.
func Work(p Puzzle, job Job, first uint64, outputs []byte) {
	var units [lanes]uint64
	var batch [lanes]Output
	for len(outputs) >= OutputSize {
		wanted := units[:min(lanes, len(outputs)/OutputSize)]
		for i := range wanted {
			wanted[i] = first + uint64(i)
		}
		for _, output := range computeSome(p, job, wanted, &batch) {
			outputs = outputs[copy(outputs, output[:]):]
			first++
		}
	}
}

// Recompute yields the position and output of each of units in order, as fast
// as [Work]. It computes little ahead, and the first unit alone, so a caller
// that stops at the first wrong output pays one unit for a claim with no work.
func Recompute(p Puzzle, job Job, units []uint64) iter.Seq2[int, Output] {
	return func(yield func(int, Output) bool) {
		var batch [lanes]Output
		for next, end := 0, 1; next < len(units); end = len(units) {
			for _, output := range computeSome(p, job, units[next:end], &batch) {
				if !yield(next, output) {
					return
				}
				next++
			}
		}
	}
}

// computeSome computes the first of units, and as many more as come at no
// extra cost, into batch.
func computeSome(p Puzzle, job Job, units []uint64, batch *[lanes]Output) []Output {
	if c, ok := p.(chain); ok && haveLanes && len(units) > 1 {
		units = units[:min(lanes, len(units))]
		c.sideBySide(job, units, batch)
		return batch[:len(units)]
	}
	batch[0] = p.Unit(job, units[0])
	return batch[:1]
}
