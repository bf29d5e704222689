package payout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/protocol"
)

// Config says how a run pays.
type Config struct {
	// Dir is the folder of the payouts.
	Dir  string
	Bank Bank
	// Payer debits, and reads addresses. Returner credits what comes back, and may be nil.
	Payer    operator.Operator
	Returner *operator.Operator
	// Least is the smallest amount that is paid.
	Least uint64
	// Watch is for how long the bank is asked whether a sent payment has come back.
	Watch time.Duration
	// ReturnTo has, by the ID of a payment, the account that gets it if it comes back. None says that the script has credited it.
	ReturnTo map[string]string
	// Reconcile lets the run debit again what the record has lost, and take from the record what the folder has lost.
	Reconcile bool
}

// Sum counts some payments.
type Sum struct {
	Payments int
	Amount   uint64
}

func (s *Sum) add(payments ...*payment) {
	for _, m := range payments {
		s.Payments++
		s.Amount += m.Amount
	}
}

// Report is what a run has done, and what it has left.
type Report struct {
	// Debited, Sent and Returned count what became so in this run. Pending is what the bank has taken and not sent yet.
	Debited, Sent, Returned, Pending Sum
	// Withheld has what was left out of new payouts.
	Withheld operator.Payable
	// Unfinished says of each debit that is neither sent, pending nor returned why that is so.
	Unfinished []error
	// Stopped is why the run left the record alone from some point on, or made no new payout.
	Stopped error
	// Notes are for the operator to read, and need no action.
	Notes []string
	// DueSince is the time since which some money has waited that could have been paid.
	DueSince time.Time
	// ReturnedRatio is the share of the newest payout's payments that have come back.
	ReturnedRatio float64
}

// run is one pass over a folder.
type run struct {
	Config
	Report
	folder  folder
	network string
	// last is the highest number of a payout.
	last uint64
	// hasPlan is set while a numbered payout waits for its debit. A new one would list the same amounts.
	hasPlan bool
	// keepersAway is set once they have given no answer, since each further call would wait as long.
	keepersAway bool
}

// Run finishes all earlier payouts as far as it can, and then pays what is due. An error means that it could not go through the folder.
func Run(ctx context.Context, config Config) (Report, error) {
	lock, err := disk.LockContext(ctx, config.Dir)
	if err != nil {
		return Report{}, err
	}
	defer lock.Close()
	r := &run{Config: config, folder: folder(config.Dir), network: fmt.Sprintf("%x", protocol.NetworkID(config.Payer.Client.Network()))}
	err = r.pass(ctx)
	return r.Report, cmp.Or(ctx.Err(), err)
}

func (r *run) pass(ctx context.Context) error {
	caughtUp, err := r.folder.caughtUp()
	if err != nil {
		return err
	}
	defer func() { r.noteDue(caughtUp) }()
	if err := r.takeOver(); err != nil {
		return err
	}
	if err := r.alignWithRecord(ctx); err != nil {
		return err
	}
	if err := r.finishEarlier(ctx); err != nil {
		return err
	}
	began := time.Now()
	hasAll, err := r.payWhatIsDue(ctx)
	if err == nil && hasAll {
		caughtUp = began
		err = r.folder.setCaughtUp(caughtUp)
	}
	return err
}

func (r *run) noteDue(since time.Time) {
	if r.DueSince.IsZero() || since.Before(r.DueSince) {
		r.DueSince = since
	}
}

// stop notes why no new payout can begin.
func (r *run) stop(err error) {
	r.keepersAway = r.keepersAway || client.Retryable(err)
	r.Stopped = cmp.Or(r.Stopped, err)
}

func (r *run) unfinished(format string, args ...any) {
	r.Unfinished = append(r.Unfinished, fmt.Errorf(format, args...))
}

// failed notes a call to the record that has left a payout unfinished.
func (r *run) failed(err error, format string, args ...any) {
	if client.Retryable(err) || errors.Is(err, errKeepersAway) {
		r.stop(err)
		return
	}
	r.unfinished(format+": %w", append(args, err)...)
}

// isRecent reports whether the bank must still know all of a payout's payments.
func (r *run) isRecent(h heading) bool { return time.Since(h.LastNews) < r.Watch }

// isWatched also holds for one last look afterwards, since a payment may have come back between two runs.
func (r *run) isWatched(h heading) bool { return h.LastLook.Before(h.LastNews.Add(r.Watch)) }

func (r *run) finishEarlier(ctx context.Context) error {
	all, err := r.folder.headings()
	if err != nil {
		return err
	}
	for _, h := range all {
		if h.Finished && !r.isWatched(h) {
			continue
		}
		p, err := r.folder.load(h)
		if err != nil {
			r.unfinished("%w", err)
			r.noteDue(h.Made)
			continue
		}
		if err := r.finish(ctx, p); err != nil {
			return err
		}
	}
	return nil
}

// payWhatIsDue makes new payouts. It reports whether they have all that the operator could pay.
func (r *run) payWhatIsDue(ctx context.Context) (hasAll bool, _ error) {
	if r.Stopped != nil || r.hasPlan {
		return false, nil
	}
	// Funds are better left with their owners than debited while the bank is away.
	if _, err := r.Bank.report(ctx, r.folder, nil); err != nil {
		r.stop(err)
		return false, nil
	}
	due, err := operator.PayableBy(ctx, r.Payer.Client, r.Payer.Key(), r.Least)
	if err != nil {
		r.stop(err)
		return false, nil
	}
	r.Withheld = due
	for rows := range slices.Chunk(due.Rows, protocol.MaxTransfers) {
		p := newPayout(r.last+1, rows, due.Addresses, time.Now())
		if err := r.folder.save(p); err != nil {
			return false, err
		}
		r.last++
		if err := r.finish(ctx, p); err != nil || !p.Debited {
			return false, err
		}
	}
	return due.OverLimit.Amount == 0, nil
}

// finish takes a payout as far as it can go now. It fails only if the folder does.
func (r *run) finish(ctx context.Context, p *payout) error {
	if !p.Debited {
		if err := r.debit(ctx, p); err != nil {
			return err
		}
	}
	if p.Debited {
		if err := r.deliver(ctx, p); err != nil {
			return err
		}
		if err := r.giveBack(ctx, p); err != nil {
			return err
		}
	}
	r.Pending.add(p.in(pending)...)
	if !p.Finished {
		r.noteDue(p.Made)
	}
	if taken := len(p.taken()); taken > 0 {
		r.ReturnedRatio = float64(len(p.in(bounced, returned))) / float64(taken)
	}
	return ctx.Err()
}

// errKeepersAway stands for the error of a call that is not made.
var errKeepersAway = errors.New("the keepers have given no answer")
