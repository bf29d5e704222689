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
