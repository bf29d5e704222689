package payout

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// readClock sets r.now to the record's time, so that this machine's clock decides nothing.
func (r *run) readClock(ctx context.Context) (err error) {
	r.now, err = r.Payer.RecordTime(ctx)
	return err
}

// stampOf returns when an order was carried out, or the zero time if it was an earlier network's.
func (r *run) stampOf(ctx context.Context, past *pb.PastOrder) (time.Time, error) {
	if past.GetEpoch() == 0 {
		return time.Time{}, nil
	}
	for order, err := range r.Payer.Client.Orders(ctx, past.GetEpoch(), past.GetEpoch()) {
		if err != nil {
			return time.Time{}, err
		}
		if order.GetOrder().GetId() == past.GetId() && order.GetStamp() > 0 {
			return time.UnixMilli(order.GetStamp()), nil
		}
	}
	return time.Time{}, nil
}

// dateOf returns a time before which the bank cannot have had a payout's payments, or the zero time if none is known.
// The plan can be earlier than the debit's stamp, since a debit that a record has lost is made again.
func dateOf(h heading, stamp, now time.Time) time.Time {
	switch {
	case h.Undated:
		return time.Time{}
	case stamp.IsZero() && h.Salt == nil && h.Made.After(now): // an earlier release took it from a wrong clock
		return time.Time{}
	case stamp.IsZero() || h.Made.Before(stamp):
		return h.Made
	}
	return stamp
}

// orderIDs has the IDs of this network's orders from an epoch on. It spares a look-up for each payment that is watched.
type orderIDs struct {
	from uint64
	has  map[string]bool
	// failure is why they could not be read. A run tries once, as each try would wait as long.
	failure error
}

// reach reads back to an epoch.
func (ids *orderIDs) reach(ctx context.Context, c *client.Client, epoch uint64) error {
	epoch = max(epoch, 1)
	if ids.from > 0 && ids.from <= epoch {
		return nil
	}
	if ids.failure != nil {
		return ids.failure
	}
	last := max(ids.from, 1) - 1 // 0 is the open epoch
	for order, err := range c.Orders(ctx, epoch, last) {
		if err != nil {
			ids.failure = err
			return err
		}
		ids.has[order.GetOrder().GetId()] = true
	}
	ids.from = epoch
	return nil
}

// returnIDs returns the IDs under which a payment's return can have been credited. A run credits under the first.
func returnIDs(p *payout, m *payment) []string {
	if p.Number > 0 {
		return []string{m.ID}
	}
	return slices.Compact([]string{fmt.Sprintf("return %x", sha256.Sum256([]byte(m.ID))), m.ID, scriptsCreditID(p, m)})
}

// creditOf asks the record about a payment's return. A key of any role can use any ID, so it compares the row too.
func (r *run) creditOf(ctx context.Context, p *payout, m *payment) (credit, error) {
	found := noCredit
	for _, id := range returnIDs(p, m) {
		now, err := r.Payer.Client.GetSettings(ctx, &pb.GetSettingsRequest{OrderId: id})
		if err != nil {
			return found, err
		}
		if now.GetOrder() == nil {
			continue
		}
		found = otherCredit
		if p.Number == 0 && id == scriptsCreditID(p, m) && hasNamesake(p, r.headings) {
			continue
		}
		if isReturn, err := r.isReturn(ctx, id, m); isReturn || err != nil {
			return itsReturn, err
		}
	}
	return found, nil
}

// isReturn reports whether an order under an ID credits a payment as giveBack does.
func (r *run) isReturn(ctx context.Context, id string, m *payment) (bool, error) {
	isTo := func(to csvfile.Amount) (bool, error) {
		return r.Payer.HasTransfer(ctx, id, returnRows(m, to), operator.Credit)
	}
	if is, err := isTo(csvfile.Amount{Key: m.Account[:]}); is || err != nil {
		return is, err
	}
	heir := r.otherHeirOf(m)
	if heir == "" {
		machine, err := r.machineOf(ctx, m)
		if machine.GetName() == "" {
			return false, err
		}
		heir = machine.GetName()
	}
	return isTo(csvfile.Amount{Name: heir})
}
