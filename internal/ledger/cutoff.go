package ledger

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"strings"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Anyone who has seen a signed order can send it again, at any time. So an order says how far its signer had read
// the log, and is void if the log has since refused it, or has set what it sets. journal/order-cutoffs.md has the reasons.

// The subjects of cutoffs, beside those of one ID, granted key or owner.
const (
	allOrders       = "all"
	holdSubject     = "hold"
	keepersSubject  = "keepers"
	paramsSubject   = "params"
	paymentsSubject = "payments key"
	backupsSubject  = "backups"
	// someParamsSubject is cut off by an order that says which settings it sets, and paramsSubject by one that sets all.
	someParamsSubject = "some params"
)

// The prefixes of the subjects that are recognised again.
const (
	openedPrefix = "opened "
	fleetPrefix  = "fleet "
	paramPrefix  = "param "
	quotaPrefix  = "quota "
)

func keySubject(key []byte) string { return fmt.Sprintf("key %x", key) }

func ownerSubject(key []byte) string { return fmt.Sprintf("owner %x", key) }

// openedSubject is shared by all keys with one first byte, so that new accounts add at most 256 cutoffs to a checkpoint.
func openedSubject(key []byte) string { return fmt.Sprintf("%s%02x", openedPrefix, key[0]) }

// fleetSubject is cut off when an owner comes to have so many machines, if that is a multiple of fleetStep.
func fleetSubject(owner []byte, machines int) string {
	return fmt.Sprintf("%s%x %d", fleetPrefix, owner, machines)
}

// ownersSubjects returns those of an owner's order. A later one than the first is never told that its owner has no account.
func ownersSubjects(o *pb.OwnerOrder) []string {
	subjects := []string{ownerSubject(o.GetOwner()), fleetSubject(o.GetOwner(), leastFleet(o))}
	if o.GetNonce() == 1 {
		subjects = append(subjects, openedSubject(o.GetOwner()))
	}
	return subjects
}

// dated is an order of the operator's or of an owner's, an enrolment or an instruction.
type dated interface {
	GetEpoch() uint64
	GetSeenIndex() uint64
}

// subjectsSetBy returns the subjects that can void an order, and that it cuts off when it is carried out.
func (s *state) subjectsSetBy(o *pb.Order) (subjects []string) {
	if o.PaymentsKey != nil {
		subjects = append(subjects, paymentsSubject)
	}
	if mainParams(o) != nil && o.GetSetsParams() == 0 {
		subjects = append(subjects, paramsSubject)
	}
	for left := o.GetSetsParams(); left != 0; left &= left - 1 {
		subjects = append(subjects, fmt.Sprint(paramPrefix, bits.TrailingZeros64(left)))
	}
	if o.GetClass() != protocol.MainClass {
		subjects = append(subjects, protocol.ClassSubject(o.GetClass()))
	}
	if o.HoldEpoch != nil {
		subjects = append(subjects, holdSubject)
	}
	subjects = append(subjects, leaseSubjects(o)...)
	if o.GetPayoutDelayMs() > 0 {
		subjects = append(subjects, payoutDelaySubject)
	}
	if o.GetUpgrade().GetVersion() > s.rules() {
		subjects = append(subjects, rulesSubject)
	}
	if len(o.GetRoster().GetSuccessions()) > len(s.roster.GetSuccessions()) {
		subjects = append(subjects, protocol.OperatorSubject)
	}
	for _, g := range o.GetGrants() {
		subjects = append(subjects, keySubject(g.GetKey())) // guard: grant-cutoff
	}
	if o.GetRecovery() != nil {
		subjects = append(subjects, protocol.RecoverySubject)
	}
	if o.CloseBackups != nil || len(o.GetListBackups()) > 0 || o.ForgetBackup != nil && s.hasRules6() {
		subjects = append(subjects, backupsSubject)
	}
	if !s.hasRules6() {
		return subjects
	}
	if len(o.GetPaymentsKey()) > 0 {
		subjects = append(subjects, keySubject(o.GetPaymentsKey()))
	}
	for _, key := range slices.Concat(o.GetFreeze(), o.GetThaw()) {
		subjects = append(subjects, fmt.Sprintf("frozen %x", key))
	}
	subjects = append(subjects, banSubjects(o)...)
	if o.ResetPeak != nil {
		subjects = append(subjects, peakSubject(o.GetResetPeak()))
	}
	if o.GetGoLive().GetCancel() {
		subjects = append(subjects, goLiveSubject)
	}
	if o.GetKeeps() != "" {
		subjects = append(subjects, o.GetKeeps())
	}
	return subjects
}

