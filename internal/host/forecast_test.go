package host

import (
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestForecastFollowsFromPaceAndShareOfWeight(t *testing.T) {
	params, pace := protocol.DefaultParams(), Pace{Cores: 2, Units: 400, Checks: 3}
	const score = 400 * 590
	average := NewForecast(params, pace, 1<<24, &pb.Account{Balance: 5, Bond: 6, Staked: 7}, &pb.Seal{Claims: 4000, TotalWeight: 3999 * score})
	if average.Score != score || average.Needed != params.GetFee()+2*protocol.Bond(params, score) || average.Held != 18 {
		t.Errorf("score and funds: %+v", average)
	}
	if average.Duties != 126 || !average.KeepsUp {
		t.Errorf("an average host: %+v", average)
	}
	if heavy := NewForecast(params, pace, 1<<24, nil, &pb.Seal{Claims: 4000, TotalWeight: 2 * score}); heavy.Duties != 4000 || heavy.KeepsUp {
		t.Errorf("a host with a third of the weight: %+v", heavy)
	}
	if capped := NewForecast(params, pace, 20_000, nil, nil); capped.Score != 20_000 || capped.Duties != 128 {
		t.Errorf("a capped host on a new network: %+v", capped)
	}
}
