package rules4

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

// The subjects of cutoffs, beside those of one ID or one owner.
const (
	allOrders       = "all"
	holdSubject     = "hold"
	keepersSubject  = "keepers"
	paramsSubject   = "params"
	operatorSubject = "operator key"
	paymentsSubject = "payments key"
	// someParamsSubject is cut off by an order that says which settings it sets, and paramsSubject by one that sets all.
	someParamsSubject = "some params"
	// debitSubject is cut off by a plain debit, which takes the deposit in place of earnings that are not recalled yet.
	debitSubject = "debit"
	// lossSubject is cut off by the settlement of an epoch in which a fee or a burn does so.
	lossSubject = "loss"
)

func idSubject(id string) string { return "id " + id }

func ownerSubject(key []byte) string { return fmt.Sprintf("owner %x", key) }

// openedSubject is shared by all keys with one first byte, so that new accounts add at most 256 cutoffs to a checkpoint.
func openedSubject(key []byte) string { return fmt.Sprintf("opened %02x", key[0]) }

// ownersSubjects returns those of an owner's order. A later one than the first is never told that its owner has no account.
func ownersSubjects(o *pb.OwnerOrder) []string {
	if o.GetNonce() == 1 {
		return []string{ownerSubject(o.GetOwner()), openedSubject(o.GetOwner())}
	}
	return []string{ownerSubject(o.GetOwner())}
}

// dated is an order of the operator's or of an owner's.
type dated interface {
	GetEpoch() uint64
	GetSeenIndex() uint64
}

// subjectsSetBy returns the subjects that can void an order, and that it cuts off when it is carried out.
func (s *Epoch) subjectsSetBy(o *pb.Order) (subjects []string) {
	if o.PaymentsKey != nil {
		subjects = append(subjects, paymentsSubject)
	}
	if o.GetParams() != nil && o.GetSetsParams() == 0 {
		subjects = append(subjects, paramsSubject)
	}
	for left := o.GetSetsParams(); left != 0; left &= left - 1 {
		subjects = append(subjects, fmt.Sprint("param ", bits.TrailingZeros64(left)))
	}
	if o.HoldEpoch != nil {
		subjects = append(subjects, holdSubject)
	}
	if len(o.GetRoster().GetSuccessions()) > len(s.roster.GetSuccessions()) {
		subjects = append(subjects, operatorSubject)
	}
	return subjects
}

// subjectsReliedOnBy returns the subjects that can void an order, and that it does not set.
// A roster is a change of the one in force, which a join replaces without using up a generation.
func subjectsReliedOnBy(o *pb.Order) (subjects []string) {
	if o.GetRoster() != nil {
		subjects = append(subjects, keepersSubject)
	}
	if o.GetSetsParams() > 0 {
		subjects = append(subjects, paramsSubject)
	}
	// With at_once, an order sets all of the open epoch's settings.
	if o.GetParams() != nil && (o.GetSetsParams() == 0 || o.GetAtOnce()) {
		subjects = append(subjects, someParamsSubject)
	}
	if len(o.GetRecall().GetEarnings()) > 0 {
		subjects = append(subjects, debitSubject, lossSubject)
	}
	return subjects
}

// subjectsDisturbedBy returns the subjects that an order cuts off when it is carried out, though they cannot void it.
func subjectsDisturbedBy(o *pb.Order) (subjects []string) {
	if o.GetSetsParams() > 0 {
		subjects = append(subjects, someParamsSubject)
	}
	if !o.GetEarnings() && !o.GetDeposit() && slices.ContainsFunc(o.GetTransfers(), func(t *pb.Transfer) bool { return t.GetDebit() > 0 }) {
		subjects = append(subjects, debitSubject)
	}
	return subjects
}

