package vote

import (
	"encoding/binary"
	"iter"
	"math/bits"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// SamplesSize is the length of an encoded set of samples.
const SamplesSize = puzzle.Samples / 8

// Samples is a set of a claim's samples.
type Samples struct{ low, high uint64 }

// All returns the set of every sample.
func All() Samples { return Samples{}.Complement() }

// Only returns the set of one sample.
func Only(sample int) Samples { return Samples{low: 1}.rotate(sample) }

// Spot returns the first two samples. They are the [SpotOf] a built-in puzzle, and the [Bonded] ones of a module.
func Spot() Samples { return run(0, spotSamples) }

// UnbondedSpot returns the two samples across the ring from [Spot].
func UnbondedSpot() Samples { return run(puzzle.Samples/2, spotSamples) }

// SpotOf returns the samples that only keepers can cover in an epoch's class, so that a claim with no work is never accepted.
// From rules 7 on, a module's carry no bond, so that one engine can run them.
func SpotOf(e *pb.Epoch) Samples {
	if puzzle.IsModule(e.GetParams().GetPuzzle()) && protocol.RulesOf(e) >= protocol.Version7 {
		return UnbondedSpot()
	}
	return Spot()
}

// Stripe returns the samples of a claim that one keeper's word covers. place counts the roster's keepers from 0, in order of ID.
func Stripe(claim uint32, place, keepers int) Samples {
	first := (place + keepers - int(claim%uint32(keepers))) % keepers
	return stripes[keepers][first]
}

// stripes is by number of keepers, and then by first sample. Keepers ask for each claim's many times.
var stripes = func() (table [protocol.MaxKeepers + 1][protocol.MaxKeepers]Samples) {
	for keepers := 1; keepers <= protocol.MaxKeepers; keepers++ {
		for sample := range puzzle.Samples {
			stripe := &table[keepers][sample%keepers]
			*stripe = stripe.Union(Only(sample))
		}
	}
	return table
}()

// run returns count samples, fewer than 64, from first on round the ring.
func run(first, count int) Samples { return Samples{low: 1<<count - 1}.rotate(first) }

// rotate moves each sample up by n, round the ring.
func (s Samples) rotate(n int) Samples {
	if n&64 != 0 {
		s.low, s.high = s.high, s.low
	}
	n &= 63
	return Samples{s.low<<n | s.high>>(64-n), s.high<<n | s.low>>(64-n)}
}

// ParseSamples reads a set from SamplesSize bytes. Sample i is bit i % 8 of byte i / 8. Any other length is the empty set.
func ParseSamples(encoded []byte) Samples {
	if len(encoded) != SamplesSize {
		return Samples{}
	}
	return Samples{binary.LittleEndian.Uint64(encoded), binary.LittleEndian.Uint64(encoded[8:])}
}

// Append adds the set's encoding to a slice.
func (s Samples) Append(to []byte) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(to, s.low), s.high)
}

// Union returns the samples that are in either set.
func (s Samples) Union(t Samples) Samples { return Samples{s.low | t.low, s.high | t.high} }

// Within returns the samples that are in both sets.
func (s Samples) Within(t Samples) Samples { return Samples{s.low & t.low, s.high & t.high} }

// Without returns the samples that are not in t.
func (s Samples) Without(t Samples) Samples { return s.Within(t.Complement()) }

// Complement returns all other samples.
func (s Samples) Complement() Samples { return Samples{^s.low, ^s.high} }

// Has reports whether a sample is in the set.
func (s Samples) Has(sample int) bool { return !s.Within(Only(sample)).Empty() }

// Empty reports whether the set has no sample.
func (s Samples) Empty() bool { return s.low|s.high == 0 }

// Len returns how many samples are in the set.
func (s Samples) Len() int { return bits.OnesCount64(s.low) + bits.OnesCount64(s.high) }

// Each yields the samples in rising order.
func (s Samples) Each() iter.Seq[int] {
	return func(yield func(int) bool) {
		for half, word := range [...]uint64{s.low, s.high} {
			for ; word != 0; word &= word - 1 {
				if !yield(64*half + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}
