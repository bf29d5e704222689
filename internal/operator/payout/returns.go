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

// callsAtOnce is how many credits or look-ups are on their way at once. Each credit is an order of its own, so that its ID follows from the payment alone.
const callsAtOnce = 64

var errNoReturner = errors.New("give --bounce-key, with a key that may reward")

// giveBack credits each payment to its account's earnings, once. It fails only if the keepers give no answer.
func (r *run) giveBack(ctx context.Context, p *payout, payments []*payment) (noAnswer error) {
	errs := askAll(payments, func(_ int, m *payment) error { return r.credit(ctx, p, m) })
	for i, m := range payments {
		switch err := errs[i]; {
		case client.Retryable(err):
			noAnswer = err
		case err != nil:
			r.unfinished("%s is to go back to its account, and is not credited: %w", describe(p, m), err)
		default:
			m.State, m.ReturnedTo, p.LastNews = returned, r.heirOf(m), r.now
			r.Returned.add(m)
			if m.AfterReturn {
				r.Bouncing = append(r.Bouncing, describe(p, m))
			}
		}
	}
	return noAnswer
}

// askAll returns the outcome of a call to the record for each item. Once one has got no answer, the rest get its error, as each would wait as long.
func askAll[T any](items []T, ask func(int, T) error) []error {
	errs := make([]error, len(items))
	var noAnswer atomic.Pointer[error]
	var calls errgroup.Group
	calls.SetLimit(callsAtOnce)
	for i, item := range items {
		calls.Go(func() error {
			if earlier := noAnswer.Load(); earlier != nil {
				errs[i] = *earlier
				return nil
			}
			errs[i] = ask(i, item)
			if client.Retryable(errs[i]) {
				noAnswer.Store(&errs[i])
			}
			return nil
		})
	}
	_ = calls.Wait() // errs has each outcome
	return errs
}

// heirOf returns the account that the operator has chosen for a payment's return, if any.
func (r *run) heirOf(m *payment) string { return cmp.Or(r.heirs[plainID(m.ID)], m.ReturnedTo) }

// otherHeirOf is heirOf, but empty for the payment's own key. That may have no account left, and a credit by key opens one.
func (r *run) otherHeirOf(m *payment) string {
	if heir := r.heirOf(m); heir != m.Account.String() {
		return heir
	}
	return ""
}

func returnRows(m *payment, to csvfile.Amount) []csvfile.Amount {
	to.Amount, to.Earnings = m.Amount, true
	return []csvfile.Amount{to}
}

func (r *run) credit(ctx context.Context, p *payout, m *payment) error {
	if r.Returner == nil {
		return errNoReturner
	}
	give := func(to csvfile.Amount) error {
		_, err := r.Returner.Transfer(ctx, returnIDs(p, m)[0], returnRows(m, to), operator.Credit)
		return err
	}
	if heir := r.otherHeirOf(m); heir != "" {
		return give(csvfile.Amount{Name: heir})
	}
	refusal := give(csvfile.Amount{Key: m.Account[:]})
	if refusal == nil || client.Retryable(refusal) {
		return refusal
	}
	// The account may have become a machine, which is credited only under its name.
	switch machine, err := r.machineOf(ctx, m); {
	case err != nil:
		return err
	case machine == nil:
		return refusal
	case machine.GetName() == "" || strings.Contains(machine.GetName(), "/"):
		// Only a name from the operator shows that it has approved the adoption. A thief can adopt the key of a closed account.
		return fmt.Errorf("it has become a machine of owner %x: ask the host whom to pay, and give --return-to %s=ACCOUNT", machine.GetOwner(), m.ID)
	default:
		return give(csvfile.Amount{Name: machine.GetName()})
	}
}

// machineOf returns a payment's account if that has an owner now.
func (r *run) machineOf(ctx context.Context, m *payment) (*pb.Account, error) {
	answer, err := r.Payer.Client.ConfirmAccount(ctx, &pb.GetAccountRequest{Host: m.Account.String()})
	if client.Retryable(err) {
		return nil, err
	}
	if len(answer.GetAccount().GetOwner()) == 0 {
		return nil, nil
	}
	return answer.GetAccount(), nil
}

// markAfterReturns marks the payments that follow a return to the same account.
func (r *run) markAfterReturns(p *payout) {
	for _, m := range p.payments {
		m.AfterReturn = m.AfterReturn || r.cameBack[m.Account]
	}
}

// rememberReturns notes for which accounts the latest payment has come back.
func (r *run) rememberReturns(p *payout) {
	for _, m := range p.taken() {
		if m.State == returned || m.State == bounced {
			r.cameBack[m.Account] = true
		} else {
			delete(r.cameBack, m.Account)
		}
	}
}
