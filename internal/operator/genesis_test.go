package operator

import (
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestOnlyABackupOfRules1HasItsFeeRaised(t *testing.T) {
	for version, want := range map[uint32]uint64{1: 16_000, protocol.Version2: 1500} {
		last := &pb.Checkpoint{Version: version, Params: changed(func(p *pb.Params) { p.Fee = 1500 })}
		if fee := Succeeding(last).Params.GetFee(); fee != want {
			t.Errorf("version %d gives a fee of %d, want %d", version, fee, want)
		}
	}
}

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
