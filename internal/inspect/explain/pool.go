package explain

import (
	"fmt"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func rateOf(epoch *pb.Epoch) protocol.Rate {
	return protocol.RateOf(epoch.GetParams(), epoch.GetPeakPace())
}

// Pool says how far a reward pool has lowered a rate, or nothing if it has not.
func Pool(rate protocol.Rate) string {
	if !rate.Lowered() {
		return ""
	}
	return fmt.Sprintf("The reward pool of %d is shared over the highest total pace so far, %d, so a unit earns about %.4g in place of %d.",
		rate.Pool, rate.PeakPace, rate.Effective(), rate.PerUnit)
}

func (t *text) pool(rate protocol.Rate) {
	if rate.Lowered() {
		t.say("%s", Pool(rate))
	}
}

func exactly(rate protocol.Rate) string {
	if rate.Lowered() {
		return fmt.Sprintf("%d / %d", rate.Pool, rate.PeakPace)
	}
	return fmt.Sprint(rate.PerUnit)
}
