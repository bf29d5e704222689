package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// recalledID is that of the order that ends a recall. The record knows by it that none is due, so it must never change.
const recalledID = "assay recall"

// endOfRecall returns the ID that has ended the recall, or else is free to. Any debit may have taken recalledID,
// so the end is known by its content, and has the first of a row of IDs that no other order took.
func endOfRecall(find func(id string) (*pb.PastOrder, error)) (id string, ended bool, _ error) {
	for n := 1; ; n++ {
		if id = recalledID; n > 1 {
			id = fmt.Sprint(recalledID, " ", n)
		}
		past, err := find(id)
		if err != nil || past == nil || hasContentOf(&pb.Order{Recall: new(pb.Recall)}, past) {
			return id, err == nil && past != nil, err
		}
	}
}

// pastOrders finds orders on the record, and notes the open epoch.
func pastOrders(ctx context.Context, c *client.Client, open *uint64) func(id string) (*pb.PastOrder, error) {
	return func(id string) (*pb.PastOrder, error) {
		now, err := c.GetSettings(ctx, &pb.GetSettingsRequest{OrderId: id})
		*open = now.GetEpoch().GetNumber()
		return now.GetOrder(), err
	}
}

// Recalled counts what a call to Recall has put back.
type Recalled struct {
	Accounts int    `json:"accounts"`
	Earnings uint64 `json:"earnings"`
	Orders   int    `json:"orders"`
}

// Recall puts back on the record the earnings and the orders' IDs that rules 1 to 3 forgot. It is safe to repeat.
func (o Operator) Recall(ctx context.Context) (count Recalled, _ error) {
	open, due, err := recallIsDue(ctx, o.Client)
	if !due {
		return count, err
	}
	run, read := &recalling{Operator: o}, statementsRead{}
	if err := run.pass(ctx, read, &count); err != nil {
		return count, err
	}
	// The rules take an owner's latest fees from its row, though the reading may have counted them. The next pass gives that back.
	for last, pass := count, 1; last.Accounts > 0 && pass < recallPasses; pass++ {
		last = Recalled{}
		if err := run.pass(ctx, read, &last); err != nil {
			return count, err
		}
	}
	for orders, err := range forgottenOrders(ctx, archiveOf{o.Client}, open) {
		if err == nil {
			err = run.givePart(ctx, &pb.Recall{Orders: orders})
		}
		if err != nil {
			return count, err
		}
		count.Orders += len(orders)
	}
	end, _, err := endOfRecall(pastOrders(ctx, o.Client, &open))
	if err != nil {
		return count, err
	}
	_, err = o.give(ctx, run.before, &pb.Order{Id: end, Recall: new(pb.Recall)})
	return count, err
}

// recallTries bounds how often a recall reads again after a settlement. It then reads only the later epochs.
const recallTries = 10

// recallPasses lets the last pass find nothing: each leaves at most half of what an owner lacks, as the fees that it counts twice are spent.
const recallPasses = 64

// recalling gives the parts of a recall.
type recalling struct {
	Operator
	next int
	// before dates the orders.
	before *pb.GetSettingsResponse
}

// pass gives the earnings that accounts lack.
func (r *recalling) pass(ctx context.Context, read statementsRead, count *Recalled) error {
	for try := 1; ; try++ {
		if err := r.date(ctx); err != nil {
			return err
		}
		if err := r.earnings(ctx, read, count); err == nil || try == recallTries || !r.overtakenBySettlement(ctx, err) {
			return err
		}
	}
}

// date comes before the statements are read, so a debit or a loss that those lack makes the orders of earnings void.
func (r *recalling) date(ctx context.Context) (err error) {
	// This is read first, so of two runs that found the same earnings, the second finds its ID used.
	if r.next, err = r.nextRecall(ctx); err == nil {
		r.before, err = r.settings(ctx)
	}
	return err
}

func (r *recalling) givePart(ctx context.Context, part *pb.Recall) error {
	_, err := r.give(ctx, r.before, &pb.Order{Id: recallID(r.next), Recall: part})
	r.next++
	return err
}

func (r *recalling) earnings(ctx context.Context, read statementsRead, count *Recalled) error {
	lacking, err := forgottenEarnings(ctx, r.Client, read)
	if err != nil {
		return err
	}
	for some := range slices.Chunk(lacking, protocol.MaxTransfers) {
		part, sum := new(pb.Recall), uint64(0)
		for _, f := range some {
			part.Earnings = append(part.Earnings, &pb.RecalledEarnings{Host: f.account.GetKey(), Amount: f.amount})
			sum += f.amount
		}
		if err := r.givePart(ctx, part); err != nil {
			return err
		}
		count.Accounts, count.Earnings = count.Accounts+len(some), count.Earnings+sum
	}
	return nil
}

func (r *recalling) overtakenBySettlement(ctx context.Context, refusal error) bool {
	if pb.ReasonOf(refusal) != pb.Reason_REASON_CONFLICT {
		return false
	}
	now, _ := r.settings(ctx)
	return now.GetEpoch().GetNumber() > r.before.GetEpoch().GetNumber()
}

func recallID(part int) string { return fmt.Sprintf("%s, part %d", recalledID, part) }

func (o Operator) nextRecall(ctx context.Context) (int, error) {
	for part := 1; ; part++ {
		now, err := o.Client.GetSettings(ctx, &pb.GetSettingsRequest{OrderId: recallID(part)})
		if now.GetOrder() == nil {
			return part, err
		}
	}
}

