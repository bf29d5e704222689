package payout

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/protocol/address"
)

// A refounding and the folder can both have lost a debit. Only the bank then knows that its rows are paid.

// lostAddress stands for one that the record has lost with the debit. No account has this tag, so nothing is ever sent there.
var lostAddress = address.TagOf(canon.New("lost address").Sum())

// finishForgotten asks the bank about each next payout, until this network has planned one of its own.
func (r *run) finishForgotten(ctx context.Context) error {
	if r.hasPlan || slices.ContainsFunc(r.headings, func(h heading) bool { return h.Number == r.last && h.Salt.isFor(r.networkID) }) {
		return nil
	}
	for {
		p, err := r.askForNext(ctx)
		if p == nil {
			r.Stopped = err
			return nil
		}
		if !r.Reconcile {
			return fmt.Errorf("%w: both lack the payout %q, of which the bank has %d payments\n%s", ErrMismatch, p.ID, len(p.payments), adviceOnLostDebit)
		}
		if err := r.folder.save(p); err != nil {
			return err
		}
		r.last++
		r.Notes = append(r.Notes, fmt.Sprintf("The payout %q is read back from the bank.", p.ID))
		if err := r.confirm(ctx, p.heading); err != nil {
			return err
		}
		p.Network = r.network
		if err := r.finish(ctx, p); err != nil {
			return err
		}
	}
}

// askForNext returns what the bank has of the payout after the last, or nil.
func (r *run) askForNext(ctx context.Context) (*payout, error) {
	lineages, err := r.lineages(ctx)
	if err != nil {
		return nil, err
	}
	now, unread := r.Payer.Client.GetSettings(ctx, new(pb.GetSettingsRequest))
	accounts, err := r.Payer.Client.Accounts(ctx, &pb.ListAccountsRequest{All: true})
	if err := cmp.Or(unread, err); err != nil {
		return nil, err
	}
	rows := make([]csvfile.Amount, len(accounts))
	for i, a := range accounts {
		rows[i].Key = a.GetKey()
		if now.GetPayoutDelayMs() > 0 {
			rows[i].Address = cmp.Or(a.GetPayee().GetAddress(), lostAddress)
		}
	}
	for _, lineage := range lineages {
		if p, err := r.askUnder(ctx, lineage, rows); p != nil || err != nil {
			return p, err
		}
	}
	return nil, nil
}

// askUnder is askForNext for one lineage. It is given a row with no amount for each account.
func (r *run) askUnder(ctx context.Context, lineage []byte, rows []csvfile.Amount) (*payout, error) {
	noNetwork := make([]byte, networkBytes)
	p := newPayout(r.last+1, newSalt(noNetwork, lineage), rows, nil, r.now)
	for some := range slices.Chunk(p.payments, protocol.MaxTransfers) {
		words, err := r.Bank.report(ctx, r.folder, some)
		if err != nil {
			return nil, err
		}
		for _, m := range some {
			if w := words[m.ID]; w != nil {
				m.Amount, m.State = w.amount, debited
			}
		}
	}
	p.payments = p.those(func(m *payment) bool { return m.Amount > 0 })
	if len(p.payments) == 0 {
		return nil, nil
	}
	p.Debited, p.Undated = true, true
	return p, nil
}