// subjectsReliedOnBy returns the subjects that can void an order, and that it does not set.
// A roster is a change of the one in force, which a join replaces without using up a generation.
func subjectsReliedOnBy(o *pb.Order) (subjects []string) {
	if len(o.GetThaw()) > 0 {
		subjects = append(subjects, frozenSubject)
	}
	if o.GetRoster() != nil {
		subjects = append(subjects, keepersSubject)
	}
	if len(o.GetPaymentsKey()) > 0 {
		subjects = append(subjects, keySubject(o.GetPaymentsKey()))
	}
	if o.GetSetsParams() > 0 {
		subjects = append(subjects, paramsSubject)
	}
	if o.GetGoLive().GetCancel() {
		subjects = append(subjects, importSubject)
	} else if o.GetGoLive() != nil {
		subjects = append(subjects, goLiveSubject)
	}
	// With at_once, an order sets all of the open epoch's settings.
	if mainParams(o) != nil && (o.GetSetsParams() == 0 || o.GetAtOnce()) {
		subjects = append(subjects, someParamsSubject)
	}
	return subjects
}

// subjectsDisturbedBy returns the subjects that an order cuts off when it is carried out, though they cannot void it.
func (s *state) subjectsDisturbedBy(o *pb.Order) (subjects []string) {
	// A keeper that gave a cancellation too early a date could otherwise force the upgrade.
	if o.GetUpgrade().GetVersion() == s.rules() {
		subjects = append(subjects, rulesSubject)
	}
	// This may end a takeover, and what was refused of the frozen key must stay so.
	if len(o.GetRecovery().GetCountersigner()) > 0 {
		subjects = append(subjects, protocol.OperatorSubject)
	}
	if o.PaymentsKey != nil && len(s.paymentsKey) > 0 && s.hasRules6() {
		subjects = append(subjects, keySubject(s.paymentsKey))
	}
	if len(o.GetFreeze()) > 0 && !s.hasRules6() {
		subjects = append(subjects, frozenSubject)
	}
	if o.GetSetsParams() > 0 {
		subjects = append(subjects, someParamsSubject)
	}
	if len(o.GetGoLive().GetRows()) > 0 {
		subjects = append(subjects, importSubject)
	}
	return subjects
}

// needDate refuses an order that is dated too early or too late.
func (s *state) needDate(o dated) error {
	if err := s.needRecent("order", o.GetEpoch()); err != nil {
		return err
	}
	if o.GetSeenIndex() > s.index {
		return pb.Refuse(pb.Reason_REASON_TOO_EARLY, "the order's seen_index is %d, and the log has only reached %d", o.GetSeenIndex(), s.index)
	}
	return nil
}

// needLive also refuses an order that a cutoff on one of the subjects has made void.
func (s *state) needLive(o dated, subjects ...string) error {
	if err := s.needDate(o); err != nil {
		return err
	}
	for _, subject := range append(subjects, allOrders) {
		c := s.cutoffsBySubject.get(subject)
		if cmp.Or(cmp.Compare(o.GetEpoch(), c.GetEpoch()), cmp.Compare(o.GetSeenIndex(), c.GetIndex())) < 0 {
			return s.errVoid(o, c)
		}
	}
	return nil
}

