package host

import (
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// A host's funds and its --max-score limit its pace. If an outage keeps its claim from the record
// until after the usual seal, that pace takes a higher score, so the host works on.

// inOvertime reports whether a time is after the usual seal, and the record's claim falls short of a pace.
func (c *claimant) inOvertime(v *view, pace uint64, at int64) bool {
	e, held := v.epoch, max(c.acceptedPace, v.standing.GetPace())
	return protocol.RulesOf(e) >= protocol.Version5 && at > e.GetWorkAt()+e.GetParams().GetWorkMs() && protocol.LowersPace(held, pace)
}

// scoreFor returns the highest score that the host wants on the record at a time, given the limit on its pace.
func (c *claimant) scoreFor(v *view, pace uint64, at int64) uint64 {
	if !c.inOvertime(v, pace, at) || c.outputs.failures.hopeless() {
		return pace
	}
	return min(protocol.MulDiv(pace, uint64(at-v.epoch.GetWorkAt()), uint64(c.params().GetWorkMs())), puzzle.MaxScore)
}
