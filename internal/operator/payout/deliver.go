package payout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/protocol"
)

// isRecent reports whether a time is within the watch.
func (r *run) isRecent(at time.Time) bool { return r.now.Sub(at) < r.Watch }

// isWatched also holds for one last look afterwards, since a payment may have come back between two runs.
func (r *run) isWatched(h heading) bool {
	return h.LastLook.Before(h.LastNews.Add(r.Watch)) || h.LastLook.IsZero()
}

// isUnwatched reports whether the bank may have forgotten a return since it was last asked about a payout that was being watched.
func (r *run) isUnwatched(h heading) bool {
	return !h.LastLook.IsZero() && r.isWatched(h) && !r.isRecent(h.LastLook)
}

// deliver holds a debited payout against the record and the bank, and takes each payment's next step.
// It fails only if the folder does, the keepers give no answer, or the two differ.
func (r *run) deliver(ctx context.Context, p *payout) error {
	asked, began := p.taken(), r.now
	wasWatched := r.isWatched(p.heading)
	if !wasWatched {
		asked = p.those((*payment).isOpen)
	}
	before, paymentsBefore := p.heading, snapshot(p)
	r.markAfterReturns(p)
	err := r.deliverAll(ctx, p, asked)
	if err == nil && wasWatched {
		p.LastLook = began
	}
	if err != nil && !client.Retryable(err) && !errors.Is(err, ErrMismatch) {
		r.unfinished("the payout %q is not checked against the bank: %w", p.ID, err)
		err = nil
	}
	if p.Format == fileFormat && p.LastLook.Equal(before.LastLook) && slices.Equal(paymentsBefore, snapshot(p)) {
		return err
	}
	return errors.Join(r.folder.save(p), err)
}

func snapshot(p *payout) (payments []payment) {
	for _, m := range p.payments {
		payments = append(payments, *m)
	}
	return payments
}

func (r *run) deliverAll(ctx context.Context, p *payout, payments []*payment) error {
	if len(payments) == 0 {
		return nil
	}
	date, err := r.readDebit(ctx, p)
	if err != nil {
		return err
	}
	for some := range slices.Chunk(payments, protocol.MaxTransfers) { // only a script's payout has more
		if err := r.deliverSome(ctx, p, date, some); err != nil {
			return err
		}
	}
	return nil
}

// readDebit returns a payout's date, as dateOf does, and reads the IDs of the orders since.
func (r *run) readDebit(ctx context.Context, p *payout) (time.Time, error) {
	if p.isNew {
		return p.Made, nil
	}
	past, err := r.Payer.PastDebit(ctx, p.ID)
	if err != nil {
		return time.Time{}, err
	}
	if past == nil {
		return time.Time{}, r.errLostDebit(p)
	}
	// An old epoch's files may be lost, which must not stop all pay.
	stamp, err := r.stampOf(ctx, past)
	if err != nil {
		r.unfinished("the payout %q cannot be dated: %w", p.ID, err)
		return time.Time{}, nil
	}
	if err := r.orders.reach(ctx, r.Payer.Client, past.GetEpoch()); err != nil {
		r.unfinished("the payout %q is not checked against the orders since epoch %d: %w", p.ID, past.GetEpoch(), err)
	}
	if p.LastNews.Before(stamp) {
		p.LastNews = stamp
	}
	return dateOf(p.heading, stamp, r.now), nil
}

func (r *run) deliverSome(ctx context.Context, p *payout, date time.Time, payments []*payment) error {
	known, err := r.gather(ctx, p, date, payments)
	if err != nil {
		return err
	}
	due := map[step][]*payment{}
	apply := func(m *payment) step {
		next := r.note(p, m, judge(known[m]))
		due[next] = append(due[next], m)
		return next
	}
	var settled []*payment
	for _, m := range payments {
		apply(m)
		// An older copy of the folder would know only what the record and the bank say.
		if f := known[m]; m.Settled != f.file.Settled && f.bank == nil && f.record.isRecent && !r.answers.settled.hasID(m) {
			settled = append(settled, m)
		}
	}
	if err := r.markSettled(ctx, settled); err != nil {
		return err
	}
	sendable, homeless, err := r.addressed(ctx, due[send])
	if err != nil {
		return err
	}
	if len(sendable) == 0 {
		return r.giveBack(ctx, p, append(due[giveBack], homeless...))
	}
	refusal := r.Bank.send(ctx, r.folder, sendable)
	words, err := r.Bank.report(ctx, r.folder, sendable)
	if err != nil {
		return errors.Join(refusal, err)
	}
	isAllTaken := true
	for _, m := range sendable {
		f := known[m]
		f.bank, f.file = words[plainID(m.ID)], *m
		known[m] = f
		if apply(m) == send {
			r.unfinished("%s is debited, and the bank has not taken it", describe(p, m))
			isAllTaken = false
		}
	}
	if !isAllTaken && refusal != nil {
		r.unfinished("the payout %q is not all sent: %w", p.ID, refusal)
	}
	return r.giveBack(ctx, p, append(due[giveBack], homeless...))
}

