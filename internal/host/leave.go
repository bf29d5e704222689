package host

import (
	"context"
	"fmt"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	leavingText = "This host makes no new claims on one network. `assay host join` removes this file.\n"
	// begunFile has the network's ID and the number of the last epoch in which the host began to work.
	begunFile = "begun"
	begunText = "%x %d"
)

// Leave tells the host of a folder to leave a network, now if it is running and at every
// later start. It finishes any claim that it has begun to work on, makes no other, and says goodbye.
// Leave returns once a running host has had time to notice.
func Leave(ctx context.Context, dir disk.FS, network []byte) error {
	name := leavingMarker.on(network)
	if slices.Equal(LastNetwork(dir), network) {
		name = leavingMarker.untagged() // a host of version 6 may still be running, or be started again
	}
	if err := disk.WriteFile(dir, name, []byte(leavingText)); err != nil {
		return err
	}
	AwaitNoticed(ctx)
	return nil
}

// Leaving reports whether the host of a folder has been told to leave a network.
func Leaving(dir disk.FS, network []byte) (bool, error) {
	files, err := leavingMarker.find(dir, network)
	return len(files) > 0, err
}

// BeganIn returns the last epoch in which the host of a folder began to work on a network, or 0 if the folder does not say.
func BeganIn(dir disk.FS, network []byte) (epoch uint64) {
	text, _ := disk.ReadFile(dir, begunFile)
	var noted []byte
	if _, err := fmt.Sscanf(string(text), begunText, &noted, &epoch); err != nil || !slices.Equal(noted, network) {
		return 0
	}
	return epoch
}

// Join undoes Leave.
func Join(dir disk.FS, network []byte) error { return leavingMarker.remove(dir, network) }

// JoinEverywhere undoes Leave on every network.
func JoinEverywhere(dir disk.FS) error { return leavingMarker.removeEverywhere(dir) }

func (h *Host) readLeaving() {
	leaving, err := Leaving(h.config.Dir, h.config.Network)
	if err != nil {
		h.log.Debug("cannot list the host's folder", "why", err)
		return
	}
	if h.beganIn.Load() == 0 {
		h.beganIn.CompareAndSwap(0, BeganIn(h.config.Dir, h.config.Network))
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
func (t *epochRun) hasClaim(v *view) bool { return t.claiming.Load() || v.standing.GetScore() > 0 }

// began reports whether the host has worked in the epoch, in whichever attempt or process.
func (t *epochRun) began() bool { return t.host.beganIn.Load() == t.epoch.GetNumber() }

// staysOut reports whether the run is to make no claim. A goodbye on the record may have come from elsewhere.
func (t *epochRun) staysOut(v *view) bool { return t.missesEpoch(v) || t.awaitsStop(v) }

// awaitsStop reports whether the run holds back for a while, as the process is about to be stopped.
func (t *epochRun) awaitsStop(v *view) bool { return v.stopping && !t.began() && !t.hasClaim(v) }

// missesEpoch reports whether the run has a lasting reason to stay out.
func (t *epochRun) missesEpoch(v *view) bool {
	leaves := v.leaving || v.standing.GetLeaving()
	return (leaves && !t.began() || v.lacksClass || t.rests(v) || v.banned()) && !t.hasClaim(v)
}

// reserveClaim reports whether the run may post a claim. If so, a goodbye waits for the seal.
func (t *epochRun) reserveClaim() bool { return t.reserve(func() { t.claiming.Store(true) }) }

// reserveWork reports whether the run may work. If so, it finishes the epoch even if it is then told to leave.
func (t *epochRun) reserveWork() bool { return t.began() || t.reserve(t.noteBeginning) }

func (t *epochRun) noteBeginning() {
	h, epoch := t.host, t.epoch.GetNumber()
	h.beganIn.Store(epoch)
	if dir := h.config.Dir; dir != nil {
		text := fmt.Appendf(nil, begunText, h.config.Network, epoch)
		h.begun.submit(h.life, func() error { return disk.WriteFile(dir, begunFile, text) })
	}
}

func (t *epochRun) reserve(note func()) bool {
	t.host.mu.Lock()
	defer t.host.mu.Unlock()
	if t.staysOut(t.host.view.Load()) {
		return false
	}
	note()
	return true
}

// leaveIfDue says goodbye, once in a run, if the host is leaving and will raise its claim no more.
func (t *epochRun) leaveIfDue(v *view) {
	scoreMayRise := (t.hasClaim(v) || t.began()) && v.epoch.GetSeal() == nil
	onRecord := v.standing.GetScore() > 0 || !holdsNothing(v.standing.GetAccount())
	// A key that moves works to the end in its old class.
	moves := v.moving && !v.leaving && v.epoch.GetSeal() != nil
	if !v.leaving && !moves || t.saidGoodbye || v.standing.GetLeaving() || v.recalled || scoreMayRise || !onRecord {
		return
	}
	t.saidGoodbye = true
	t.host.running.Go(func() { t.sayGoodbye(moves) })
}

func (t *epochRun) sayGoodbye(moves bool) {
	goodbye := &pb.Goodbye{Epoch: t.epoch.GetNumber(), Moves: moves}
	if moves {
		goodbye.To = *t.host.config.Class
	}
	request := &pb.PostGoodbyeRequest{Goodbye: t.host.signer.Goodbye(goodbye)}
	send := func() error {
		_, err := t.host.config.API.PostGoodbye(t.ctx, request)
		return err
	}
	// It is too late if the epoch has just settled, and then the next run says it again.
	err := t.retryAndReport(t.ctx, "say goodbye", send, pb.Reason_REASON_TOO_LATE)
	if err == nil {
		t.host.log.Info("said goodbye: the bonds come free when this epoch settles", "epoch", t.epoch.GetNumber())
	}
}

// holdsNothing reports whether an account has no weight, claim, bond or allowance.
func holdsNothing(a *pb.Account) bool {
	return a.GetWeight() == 0 && a.GetStaked() == 0 && a.GetBond() == 0 && a.GetAllowance() == 0
}

// Departure is when a key that says goodbye in the open epoch is free.
type Departure struct {
	// Epoch is the one whose settlement frees the funds, in about In, unless the operator has Held it.
	Epoch uint64
	In    time.Duration
	Held  bool
	// Locked is the funds that are not free yet.
	Locked uint64
	// Done is set if the key has no weight, claim, bond or allowance.
	Done bool
	// ClaimMayLand is set if the key has funds and the epoch takes claims, so that one may be on its way.
	ClaimMayLand bool
}

// DepartureOf reads a key's departure from an answer to Watch.
func DepartureOf(now *pb.WatchResponse) Departure {
	e, account := now.GetEpoch(), now.GetStanding().GetAccount()
	startsAgain := e.GetPhase() == pb.Phase_PHASE_CHALLENGE && e.GetAttempt() > 0
	return Departure{
		Epoch: e.GetNumber(), In: millis(expectedDeadline(e, now.GetNow()) - now.GetNow()),
		Held:   protocol.KeptWaiting(e),
		Locked: account.GetBond() + account.GetStaked(), Done: holdsNothing(account),
		ClaimMayLand: (e.GetPhase() == pb.Phase_PHASE_WORK || startsAgain) && funds(account) > 0,
	}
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
