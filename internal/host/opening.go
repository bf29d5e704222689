package host

import (
	"bytes"
	"context"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
)

// open waits for the seed and opens the claim that was sealed, which need not
// be the last one sent.
func (c *claimant) open() {
	v := c.awaitSeal()
	if v == nil {
		return
	}
	if c.score.Load() > 0 && v.standing.GetScore() == 0 {
		c.log.Warn("the claim gave way to larger bonds at the seal", "advice", "Nothing is lost but this epoch's reward. A higher score keeps a place.")
	}
	c.noteScore(v)
	c.score.Store(v.standing.GetScore())
	if c.opened.Store(v.standing.GetOpened()); v.standing.GetScore() == 0 || v.standing.GetOpened() {
		return
	}
	tree := c.sealedTree(v.standing)
	if tree == nil {
		return
	}
	if !v.awaitTurn(c.ctx, openingDelayMs(v.epoch, v.standing.GetClaimIndex())) {
		return
	}
	var request *pb.PostOpeningRequest
	err := c.persist(c.ctx, "open the claim", func() error {
		v := c.view()
		if v == nil {
			return context.Canceled
		}
		// The seal is looked up on each try, since a refusal may have corrected it.
		if sealID := v.epoch.GetSeal().GetId(); !bytes.Equal(sealID, request.GetOpening().GetSealId()) {
			request = &pb.PostOpeningRequest{Opening: c.opening(tree, sealID)}
		}
		_, err := c.host.config.API.PostOpening(c.ctx, request)
		return err
	})
	if err == nil {
		c.opened.Store(true)
		c.log.Info("opened the claim", "score", tree.Score())
	}
}

// awaitSeal returns the first view with a seal, or nil if the term ends first.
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

// sealedTree returns the tree behind the sealed claim, computing any outputs
// that were lost, or nil if it cannot.
func (c *claimant) sealedTree(sealed *pb.Standing) *puzzle.Tree {
	for c.work.units() < sealed.GetScore() {
		if c.step(c.ctx, sealed.GetScore(), longestStep); c.ctx.Err() != nil {
			return nil
		}
	}
	tree := c.tree
	if tree == nil || tree.Score() != sealed.GetScore() {
		tree = puzzle.NewTree(c.work.outputs[:sealed.GetScore()*puzzle.OutputSize])
	}
	if !bytes.Equal(tree.Root(), sealed.GetRoot()) {
		c.log.Error("cannot open the claim: the sealed root is not that of this host's outputs",
			"advice", "Either someone else has the key, or this machine computes wrongly. Test its memory, and move to a new key.")
		return nil
	}
	return tree
}

func (c *claimant) opening(tree *puzzle.Tree, sealID []byte) *pb.Opening {
	signer := c.host.signer
	outputs, proof := tree.Open(puzzle.Pick(sealID, signer.Public(), tree.Score()))
	return signer.Opening(&pb.Opening{
		Epoch: c.epoch.GetNumber(), SealId: sealID, Score: tree.Score(), Root: tree.Root(), Outputs: outputs, Proof: proof,
	})
}
