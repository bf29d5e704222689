package payout

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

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
	// Watch is for how long the bank must know an ID, and is asked whether a sent payment has come back.
	Watch time.Duration
	// ReturnTo has, by the ID of a payment, the account that gets it if it comes back.
	ReturnTo map[string]string
	// Of the payments that a run would name, Send has those that the bank never made, and Settled those that need nothing more.
	// Each item counts in one run, unless Anew is a word that no run had with it.
	Send, Settled Choice
	Anew          string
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
	// Stopped is why the run made no new payout.
	Stopped error
	// Bouncing describes each payment that this run has credited back, if the account's previous one came back too.
	Bouncing []string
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
	folder folder
	// network is networkID in hex.
	networkID []byte
	network   string
	answers   answers
	// heirs is ReturnTo by plainID.
	heirs map[string]string
	// missing has the IDs of the payouts whose files are needed, and gone.
	missing []string
	// now is the record's time, as it was last read.
	now time.Time
	// headings are those of the folder's payouts, without any that this run has planned.
	headings []heading
	orders   orderIDs
	// cameBack has the accounts whose latest payment has come back, among the payouts that this run has been through.
	cameBack map[key]bool
	// last is the highest number of a payout.
	last uint64
	// hasPlan is set while a numbered payout waits for its debit. A new one would list the same amounts.
	hasPlan bool
}

// runLock is the file that lets one run at a time have a folder.
const runLock = "lock"

// Run finishes all earlier payouts as far as it can, and then pays what is due. An error means that it could not go through the folder.
func Run(ctx context.Context, config Config) (Report, error) {
	lock, err := disk.LockInside(ctx, config.Dir, runLock)
	if err != nil {
		return Report{}, err
	}
	defer lock.Close()
	id := protocol.NetworkID(config.Payer.Client.Network())
	r := &run{
		Config: config, folder: folder(config.Dir), networkID: id, network: fmt.Sprintf("%x", id),
		orders: orderIDs{has: map[string]bool{}}, cameBack: map[key]bool{}, heirs: map[string]string{},
	}
	for payment, account := range config.ReturnTo {
		r.heirs[plainID(payment)] = account
	}
	err = r.pass(ctx)
	since, unread := r.folder.dueSince()
	r.DueSince = since
	return r.Report, cmp.Or(ctx.Err(), err, unread)
}

func (r *run) pass(ctx context.Context) (err error) {
	if err := r.nameScriptsFiles(); err != nil {
		return err
	}
	if err := r.readClock(ctx); err != nil {
		return err
	}
	if err := r.restoreDamaged(ctx); err != nil {
		return err
	}
	if r.headings, err = r.folder.headings(); err != nil {
		return err
	}
	if err := r.alignWithRecord(ctx); err != nil {
		return err
	}
	if err := r.takeAnswers(ctx); err != nil {
		return err
	}
	if err := r.findNeeded(ctx); err != nil {
		return err
	}
	if r.headings, err = r.folder.headings(); err != nil {
		return err
	}
	if err := r.finishEarlier(ctx); err != nil {
		return err
	}
	if err := r.finishForgotten(ctx); err != nil {
		return err
	}
	if err := r.payWhatIsDue(ctx); err != nil {
		return err
	}
	return r.listNeeded()
}

func (r *run) nameScriptsFiles() error {
	names, err := r.folder.scriptsPayouts()
	for _, name := range names {
		r.unfinished("no run pays the files %s.*: run `assay payouts take-over` if the script of version 6 made them, or else move them out of the folder", r.folder.path(name))
	}
	return err
}

func (r *run) unfinished(format string, args ...any) {
	r.Unfinished = append(r.Unfinished, fmt.Errorf(format, args...))
}

func (r *run) finishEarlier(ctx context.Context) error {
	for _, h := range r.headings {
		if !r.needs(h) {
			continue
		}
		p, err := r.folder.load(h)
		if err != nil {
			r.unfinished("%w", err)
			r.hasPlan = r.hasPlan || !h.Debited
			continue
		}
		if err := r.finish(ctx, p); err != nil {
			return err
		}
	}
	return nil
}

// payWhatIsDue makes new payouts.
func (r *run) payWhatIsDue(ctx context.Context) error {
	if r.hasPlan || r.Stopped != nil {
		return nil
	}
	began := r.now
	due, err := r.listDue(ctx)
	if err != nil {
		r.Stopped = err
		return nil
	}
	r.Withheld = due
	for rows := range slices.Chunk(due.Rows, protocol.MaxTransfers) {
		if err := r.readClock(ctx); err != nil {
			return err
		}
		salt, err := r.nextSalt(ctx)
		if err != nil {
			return err
		}
		p := newPayout(r.last+1, salt, rows, due.Addresses, r.now)
		p.isNew = true
		if err := r.folder.save(p); err != nil {
			return err
		}
		r.last++
		if err := r.finish(ctx, p); err != nil || !p.Debited {
			return err
		}
	}
	if due.OverLimit.Amount > 0 {
		return nil
	}
	return r.folder.setCaughtUp(began)
}

func (r *run) listDue(ctx context.Context) (operator.Payable, error) {
	if err := r.Payer.CheckPayout(ctx); err != nil {
		return operator.Payable{}, err
	}
	// Funds are better left with their owners than debited while the bank is away.
	if _, err := r.Bank.report(ctx, r.folder, nil); err != nil {
		return operator.Payable{}, err
	}
	return operator.PayableBy(ctx, r.Payer.Client, r.Payer.Key(), r.Least)
}

// finish takes a payout as far as it can go now. It fails only if the folder does, or the keepers give no answer.
func (r *run) finish(ctx context.Context, p *payout) error {
	if p.Unreadable != "" {
		return r.nameUnreadable(p)
	}
	if !p.Debited {
		if err := r.debit(ctx, p); err != nil || !p.Debited {
			return cmp.Or(err, ctx.Err())
		}
	}
	if err := r.deliver(ctx, p); err != nil {
		return err
	}
	r.rememberReturns(p)
	r.Pending.add(p.those(func(m *payment) bool { return m.State == pending && m.isOpen() })...)
	if taken := len(p.taken()); taken > 0 {
		r.ReturnedRatio = float64(len(p.in(bounced, returned))) / float64(taken)
	}
	return ctx.Err()
}

func (r *run) nameUnreadable(p *payout) error {
	if !r.answers.settled.hasPayout(p.heading) {
		r.unfinished("the payout %q %s. Then give --settled %d", p.ID, p.Unreadable, p.Number)
		return nil
	}
	p.Unreadable = ""
	return r.folder.save(p)
}
