package checks

import (
	"context"
	"time"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/court"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

const (
	// patience is how long a claim must have been stuck, with no claim's cover changing, before it is given up.
	// Until then another keeper may be at work on it.
	patience = puzzle.UnitLimit
	// rerunGap is how often a keeper runs a sample again on which another contradicts it.
	rerunGap = time.Second
)

// worthRunning returns those of a claim's due samples that may still decide it.
func (c *claim) worthRunning(samples vote.Samples, cover court.Cover, now time.Duration) vote.Samples {
	if now >= c.rerunAt {
		c.reran, c.rerunAt = vote.Samples{}, now+rerunGap
	}
	if c.lacksResult(cover) {
		// Each of the others could take as long to give none, and only a wrong one would end the claim.
		samples = samples.Within(cover.Awaited)
	}
	return samples.Within(cover.Wanted.Union(cover.Awaited)).Without(c.noResult).Without(c.reran)
}

func (c *claim) lacksResult(cover court.Cover) bool {
	return !c.noResult.Within(cover.Uncovered).Empty()
}

// giveUpIfStuck ends a claim that would keep the epoch open for good: this keeper has
// no result for one of its samples, or it is among a majority that can do no more. It takes two keepers.
func (p *classPlanner) giveUpIfStuck(view *ledger.View, index uint32, cover court.Cover) {
	e, c := p.epoch, &p.epoch.claims[index]
	if !c.stuck {
		c.stuckSince = e.listened
	}
	c.stuck = c.lacksResult(cover) || canDoNoMore(view, cover) && e.majorityCanDoNoMore(view, index)
	if !c.stuck || !cover.Overdue || cover.GaveUp || c.givingUp || e.listened-max(e.lastProgress, c.stuckSince) < patience {
		return
	}
	c.givingUp = true
	ruling := &pb.Ruling{Epoch: view.Number(), Claim: index, Keeper: p.config.Keeper, Clean: vote.Samples{}.Append(nil), GivesUp: true}
	p.submit(&pb.Command{Kind: &pb.Command_Ruling{Ruling: ruling}}, func() { c.givingUp = false })
}

// canDoNoMore reports whether the keeper that has this cover has said all that it can on the claim.
func canDoNoMore(view *ledger.View, cover court.Cover) bool {
	if cover.Disputed.Empty() {
		return cover.GaveUp || cover.Wanted.Empty()
	}
	// Two keepers that disagree have no third, and are asked again in turn.
	return cover.GaveUp || cover.Awaited.Empty() || cover.Contested && len(view.Roster().GetKeepers()) == 2
}

func (e *epoch) majorityCanDoNoMore(view *ledger.View, index uint32) bool {
	keepers, count := view.Roster().GetKeepers(), 0
	for _, k := range keepers {
		if canDoNoMore(view, e.cover(view, index, k.GetId())) {
			count++
		}
	}
	return count >= protocol.Majority(len(keepers))
}

// unloadable stands for a module that this keeper cannot load. No unit of it has a result.
type unloadable struct {
	puzzle.Puzzle
	why error
}

func (u unloadable) Compute(context.Context, []puzzle.Unit, []puzzle.Output) error { return u.why }

func (unloadable) Effort() uint64 { return 1 }
