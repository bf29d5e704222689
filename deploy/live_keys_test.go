//go:build external && linux

package deploy

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/operator/signing"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestEachUseOfKeysThatMayBeAThiefsAlerts(t *testing.T) {
	t.Parallel()
	n, ctx := newNetwork(t, keepertest.Options{}), t.Context()
	o, clerk, recovery := n.AsOperator(), signing.AtHand(ledgertest.Key("clerk")), signing.AtHand(ledgertest.Key("recovery"))
	p := n.prometheus().scrape(2)
	p.wantFiring()
	get(o.Appoint(ctx, recovery, 72*time.Hour, signing.Key{}))
	p.scrape(2).wantFiring("AssayKeysChanged")

	terms := &pb.Grant{Rights: []pb.Right{pb.Right_RIGHT_DEPOSIT}, Limit: 100, Until: n.Leader().GetAppliedAt() + (24 * time.Hour).Milliseconds()}
	get(0, o.Grant(ctx, terms, clerk))
	get(o.With(clerk).Transfer(ctx, "a", []csvfile.Amount{{Key: n.Hosts[0].Public(), Amount: 81}}, operator.Credit))
	_, _, err := o.With(recovery).Recover(ctx, true)
	get(0, err)
	n.prometheus().scrape(2).wantFiring("AssayGrantNearLimit", "AssayGrantEnding", "AssayRecoveryWaits")
}

func TestAMachineAlertsWhileItsOwnerIsTakenOver(t *testing.T) {
	t.Parallel()
	n, ctx := newNetwork(t, keepertest.Options{}), t.Context()
	owner, recovery := n.NewHost("owner").Signer, n.NewHost("recovery").Signer
	recovery.For = owner.Public()
	get(n.AsOperator().Transfer(ctx, "a", []csvfile.Amount{{Key: owner.Public(), Amount: 1 << 40}}, operator.Credit))
	consent := n.Operator.Approve(n.Hosts[0].Consent(&pb.Consent{Epoch: 1, Owner: owner.Public()}))
	for _, order := range []*pb.OwnerOrder{
		{Nonce: 1, Machine: consent.GetHost(), Consent: consent},
		{Nonce: 2, Recovery: &pb.RecoveryStep{Appoint: &pb.RecoveryKey{Key: recovery.SigningKey(), DelayMs: time.Hour.Milliseconds()}}},
		{Recovery: &pb.RecoveryStep{TakeOver: true}},
	} {
		order.Epoch, order.SeenIndex = 1, get(n.Client.GetSettings(ctx, new(pb.GetSettingsRequest))).GetIndex()
		signer := owner
		if order.GetRecovery().GetTakeOver() {
			signer = recovery
		}
		get(n.Client.PostOrder(ctx, &pb.PostOrderRequest{OwnerOrder: signer.OwnerOrder(order)}))
	}
	h := n.addHost(0, host.Plan{Target: keepertest.Score}, nil)
	n.nodes = []*node{h}
	n.await(h, "assay_host_owner_changing", 1)
	n.prometheus().scrape(1).wantFiring("AssayHostOwnerChanging")
}

func TestAStolenDepositKeyGetsNoCashBeforeAnAlertAndADelay(t *testing.T) {
	t.Parallel()
	const delay = 3 * time.Minute
	n, ctx, dir := newNetwork(t, keepertest.Options{}), t.Context(), t.TempDir()
	o, clerk, thief := n.AsOperator(), signing.AtHand(ledgertest.Key("clerk")), n.NewHost("thief")
	n.TakeAddresses(delay)
	get(0, o.Grant(ctx, &pb.Grant{Rights: []pb.Right{pb.Right_RIGHT_DEPOSIT}, Limit: 1000}, clerk))
	// The thief stays far below the limit, and takes the ID and amount of another's real deposit.
	get(o.With(clerk).Transfer(ctx, "a", []csvfile.Amount{{Key: n.Hosts[0].Public(), Amount: 5}}, operator.Credit))
	get(o.With(clerk).Transfer(ctx, "b", []csvfile.Amount{{Key: thief.Public(), Amount: 7}}, operator.Credit))
	parts := n.AddressOf(thief.Public(), "thief")
	parts.Withdrawal = new(uint64(7))
	get(0, n.Client.Instruct(ctx, thief.Signer, parts))
	bank, rows := filepath.Join(t.TempDir(), "bank.csv"), fmt.Appendf(nil, "id,key,amount\na,%[1]x,5\nb,%[1]x,7\n", n.Hosts[0].Public())
	get(0, os.WriteFile(bank, rows, 0o600))
	allDue := func() (sum uint64) {
		for _, row := range get(operator.Payouts(ctx, n.Client, 1, nil)).Rows {
			sum += row.Amount
		}
		return sum
	}
	stolenAt := n.Leader().GetAppliedAt()
	elapsed := func() time.Duration { return time.Duration(n.Leader().GetAppliedAt()-stolenAt) * time.Millisecond }

	n.Play()
	auditor := n.addMatchingAuditor(dir, bank)
	n.await(auditor, "assay_auditor_audited_epoch", 1)
	auditor.stop()
	for elapsed() < delay/3 {
		n.Play()
	}
	auditor = n.addMatchingAuditor(dir, bank)
	n.await(auditor, "assay_auditor_unmatched_credits", 1)
	alone(t, auditor).scrape(1).wantFiring("AssayCreditUnmatched")
	if due := allDue(); due > 0 {
		t.Errorf("as the alert fires, %v is due", due)
	}
	for allDue() == 0 && elapsed() < 2*delay {
		n.Play()
	}
	if due := allDue(); due != 7 || elapsed() < delay {
		t.Errorf("after %v in which nobody answered, %d is due", elapsed(), due)
	}
	auditor.stop()
	get(0, os.WriteFile(bank, fmt.Appendf(rows, "b,%x,7\n", thief.Public()), 0o600))
	auditor = n.addMatchingAuditor(dir, bank)
	n.Play()
	n.await(auditor, "assay_auditor_audited_epoch", float64(n.Epoch().GetNumber()-1))
	alone(t, auditor).scrape(1).wantFiring()
}

func TestAReaderOfAddressesWithNoRightAlerts(t *testing.T) {
	t.Parallel()
	n, payer := newNetwork(t, keepertest.Options{}), signing.AtHand(ledgertest.Key("payer"))
	get(n.AsOperator().SetPaymentsKey(t.Context(), payer.Public))
	n.TakeAddresses(time.Hour)
	n.prometheus().scrape(12).wantFiring()
	get(n.AsOperator().SetPaymentsKey(t.Context(), nil))
	n.prometheus().scrape(12).wantFiring("AssayAddressesRefused")
}
