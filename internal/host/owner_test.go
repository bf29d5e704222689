package host

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// payEachEpoch runs a host whose funds limit its score. In the middle of each epoch it debits what the last one gained.
func payEachEpoch(t *testing.T, epochs int, restake bool) (paid int, lastScore uint64) {
	r := newRecord(t, testScore)
	newcomer := r.net.NewHost("newcomer")
	r.net.Hosts = append(r.net.Hosts, newcomer)
	transfer := func(id string, row *pb.Transfer) (done bool) {
		row.Host = newcomer.Public()
		r.write(func() { done = r.net.Order(&pb.Order{Id: id, Transfers: []*pb.Transfer{row}}).Err == nil })
		return done
	}
	transfer("fund", &pb.Transfer{Credit: 2 * protocol.Stake(r.until(working).GetParams(), testScore)})
	r.start(0, honest)
	r.start(1, Plan{Target: 100 * testScore}, func(c *Config) { c.Restake = restake })
	own := newcomer.In(r.settle())
	for epoch := range epochs {
		r.until(sealed)
		if transfer(fmt.Sprint("pay ", epoch), &pb.Transfer{Debit: own.GetPayout().GetReward() - own.GetPayout().GetFee()}) {
			paid++
		}
		own = newcomer.In(r.settle())
	}
	return paid, own.GetClaim().GetScore()
}

func TestEarningsCanBeDebitedWhileAHostThatIsShortOfFundsRuns(t *testing.T) {
	testmode.Full(t)
	const epochs = 8
	for restake, want := range map[bool]int{false: epochs, true: 0} {
		synctest.Test(t, func(t *testing.T) {
			paid, score := payEachEpoch(t, epochs, restake)
			t.Logf("restake %t: %d of %d debits, and a last score of %d", restake, paid, epochs, score)
			if paid != want || score == 0 {
				t.Errorf("want %d debits, and a claim", want)
			}
		})
	}
}

func TestANewKeyWaitsForItsOwnersOrderAndThenFinishesTheEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, equalWeights(3)...)
		next := r.net.Hosts[0].Successor("next")
		var owner *ledgertest.Owner
		order := func(build func() *pb.OwnerOrder) {
			r.write(func() {
				if err := owner.Give(build()).Err; err != nil {
					t.Error(err)
				}
			})
		}
		r.write(func() { owner = r.net.NewOwner("acme", ledgertest.Funds) })
		order(func() *pb.OwnerOrder { return owner.Adoption(r.net.Hosts[0], ledgertest.Funds) })
		r.startFrom(1, honest)
		old := r.start(0, honest)
		fresh := r.start(0, honest, func(c *Config) { c.Key, c.For = next.Key, next.For })
		time.Sleep(40 * time.Second)
		old.stop()
		fresh.log.want(t, "assay owner replace")

		r.until(sealed)
		order(func() *pb.OwnerOrder { return ledgertest.Replacement(next) })
		r.wantPaid(r.settle(), 0, testScore)
		if refusals := fresh.Counters().Refusals.Load(); refusals > 0 {
			t.Errorf("the new key was refused %d times", refusals)
		}
	})
}

func TestAMachineWithNoWeightSaysGoodbyeSoThatItsFundsReturn(t *testing.T) {
	testmode.Full(t)
	synctest.Test(t, func(t *testing.T) {
		r, dir := joinLate(t), memdisk.New()
		r.write(func() {
			owner := r.net.NewOwner("acme", ledgertest.Funds)
			if err := owner.Give(owner.Adoption(r.net.Hosts[0], 1000)).Err; err != nil {
				t.Error(err)
			}
		})
		r.leave(t, dir)
		r.start(0, honest, onDisk(dir))
		if r.departure().Done {
			t.Error("it counts as gone while it has an allowance")
		}
		r.settle()
		r.read(func() {
			if funds := protocol.Total(r.net.AccountOf(r.net.Hosts[0].Public())); funds > 0 {
				t.Errorf("it still holds %d", funds)
			}
		})
		if !r.departure().Done {
			t.Error("it has not left")
		}
	})
}
