package keepertest

import (
	"fmt"
	"time"

	"kestrelgrid.example/assay/internal/keeper"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// stepMs is well short of the jump that breaks a keeper's service.
const stepMs = 3500

// Advance moves the clock in one step. That is an outage, unless the open epoch is waiting.
func (c *Cluster) Advance(by time.Duration) { c.wallMs.Add(by.Milliseconds()) }

// runUntil moves the clock, with no outage, until the leader's status meets a condition.
func (c *Cluster) runUntil(what string, holds func(leader *pb.GetStatusResponse) bool) {
	c.t.Helper()
	c.Until(what, func() bool {
		// This comes first, so that the status shows all that the last step has brought about.
		mayStep := c.catchUp()
		leader := c.Leader()
		if holds(leader) {
			return true
		}
		// Signing takes no record time, and the phase that follows it must get all of its own.
		if p := leader.GetEpoch().GetPhase(); mayStep && p != pb.Phase_PHASE_CHALLENGE && p != pb.Phase_PHASE_SEALED {
			c.wallMs.Add(stepMs)
		}
		return false
	})
}

func (c *Cluster) catchUp() bool {
	var running []*keeper.Keeper
	for _, m := range c.members {
		if m.ended != nil && !m.ignored {
			running = append(running, m.keeper)
		}
	}
	return CatchUp(&c.wallMs, running)
}

// RunTo moves the clock, with no outage, until an epoch has reached a phase.
// It returns the open epoch.
func (c *Cluster) RunTo(epoch uint64, phase pb.Phase) (open *pb.Epoch) {
	c.t.Helper()
	c.runUntil(fmt.Sprintf("epoch %d reaches %v", epoch, phase), func(leader *pb.GetStatusResponse) bool {
		open = leader.GetEpoch()
		return reached(open, epoch, phase)
	})
	return open
}

func reached(open *pb.Epoch, epoch uint64, phase pb.Phase) bool {
	return open.GetNumber() > epoch || open.GetNumber() == epoch && open.GetPhase() >= phase
}

// RunPast moves the clock, with no outage, until the record's time has passed a stamp.
func (c *Cluster) RunPast(stamp int64) {
	c.t.Helper()
	c.runUntil(fmt.Sprint("the record passes ", stamp), func(leader *pb.GetStatusResponse) bool {
		// A window closes one entry after the heartbeats that reach its end.
		return leader.GetAppliedAt() > stamp+stepMs
	})
}

// RunUpTo moves the clock, with no outage, to within one step before a stamp. RunPast can overshoot by a heartbeat.
func (c *Cluster) RunUpTo(stamp int64) {
	c.t.Helper()
	c.runUntil(fmt.Sprint("the clock nears ", stamp), func(*pb.GetStatusResponse) bool { return c.wallMs.Load()+stepMs > stamp })
	c.Until("the keepers have logged that time", c.catchUp)
}
