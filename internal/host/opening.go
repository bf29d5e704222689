package host

import (
	"bytes"
	"context"
	"errors"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// open waits for the seed and opens the claim that was sealed, which need not
// be the last one sent.
func (c *claimant) open() {
	v := c.awaitSeal()
	if v == nil {
		return
	}
	c.explainNoClaim(v)
	c.noteScore(v)
	c.score.Store(v.standing.GetScore())
	if v.standing.GetScore() == 0 {
		return
	}
	err := c.openUnder(v)
	if errors.Is(err, errResealed) {
		c.open()
		return
	}
	c.explainLowScore(v)
	switch {
	case err == nil:
		c.opened.Store(true)
	case c.view() == nil:
	case errors.Is(err, errFailedSample):
		c.givenUp.Store(true)
		c.log.Error("the claim cannot be opened", "why", err, "advice", adviceModule)
	case pb.ReasonOf(err) != pb.Reason_REASON_UNSPECIFIED:
		c.givenUp.Store(true)
		c.reportRefusal("open the claim", err)
	default:
		c.givenUp.Store(true)
		c.log.Error("the claim stays unopened, to keep its bond", "why", err,
			"advice", "Its fee and reward are lost. Test the memory and cooling of each machine that runs the key.")
	}
}

var (
	errResealed     = errors.New("the epoch has another seal")
	errFailedSample = errors.New("the module failed on over half of the sampled units")
)

// openUnder opens the claim under a view's seal, unless that has been done.
func (c *claimant) openUnder(v *view) error {
	needed, err := c.completeOutputs(v.standing.GetScore())
	if !needed {
		return err
	}
	opening, err := c.prepareOpening(v)
	if err != nil {
		return err
	}
	// A refusal may correct the seal, and the samples with it.
	resealed := func() bool {
		now := c.view()
		if now == nil || now.epoch.GetSeal() == nil {
			return false
		}
		return !bytes.Equal(now.epoch.GetSeal().GetId(), opening.GetSealId())
	}
	posted := false
	err = c.retry(c.ctx, "open the claim", func() error {
		if resealed() {
			return nil
		}
		_, err := c.host.config.API.PostOpening(c.ctx, &pb.PostOpeningRequest{Opening: opening})
		posted = err == nil
		return err
	})
	switch {
	case posted:
		c.log.Info("opened the claim", "score", opening.GetScore())
	case err == nil:
		return errResealed
	}
	return err
}

// awaitSeal returns the first view with a seal, or nil if the run ends first.
func (c *claimant) awaitSeal() *view {
	for {
		v := c.view()
		if v == nil || v.epoch.GetSeal() != nil {
			return v
		}
		select {
		case <-v.superseded:
		case <-c.ctx.Done():
		}
	}
}

// explainNoClaim says why work has led to no sealed claim, unless a refusal has said so.
func (c *claimant) explainNoClaim(sealed *view) {
	switch {
	case sealed.standing.GetScore() > 0:
	case c.outputs.failures.hopeless() && c.score.Load() == 0:
		c.log.Error("no claim is made, as the module fails on too many units", "advice", adviceModule)
	case c.score.Load() > 0:
		c.log.Warn("the claim got no place, as the epoch has too many",
			"advice", "Its stake is refunded, but it earns nothing and any weight falls. Places go by weight and then by score. Tell the operator if it recurs.")
	case c.began() && c.outputs.units() < c.least && !c.staysOut(sealed):
		c.log.Warn("the work fell short of a score worth claiming", "units", c.outputs.units(), "needs", c.least,
			"advice", "If the host ran for the whole work phase, run `assay host test`.")
	}
}

// prepareOpening returns the signed opening of the sealed claim, once its samples have been found right.
func (c *claimant) prepareOpening(v *view) (*pb.Opening, error) {
	tree := c.outputs.hashed().Tree(v.standing.GetScore())
	signer, sealID := c.host.signer, v.epoch.GetSeal().GetId()
	picks := puzzle.Pick(sealID, signer.Public(), tree.Score())
	err := c.recompute(c.ctx, tree, picks[:]...)
	if errors.Is(err, errOtherOutputs) {
		c.counters.Faults.Add(1)
		c.blameRunner(0) // an error that does not repeat has no unit to show it, and may be in any
	}
	if err != nil {
		return nil, err
	}
	root := tree.Root()
	if !bytes.Equal(root, v.standing.GetRoot()) {
		return nil, errors.New("the sealed root is not that of this host's outputs")
	}
	outputs, proof := tree.Open(picks)
	// This comes first: zeros that a runner or a fault has made up are not the module's failure.
	if err := c.checkOwn(c.ctx, v.epoch, &picks, outputs); err != nil {
		return nil, err
	}
	if protocol.CheckSamples(v.epoch, outputs) != nil {
		return nil, errFailedSample
	}
	if failed := protocol.FailedSamples(v.epoch, outputs); failed > 0 {
		c.log.Warn("the claim will earn nothing, as the module failed on a sampled unit", "failed", failed, "advice", adviceModule)
	}
	return signer.Opening(&pb.Opening{
		Epoch: v.epoch.GetNumber(), SealId: sealID, Score: tree.Score(), Root: root,
		Outputs: outputs, Proof: proof,
	}), nil
}

// completeOutputs computes what the sealed score needs and this process lacks.
// None are needed once an earlier process, or another machine, has opened the claim.
func (c *claimant) completeOutputs(score uint64) (needed bool, _ error) {
	for {
		v := c.view()
		switch {
		case v == nil:
			return false, context.Canceled
		case v.standing.GetOpened():
			return false, nil
		case c.outputs.units() >= score:
			return true, nil
		}
		c.step(c.ctx, score, longestStep)
	}
}
