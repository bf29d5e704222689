package relay_test

import (
	"fmt"
	"math"
	"sync"
	"testing"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/owner"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestFiveHundredMachinesEnrolAtOnceDirectlyAndThroughARelay(t *testing.T) {
	testmode.Full(t)
	const machines, allowance = 500, 1000
	n, ctx := newNetwork(t, keepertest.Options{Keepers: 3}, 1), t.Context()
	acme := protocol.Signer{Network: protocol.NetworkID(n.Network), Key: protocol.DeriveKey([]byte("acme"), true)}
	get(n.AsOperator().Transfer(ctx, "deposit", []csvfile.Amount{{Name: "acme", Key: acme.Public(), Amount: ledgertest.Funds}}, operator.Credit))
	for round, c := range []*client.Client{n.Client, n.connect(n.file(), n.address(1), false).Client} {
		label := fmt.Sprint("token ", round)
		order := get(owner.NewDrafter(ctx, c, "acme")).Fleet()
		order.Token = ledgertest.Token(label, machines, allowance, math.MaxInt64)
		get(owner.Send(ctx, c, acme.OwnerOrder(order)))
		token := owner.Token{Owner: acme.Public(), Secret: ledgertest.Key(label)}
		var enrolling sync.WaitGroup
		for i := range machines {
			h := n.NewHost(fmt.Sprint(round, "-", i))
			enrolling.Go(func() {
				if err := token.Enrol(ctx, c, h.Signer, h.Name); err != nil {
					t.Errorf("machine %s: %v", h.Name, err)
				}
			})
		}
		enrolling.Wait()
		account, fleet, err := owner.Machines(ctx, c, &pb.Account{Key: acme.Public()})
		if want := (round + 1) * machines; err != nil || owner.Sum(fleet...).Held != uint64(want*allowance) || len(account.GetTokens()) > 0 {
			t.Fatalf("%d of %d machines hold %d, and the owner is %v: %v", len(fleet), want, owner.Sum(fleet...).Held, account, err)
		}
	}
}
