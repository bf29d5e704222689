package payout

import (
	"context"
	"errors"
	"fmt"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/operator"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// payerOf returns the operator that gives a payout's debit.
func (r *run) payerOf(p *payout) operator.Operator {
	o := r.Payer
	o.Salt = p.Salt
	return o
}

// debit orders a payout's debit, or learns what an earlier try took. It fails only if the folder does, or the keepers give no answer.
func (r *run) debit(ctx context.Context, p *payout) error {
	count, err := r.payerOf(p).Transfer(ctx, p.ID, rowsOf(p.payments), operator.DebitDue)
	if client.Retryable(err) {
		return err
	}
	if pb.ReasonOf(err) == pb.Reason_REASON_CONFLICT && p.Number > 0 {
		err = fmt.Errorf("%w\n%s", err, adviceOnLostPayout)
	}
	if err != nil {
		r.hasPlan = r.hasPlan || p.Number > 0
		r.unfinished("the debit %q of %s may be carried out, and nothing of it is sent: %w", p.ID, r.folder.pathOf(p.heading), err)
		return nil
	}
	leftOut := make([]uint32, len(count.Short))
	for i, number := range count.Short {
		leftOut[i] = uint32(number - 1)
	}
	p.markDebited(r.network, leftOut)
	p.isNew = p.isNew && count.Repeated == 0
	r.Debited.add(p.taken()...)
	return r.folder.save(p)
}

// markDebited takes the rows that the debit left out, counted from 0.
func (p *payout) markDebited(network string, leftOut []uint32) {
	for _, m := range p.payments {
		m.State = debited
	}
	for _, i := range leftOut {
		p.payments[i].State = short
	}
	p.Debited, p.Network = true, network
}

// repeatDebit succeeds if the record has a payout's debit with just the rows that its file says were taken.
// A look-up shows a debit that too few keepers or backups have yet. Only the answer to a repeat waits for them.
func (r *run) repeatDebit(ctx context.Context, p *payout) error {
	return r.debitAsBefore(ctx, p, "") // a receipt with no ID only repeats a debit that the record has
}

func (r *run) debitAsBefore(ctx context.Context, p *payout, receiptID string) error {
	if len(p.payments) == 0 {
		return nil
	}
	paid := operator.Receipt{ID: receiptID, Rows: rowsOf(p.taken())}
	_, err := r.payerOf(p).DebitAsBefore(ctx, p.ID, rowsOf(p.payments), operator.DebitDue, paid)
	switch {
	case err == nil || client.Retryable(err):
		return err
	case errors.Is(err, operator.ErrOtherReceipt):
		return r.errLostDebit(p)
	}
	return fmt.Errorf("%w: the debit %q cannot be repeated: %w\n%s", ErrMismatch, p.ID, err, adviceOnLostDebit)
}

func (r *run) errLostDebit(p *payout) error {
	return fmt.Errorf("%w: this network lacks the debit %q of %s\n%s", ErrMismatch, p.ID, r.folder.pathOf(p.heading), adviceOnLostDebit)
}
