package upgrade_test

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/inspect/audit"
	"kestrelgrid.example/assay/internal/lab/upgrade"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/owner"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestOrdersOfRules3KeepTheirMeaningAfterAnUpgrade(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := unpackPhase(t, protocol.Version3, "market")
	n := startKeepers(t, s.layout, s.atMs)
	n.awaitUpgrade()
	file := func(name string) string { return filepath.Join(string(s.layout), name) }
	signer := func(name string) protocol.Signer {
		return protocol.Signer{Network: protocol.NetworkID(n.Network), Key: get(keys.Load(file(name)))}
	}

	payer := operator.Operator{Client: n.client, Signer: signer("payments.key")}
	payer.Signer.For = n.GetOperatorKey()
	for _, id := range []string{"payout-2", "payout-3"} {
		rows, _, err := csvfile.ReadAmountsFile(file(id+".csv"), true, nil)
		check(t, err)
		again := get(payer.Transfer(n.ctx, id, rows, operator.DebitCovered))
		if again.Done != 0 || !bytes.Equal(csvfile.FormatAmounts(again.Carried), get(os.ReadFile(file(id+".paid")))) {
			t.Errorf("a repeat of %s gives %+v", id, again)
		}
	}

	// Rules 3 may have refused an order that the log does not show, so its owner must make it again.
	if _, err := owner.Send(n.ctx, n.client, readMessage(file("unsent.json"), new(pb.OwnerOrder))); err == nil || !strings.Contains(err.Error(), "void") {
		t.Errorf("an order from before the upgrade gets %v", err)
	}
	draft := get(get(owner.NewDrafter(n.ctx, n.client, "acme")).Fund(n.ctx, "acme/rack-1", 80_000))
	get(owner.Send(n.ctx, n.client, signer("owner.key").OwnerOrder(draft)))

	n.settleWithoutHosts(openEpoch)
	n.expectStatementsAddUp(openEpoch)
	cleanAudit(t, n.saveExports(openEpoch, true), audit.Options{Network: n.Network, Proofs: s.seen})
}

// unpaidByStatements adds up what each payee's statements show as earned and not debited. None of these was debited more than it had earned.
func (n *network) unpaidByStatements() map[string]int64 {
	sums := map[string]int64{}
	for _, then := range n.accountsAfter(lastSettled) {
		a := get(owner.Account(n.ctx, n.client, fmt.Sprintf("%x", then.GetKey())))
		payee := string(protocol.SigningKey(a.GetKey(), a.GetOwner()))
		var epoch uint64
		for line, err := range n.client.Statement(n.ctx, fmt.Sprintf("%x", a.GetKey()), 0, 0) {
			if get(line, err).GetEpoch() != epoch {
				epoch, sums[payee] = line.GetEpoch(), max(sums[payee], 0) // no epoch's loss is taken from a later one's reward
			}
			switch line.GetKind() {
			case pb.LineKind_LINE_KIND_REWARD, pb.LineKind_LINE_KIND_BACK_PAY, pb.LineKind_LINE_KIND_FEE, pb.LineKind_LINE_KIND_BURN, pb.LineKind_LINE_KIND_DEBIT:
				sums[payee] += line.GetAmount()
			default:
			}
		}
	}
	maps.DeleteFunc(sums, func(_ string, sum int64) bool { return sum <= 0 })
	return sums
}

func TestEarningsThatEarlierRulesForgotAreListedAndPaidOnce(t *testing.T) {
	testmode.Full(t)
	for _, format := range upgrade.Formats {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) {
			t.Parallel()
			s := unpackPhase(t, format, "work")
			n := startKeepers(t, s.layout, s.atMs)
			n.awaitUpgrade()
			o := operator.Operator{Client: n.client, Signer: n.operator()}
			expectListed := func() (rows []csvfile.Amount) {
				t.Helper()
				accounts, err := operator.Earners(n.ctx, n.client)
				check(t, err)
				listed := map[string]int64{}
				for _, a := range accounts {
					listed[string(a.GetKey())] = int64(a.GetEarnings())
					rows = append(rows, csvfile.Amount{Key: a.GetKey(), Amount: a.GetEarnings(), Earnings: true})
				}
				if want := n.unpaidByStatements(); !maps.Equal(listed, want) {
					t.Fatalf("it lists %x for %x", listed, want)
				}
				return rows
			}
			first := expectListed()[0]
			first.Amount, first.Earnings, first.Deposit = 1, false, true
			get(o.Transfer(n.ctx, "payout", expectListed(), operator.Debit))
			if left := expectListed(); len(left) > 0 {
				t.Errorf("the payout leaves %v", left)
			}
			get(o.Transfer(n.ctx, "take back", []csvfile.Amount{first}, operator.Debit))
			n.settleWithoutHosts(openEpoch)
			cleanAudit(t, n.saveExports(openEpoch, true), audit.Options{Network: n.Network, Proofs: s.seen})
		})
	}
}
