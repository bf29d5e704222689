package payout

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/operator"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// The record loses debits if its network is founded from too early a backup, and the folder if it is put back from a copy.
// Either looks just like a wrong network file or a wrong folder, so a run mends neither until the operator says so.

// ErrMismatch means that the record and the folder do not have the same debits. Nothing more is paid until they do.
var ErrMismatch = errors.New("the folder and the record differ")

const adviceOnLostDebit = `If this is the right network, it began from a backup or an old disk that lacks the debit. Found it again from a later one, or
with --survivor. If there is neither, repeat the lost credits under their IDs, and credit the lost rewards with --earnings.
Then run this once with --reconcile, which debits just what was debited before`

const adviceOnLostPayout = `If another folder pays this network, use only that one. If this one is new or an old copy, put back the latest
copy. Then run this once with --reconcile, which reads the rest from the record, and asks the bank what became of it`

// alignWithRecord makes sure that the record has the folder's debits, and the folder the record's.
func (r *run) alignWithRecord(ctx context.Context) error {
	all, err := r.folder.headings()
	if err != nil {
		return err
	}
	rolledBack, err := r.lacksNewestDebit(ctx, all)
	if err != nil {
		r.stop(err) // what this network has debited can still be sent
	}
	for _, h := range all {
		r.last = max(r.last, h.Number)
		if !h.Debited || h.Network == r.network && !rolledBack {
			continue
		}
		if r.Stopped != nil {
			return r.Stopped
		}
		if err := r.confirm(ctx, h); err != nil {
			return err
		}
	}
	if err := r.confirmNewestReturns(ctx, all); err != nil {
		return err
	}
	if r.keepersAway {
		return nil
	}
	next := r.last + 1
	if r.Reconcile && len(all) > 0 && !all[len(all)-1].Debited && !r.isOnRecord(ctx, all[len(all)-1]) {
		next = max(r.last, 1) // another folder may have used this number for other rows
	}
	err = r.findLost(ctx, next)
	if client.Retryable(err) {
		r.stop(err)
		return nil
	}
	return err
}

// lacksNewestDebit reports whether this network has lost a debit that it confirmed, as a lone keeper that is put back from a snapshot does.
func (r *run) lacksNewestDebit(ctx context.Context, all []heading) (bool, error) {
	newest := r.newestDebit(all)
	if newest.ID == "" {
		return false, nil
	}
	past, err := r.Payer.PastDebit(ctx, newest.ID)
	return err == nil && past == nil, err
}

// newestDebit returns the last payout that this network has confirmed, or the zero heading.
func (r *run) newestDebit(all []heading) heading {
	for _, h := range slices.Backward(all) {
		if h.Network == r.network && h.Rows > 0 {
			return h
		}
	}
	return heading{}
}

// confirmNewestReturns repeats the returns that a record has lost though it has every debit, since they came after the newest.
func (r *run) confirmNewestReturns(ctx context.Context, all []heading) error {
	newest := r.newestDebit(all).Number
	for _, h := range all {
		if h.ReturnedBefore <= newest || r.keepersAway {
			continue
		}
		p, err := r.folder.load(h)
		if err != nil {
			return err
		}
		err = r.repeatLostReturns(ctx, p)
		if client.Retryable(err) {
			r.stop(err) // what is debited can still be sent
		} else if err != nil {
			return err
		}
	}
	return nil
}

// confirm holds a payout to a record that is not known to have it, with all its returns.
func (r *run) confirm(ctx context.Context, h heading) error {
	p, err := r.folder.load(h)
	if err != nil {
		return err
	}
	if err := r.debitAsBefore(ctx, p); err != nil {
		return err
	}
	// A later payout may have paid what these credits return. Without them, its debit would take that from the deposit.
	if err := r.repeatLostReturns(ctx, p); err != nil {
		return err
	}
	p.Network = r.network
	return r.folder.save(p)
}

