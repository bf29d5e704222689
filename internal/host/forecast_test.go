package host

import (
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestForecastFollowsFromPaceAndShareOfWeight(t *testing.T) {
	params, pace := protocol.DefaultParams(), Pace{Cores: 2, Units: 400, Checks: 3}
	const score = 400 * 5991 / 10 // the closing raise comes 0.9 s before the seal
	limits := Limits{Score: 1 << 24, Loss: DefaultMaxLoss}
	average := NewForecast(params, pace, limits, &pb.Account{Balance: 5, Bond: 6, Staked: 7}, &pb.Seal{Claims: 4000, TotalWeight: 3999 * score})
	if average.Score != score || average.Needed != params.GetFee()+2*protocol.Bond(params, score) || average.Held != 18 {
		t.Errorf("score and funds: %+v", average)
	}
	if average.Duties != 126 || !average.KeepsUp {
		t.Errorf("an average host: %+v", average)
	}
	if heavy := NewForecast(params, pace, limits, nil, &pb.Seal{Claims: 4000, TotalWeight: 2 * score}); heavy.Duties != 4000 || heavy.KeepsUp {
		t.Errorf("a host with a third of the weight: %+v", heavy)
	}
	if capped := NewForecast(params, pace, Limits{Score: 20_000}, nil, nil); capped.Score != 20_000 || capped.Duties != 128 {
		t.Errorf("a capped host on a new network: %+v", capped)
	}
}

func TestForecastSaysWhenTheFeeWouldBeDeclined(t *testing.T) {
	params, pace := protocol.DefaultParams(), Pace{Cores: 2, Units: 400, Checks: 3}
	params.Fee = 1_000_000
	for loss, declines := range map[uint64]bool{299_999: true, 300_000: false} {
		f := NewForecast(params, pace, Limits{Score: 70_000, Loss: loss}, &pb.Account{Unpaid: 9}, nil)
		if f.Reward != 700_000 || f.Unpaid != 9 || f.Declines != declines {
			t.Errorf("with a limit of %d: %+v", loss, f)
		}
	}
}
