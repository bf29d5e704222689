package payout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// returnsAtOnce is how many credits are on their way at once. Each is an order of its own, so that its ID follows from the payment alone.
const returnsAtOnce = 64

var errNoReturner = errors.New("give --bounce-key, with a key that may reward")

// giveBack credits each bounced payment to its account's earnings, once. It fails only if the folder does.
func (r *run) giveBack(ctx context.Context, p *payout) error {
	payments := p.those(func(m *payment) bool { return m.State == bounced && m.Doubt == "" })
	if len(payments) == 0 {
		return nil
	}
	errs := r.creditAll(ctx, p, payments, r.credit)
	for i, m := range payments {
		if errs[i] != nil {
			r.failed(errs[i], "%s has come back, and is not credited", describe(p, m))
			continue
		}
		m.State, m.ReturnedTo = returned, cmp.Or(r.ReturnTo[m.ID], m.ReturnedTo)
		r.Returned.add(m)
		p.ReturnedBefore = r.last + 1
	}
	return r.folder.save(p)
}

// creditAll returns the outcome of each payment's credit.
func (r *run) creditAll(ctx context.Context, p *payout, payments []*payment, credit func(context.Context, *payout, *payment) error) []error {
	errs := make([]error, len(payments))
	var keepersAway atomic.Bool
	keepersAway.Store(r.keepersAway)
	var credits errgroup.Group
	credits.SetLimit(returnsAtOnce)
	for i, m := range payments {
		credits.Go(func() error {
			errs[i] = errKeepersAway
			if !keepersAway.Load() {
				errs[i] = credit(ctx, p, m)
			}
			if client.Retryable(errs[i]) {
				keepersAway.Store(true)
			}
			return nil
		})
	}
	_ = credits.Wait() // errs has each outcome
	return errs
}

// creditIfLost is credit for a payment that was returned before. A repeat could fail, as the account that got it may have closed.
func (r *run) creditIfLost(ctx context.Context, p *payout, m *payment) error {
	id, err := r.creditID(ctx, p, m)
	if err != nil {
		return err
	}
	now, err := r.Payer.Client.GetSettings(ctx, &pb.GetSettingsRequest{OrderId: id})
	if err != nil || now.GetOrder() != nil {
		return err
	}
	return r.credit(ctx, p, m)
}

func (r *run) credit(ctx context.Context, p *payout, m *payment) error {
	if r.Returner == nil {
		return errNoReturner
	}
	id, err := r.creditID(ctx, p, m)
	if err != nil {
		return err
	}
	give := func(to csvfile.Amount) error {
		to.Amount, to.Earnings = m.Amount, true
		_, err := r.Returner.Transfer(ctx, id, []csvfile.Amount{to}, operator.Credit)
		return err
	}
	if chosen := cmp.Or(r.ReturnTo[m.ID], m.ReturnedTo); chosen != "" {
		return give(csvfile.Amount{Name: chosen})
	}
	refusal := give(csvfile.Amount{Key: m.Account[:]})
	if refusal == nil || client.Retryable(refusal) {
		return refusal
	}
	// The account may have become a machine, which is credited only under its name.
	answer, err := r.Payer.Client.ConfirmAccount(ctx, &pb.GetAccountRequest{Host: m.Account.String()})
	switch a := answer.GetAccount(); {
	case client.Retryable(err):
		return err
	case len(a.GetOwner()) == 0:
		return refusal
	case a.GetName() == "" || strings.Contains(a.GetName(), "/"):
		// Only a name from the operator shows that it has approved the adoption. A thief can adopt the key of a closed account.
		return fmt.Errorf("it has become a machine of owner %x: ask the host whom to pay, and give --return-to %s=ACCOUNT", a.GetOwner(), m.ID)
	default:
		return give(csvfile.Amount{Name: a.GetName()})
	}
}
