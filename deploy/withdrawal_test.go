//go:build external && linux

package deploy

import (
	"maps"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestWithdrawalsAreServedOnceThroughCrashesAndARefounding(t *testing.T) {
	const withdrawal = 5000
	p, ctx := newPayer(t, keepertest.New(t, keepertest.Options{Keepers: 3})), t.Context()
	instructAll := func(address string, withdrawal *uint64) {
		for _, h := range p.Hosts {
			parts := new(pb.Instruction)
			if address != "" {
				parts = p.AddressOf(h.Public(), address)
			}
			parts.Withdrawal = withdrawal
			get(0, p.Client.Instruct(ctx, h.Signer, parts))
		}
	}
	get(p.AsOperator().Transfer(ctx, "bystander", []csvfile.Amount{{Name: ownersName, Key: p.NewHost(ownersName).Public(), Amount: 1}}, operator.Credit))
	deposits := p.held()
	p.TakeAddresses(time.Second)
	p.Play()
	instructAll("home", new(uint64(withdrawal)))
	p.Play()

	// From here on a thief's address waits. A payout overtakes another, while the leader is dead.
	get(0, p.AsOperator().SetPayoutDelay(ctx, 72*time.Hour, nil))
	instructAll("thief", nil)
	p.writeOnly("overtaken")
	p.Stop(p.Leader().GetKeeper())
	p.overtaken("overtaken")
	instructAll("", new(uint64(withdrawal)))
	p.writeOnly("unfinished")
	p.Play()
	due := p.earned(1)

	p.refound()
	p.finish()
	p.wantExit("pay", 0, "Debited 0")
	for _, h := range p.Hosts {
		due[h.Name] += 2 * withdrawal
		deposits[h.Name] -= 2 * withdrawal
	}
	if sent, held := p.sent(), p.held(); !maps.Equal(sent, due) || !maps.Equal(held, deposits) {
		t.Errorf("the bank sent %v of %v, and the hosts hold %v of %v", sent, due, held, deposits)
	}
	for _, m := range p.payments() {
		if m.address != "home" {
			t.Errorf("the bank sent %+v", m)
		}
	}
}
