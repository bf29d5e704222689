package rules2

import (
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// spotSamples is how many of the first samples a keeper's spot check covered.
const spotSamples = 8

// SamplesOf returns the samples of a ruling's scope, as a half-open range.
func SamplesOf(r *pb.Ruling) (from, to int) {
	switch r.GetScope() {
	case pb.Scope_SCOPE_SPOT:
		return 0, spotSamples
	case pb.Scope_SCOPE_SAMPLE:
		return int(r.GetSample()), int(r.GetSample()) + 1
	case pb.Scope_SCOPE_ALL:
		return 0, puzzle.Samples
	}
	return 0, 0
}

// wantsClean reports whether a claim waits for a clean ruling.
func (l *Ledger) wantsClean(c *claim, r *pb.Ruling) bool {
	switch r.GetScope() {
	case pb.Scope_SCOPE_SPOT:
		return !c.spotClean && !c.ruledFalse && !c.suspected()
	case pb.Scope_SCOPE_SAMPLE:
		d := c.findDispute(r.GetSample())
		return c.waits(d) && !d.ruledBy(r.GetKeeper())
	}
	if c.rerunAt == 0 || c.closed() || c.allClean || c.ruledFalse || c.suspected() {
		return false
	}
	second := l.epoch.tally(c, protocol.SecondRound)
	return !second.saysValid() && (l.now >= c.rerunAt || c.verdict != nil && !second.maySayValid())
}