// recallIsDue reports whether epochs have settled under rules 1 to 3, and no recall has ended since. It also returns the open epoch.
func recallIsDue(ctx context.Context, c *client.Client) (open uint64, due bool, _ error) {
	_, ended, err := endOfRecall(pastOrders(ctx, c, &open))
	if err != nil || ended || open == 1 {
		return 0, false, err
	}
	due, err = archiveOf{c}.forgets(ctx, 1)
	return open, due, err
}

// refuseTooSoon refuses new transfers that would be wrong until what earlier rules left behind is put right.
func (o Operator) refuseTooSoon(ctx context.Context, order *pb.Order, now *pb.GetSettingsResponse) error {
	return cmp.Or(o.refuseIfForgotten(ctx, order.GetId(), now), o.refuseBeforeRecall(ctx, order), o.refuseBeforeTakeBack(ctx, order, now))
}

// refuseBeforeRecall refuses the transfers that the recall would misread: it takes every debit for one of earnings, and no credit.
func (o Operator) refuseBeforeRecall(ctx context.Context, order *pb.Order) error {
	var harm string
	switch {
	case order.GetDeposit():
		harm = "a debit of the deposit would take"
	case order.GetEarnings() && credits(order):
		harm = "a credit of earnings would hide"
	default:
		return nil
	}
	_, due, err := recallIsDue(ctx, o.Client)
	if due {
		return errors.New(harm + " earnings that earlier rules forgot: run `assay recall`, and then repeat this")
	}
	return err
}

func credits(order *pb.Order) bool {
	return slices.ContainsFunc(order.GetTransfers(), func(t *pb.Transfer) bool { return t.GetCredit() > 0 })
}

// refuseIfForgotten keeps an order whose ID the record lacks from being carried out again before the recall.
func (o Operator) refuseIfForgotten(ctx context.Context, id string, now *pb.GetSettingsResponse) error {
	if now.GetEpoch().GetNumber() <= protocol.OrderEpochs {
		return nil
	}
	open, due, err := recallIsDue(ctx, o.Client)
	if !due {
		return err
	}
	for orders, err := range forgottenOrders(ctx, archiveOf{o.Client}, open) {
		if err != nil {
			return err
		}
		if at := slices.IndexFunc(orders, func(past *pb.PastOrder) bool { return past.GetId() == id }); at >= 0 {
			return pb.Refuse(pb.Reason_REASON_TOO_LATE, "an order with the ID %q was carried out in epoch %d, and earlier rules forgot it: "+
				"run `assay recall`, and then repeat this", id, orders[at].GetEpoch())
		}
	}
	return nil
}

// An archive has the settled epochs.
type archive interface {
	// forgets reports whether an epoch settled under rules 1 to 3.
	forgets(ctx context.Context, epoch uint64) (bool, error)
	// ending returns the checkpoint that an epoch ended with.
	ending(ctx context.Context, epoch uint64) (*pb.Checkpoint, error)
}

// forgottenOrders yields the orders that had expired by the upgrade, those of later epochs first, as many at a time as fit a recall.
func forgottenOrders(ctx context.Context, a archive, open uint64) iter.Seq2[[]*pb.PastOrder, error] {
	return func(yield func([]*pb.PastOrder, error) bool) {
		lastOld, err := lastThatForgets(ctx, a, open)
		// An epoch ends with the orders of the last OrderEpochs, and those of lastOld's ending are kept.
		for epoch := lastOld; err == nil && epoch > protocol.OrderEpochs; {
			epoch -= protocol.OrderEpochs
			var end *pb.Checkpoint
			end, err = a.ending(ctx, epoch)
			for orders := end.GetOrders(); len(orders) > 0; {
				n := fitting(orders)
				if !yield(orders[:n], nil) {
					return
				}
				orders = orders[n:]
			}
		}
		if err != nil {
			yield(nil, err)
		}
	}
}

// fitting returns how many of some orders take no more room than a full order of transfers.
func fitting(orders []*pb.PastOrder) (n int) {
	const shortRowsATransfer = 32
	for room := protocol.MaxTransfers; n < len(orders); n++ {
		if room -= 2 + len(orders[n].GetShort())/shortRowsATransfer; room < 0 {
			break
		}
	}
	return n
}

// lastThatForgets returns 0 if no epoch before the open one does.
func lastThatForgets(ctx context.Context, a archive, open uint64) (last uint64, _ error) {
	for open-last > 1 {
		middle := last + (open-last)/2
		forgets, err := a.forgets(ctx, middle)
		switch {
		case err != nil:
			return 0, err
		case forgets:
			last = middle
		default:
			open = middle
		}
	}
	return last, nil
}

type archiveOf struct{ *client.Client }

func (a archiveOf) forgets(ctx context.Context, epoch uint64) (bool, error) {
	answer, err := a.GetEpoch(ctx, &pb.GetEpochRequest{Epoch: epoch})
	return err == nil && answer.GetEpoch().GetVersion() < protocol.Version4, err
}

func (a archiveOf) ending(ctx context.Context, epoch uint64) (*pb.Checkpoint, error) {
	for item, err := range a.ExportWithoutOpenings(ctx, epoch) {
		if err != nil || item.GetAfter() != nil {
			return item.GetAfter(), err
		}
	}
	return nil, fmt.Errorf("the export of epoch %d has no ending", epoch)
}
