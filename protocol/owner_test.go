package protocol

import (
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestAHostStakesEarningsOnlyToKeepItsWeight(t *testing.T) {
	p := &pb.Params{Fee: 10, BondFixed: 90, BondPerUnit: 1}
	for name, c := range map[string]struct {
		account *pb.Account
		want    uint64
	}{
		"no weight":               {&pb.Account{Balance: 500, Earnings: 450}, 50},
		"a weight that it funds":  {&pb.Account{Balance: 300, Staked: 200, Earnings: 100, Weight: 200}, 400},
		"a weight that it lacks":  {&pb.Account{Balance: 500, Earnings: 250, Weight: 200}, 300},
		"a weight beyond it":      {&pb.Account{Balance: 500, Earnings: 250, Weight: 900}, 500},
		"a weight partly excused": {&pb.Account{Balance: 500, Earnings: 450, Weight: 50, Absence: &pb.Absence{ExcusedWeight: 150}}, 300},
		"a weight all excused":    {&pb.Account{Balance: 500, Earnings: 450, Absence: &pb.Absence{ExcusedWeight: 200}}, 300},
		"earnings past a debit":   {&pb.Account{Balance: 5, Earnings: 9}, 0},
	} {
		if got := Capital(p, c.account); got != c.want {
			t.Errorf("%s: it stakes %d, not %d", name, got, c.want)
		}
	}
}
