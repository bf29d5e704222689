package host

import (
	"context"
	"errors"
	"time"

	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A host's last two raises are notes, which it sends once and does not wait for. It learns from the seal whether one has counted.
// journal/closing-notes.md has the reasons.

// noteHeadStart is the longest that work waits for a note to leave, which would otherwise wait for a core behind that work.
const noteHeadStart = 2 * time.Millisecond

// sentNote is a host's last closing note.
type sentNote struct {
	score uint64
	// sealAt is the seal that it was meant for. If that moves, keepers may have lost the note.
	sealAt int64
}

// sendsNotes reports whether the rules take notes, and the host has a claim for them to raise.
func (c *claimant) sendsNotes(v *view) bool {
	return protocol.RulesOf(v.epoch) >= protocol.Version7 && c.score.Load() > 0
}

// hasNoted reports whether a note on its way to the coming seal is as high as a score.
func (c *claimant) hasNoted(v *view, score uint64) bool {
	return c.sendsNotes(v) && c.noted.sealAt == v.epoch.GetSealAt() && score <= c.noted.score
}

// sendNote raises the claim in the background. Its kind is for the log.
func (c *claimant) sendNote(ctx context.Context, score uint64, kind string) {
	c.highestNote, c.sent = max(c.highestNote, score), max(c.sent, score)
	tree := c.outputs.hashed().Tree(score)
	sent := make(chan struct{})
	defer wake.Sleep(ctx, noteHeadStart, sent)
	c.host.running.Go(func() {
		defer close(sent)
		err := c.recompute(ctx, tree)
		if err == nil {
			_, err = c.host.config.API.PostNote(ctx, &pb.PostNoteRequest{Claim: c.signedClaim(score, tree.Root())})
		}
		switch {
		case errors.Is(err, errOtherOutputs):
			c.reportOtherOutputs()
		case err == nil:
			c.log.Info("sent "+kind, "score", score)
		case ctx.Err() == nil:
			c.log.Info("no server took "+kind, "score", score, "why", err)
		}
	})
}
