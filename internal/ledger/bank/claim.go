package bank

import (
	"bytes"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// RaisedClaim is a post that a higher one has replaced. It is kept only so that a repeat is not taken for a conflict.
type RaisedClaim struct {
	score     uint64
	rootStart [8]byte
	before    *RaisedClaim
}

// Has reports whether a post is this one, or one that it replaced.
func (r *RaisedClaim) Has(c *pb.Claim) bool {
	return r != nil && (r.score == c.GetScore() && bytes.HasPrefix(c.GetRoot(), r.rootStart[:]) || r.before.Has(c))
}

// LoggedNote is one keeper's word on a note that does not count yet.
type LoggedNote struct {
	Keeper uint64
	Note
}

// Note is what two keepers must agree on. The root is part of it, or an early dummy would second a note that a faulty keeper took late.
type Note struct {
	SealAt int64
	Score  uint64
	Root   [32]byte
}

// KeepRaised remembers the claim that a higher one is about to replace.
func (h *Holding) KeepRaised() { h.Raised = &RaisedClaim{h.Score, [8]byte(h.Root[:]), h.Raised} }
