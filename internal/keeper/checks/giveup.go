package checks

import (
	"context"
	"time"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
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
func (c *claim) worthRunning(samples vote.Samples, cover ledger.Cover, now time.Duration) vote.Samples {
	if now >= c.rerunAt {
		c.reran, c.rerunAt = vote.Samples{}, now+rerunGap
	}
	if c.lacksResult(cover) {
		// Each of the others could take as long to give none, and only a wrong one would end the claim.
		samples = samples.Within(cover.Awaited)
	}
	return samples.Without(c.noResult).Without(c.reran)
}

func (c *claim) lacksResult(cover ledger.Cover) bool {
	return !c.noResult.Within(cover.Uncovered).Empty()
}

// giveUpIfStuck ends a claim that would keep the epoch open for good: this keeper has
// no result for one of its samples, or keepers contradict each other and no third decides.
func (p *Planner) giveUpIfStuck(view *ledger.View, index uint32, cover ledger.Cover) {
	e, c := p.epoch, &p.epoch.claims[index]
	if !c.stuck {
		c.stuckSince = e.listened
	}
	c.stuck = c.lacksResult(cover) || cover.Contested
	if !c.stuck || !cover.Overdue || c.givingUp || e.listened-max(e.lastProgress, c.stuckSince) < patience {
		return
	}
	c.givingUp = true
	ruling := &pb.Ruling{Epoch: view.Number(), Claim: index, Keeper: p.config.Keeper, Clean: vote.Samples{}.Append(nil), GivesUp: true}
	p.config.Submit(&pb.Command{Kind: &pb.Command_Ruling{Ruling: ruling}}, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		c.givingUp = false
	})
}

// unloadable stands for a module that this keeper cannot load. No unit of it has a result.
type unloadable struct {
	puzzle.Puzzle
	why error
}

func (u unloadable) Compute(context.Context, []puzzle.Unit, []puzzle.Output) error { return u.why }

func (unloadable) Effort() uint64 { return 1 }
