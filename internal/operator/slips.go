package operator

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// ErrNeedsForce means that an order is likely to be a slip.
var ErrNeedsForce = errors.New("add --force if you mean it")

// rowsAtOnce is how many rows have their statements read at once.
const rowsAtOnce = 8

// refuseSlips refuses a new order that may take or make earnings by mistake. Its transfers have their keys.
func (o Operator) refuseSlips(ctx context.Context, order *pb.Order, open *pb.Epoch) error {
	isDebit := slices.ContainsFunc(order.GetTransfers(), func(t *pb.Transfer) bool { return t.GetDebit() > 0 })
	switch {
	case !o.Cautious || order.GetTransfers()[0].GetAddress() != "":
		return nil
	case isDebit && !order.GetEarnings():
		return o.refuseUnclearDebits(ctx, order, open)
	case !isDebit && order.GetEarnings():
		return o.refuseLargeEarnings(ctx, order, open)
	}
	return nil
}

// refuseUnclearDebits judges an order that takes more than earnings, and not at signed addresses.
func (o Operator) refuseUnclearDebits(ctx context.Context, order *pb.Order, open *pb.Epoch) error {
	taken := map[string]uint64{}
	for _, t := range order.GetTransfers() {
		taken[string(t.GetHost())] += t.GetDebit()
	}
	accounts := map[string]func() (*pb.GetAccountResponse, error){}
	for key := range taken {
		accounts[key] = sync.OnceValues(func() (*pb.GetAccountResponse, error) {
			return o.Client.GetAccount(ctx, &pb.GetAccountRequest{Host: hex.EncodeToString([]byte(key))})
		})
	}
	return eachTransfer(ctx, order, func(ctx context.Context, t *pb.Transfer) error {
		answer, err := accounts[string(t.GetHost())]()
		if err != nil {
			return err
		}
		a := answer.GetAccount()
		takesDeposit := order.GetDeposit() || taken[string(t.GetHost())] > a.GetEarnings()
		if asked := a.GetPayee().GetWithdrawal(); asked > 0 && takesDeposit {
			effect := "payouts would send that on top of this debit"
			if !order.GetDeposit() && protocol.RulesOf(open) >= protocol.Version6 {
				effect = "this debit would count as paying that. If it undoes a credit, add --deposit"
			}
			return fmt.Errorf("key %x has asked to withdraw %d, and %s. To pay it by hand, debit its row of "+
				"`assay payouts due --out FILE` with --csv; or have it withdraw 0 first; or %w", t.GetHost(), asked, effect, ErrNeedsForce)
		}
		if o.Paying || order.GetDeposit() {
			return nil
		}
		return o.refuseUnclearDebit(ctx, t, a, open)
	})
}

// refuseUnclearDebit refuses a plain debit that takes earnings, as a payout should, but may be meant to undo a credit.
// It does not ask where the credit is now, as that may be staked, bonded, spent on fees or with an owner's machines.
func (o Operator) refuseUnclearDebit(ctx context.Context, t *pb.Transfer, a *pb.Account, open *pb.Epoch) error {
	earnings := a.GetEarnings()
	if earnings == 0 || t.GetDebit() >= protocol.Total(a) {
		return nil
	}
	credit, err := o.findLine(ctx, t.GetHost(), pb.LineKind_LINE_KIND_CREDIT, t.GetDebit(), open)
	if credit == nil {
		return err
	}
	return fmt.Errorf("key %x has %d of unpaid earnings, which this debit would take first. If it undoes a credit such as %q, add --deposit; "+
		"if it pays earnings, add --earnings; or, unless it equals the last credit, %w", t.GetHost(), earnings, credit.GetOrder(), ErrNeedsForce)
}

// refuseLargeEarnings refuses a credit that makes more earnings than an epoch does, beside those that may undo a debit.
func (o Operator) refuseLargeEarnings(ctx context.Context, order *pb.Order, open *pb.Epoch) error {
	var made atomic.Uint64
	err := eachTransfer(ctx, order, func(ctx context.Context, t *pb.Transfer) error {
		debit, err := o.findLine(ctx, t.GetHost(), pb.LineKind_LINE_KIND_DEBIT, t.GetCredit(), open)
		if debit == nil {
			made.Add(t.GetCredit())
		}
		return err
	})
	if err != nil || made.Load() == 0 {
		return err
	}
	accounts, err := o.Client.WeightedAccounts(ctx)
	if err != nil {
		return err
	}
	epochPay := payOfAnEpoch(open, accounts)
	if float64(made.Load()) <= epochPay {
		return nil
	}
	return fmt.Errorf("this makes %d of new earnings, which the next payout would pay, while all hosts together earn about %.0f in an epoch: %w",
		made.Load(), epochPay, ErrNeedsForce)
}

// payOfAnEpoch estimates what hosts earn together, if each scores its weight.
func payOfAnEpoch(open *pb.Epoch, hosts []*pb.Account) (pay float64) {
	paces := make(map[string]uint64)
	for _, a := range hosts {
		paces[a.GetClass()] += max(protocol.KeptWeight(a), protocol.ClassParams(open, a.GetClass()).GetMinScore())
	}
	for class, pace := range paces {
		p := protocol.ClassParams(open, class)
		pay += float64(pace) * protocol.RateOf(p, protocol.NextPeak(p, 0, pace)).Effective()
	}
	return pay
}

// findLine returns a recent credit or debit that moved at least an amount, or nil.
func (o Operator) findLine(ctx context.Context, host []byte, kind pb.LineKind, amount uint64, open *pb.Epoch) (*pb.Line, error) {
	ask := &pb.ListStatementRequest{
		Host: hex.EncodeToString(host), FirstEpoch: open.GetNumber() - min(open.GetNumber(), protocol.UndoEpochs),
		OldestFirst: true, PageSize: math.MaxUint32, TransfersOnly: true,
	}
	for line, err := range client.StatementPages(ctx, ask, o.Client.ListStatement) {
		if err != nil {
			return nil, fmt.Errorf("cannot read the statement of key %x to check for a slip; --force skips that, "+
				"and so does --earnings or --deposit on a debit: %w", host, err)
		}
		if line.GetKind() == kind && uint64(max(line.GetAmount(), -line.GetAmount())) >= amount {
			return line, nil
		}
	}
	return nil, nil
}

// eachTransfer returns the first error of check. A key that has no account is left for the keepers to judge.
func eachTransfer(ctx context.Context, order *pb.Order, check func(context.Context, *pb.Transfer) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(rowsAtOnce)
	for _, t := range order.GetTransfers() {
		group.Go(func() error {
			if err := check(ctx, t); pb.ReasonOf(err) != pb.Reason_REASON_NOT_FOUND {
				return err
			}
			return nil
		})
	}
	return group.Wait()
}
