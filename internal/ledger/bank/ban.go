package bank

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A ban stands on one account, and an owner's counts for its machines. It ends their claims from the first epoch that has
// not begun, and their weight at the settlement. It touches neither funds nor a sealed epoch. journal/bans.md has the reasons.

// bannedAndUnbanned returns the keys of an order's bans, and then of its unbans.
func bannedAndUnbanned(o *pb.Order) (keys [][]byte) {
	for _, ban := range o.GetBans() {
		keys = append(keys, ban.GetKey())
	}
	return append(keys, o.GetUnbans()...)
}

func checkBansShape(o *pb.Order) error {
	keys, seen := bannedAndUnbanned(o), map[string]bool{}
	if len(keys) > protocol.MaxBans || len(keys) > 0 && len(o.GetTransfers()) > 0 {
		return malformed("an order bans and unbans at most %d accounts, and then has no transfer", protocol.MaxBans)
	}
	for _, key := range keys {
		if CheckKey(key) != nil || seen[string(key)] {
			return malformed("an order bans and unbans keys of 32 bytes, and none twice; %.32x will not do", key)
		}
		seen[string(key)] = true
	}
	for _, ban := range o.GetBans() {
		if ban.GetFromEpoch() != 0 || ban.GetUntil() < 0 {
			return malformed("an order's ban has no from_epoch, and no end before 1970")
		}
		if err := protocol.CheckBanReason(ban.GetReason()); err != nil {
			return err
		}
	}
	return nil
}

// banSubjects returns the cutoffs by which an old order can undo neither a later ban nor its lifting.
func banSubjects(o *pb.Order) (subjects []string) {
	for _, key := range bannedAndUnbanned(o) {
		subjects = append(subjects, fmt.Sprintf("ban %x", key))
	}
	return subjects
}

func (v *View) checkBans(o *pb.Order) error {
	for _, key := range bannedAndUnbanned(o) {
		if v.Of(key) == nil {
			return pb.Refuse(pb.Reason_REASON_NOT_FOUND, "key %x has no account", key)
		}
	}
	for _, ban := range o.GetBans() {
		if v.hasCome(ban.GetUntil()) {
			return pb.Refuse(pb.Reason_REASON_TOO_LATE, "the ban of key %x would have ended at %s", ban.GetKey(), timeText(ban.GetUntil()))
		}
	}
	return nil
}

func (w *Writer) orderBans(o *pb.Order) {
	w.transferring.Lock()
	defer w.transferring.Unlock()
	for _, ordered := range o.GetBans() {
		a := w.Of(ordered.GetKey())
		from := cmp.Or(a.ban().GetFromEpoch(), protocol.FirstNotBegun(w.Epoch))
		w.setBan(o, a, &pb.Ban{Reason: ordered.GetReason(), Until: ordered.GetUntil(), FromEpoch: from})
	}
	for _, key := range o.GetUnbans() {
		w.setBan(o, w.Of(key), nil)
	}
}

func (w *Writer) setBan(o *pb.Order, a *Account, ban *pb.Ban) {
	if proto.Equal(a.ban(), ban) {
		return
	}
	w.Notify(o.GetId(), banNotice(a, ban))
	w.remember(a)
	a.Change(func(h *Holding) { h.ban = ban })
}

// ban returns an account's own, or nil. The account may be nil.
func (a *Account) ban() *pb.Ban {
	if a == nil {
		return nil
	}
	return a.holding.Load().ban
}

// BanOn is protocol.BanOf for an account, which may be nil.
func (v *View) BanOn(a *Account) *pb.Ban {
	owner := v.ownerOf(a)
	if a.ban() == nil && owner.ban() == nil {
		return nil
	}
	return protocol.BanOf(a.Message(a.Read()), owner.Message(owner.Read()))
}

// NeedUnbanned refuses the claim of a banned host. The reason is one that hosts and relays of earlier releases know.
func (v *View) NeedUnbanned(a *Account) error {
	if ban := v.BanOn(a); protocol.BannedIn(ban, v.number()) { // guard: banned-claim
		return pb.Refuse(pb.Reason_REASON_LIMIT, "%s; its funds stay its own", protocol.DescribeBan(a.Key[:], ban))
	}
	return nil
}

// needUnbannedOwner refuses a new machine even before the ban's first epoch, so that it can pull no other host into the ban.
func needUnbannedOwner(owner *Account) error {
	if ban := owner.ban(); ban != nil { // guard: banned-owner
		return pb.Refuse(pb.Reason_REASON_LIMIT, "this owner can add no machine, as the operator has banned it %s", protocol.BanTerms(ban))
	}
	return nil
}

// outlasts reports whether a ban, which may be nil, goes on after a settlement in this entry.
func (v *View) outlasts(ban *pb.Ban) bool { return ban != nil && !v.hasCome(ban.GetUntil()) }

// BannedNext reports whether an account is to have no weight after a settlement in this entry.
func (v *View) BannedNext(a *Account) bool {
	return v.outlasts(a.ban()) || v.outlasts(v.ownerOf(a).ban()) // guard: banned-fleet
}

// dropEndedBan takes an account of the next checkpoint.
func (v *View) dropEndedBan(next *pb.Account) {
	if !v.outlasts(next.GetBan()) { // guard: ban-ends
		next.Ban = nil
	}
}

// WithBansInForce returns a genesis's accounts with each ban begun, and with no weight under it. A backup can end between an order and its settlement.
func WithBansInForce(accounts []*pb.Account) []*pb.Account {
	banned := map[string]bool{}
	for _, a := range accounts {
		if a.GetBan() != nil {
			banned[string(a.GetKey())] = true
		}
	}
	accounts = slices.Clone(accounts)
	for i, a := range accounts {
		if !banned[string(a.GetKey())] && !banned[string(a.GetOwner())] {
			continue
		}
		a = proto.CloneOf(a)
		if a.GetBan() != nil {
			a.Ban.FromEpoch = 1
		}
		a.Weight = 0
		a.Absence = protocol.EditAbsence(a.GetAbsence(), func(to *pb.Absence) { to.ExcusedWeight, to.Unscaled = 0, false })
		accounts[i] = a
	}
	return accounts
}

// Banned yields the accounts of a range that have a ban, in order of key.
func (v *View) Banned(r Range) iter.Seq[*pb.Account] {
	return v.accountsThat(r, func(a sifted) bool { return a.ban != nil })
}