// gather asks the bank, and then the record, about some payments. It leaves out no question on whose answer a step could depend.
func (r *run) gather(ctx context.Context, p *payout, date time.Time, payments []*payment) (map[*payment]facts, error) {
	words, err := r.Bank.report(ctx, r.folder, payments)
	if err != nil {
		return nil, err
	}
	known := make(map[*payment]facts, len(payments))
	for _, m := range payments {
		known[m] = facts{
			record: onRecord{isDebited: true, isRecent: p.isNew || r.isRecent(date)}, bank: words[plainID(m.ID)], file: *m,
			isScripts: p.Number == 0, isUnwatched: m.Unwatched || r.isUnwatched(p.heading), vouched: r.answers.send.has(p, m), hasHeir: r.heirOf(m) != "",
		}
	}
	if p.isNew {
		return known, nil
	}
	// Money moves only after a look-up. For any other step the list of orders will do.
	var unclear []*payment
	mightSend := false
	for _, m := range payments {
		next := judge(known[m]).step
		mightSend = mightSend || next == send
		isListed := slices.ContainsFunc(returnIDs(p, m), func(id string) bool { return r.orders.has[id] })
		if isListed && m.State == returned {
			known[m] = known[m].with(itsReturn)
		} else if isListed || next == send || next == giveBack || next == name && known[m].isUnsent() {
			unclear = append(unclear, m)
		}
	}
	if err := r.lookUp(ctx, p, unclear, known); err != nil {
		return nil, err
	}
	if mightSend {
		if err := r.repeatDebit(ctx, p); err != nil {
			return nil, err
		}
	}
	// The time is read after the bank has spoken, so that it cannot have forgotten an ID in between.
	if err := r.readClock(ctx); err != nil {
		return nil, err
	}
	for m, f := range known {
		f.record.isDebited, f.record.isRecent = mightSend, f.record.isRecent && r.isRecent(date)
		f.isUnwatched = f.isUnwatched || r.isUnwatched(p.heading)
		known[m] = f
	}
	return known, nil
}

// isUnsent reports whether neither the bank nor the folder knows that a payment was made.
func (f facts) isUnsent() bool { return f.bank == nil && f.file.State == debited }

func (f facts) with(c credit) facts {
	f.record.credit = c
	return f
}

// lookUp adds what the record has under the IDs of some payments.
func (r *run) lookUp(ctx context.Context, p *payout, payments []*payment, known map[*payment]facts) error {
	found := make([]facts, len(payments))
	errs := askAll(payments, func(i int, m *payment) error {
		credit, err := r.creditOf(ctx, p, m)
		found[i] = known[m].with(credit)
		if err != nil || !found[i].isUnsent() && judge(found[i]).step != giveBack {
			return err
		}
		mark, err := r.Payer.PastDebit(ctx, settledID(m.ID))
		found[i].record.isSettled = mark != nil
		return err
	})
	if err := cmp.Or(errs...); err != nil {
		return fmt.Errorf("the record's returns: %w", err)
	}
	for i, m := range payments {
		known[m] = found[i]
	}
	return nil
}

// note writes a verdict into a payment, names it if need be, and returns the step that is left to take.
func (r *run) note(p *payout, m *payment, v verdict) step {
	if v.step == send && r.heedSettled(p, m) {
		return rest
	}
	if v.step == giveBack && m.State == bounced && r.heirOf(m) == "" && r.answers.settled.hasPayout(p.heading) {
		r.unfinished("%s is not credited while --settled covers it: give --settled with its ID if it was put right by hand, or else leave it out", describe(p, m))
		return rest
	}
	// An answer that was given before a return was known may rest on the payment having arrived.
	isNewReturn := v.state == bounced && m.State != bounced && p.Number > 0
	if v.state != m.State {
		m.State, p.LastNews = v.state, r.now
		if m.State == sent {
			r.Sent.add(m)
		}
	}
	m.Doubt, m.Unwatched = "", v.why == whyUnwatched
	switch {
	case v.why == "":
		return v.step
	case r.answers.settled.has(p, m) && !isNewReturn:
		m.Settled = v.why
		return rest
	case v.step == dispute:
		m.Doubt = v.why
	}
	r.unfinished("%s: the bank %s", describe(p, m), v.why)
	return rest
}

// heedSettled reports whether --settled keeps a payment from being sent. A payment's ID goes before its payout's number.
// The number may be meant only for the payout's other payments, so it settles none that could be sent. Nor does an item that is used up.
func (r *run) heedSettled(p *payout, m *payment) bool {
	switch {
	case r.answers.settled.hasID(m):
		m.Settled = "does not report it"
	case r.Settled.hasID(m), r.Settled.hasPayout(p.heading) && !r.answers.send.hasID(m):
		r.unfinished("%s is not sent while --settled covers it: give a new --settled with its ID if it was paid, or else leave it out", describe(p, m))
	default:
		return false
	}
	return true
}
