package posts

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// backupWait is how long an answer waits for the backups. It is short, since a relay passes on one order at a time.
const backupWait = 2 * time.Second

// Backups is the part of backups.Feeder that says when an order may be answered.
type Backups interface {
	HoldsAnswers() bool
	Lacks(index uint64) (_ bool, changed <-chan struct{})
}

// ErrNotBackedUp answers an order whose entry a backup lacks. Every keeper would say the same.
var ErrNotBackedUp error = &pb.Refusal{
	Reason: pb.Reason_REASON_UNAVAILABLE,
	Message: "the order's outcome is on the record, but a backup lacks it; " +
		"repeat it once `assay status` shows that every backup is up to date",
}

// needsBackup reports whether a post is a decided order that a refounding must not undo. It must undo no refusal either.
func (p *post) needsBackup() bool {
	switch pb.ReasonOf(p.result.Err) {
	case pb.Reason_REASON_MALFORMED, pb.Reason_REASON_BAD_SIGNATURE, pb.Reason_REASON_TOO_EARLY, pb.Reason_REASON_OVERLOADED, pb.Reason_REASON_UNAVAILABLE:
		return false
	}
	c := p.command
	paused := c.GetGoodbye().GetPauseUntil() > 0 && p.result.Err == nil
	return paused || passesOn(c.GetOrder()) || c.GetOwnerOrder() != nil || c.GetInstruction() != nil || c.GetEnrolment() != nil
}

// passesOn reports whether an order changes what a new network takes over from a backup, or the rights that its founder is told to give again.
// The other orders steer only the old network's keepers, and must work while a backup is away.
func passesOn(o *pb.Order) bool {
	settings := o.GetParams() != nil || len(o.GetModule()) > 0 || o.GetRetireClass() || strings.HasPrefix(o.GetKeeps(), protocol.ClassSubject(""))
	rights := len(o.GetGrants()) > 0 || o != nil && o.PaymentsKey != nil
	return protocol.BearsOnFunds(o) || len(o.GetLeases())+len(o.GetBans())+len(o.GetUnbans()) > 0 || settings || rights
}

// withholdUnlessBackedUp replaces the results that need the backups, if those do not get their entries soon.
func (s *Intake) withholdUnlessBackedUp(ctx context.Context, posts []*post) {
	if !slices.ContainsFunc(posts, (*post).needsBackup) {
		return
	}
	err := s.awaitBackups(ctx)
	for _, p := range posts {
		if err != nil && p.needsBackup() {
			p.result = ledger.Result{Err: err}
		}
	}
}

// awaitBackups returns nil once the backups have all orders that were carried out before the call.
func (s *Intake) awaitBackups(ctx context.Context) error {
	if !s.Backups.HoldsAnswers() {
		return nil
	}
	// A repeat may have been answered from an entry that was still being applied.
	view, err := s.Health.ConfirmedView(ctx)
	if err != nil {
		return err
	}
	wanted, wait := view.BookedIndex(), backupWait
	if s.unbacked.Load() == wanted {
		wait = 0
	}
	err = s.awaitBackedUp(ctx, wanted, time.After(wait))
	if errors.Is(err, ErrNotBackedUp) {
		s.unbacked.Store(wanted)
	}
	return err
}

func (s *Intake) awaitBackedUp(ctx context.Context, index uint64, timeout <-chan time.Time) error {
	for {
		lacks, changed := s.Backups.Lacks(index)
		if !lacks {
			return nil
		}
		woken, err := s.Health.Await(ctx, changed, timeout)
		if err != nil {
			return err
		}
		if !woken {
			return ErrNotBackedUp
		}
	}
}
