package ledger

import (
	"bytes"

	"kestrelgrid.example/assay/internal/ledger/bank"
	"kestrelgrid.example/assay/internal/support/undo"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// View is the ledger after one entry. Any number of goroutines may read it, with no
// lock, while later entries are applied. Its summary, settings and facts never change.
// An account or a claim's votes may show later entries too, all of which are committed, unless it is [View.Exact].
type View struct {
	state
	// pastCourt is nil unless it is exact.
	pastCourt *undo.Past
}

// Index returns the log index of the last entry applied.
func (v *View) Index() uint64 { return v.index }

// Now returns the stamp of the last entry applied.
func (v *View) Now() int64 { return v.now }

// Roster returns the current keepers.
func (v *View) Roster() *pb.Roster { return v.roster }

// NextParams returns the settings of the epoch after the open one.
func (v *View) NextParams() *pb.Params { return v.nextParams }

// Account returns the account of a host given by name or by key in hex, or nil.
func (v *View) Account(host string) *pb.Account {
	return v.Accounts([]string{host})[0]
}

// CheckpointHash returns the hash of the checkpoint that the open epoch started from, which its challenge signs.
func (v *View) CheckpointHash() []byte { return v.beforeHash }

// News returns what keepers sign of the open epoch. Every keeper has the same after the same entry.
func (v *View) News() *pb.News {
	news := &pb.News{Epoch: v.summary, Hosts: uint32(v.table.Len())}
	if len(v.summary.GetChallenge()) > 0 && v.summary.GetSeal() == nil {
		news.CheckpointHash = v.beforeHash
	}
	for _, class := range protocol.Classes(v.summary) {
		news.NextPuzzles = append(news.NextPuzzles, v.NextParamsOf(class).GetPuzzle())
	}
	return news
}

// Known reports whether a key has had a claim accepted lately.
func (v *View) Known(key []byte) bool {
	if bank.CheckKey(key) != nil {
		return false
	}
	a := v.bank.Of(key)
	return a != nil && v.known(a)
}

// Standing returns a host's place in the open epoch.
func (v *View) Standing(key []byte) *pb.Standing {
	if bank.CheckKey(key) != nil {
		return nil
	}
	v.bank.RLock()
	defer v.bank.RUnlock()
	a := v.bank.Of(key)
	h := a.Read()
	s := &pb.Standing{Account: a.Message(h), Leaving: h.Leaving, Score: h.Score, Ban: v.bankView().BanOn(a), OwnerChanging: v.bank.OwnerIsChanging(a)}
	if h.Leaving {
		s.FundedIn = h.FundedIn
	}
	if v.weighsInOtherUnits(s.GetAccount()) {
		s.Account.Absence = protocol.EditAbsence(h.Absence, func(a *pb.Absence) { a.Unscaled = true })
	}
	if h.Score > 0 {
		s.Root = bytes.Clone(h.Root[:])
	}
	if h.Score > 0 && v.phase() == pb.Phase_PHASE_WORK {
		s.Pace = v.paceOf(&h)
	}
	if v.court != nil {
		s.Seat = v.seatOf(a)
	}
	if v.court != nil && a != nil && a.Claim != bank.Absent {
		s.ClaimIndex, s.Opened = uint32(a.Claim), v.court.IsOpened(uint32(a.Claim))
	}
	return s
}

// Preview says what a command would do if no other came first. It checks no signature, so it
// can turn away hopeless requests before they cost anything.
func (v *View) Preview(cmd *pb.Command) Result {
	if v.upgrading {
		return Result{Err: errUpgrading}
	}
	if b := cmd.GetBallot(); b != nil {
		return v.previewBallot(b)
	}
	// These could be refused for part of an order. The operator's orders can be long, and the log decides whether funds cover them.
	if cmd.GetClaim() != nil || cmd.GetGoodbye() != nil || cmd.GetOwnerOrder() != nil || cmd.GetEnrolment() != nil {
		v.bank.RLock()
		defer v.bank.RUnlock()
	}
	change, err := v.plan(cmd, found{})
	result := v.result(cmd, change, err)
	if !result.NeedsEntry() {
		return result
	}
	if err := v.checkNewNames(cmd); err != nil {
		return Result{Err: err}
	}
	return result
}

// checkNewNames keeps out of the log an order that would give a name which reads as something else.
// That is no rule of the log, since what Unicode composes grows with its versions.
func (v *View) checkNewNames(cmd *pb.Command) error {
	check := func(key []byte, name string) error {
		if name == "" || name == v.bank.Of(key).Read().Name {
			return nil
		}
		return protocol.CheckNewName(name)
	}
	for _, t := range cmd.GetOrder().GetTransfers() {
		if err := check(t.GetHost(), t.GetName()); err != nil {
			return err
		}
	}
	if e := cmd.GetEnrolment(); e != nil {
		return check(e.GetHost(), e.GetName())
	}
	return check(cmd.GetOwnerOrder().GetMachine(), cmd.GetOwnerOrder().GetName())
}

// Exact returns a View whose accounts, lines, orders and hosts show no later entry, so that they are the same on all keepers.
// It is for one look-up. It is nil if too much has changed since.
func (v *View) Exact() *View {
	books, isExact := v.bank.At(v.index)
	exact := &View{state: v.state}
	exact.bank = books
	if v.court != nil {
		exact.pastCourt = v.court.Changes().After(v.index)
	}
	if !isExact || v.court != nil && exact.pastCourt == nil {
		return nil
	}
	return exact
}

// Undone returns how many later changes the View has had to look through.
func (v *View) Undone() int { return v.bank.Undone() + v.pastCourt.Undone() }

// ListedAt returns a View whose lists show the orders up to an earlier entry of the open epoch, and no later one.
// They show no later claim either, unless too much has changed since.
func (v *View) ListedAt(index uint64) *View {
	then := *v
	then.index = index
	then.bank, _ = v.bank.At(index)
	return &then
}
