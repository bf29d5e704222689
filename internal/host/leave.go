package host

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// leavingFile is in a host's folder for as long as its owner wants the key to stay out.
	leavingFile = "leaving"
	leavingText = "This host makes no new claims. `assay host join` removes this file.\n"
	// leavingPoll is how often a running host looks for that file.
	leavingPoll = time.Second
)

// Leave tells the host of a folder to leave, now if it is running and at every
// later start. It finishes any claim that it has made, makes no other, does its
// duties until nothing is unpaid, and says goodbye.
// Leave returns once a running host has had time to notice.
func Leave(ctx context.Context, dir disk.FS) error {
	if err := disk.WriteFile(dir, leavingFile, []byte(leavingText)); err != nil {
		return err
	}
	select {
	case <-time.After(leavingPoll + leavingPoll/2):
	case <-ctx.Done():
	}
	return nil
}

// Leaving reports whether the host of a folder has been told to leave.
func Leaving(dir disk.FS) (bool, error) {
	names, err := dir.List() // the name is enough, so the file may belong to another user
	return slices.Contains(names, leavingFile), err
}

// Join undoes Leave.
func Join(dir disk.FS) error {
	if err := dir.Remove(leavingFile); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return dir.Sync()
}

// followLeaving looks for the owner's word until ctx ends. It may hang with the disk, so nothing waits for it.
func (h *Host) followLeaving(ctx context.Context) {
	ticker := time.NewTicker(leavingPoll)
	defer ticker.Stop()
	for {
		h.readLeaving()
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

func (h *Host) readLeaving() {
	leaving, err := Leaving(h.config.Dir)
	if err != nil {
		h.log.Debug("cannot list the host's folder", "why", err)
		return
	}
	h.update(func(old *view) *view {
		if old.leaving == leaving {
			return nil
		}
		next := old.successor()
		next.leaving = leaving
		return next
	})
}

// hasClaim reports whether the key has a claim on the record or on its way.
func (t *term) hasClaim(v *view) bool { return t.claiming.Load() || v.standing.GetScore() > 0 }

// staysOut reports whether the term is to make no claim. A goodbye on the record may have come from elsewhere.
func (t *term) staysOut(v *view) bool {
	return (v.leaving || v.standing.GetLeaving()) && !t.hasClaim(v)
}

// reserveClaim reports whether the term may post a claim. If so, a goodbye waits for the seal.
func (t *term) reserveClaim() bool {
	t.host.mu.Lock()
	defer t.host.mu.Unlock()
	if t.staysOut(t.host.view.Load()) {
		return false
	}
	t.claiming.Store(true)
	return true
}

// leaveIfDue says goodbye, once in a term, if the host is leaving and no later epoch would pay it.
func (t *term) leaveIfDue(v *view) {
	scoreMayRise := t.hasClaim(v) && v.epoch.GetSeal() == nil
	onRecord := v.standing.GetScore() > 0 || v.standing.GetAccount().GetWeight() > 0
	if !v.leaving || t.saidGoodbye || v.standing.GetLeaving() || scoreMayRise || !onRecord {
		return
	}
	if gainsByStaying(v.epoch, v.standing) {
		return
	}
	t.saidGoodbye = true
	t.host.running.Go(t.sayGoodbye)
}

func (t *term) sayGoodbye() {
	request := &pb.PostGoodbyeRequest{Goodbye: t.host.signer.Goodbye(&pb.Goodbye{Epoch: t.epoch.GetNumber()})}
	err := t.persist(t.ctx, "say goodbye", func() error {
		_, err := t.host.config.API.PostGoodbye(t.ctx, request)
		return err
	})
	if err == nil {
		t.host.log.Info("said goodbye: the bonds come free when this epoch settles", "epoch", t.epoch.GetNumber())
	}
}

// unpaidAfter returns what an ordinary settlement of the open epoch leaves unpaid,
// if the key's claim is accepted. A longer work phase or a change of units pays more.
func unpaidAfter(e *pb.Epoch, s *pb.Standing) uint64 {
	rate, unpaid, weight := e.GetParams().GetRewardPerUnit(), s.GetAccount().GetUnpaid(), s.GetAccount().GetWeight()
	total := unpaid + s.GetScore()*rate
	if rate > 0 && weight > total/rate {
		return 0
	}
	due := weight * rate
	if e.GetCarriedEpochs() == 0 && unpaid > due {
		due += min(unpaid-due, due) // arrears
	}
	return total - due
}

// gainsByStaying reports whether weight in the next epoch would collect pay.
func gainsByStaying(e *pb.Epoch, s *pb.Standing) bool {
	return e.GetParams().GetRewardPerUnit() > 0 && unpaidAfter(e, s) > 0
}

// holdsNothing reports whether an account has no weight, claim or bond.
func holdsNothing(a *pb.Account) bool {
	return a.GetWeight() == 0 && a.GetStaked() == 0 && a.GetBond() == 0
}

// Departure is what a key that leaves can expect.
type Departure struct {
	// Epoch is the one whose settlement frees the funds, in about In, unless the operator has Held it.
	Epoch uint64
	In    time.Duration
	Held  bool
	// Locked is the funds that are not free yet.
	Locked uint64
	// Unpaid is the reward that an early goodbye gives up.
	Unpaid uint64
	// Uncollected is the reward that stays on the account if the key has no weight after Epoch.
	Uncollected uint64
	// Done is set if the key has no weight, no claim and no bond.
	Done bool
}

// ForecastDeparture works out a key's departure from an answer to Watch. With
// atOnce the key says goodbye in the open epoch, whatever is unpaid.
func ForecastDeparture(now *pb.WatchResponse, atOnce bool) Departure {
	e, s, account := now.GetEpoch(), now.GetStanding(), now.GetStanding().GetAccount()
	p := e.GetParams()
	d := Departure{Epoch: e.GetNumber(), Locked: account.GetBond() + account.GetStaked(), Done: holdsNothing(account)}
	deadline := expectedDeadline(e, now.GetNow())
	switch {
	case atOnce || s.GetLeaving() || !gainsByStaying(e, s):
		d.Unpaid = unpaidAfter(e, s)
	// Without a claim the key has no weight in the next epoch, unless the table is carried over.
	case s.GetScore() == 0:
		d.Uncollected = unpaidAfter(e, s)
	default:
		d.Epoch++
		deadline = nextWorkAt(e, now.GetNow()) + p.GetWorkMs() + p.GetValidationMs()
	}
	d.In = millis(deadline - now.GetNow())
	begun := d.Epoch == e.GetNumber() && e.GetPhase() > pb.Phase_PHASE_WAITING
	d.Held = !begun && e.GetHoldEpoch() != 0 && d.Epoch >= e.GetHoldEpoch()
	return d
}

// expectedDeadline returns when an epoch's validation window ends, or now if it has.
func expectedDeadline(e *pb.Epoch, now int64) int64 {
	p := e.GetParams()
	switch {
	case e.GetDeadline() > 0:
		return max(e.GetDeadline(), now)
	case e.GetSealAt() > 0:
		return max(e.GetSealAt(), now) + p.GetValidationMs()
	default:
		return max(e.GetDueAt(), now) + p.GetWorkMs() + p.GetValidationMs()
	}
}

// nextWorkAt returns the earliest time of the work phase that follows an epoch's.
func nextWorkAt(e *pb.Epoch, now int64) int64 {
	due := e.GetDueAt()
	if due == 0 {
		due = now
	}
	return max(due+protocol.PeriodMs(e.GetParams()), expectedDeadline(e, now))
}
