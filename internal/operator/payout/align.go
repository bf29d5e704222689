package payout

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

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
	rolledBack, err := r.lacksNewestDebit(ctx)
	if err != nil {
		return err
	}
	for _, h := range r.headings {
		r.last = max(r.last, h.Number)
		switch {
		case !h.Debited && h.Number > 0:
			err = r.checkPlan(ctx, h)
		case h.Debited && (h.Network != r.network || rolledBack):
			err = r.confirm(ctx, h)
		}
		if err != nil {
			return err
		}
	}
	if err := r.findGaps(ctx); err != nil {
		return err
	}
	for ; ; r.last++ {
		past, err := r.Payer.PastDebit(ctx, numberedID(r.last+1))
		if err != nil || past == nil {
			return err
		}
		if err := r.restore(ctx, r.last+1, past); err != nil {
			return err
		}
	}
}

// lacksNewestDebit reports whether this network has lost a debit that it confirmed, as a lone keeper that is put back from a snapshot does.
func (r *run) lacksNewestDebit(ctx context.Context) (bool, error) {
	for _, h := range slices.Backward(r.headings) {
		if h.Network == r.network && h.Rows > 0 {
			past, err := r.Payer.PastDebit(ctx, h.ID)
			return err == nil && past == nil, err
		}
	}
	return false, nil
}

// confirm holds a payout to a record that is not known to have it, with all its returns.
func (r *run) confirm(ctx context.Context, h heading) error {
	p, err := r.folder.load(h)
	if err != nil {
		return err
	}
	if r.Reconcile && !p.GuessedID {
		err = r.debitAsBefore(ctx, p, p.ID)
	} else {
		err = r.repeatDebit(ctx, p)
	}
	if err != nil {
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
	errs := askAll(returns, func(_ int, m *payment) error {
		// A repeat could fail, as the account that got it may have closed.
		if found, err := r.creditOf(ctx, p, m); err != nil || found != noCredit {
			return err
		}
		return r.credit(ctx, p, m)
	})
	for i, err := range errs {
		if client.Retryable(err) {
			return err
		}
		if err != nil {
			return fmt.Errorf("%w: the return of %s cannot be repeated: %w", ErrMismatch, describe(p, returns[i]), err)
		}
	}
	return nil
}

// checkPlan looks for another folder's payout under a plan's number. The keepers would not refuse the plan if a key of another role gave that.
func (r *run) checkPlan(ctx context.Context, h heading) error {
	past, err := r.Payer.PastDebit(ctx, h.ID)
	if err != nil || past == nil {
		return err
	}
	p, err := r.folder.load(h)
	if err != nil {
		return err
	}
	if isOwn, err := r.payerOf(p).HasTransfer(ctx, p.ID, rowsOf(p.payments), operator.DebitDue); isOwn || err != nil {
		return err
	}
	if r.Reconcile {
		path, err := r.folder.setAside(h)
		if err != nil {
			return err
		}
		r.Notes = append(r.Notes, fmt.Sprintf("The record has other rows under %q, so this folder's plan is now %s.", h.ID, path))
	}
	return r.restore(ctx, h.Number, past)
}

// findGaps looks for files that are missing before the newest. Those that are older than the watch are left to findNeeded.
func (r *run) findGaps(ctx context.Context) error {
	made := map[uint64]time.Time{}
	for _, h := range r.headings {
		made[h.Number] = h.Made
	}
	for number := r.last; number > 0; number-- {
		if at, hasFile := made[number]; hasFile && r.isRecent(at) {
			continue
		} else if hasFile {
			return nil
		}
		past, err := r.Payer.PastDebit(ctx, numberedID(number))
		if err != nil || past == nil {
			return err
		}
		stamp, err := r.stampOf(ctx, past)
		if err != nil {
			r.unfinished("%s lacks the payout %q, whose age the keepers do not tell: %w", r.Dir, numberedID(number), err)
		}
		if !r.isRecent(stamp) {
			return nil
		}
		if err := r.restore(ctx, number, past); err != nil {
			return err
		}
	}
	return nil
}

// restoreDamaged puts the record's payouts in place of damaged files. Once such a file is gone, an old one would pass for removed on purpose.
func (r *run) restoreDamaged(ctx context.Context) error {
	if !r.Reconcile {
		return nil
	}
	numbers, err := r.folder.damaged()
	if err != nil {
		return err
	}
	for _, number := range numbers {
		h := heading{ID: numberedID(number), Number: number}
		past, err := r.Payer.PastDebit(ctx, h.ID)
		if err != nil {
			return err
		}
		if past == nil {
			return fmt.Errorf("%w: %s is damaged, and this network lacks its debit: put back a copy, or move it away if the bank has none of its payments",
				ErrMismatch, r.folder.pathOf(h))
		}
		path, err := r.folder.copyAside(h, r.now)
		if err != nil {
			return err
		}
		if err := r.restore(ctx, number, past); err != nil {
			return err
		}
		r.Notes = append(r.Notes, fmt.Sprintf("The payout %q is read back from the record, and its damaged file is now %s.", h.ID, path))
	}
	return nil
}

// restore writes the file of a payout that only the record has, if the operator has asked for that.
func (r *run) restore(ctx context.Context, number uint64, past *pb.PastOrder) error {
	if !r.Reconcile {
		return fmt.Errorf("%w: %s lacks the payout %q\n%s", ErrMismatch, r.Dir, numberedID(number), adviceOnLostPayout)
	}
	p, err := r.readBack(ctx, number, past)
	if err != nil {
		return fmt.Errorf("%w: the payout %q cannot be read until its epoch %d has settled: %w", ErrMismatch, numberedID(number), past.GetEpoch(), err)
	}
	return r.folder.save(p)
}

// readBack makes a payout of a debit on the record. It says nothing of what became of the payments.
func (r *run) readBack(ctx context.Context, number uint64, past *pb.PastOrder) (*payout, error) {
	unreadable := func(why string) *payout {
		return &payout{heading: heading{ID: numberedID(number), Number: number, Made: r.now, Debited: true, Network: r.network, Unreadable: why}}
	}
	if past.GetEpoch() == 0 {
		return unreadable("was an earlier network's, so no run can check it: compare that network's statements with the bank's"), nil
	}
	rows, salt, err := r.Payer.RowsOfPayout(ctx, past)
	if errors.Is(err, operator.ErrNoPayout) {
		return unreadable(err.Error() + ", so nothing of it is sent: if it is not yours, a key is stolen, and you must credit its rows back"), nil
	}
	if err != nil {
		return nil, err
	}
	stamp, err := r.stampOf(ctx, past)
	if err != nil {
		return nil, err
	}
	p := newPayout(number, salt, rows, nil, stamp)
	// One that was planned for an earlier network may have been sent long before this debit.
	p.Undated = p.Salt != nil && !p.Salt.isFor(r.networkID)
	p.markDebited(r.network, past.GetShort())
	return p, nil
}