// needLive refuses an order that is dated too early or too late, or that a cutoff on one of the subjects has made void.
func (s *Epoch) needLive(o dated, subjects ...string) error {
	if err := s.needRecent("order", o.GetEpoch()); err != nil || s.rules() < protocol.Version4 {
		return err
	}
	if o.GetSeenIndex() > s.index {
		return pb.Refuse(pb.Reason_REASON_TOO_EARLY, "the order's seen_index is %d, and the log has only reached %d", o.GetSeenIndex(), s.index)
	}
	for _, subject := range append(subjects, allOrders) {
		c := s.cutoffsBySubject[subject]
		if cmp.Or(cmp.Compare(o.GetEpoch(), c.GetEpoch()), cmp.Compare(o.GetSeenIndex(), c.GetIndex())) < 0 {
			return errVoid(o, c)
		}
	}
	return nil
}

func errVoid(o dated, c *pb.Cutoff) error {
	cause, remedy := fmt.Sprintf("an order on %q was refused or carried out", c.GetSubject()), "give it again if you still want it"
	switch {
	case c.GetIndex() == 0:
		cause, remedy = "too many of its owner's orders were refused", fmt.Sprintf("give it again in epoch %d", c.GetEpoch())
	case o.GetSeenIndex() == 0:
		remedy = "it names no seen_index, so upgrade the program that made it, or give it again in the next epoch"
	}
	switch {
	case c.GetSubject() == allOrders:
		cause = "the rules were upgraded"
	case c.GetSubject() == keepersSubject:
		cause = "a new keeper joined"
	case c.GetSubject() == debitSubject:
		cause, remedy = "an account was debited", "work out the recall again, while no debit is given"
	case c.GetSubject() == lossSubject:
		cause, remedy = "an epoch settled that took a fee or a burn from a deposit", "run `assay hold`, let the open epoch settle, and work out the recall again"
	case c.GetSubject() == someParamsSubject, strings.HasPrefix(c.GetSubject(), "param "):
		cause = "another order set one of its settings"
	case strings.HasPrefix(c.GetSubject(), "opened "):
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

// refuseForGood is the plan for a live order that cannot be carried out now. The refusal is logged, so that it never can be.
func (s *Epoch) refuseForGood(refusal error, cutOff change) (change, error) {
	if s.rules() < protocol.Version4 {
		return nil, refusal
	}
	return cutOff, refusal
}

// cutOff voids all orders on the subjects that were signed before the entry being applied.
func (l *Ledger) cutOff(subjects ...string) {
	if l.rules() < protocol.Version4 {
		return
	}
	for _, subject := range subjects {
		l.addCutoff(&pb.Cutoff{Subject: subject, Epoch: l.Number(), Index: l.index})
	}
}

func (l *Ledger) addCutoff(c *pb.Cutoff) {
	l.cutoffs = append(l.cutoffs, c)
	l.cutoffsBySubject[c.GetSubject()] = c
}

// lastingCutoffs returns each subject's last cutoff, unless all the orders that it voids are too old for an epoch anyway.
func (l *Ledger) lastingCutoffs(epoch uint64) []*pb.Cutoff {
	return slices.DeleteFunc(l.cutoffs, func(c *pb.Cutoff) bool {
		return c != l.cutoffsBySubject[c.GetSubject()] || orderExpired(c.GetEpoch(), epoch)
	})
}

// checkPredatesCutoffs refuses a command of rules 1 to 3 with a field of an order that those would not look at.
func checkPredatesCutoffs(cmd *pb.Command) error {
	o, c := cmd.GetOrder(), cmd.GetOwnerOrder().GetConsent()
	if o.GetSeenIndex()|o.GetSetsParams()|cmd.GetOwnerOrder().GetSeenIndex() != 0 || o.GetEarnings() || o.GetDeposit() || o.GetRecall() != nil ||
		o.GetNamesMachines() || len(o.GetLeaveOut())+len(o.GetListHash())+len(c.GetApprover())+len(c.GetApproval()) > 0 {
		return malformed("rules 1 to 3 have no such order")
	}
	return nil
}
