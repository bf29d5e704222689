package explain

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// The record can allow two readings of what a host would have scored. An incident is played by each, and a host gets only what both show.

const (
	// Two readings agree if they differ by at most this part.
	agreedDivisor = 100
	// A pace is like another if it differs by at most this part. A larger step may have been for good.
	alikeDivisor = 4
	// recentEpochs is how many of a host's latest paces give its usual one.
	recentEpochs = 3
)

// Unpriced is a host of whose loss the record does not show all.
type Unpriced struct {
	Key []byte
	Why string
}

func within(a, b, divisor uint64) bool { return max(a, b)-min(a, b) <= max(a, b)/divisor }

func median(paces []uint64) uint64 { return slices.Sorted(slices.Values(paces))[len(paces)/2] }

// setUsual takes the median of some of the twin's paces, so that one bad epoch does not lower it.
// The paces that are like it show how uneven the host is. A dip is ordinary down to their range below the lowest.
func (t *twin) setUsual(paces []uint64) {
	t.pace = median(paces)
	alike := slices.DeleteFunc(slices.Clone(t.paces), func(pace uint64) bool { return !within(pace, t.pace, alikeDivisor) })
	lowest := slices.Min(alike)
	t.least = beyond(lowest, slices.Max(alike)-lowest)
}

// takeOtherPace reads a recent step in the host's pace as lasting if setUsual did not, and the reverse.
func (t *twin) takeOtherPace() {
	if len(t.paces) == 0 {
		return
	}
	for _, other := range []uint64{t.paces[len(t.paces)-1], median(t.paces)} {
		if !within(other, t.pace, alikeDivisor) {
			t.pace, t.doubt = other, "its pace had just changed"
			return
		}
	}
}

// takeOtherDips reads any pace as ordinary if two of the usual epochs had no more, however unlike the median those were.
func (t *twin) takeOtherDips() {
	if len(t.paces) < 2 {
		return
	}
	if second := slices.Sorted(slices.Values(t.paces))[1]; second < t.least {
		t.least, t.doubt = second, cmp.Or(t.doubt, "it had had such low scores before")
	}
}

// agreed returns what two readings of an incident both show.
func agreed(one, other *incident, later []*pb.Epoch) (p Prices) {
	one.finish(later)
	other.finish(later)
	for key, t := range one.twins {
		loss, rival := t.net(), other.twins[key].net()
		if rival.Total() < loss.Total() {
			loss, rival = rival, loss
		}
		switch {
		case t.missedReturn:
			p.Unpriced = append(p.Unpriced, Unpriced{t.Key, "it was due back from a long absence, and has no recent pace"})
		case !within(loss.Total(), rival.Total(), agreedDivisor):
			doubt := cmp.Or(other.twins[key].doubt, "others' paces, by which the pool is shared, had just changed")
			p.Unpriced = append(p.Unpriced, Unpriced{t.Key, fmt.Sprintf("%s, so it may have lost about %d more", doubt, rival.Total()-loss.Total())})
		}
		if loss.Total() > 0 {
			p.Losses = append(p.Losses, loss)
		}
		if t.stopped {
			p.Stopped++
		}
		if t.dipped {
			p.Uneven++
		}
	}
	slices.SortFunc(p.Losses, func(a, b IncidentLoss) int { return bytes.Compare(a.Key, b.Key) })
	slices.SortFunc(p.Unpriced, func(a, b Unpriced) int { return bytes.Compare(a.Key, b.Key) })
	return p
}
