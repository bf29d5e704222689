package bank

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Anyone who has seen a signed order can send it again, at any time. So an order says how far its signer had read
// the log, and is void if the log has since refused it, or has set what it sets. journal/order-cutoffs.md has the reasons.

// dated is an order of the operator's or of an owner's, an enrolment or an instruction.
type dated interface {
	GetEpoch() uint64
	GetSeenIndex() uint64
}

// needDate refuses an order that is dated too early or too late.
func (v *View) needDate(o dated) error {
	if err := v.needRecent("order", o.GetEpoch()); err != nil {
		return err
	}
	if o.GetSeenIndex() > v.Index {
		return pb.Refuse(pb.Reason_REASON_TOO_EARLY, "the order's seen_index is %d, and the log has only reached %d", o.GetSeenIndex(), v.Index)
	}
	return nil
}

// needLive also refuses an order that a cutoff on one of the subjects has made void.
func (v *View) needLive(o dated, subjects ...string) error {
	if err := v.needDate(o); err != nil {
		return err
	}
	for _, subject := range append(subjects, allOrders) {
		c := v.cutoffsBySubject.get(subject)
		if cmp.Or(cmp.Compare(o.GetEpoch(), c.GetEpoch()), cmp.Compare(o.GetSeenIndex(), c.GetIndex())) < 0 {
			return v.errVoid(o, c)
		}
	}
	return nil
}

func (v *View) errVoid(o dated, c *pb.Cutoff) error {
	cause, remedy := fmt.Sprintf("an order on %q was refused or carried out", c.GetSubject()), "give it again if you still want it"
	switch {
	case c.GetIndex() == 0:
		cause, remedy = "too many of its owner's orders were refused", fmt.Sprintf("give it again in epoch %d", c.GetEpoch())
		if v.barsEndAt != 0 {
			remedy += ", or from " + timeText(v.barsEndAt)
		}
	case o.GetSeenIndex() == 0:
		remedy = "it names no seen_index, so upgrade the program that made it, or give it again in the next epoch"
	}
	switch {
	case c.GetSubject() == allOrders:
		cause = "the rules were upgraded"
	case c.GetSubject() == instructionsSubject:
		cause = "its account was opened or gave another, or the payout delay was set,"
	case c.GetSubject() == KeepersSubject:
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

// CutOff voids all orders on the subjects that were signed before the entry being applied.
func (w *Writer) CutOff(subjects ...string) {
	for _, subject := range subjects {
		w.addCutoff(&pb.Cutoff{Subject: subject, Epoch: w.number(), Index: w.Index})
	}
}

// bar voids all orders on a subject, even those yet to be signed, so that no further refusal needs an entry.
// That ends with the epoch or with the hour, since a held epoch may never end.
func (w *Writer) bar(subject string) {
	w.addCutoff(&pb.Cutoff{Subject: subject, Epoch: w.number() + 1})
	if w.hasRules6() {
		w.barsEndAt = protocol.NextHour(w.Now)
	}
}

func (w *Writer) endBars() {
	for _, c := range w.lastingCutoffs(w.number() + 1) {
		w.endBar(c.GetSubject())
	}
	w.barsEndAt = 0
}

// endBar leaves void only what has been signed so far, if the subject is barred.
func (w *Writer) endBar(subject string) {
	if w.cutoffsBySubject.get(subject).GetEpoch() > w.number() {
		w.CutOff(subject)
	}
}

func (s *State) addCutoff(c *pb.Cutoff) {
	if len(s.cutoffs) == cap(s.cutoffs) {
		inForce := slices.DeleteFunc(s.cutoffs, s.isReplaced)
		s.cutoffs = slices.Grow(inForce, len(inForce))
	}
	s.cutoffs = append(s.cutoffs, c)
	s.cutoffsBySubject.add(c.GetSubject(), c)
}

func (s *State) isReplaced(c *pb.Cutoff) bool { return c != s.cutoffsBySubject.get(c.GetSubject()) }

// lastingCutoffs returns each subject's last cutoff, unless all the orders that it voids are too old for an epoch anyway.
func (w *Writer) lastingCutoffs(epoch uint64) []*pb.Cutoff {
	return slices.DeleteFunc(slices.Clone(w.cutoffs), func(c *pb.Cutoff) bool {
		return w.isReplaced(c) || orderExpired(c.GetEpoch(), epoch) ||
			strings.HasPrefix(c.GetSubject(), enrolmentPrefix) && enrolmentExpired(c.GetEpoch(), epoch)
	})
}

// needRecent refuses something that was signed in a later epoch, or too long ago.
func (v *View) needRecent(what string, signedIn uint64) error {
	if signedIn > v.number() {
		return v.needEpoch(signedIn)
	}
	if orderExpired(signedIn, v.number()) {
		return pb.Refuse(pb.Reason_REASON_TOO_LATE, "the %s was signed over %d epochs ago", what, protocol.OrderEpochs)
	}
	return nil
}
