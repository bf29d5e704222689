package explain

import (
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// showing adds up the hosts of a class that have a pace both in an epoch and usually: that pace, and their twins' pace and weight before it.
type showing struct{ pace, usualPace, weight uint64 }

func (x *incident) showings(hosts map[protocol.Key]*pb.HostRecord) map[string]showing {
	all := map[string]showing{}
	for key, host := range hosts {
		if t, pace := x.twins[key], host.GetPayout().GetPace(); pace > 0 && t.pace > 0 && t.class == host.GetClass() {
			sum := all[t.class]
			all[t.class] = showing{sum.pace + pace, sum.usualPace + t.pace, sum.weight + t.weight}
		}
	}
	return all
}

// convert follows a change of units. The rules' factor for another puzzle will not do, since the incident has faded the weights that it comes from.
// So the host's first pace on it is its usual one, and one with none yet is scaled as the others are.
func (t *twin) convert(now *pb.Params, host *pb.HostRecord, class showing) {
	was, p := t.params, host.GetPayout()
	switch {
	case was == nil || protocol.SameUnits(was, now):
	case was.GetPuzzle() == now.GetPuzzle():
		t.scale(p.GetWeight(), host.GetSeat().GetWeight())
	case class.pace == 0:
		return // nothing tells the new units yet
	default:
		weight := protocol.MulDiv(t.weight, class.pace, max(class.weight, 1))
		if p.GetPace() > 0 {
			t.scale(p.GetPace(), t.pace)
		} else {
			t.scale(class.pace, class.usualPace)
		}
		t.weight = weight
	}
	t.params = now
}

func (t *twin) scale(times, over uint64) {
	scaled := func(n uint64) uint64 { return protocol.MulDiv(n, times, max(over, 1)) }
	t.pace, t.weight = scaled(t.pace), scaled(t.weight)
	for i, pace := range t.paces {
		t.paces[i] = scaled(pace)
	}
}
