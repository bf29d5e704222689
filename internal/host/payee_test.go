package host

import (
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func (r *record) instruct(host int, i *pb.Instruction) {
	r.write(func() {
		r.net.Order(r.net.Delay(uint64(protocol.MaxPayoutDelay.Milliseconds())))
		if err := r.net.Hosts[host].Instruct(i).Err; err != nil {
			r.tb.Error(err)
		}
	})
}

func TestOneFaultyKeeperHidesNoNewAddressFromItsHost(t *testing.T) {
	testmode.Full(t)
	bothWays(t, func(t *testing.T, polled bool) {
		r := newRecord(t, testScore)
		keepers := newFiveKeepers(r, polled)
		keepers.all[0].lie = altering(func(a *pb.WatchResponse) { a.Standing.Account.Payee = nil })
		h := r.start(0, honest, keepers.install)
		r.until(sealed)
		r.instruct(0, &pb.Instruction{Address: new(ledgertest.Tag("thief"))})
		r.settle()
		r.settle()
		// An alert needs it at whatever moment the metrics are read.
		for range 30 {
			time.Sleep(10 * time.Second)
			if h.Status().Account.GetPayee().GetNextAddress() != ledgertest.Tag("thief") {
				t.Fatalf("the host does not show the address:\n%s", h.log.String())
			}
		}
	})
}

func TestAHostDoesNotStakeWhatItWithdraws(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, equalWeights(2)...)
		const lower = testScore - 100
		withdrawal := r.account(1).GetBalance() - protocol.Stake(r.until(working).GetParams(), lower)
		r.instruct(1, &pb.Instruction{Withdrawal: &withdrawal})
		r.start(1, honest)
		r.until(sealed)
		if a := r.account(1); a.GetBalance() != withdrawal {
			t.Errorf("it has asked for %d, and its account is %v", withdrawal, a)
		}
	})
}

func TestAHostThatWithdrawsAllMakesNoClaim(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, equalWeights(2)...)
		all := r.account(1).GetBalance()
		r.until(working)
		r.instruct(1, &pb.Instruction{Withdrawal: &all})
		r.start(0, honest)
		r.start(1, honest)
		r.until(sealed)
		if a := r.account(1); a.GetStaked() > 0 {
			t.Errorf("it has asked for all its funds, and its account is %v", a)
		}
	})
}
