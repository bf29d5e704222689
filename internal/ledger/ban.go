package ledger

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
		if checkKey(key) != nil || seen[string(key)] {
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

// checkRightsUnder refuses a grant of a right that some rules do not know.
func checkRightsUnder(rules uint32, commands ...*pb.Command) error {
	isLater := func(right pb.Right) bool { return right/protocol.FieldsAVersion > pb.Right(rules) } //nolint:gosec // a version is small
	for _, cmd := range commands {
		for _, g := range cmd.GetOrder().GetGrants() {
			if at := slices.IndexFunc(g.GetRights(), isLater); at >= 0 {
				return malformed("rules %d have no right %q", rules, protocol.RightName(g.GetRights()[at]))
			}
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

func (s *state) checkBans(o *pb.Order) error {
	for _, key := range bannedAndUnbanned(o) {
		if s.bank.of(key) == nil {
			return pb.Refuse(pb.Reason_REASON_NOT_FOUND, "key %x has no account", key)
		}
	}
	for _, ban := range o.GetBans() {
		if s.hasCome(ban.GetUntil()) {
			return pb.Refuse(pb.Reason_REASON_TOO_LATE, "the ban of key %x would have ended at %s", ban.GetKey(), timeText(ban.GetUntil()))
		}
	}
	return nil
}

func (l *Ledger) orderBans(o *pb.Order) {
	l.bank.transferring.Lock()
	defer l.bank.transferring.Unlock()
	for _, ordered := range o.GetBans() {
		a := l.bank.of(ordered.GetKey())
		from := cmp.Or(a.ban().GetFromEpoch(), protocol.FirstNotBegun(l.summary))
		l.setBan(o, a, &pb.Ban{Reason: ordered.GetReason(), Until: ordered.GetUntil(), FromEpoch: from})
	}
	for _, key := range o.GetUnbans() {
		l.setBan(o, l.bank.of(key), nil)
	}
}

func (l *Ledger) setBan(o *pb.Order, a *account, ban *pb.Ban) {
	if proto.Equal(a.ban(), ban) {
		return
	}
	l.notify(o.GetId(), banNotice(a, ban))
	l.remember(a)
	a.change(func(h *holding) { h.ban = ban })
}

// ban returns an account's own, or nil. The account may be nil.
func (a *account) ban() *pb.Ban {
	if a == nil {
		return nil
	}
	return a.holding.Load().ban
}

// ownerOf returns a machine's owner, and nil for any other account.
func (s *state) ownerOf(a *account) *account {
	if owner := a.readTies().owner; len(owner) > 0 {
		return s.bank.of(owner)
	}
	return nil
}

// banOn is protocol.BanOf for an account, which may be nil.
func (s *state) banOn(a *account) *pb.Ban {
	owner := s.ownerOf(a)
	if a.ban() == nil && owner.ban() == nil {
		return nil
	}
	return protocol.BanOf(a.message(a.read()), owner.message(owner.read()))
}

// needUnbanned refuses the claim of a banned host. The reason is one that hosts and relays of earlier releases know.
func (s *state) needUnbanned(a *account) error {
	if ban := s.banOn(a); protocol.BannedIn(ban, s.number()) { // guard: banned-claim
		return pb.Refuse(pb.Reason_REASON_LIMIT, "%s; its funds stay its own", protocol.DescribeBan(a.key[:], ban))
	}
	return nil
}

// needUnbannedOwner refuses a new machine even before the ban's first epoch, so that it can pull no other host into the ban.
func needUnbannedOwner(owner *account) error {
	if ban := owner.ban(); ban != nil { // guard: banned-owner
		return pb.Refuse(pb.Reason_REASON_LIMIT, "this owner can add no machine, as the operator has banned it %s", protocol.BanTerms(ban))
	}
	return nil
}

// outlasts reports whether a ban, which may be nil, goes on after a settlement in this entry.
func (s *state) outlasts(ban *pb.Ban) bool { return ban != nil && !s.hasCome(ban.GetUntil()) }

// bannedNext reports whether an account is to have no weight after a settlement in this entry.
func (s *state) bannedNext(a *account) bool {
	return s.outlasts(a.ban()) || s.outlasts(s.ownerOf(a).ban()) // guard: banned-fleet
}

// dropEndedBan takes an account of the next checkpoint.
func (s *state) dropEndedBan(next *pb.Account) {
	if !s.outlasts(next.GetBan()) { // guard: ban-ends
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
