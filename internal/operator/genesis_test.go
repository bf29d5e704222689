package operator

import (
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestANewNetworkMustPayForItsSmallestClaim(t *testing.T) {
	if err := CheckPay(protocol.DefaultParams()); err != nil {
		t.Error(err)
	}
	for _, edit := range []func(*pb.Params){
		func(p *pb.Params) { p.RewardPerUnit, p.Fee = 0, 0 },
		func(p *pb.Params) { p.Fee = p.GetMinScore()*p.GetRewardPerUnit() + 1 },
	} {
		if p := changed(edit); CheckPay(p) == nil {
			t.Errorf("%v passes", p)
		}
	}
}
