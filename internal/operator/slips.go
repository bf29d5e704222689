package operator

import (
	"context"
	"encoding/hex"
	"fmt"
	"iter"
	"math"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// rowsAtOnce is how many rows have their statements read at once.
const rowsAtOnce = 8

// refuseSlips refuses a new order that may move funds twice, publish an address, or take or make earnings by mistake. Its transfers have their keys.
func (o Operator) refuseSlips(ctx context.Context, now *pb.GetSettingsResponse, order *pb.Order) error {
	if !o.Cautious {
		return nil
	}
	if err := o.refuseSharedID(now, order); err != nil {
		return err
	}
	open := now.GetEpoch()
	isDebit := slices.ContainsFunc(order.GetTransfers(), func(t *pb.Transfer) bool { return t.GetDebit() > 0 })
	switch {
	case order.GetTransfers()[0].GetAddress() != "":
		return o.refuseExposure(ctx, open, order)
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
	return eachAccount(ctx, o.Client, order, func(ctx context.Context, t *pb.Transfer, a *pb.Account) error {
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
	credit, err := o.findCredit(ctx, t.GetHost(), t.GetDebit(), open)
	if credit == nil {
		return err
	}
	return fmt.Errorf("key %x has %d of unpaid earnings, which this debit would take first. If it undoes a credit such as %q, add --deposit; "+
		"if it pays earnings, add --earnings; or, unless it equals the last credit, %w", t.GetHost(), earnings, credit.GetOrder(), ErrNeedsForce)
}

// refuseLargeEarnings refuses a credit that makes more earnings than an epoch does, beside the rows that undo a debit.
func (o Operator) refuseLargeEarnings(ctx context.Context, order *pb.Order, open *pb.Epoch) error {
	rowsOf, firsts := map[string][]uint64{}, new(pb.Order)
	for _, t := range order.GetTransfers() {
		if rowsOf[string(t.GetHost())] == nil {
			firsts.Transfers = append(firsts.Transfers, t)
		}
		rowsOf[string(t.GetHost())] = append(rowsOf[string(t.GetHost())], t.GetCredit())
	}
	var made atomic.Uint64
	err := eachTransfer(ctx, firsts, func(ctx context.Context, t *pb.Transfer) error {
		standing, err := o.standingDebits(ctx, t.GetHost(), open)
		for _, amount := range rowsOf[string(t.GetHost())] {
			if !standing.undo(amount) {
				made.Add(amount)
			}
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

// recentTransfers yields an account's recent credits and debits, oldest first.
func (o Operator) recentTransfers(ctx context.Context, host []byte, open *pb.Epoch) iter.Seq2[*pb.Line, error] {
	ask := &pb.ListStatementRequest{
		Host: hex.EncodeToString(host), FirstEpoch: open.GetNumber() - min(open.GetNumber(), protocol.UndoEpochs),
		OldestFirst: true, PageSize: math.MaxUint32, TransfersOnly: true,
	}
	return client.StatementPages(ctx, ask, o.Client.ListStatement)
}

func errNoStatement(host []byte, err error) error {
	return fmt.Errorf("cannot read the statement of key %x to check for a slip; --force skips that, and so does --earnings or --deposit on a debit: %w", host, err)
}

func moved(line *pb.Line) uint64 { return uint64(max(line.GetAmount(), -line.GetAmount())) }

// findCredit returns a recent credit of at least an amount, or nil.
func (o Operator) findCredit(ctx context.Context, host []byte, amount uint64, open *pb.Epoch) (*pb.Line, error) {
	for line, err := range o.recentTransfers(ctx, host, open) {
		if err != nil {
			return nil, errNoStatement(host, err)
		}
		if line.GetKind() == pb.LineKind_LINE_KIND_CREDIT && moved(line) >= amount {
			return line, nil
		}
	}
	return nil, nil
}

// debitCounts counts debits by their amount.
type debitCounts map[uint64]int

// undo takes off one debit of just an amount, and reports whether there was one.
func (d debitCounts) undo(amount uint64) bool {
	if d[amount] == 0 {
		return false
	}
	d[amount]--
	return true
}

// standingDebits returns an account's recent debits that no later credit has undone.
func (o Operator) standingDebits(ctx context.Context, host []byte, open *pb.Epoch) (debitCounts, error) {
	standing := debitCounts{}
	for line, err := range o.recentTransfers(ctx, host, open) {
		if err != nil {
			return nil, errNoStatement(host, err)
		}
		if line.GetKind() == pb.LineKind_LINE_KIND_DEBIT {
			standing[moved(line)]++
		} else if line.GetKind() == pb.LineKind_LINE_KIND_CREDIT {
			standing.undo(moved(line))
		}
	}
	return standing, nil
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