func (r *run) repeatLostReturns(ctx context.Context, p *payout) error {
	returns := p.in(returned)
	for i, err := range r.creditAll(ctx, p, returns, r.creditIfLost) {
		if client.Retryable(err) {
			return err
		}
		if err != nil && !errors.Is(err, errKeepersAway) {
			return fmt.Errorf("%w: the return of %s cannot be repeated: %w", ErrMismatch, describe(p, returns[i]), err)
		}
	}
	return nil
}

func (r *run) debitAsBefore(ctx context.Context, p *payout) error {
	if len(p.payments) == 0 {
		return nil
	}
	paid := operator.Receipt{ID: p.ID, Rows: rowsOf(p.taken())}
	if p.GuessedID || !r.Reconcile {
		paid.ID = "" // a receipt with no ID only repeats a debit that the record has
	}
	_, err := r.Payer.DebitAsBefore(ctx, p.ID, rowsOf(p.payments), operator.DebitDue, paid)
	switch {
	case err == nil || client.Retryable(err):
		return err
	case errors.Is(err, operator.ErrOtherReceipt):
		return fmt.Errorf("%w: this network lacks the debit %q of %s\n%s", ErrMismatch, p.ID, r.folder.pathOf(p.heading), adviceOnLostDebit)
	}
	return fmt.Errorf("%w: the debit %q cannot be repeated: %w\n%s", ErrMismatch, p.ID, err, adviceOnLostDebit)
}

// isOnRecord reports whether the record is sure to have a planned payout's debit, with all its rows. It debits nothing.
func (r *run) isOnRecord(ctx context.Context, planned heading) bool {
	p, err := r.folder.load(planned)
	if err != nil || len(p.payments) == 0 {
		return false
	}
	rows := rowsOf(p.payments)
	_, err = r.Payer.DebitAsBefore(ctx, p.ID, rows, operator.DebitDue, operator.Receipt{Rows: rows})
	return err == nil
}

// findLost looks for payouts on the record from a number on.
func (r *run) findLost(ctx context.Context, number uint64) error {
	for ; ; number++ {
		past, err := r.Payer.PastDebit(ctx, numberedID(number))
		if err != nil || past == nil {
			return err
		}
		if !r.Reconcile {
			return fmt.Errorf("%w: %s lacks the payout %q\n%s", ErrMismatch, r.Dir, numberedID(number), adviceOnLostPayout)
		}
		p, err := r.readBack(ctx, number, past)
		if err != nil {
			return fmt.Errorf("%w: the payout %q cannot be read until its epoch %d has settled: %w", ErrMismatch, numberedID(number), past.GetEpoch(), err)
		}
		// A look-up shows a debit that too few keepers or backups have yet. Only the answer to a repeat waits for them.
		if err := r.debitAsBefore(ctx, p); err != nil {
			return err
		}
		p.Debited, p.Network = true, r.network
		if err := r.folder.save(p); err != nil {
			return err
		}
		r.last = number
	}
}

// readBack makes a payout of a debit on the record.
func (r *run) readBack(ctx context.Context, number uint64, past *pb.PastOrder) (*payout, error) {
	if past.GetEpoch() == 0 {
		r.unfinished("the payout %q was an earlier network's, so no run can check it: compare that network's statements with the bank's", numberedID(number))
		return &payout{heading: heading{ID: numberedID(number), Number: number}}, nil
	}
	rows, at, err := r.Payer.RowsOfPayout(ctx, past)
	if errors.Is(err, operator.ErrNoPayout) {
		r.unfinished("the order %q %w, so nothing of it is sent: if it is not yours, a key is stolen, and you must credit its rows back", past.GetId(), err)
		return &payout{heading: heading{ID: numberedID(number), Number: number}}, nil
	}
	if err != nil {
		return nil, err
	}
	p := newPayout(number, rows, nil, at)
	p.LastNews = at
	known := debited
	if !r.isRecent(p.heading) {
		known = sent // the bank may have forgotten such old IDs, and would pay them again
		r.Notes = append(r.Notes, fmt.Sprintf("The payout %q is older than --watch, and is taken to be sent.", p.ID))
	}
	for _, m := range p.payments {
		m.State = known
	}
	for _, i := range past.GetShort() {
		p.payments[i].State = short
	}
	return p, nil
}