func (s *state) errVoid(o dated, c *pb.Cutoff) error {
	cause, remedy := fmt.Sprintf("an order on %q was refused or carried out", c.GetSubject()), "give it again if you still want it"
	switch {
	case c.GetIndex() == 0:
		cause, remedy = "too many of its owner's orders were refused", fmt.Sprintf("give it again in epoch %d", c.GetEpoch())
		if s.barsEndAt != 0 {
			remedy += ", or from " + timeText(s.barsEndAt)
		}
	case o.GetSeenIndex() == 0:
		remedy = "it names no seen_index, so upgrade the program that made it, or give it again in the next epoch"
	}
	switch {
	case c.GetSubject() == allOrders:
		cause = "the rules were upgraded"
	case c.GetSubject() == instructionsSubject:
		cause = "its account was opened or gave another, or the payout delay was set,"
	case c.GetSubject() == keepersSubject:
		cause = "a new keeper joined"
	case c.GetSubject() == someParamsSubject, strings.HasPrefix(c.GetSubject(), paramPrefix):
		cause = "another order set one of its settings"
	case c.GetSubject() == grantedQuotaSubject:
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "the order is void for good, as all keys together had ordered an epoch's most rows; %s", remedy)
	case strings.HasPrefix(c.GetSubject(), quotaPrefix):
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "the order is void for good, as its key has run out of its quota of rows; %s", remedy)
	case strings.HasPrefix(c.GetSubject(), enrolmentPrefix):
		cause = "this host's enrolment was refused, or its token was given,"
	case strings.HasPrefix(c.GetSubject(), fleetPrefix):
		cause = "its owner gained some of its machines"
	case strings.HasPrefix(c.GetSubject(), openedPrefix):
		cause = "its owner's account may have been opened"
	}
	return pb.Refuse(pb.Reason_REASON_CONFLICT, "the order is void for good, as %s after it was made; %s", cause, remedy)
}

// whyRefused chooses the answer to an order that is not live. A void one is told what else is wrong with it, as its first try was.
func whyRefused(dead, refusal error) error {
	if pb.ReasonOf(dead) == pb.Reason_REASON_CONFLICT {
		return cmp.Or(refusal, dead)
	}
	return dead
}

// cutOff voids all orders on the subjects that were signed before the entry being applied.
func (l *Ledger) cutOff(subjects ...string) {
	for _, subject := range subjects {
		l.addCutoff(&pb.Cutoff{Subject: subject, Epoch: l.number(), Index: l.index})
	}
}

// bar voids all orders on a subject, even those yet to be signed, so that no further refusal needs an entry.
// That ends with the epoch or with the hour, since a held epoch may never end.
func (l *Ledger) bar(subject string) {
	l.addCutoff(&pb.Cutoff{Subject: subject, Epoch: l.number() + 1})
	if l.hasRules6() {
		l.barsEndAt = protocol.NextHour(l.now)
	}
}

func (l *Ledger) endBars() {
	for _, c := range l.lastingCutoffs(l.number() + 1) {
		l.endBar(c.GetSubject())
	}
	l.barsEndAt = 0
}

// endBar leaves void only what has been signed so far, if the subject is barred.
func (l *Ledger) endBar(subject string) {
	if l.cutoffsBySubject.get(subject).GetEpoch() > l.number() {
		l.cutOff(subject)
	}
}

func (l *Ledger) addCutoff(c *pb.Cutoff) {
	if len(l.cutoffs) == cap(l.cutoffs) {
		inForce := slices.DeleteFunc(l.cutoffs, l.isReplaced)
		l.cutoffs = slices.Grow(inForce, len(inForce))
	}
	l.cutoffs = append(l.cutoffs, c)
	l.cutoffsBySubject.add(c.GetSubject(), c)
}

func (s *state) isReplaced(c *pb.Cutoff) bool { return c != s.cutoffsBySubject.get(c.GetSubject()) }

// lastingCutoffs returns each subject's last cutoff, unless all the orders that it voids are too old for an epoch anyway.
func (l *Ledger) lastingCutoffs(epoch uint64) []*pb.Cutoff {
	return slices.DeleteFunc(slices.Clone(l.cutoffs), func(c *pb.Cutoff) bool {
		return l.isReplaced(c) || orderExpired(c.GetEpoch(), epoch) ||
			strings.HasPrefix(c.GetSubject(), enrolmentPrefix) && enrolmentExpired(c.GetEpoch(), epoch)
	})
}
