package payout

import (
	"context"
	"fmt"

	"kestrelgrid.example/assay/internal/operator"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// debit orders a payout's debit, or learns what an earlier try took. It fails only if the folder does.
func (r *run) debit(ctx context.Context, p *payout) error {
	count, err := operator.Transferred{}, errKeepersAway
	if !r.keepersAway {
		count, err = r.Payer.Transfer(ctx, p.ID, rowsOf(p.payments), operator.DebitDue)
	}
	if pb.ReasonOf(err) == pb.Reason_REASON_CONFLICT && p.Number > 0 {
		err = fmt.Errorf("%w\n%s", err, adviceOnLostPayout)
	}
	if err != nil {
		r.hasPlan = r.hasPlan || p.Number > 0
		r.failed(err, "the debit %q of %s may be carried out, and nothing of it is sent", p.ID, r.folder.pathOf(p.heading))
		return nil
	}
	for _, m := range p.payments {
		m.State = debited
	}
	for _, number := range count.Short {
		p.payments[number-1].State = short
	}
	p.Debited, p.Network = true, r.network
	r.Debited.add(p.taken()...)
	return r.folder.save(p)
}
