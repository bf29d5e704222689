package puzzle

import "kestrelgrid.example/assay/internal/support/bucketsort"

// draw packs a picked unit above its sample number, so that plain integer
// order is the order of the tree.
type draw uint64

func (d draw) unit() uint64   { return uint64(d) / Samples }
func (d draw) sample() uint64 { return uint64(d) % Samples }

// sortDraws orders picks by unit. It reports false if one is not below score.
func sortDraws(picks *Picks, score uint64) (draws [Samples]draw, ok bool) {
	var keys, sorted [Samples]uint64
	for s, unit := range picks {
		if unit >= score {
			return draws, false
		}
		keys[s] = unit*Samples + uint64(s)
	}
	var buckets [bucketsort.BucketsPerKey * Samples]uint32
	bucketsort.Sort(sorted[:], keys[:], score*Samples, buckets[:])
	for i, key := range sorted {
		draws[i] = draw(key)
	}
	return draws, true
}
