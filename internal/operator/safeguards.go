package operator

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A Safeguard is something that a market needs so as to lose no money. Only its operator's word waives one.
// journal/safe-by-default.md has the reasons.
type Safeguard string

const (
	// ListedBackup is needed for a debit.
	ListedBackup Safeguard = "backup"
	// PayoutDelay is needed for a debit of earnings.
	PayoutDelay Safeguard = "delay"
	// Evidence of the last orders is needed to found a network from a backup.
	Evidence Safeguard = "evidence"
)

// Safeguards lists them all.
var Safeguards = []Safeguard{ListedBackup, PayoutDelay, Evidence}

// ErrUnguarded means that a safeguard is neither in place nor waived.
var ErrUnguarded = errors.New("to bear that risk, add --waive")

// Lacking returns the error for a safeguard that is not in place, and is given the risk and the remedy.
func (s Safeguard) Lacking(advice string) error {
	return fmt.Errorf("%s; %w %s", advice, ErrUnguarded, s)
}

// CheckPayout fails with ErrUnguarded if a new payout would be refused for a safeguard.
func (o Operator) CheckPayout(ctx context.Context) error {
	now, err := o.settings(ctx)
	if err != nil {
		return err
	}
	return o.checkSafeguards(now, true)
}

// checkNewDebit passes any other order. Its refusal is not final, since an earlier try may have had a waiver.
func (o Operator) checkNewDebit(ctx context.Context, now *pb.GetSettingsResponse, order *pb.Order) error {
	if !slices.ContainsFunc(order.GetTransfers(), func(t *pb.Transfer) bool { return t.GetDebit() > 0 }) {
		return nil
	}
	err := o.checkSafeguards(now, order.GetEarnings())
	if err == nil {
		err = o.checkUnmarkedDebit(ctx, now, order)
	}
	if errors.Is(err, ErrUnguarded) {
		return pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "this try has debited nothing: %v", err)
	}
	return err
}

// checkUnmarkedDebit holds a debit to the payout delay if it takes earnings without saying so, as the rules do one that says so.
// The operator's own key may take back what is held or frozen, unless it asks for a receipt.
func (o Operator) checkUnmarkedDebit(ctx context.Context, now *pb.GetSettingsResponse, order *pb.Order) error {
	isMarked := order.GetEarnings() || order.GetDeposit()
	takesBack := now.GetPayoutDelayMs() > 0 && !o.Paying && o.grant(now) == nil
	if isMarked || takesBack || !slices.Contains(o.Safeguards, PayoutDelay) {
		return nil
	}
	taken, firsts := map[string]uint64{}, new(pb.Order)
	for _, t := range order.GetTransfers() {
		if t.GetAddress() != "" || t.GetDebit() == 0 {
			continue
		}
		if taken[string(t.GetHost())] == 0 {
			firsts.Transfers = append(firsts.Transfers, t)
		}
		taken[string(t.GetHost())] += min(t.GetDebit(), math.MaxUint64-taken[string(t.GetHost())])
	}
	return eachAccount(ctx, o.Client.Wary(), firsts, func(_ context.Context, t *pb.Transfer, a *pb.Account) error {
		if err := o.checkSafeguards(now, a.GetEarnings() > 0); err != nil {
			return fmt.Errorf("key %x has earnings, which this debit takes first unless it has --deposit, and %w", t.GetHost(), err)
		}
		if min(taken[string(t.GetHost())], a.GetEarnings(), a.GetBalance()) > protocol.Payable(a) {
			return PayoutDelay.Lacking(fmt.Sprintf("key %x has earnings that are frozen or behind a held credit, and this debit would take them", t.GetHost()))
		}
		return nil
	})
}

func (o Operator) checkSafeguards(now *pb.GetSettingsResponse, takesEarnings bool) error {
	var lacking []error
	isListed := func(b *pb.Backup) bool { return !b.GetUnlisted() }
	if slices.Contains(o.Safeguards, ListedBackup) && !slices.ContainsFunc(now.GetBackups(), isListed) {
		lacking = append(lacking, ListedBackup.Lacking("no backup is listed, so lost disks could undo a payment: give the keepers --backup, and run `assay backups add`"))
	}
	if slices.Contains(o.Safeguards, PayoutDelay) && takesEarnings && now.GetPayoutDelayMs() == 0 {
		lacking = append(lacking, PayoutDelay.Lacking("no payout delay is set, so a thief's credit would be paid at once: run `assay payouts delay 72h`"))
	}
	return errors.Join(lacking...)
}
