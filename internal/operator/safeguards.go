package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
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
func (o Operator) checkNewDebit(now *pb.GetSettingsResponse, order *pb.Order) error {
	if !slices.ContainsFunc(order.GetTransfers(), func(t *pb.Transfer) bool { return t.GetDebit() > 0 }) {
		return nil
	}
	if err := o.checkSafeguards(now, order.GetEarnings()); err != nil {
		return pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "this try has debited nothing: %v", err)
	}
	return nil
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
