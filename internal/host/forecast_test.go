package host

import (
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"

	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestForecastFollowsFromPaceAndShareOfWeight(t *testing.T) {
	params, pace := protocol.DefaultParams(), Pace{Cores: 2, Units: 400, Checks: 400 / 9}
	const score = 400 * 5999 / 10 // the closing raise comes 0.1 s before the seal
	limits := Limits{Score: 1 << 24}
	average := NewForecast(params, 0, pace, limits, &pb.Account{Balance: 5, Bond: 6, Staked: 7}, &pb.Seal{Claims: 4000, TotalWeight: 3999 * score})
	if average.Score != score || average.Needed != protocol.Stake(params, score)+protocol.Bond(params, score) || average.Held != 18 {
		t.Errorf("score and funds: %+v", average)
	}
	if average.Duties != 126 || !average.KeepsUp {
		t.Errorf("an average host: %+v", average)
	}
	if heavy := NewForecast(params, 0, pace, limits, nil, &pb.Seal{Claims: 4000, TotalWeight: 2 * score}); heavy.Duties != 4000 || heavy.KeepsUp {
		t.Errorf("a host with a third of the weight: %+v", heavy)
	}
	if capped := NewForecast(params, 0, pace, Limits{Score: 20_000}, nil, nil); capped.Score != 20_000 || capped.Duties != 128 {
		t.Errorf("a capped host on a new network: %+v", capped)
	}
}

func TestForecastSaysWhenTheFeeWouldBeDeclined(t *testing.T) {
	params, pace := protocol.DefaultParams(), Pace{Cores: 2, Units: 400, Checks: 400 / 9}
	params.Fee = 1_000_000
	for loss, declines := range map[uint64]bool{299_999: true, 300_000: false} {
		f := NewForecast(params, 0, pace, Limits{Score: 70_000, Loss: loss}, nil, nil)
		if f.Reward != 700_000 || f.FirstReward != 560_000 || f.Declines != declines {
			t.Errorf("with a limit of %d: %+v", loss, f)
		}
	}
}

func TestNewcomerWithTheAdvisedFundsClaimsItsScoreInEveryEpoch(t *testing.T) {
	testmode.Full(t)
	// At the second fee, the first rewards are too small to pay it.
	for _, fee := range []uint64{250, 5000} {
		synctest.Test(t, func(t *testing.T) {
			r := tunedRecord(t, func(p *pb.Params) { p.Fee, p.MinScore = fee, testScore-1 }, testScore)
			newcomer := r.net.NewHost("newcomer")
			r.net.Hosts = append(r.net.Hosts, newcomer)
			needed := NewForecast(r.until(working).GetParams(), 0, Pace{Units: 1000}, Limits{Score: testScore}, nil, nil).Needed
			r.write(func() {
				order := &pb.Order{Id: "fund", Transfers: []*pb.Transfer{{Host: newcomer.Public(), Credit: needed}}}
				if err := r.net.Order(order).Err; err != nil {
					t.Error(err)
				}
			})
			r.startFrom(0, honest)
			for range 16 {
				r.wantPaid(r.settle(), 1, testScore)
			}
		})
	}
}

func TestTheManualsExampleOfPayIsRight(t *testing.T) {
	page, err := os.ReadFile("../../docs/hosts.md")
	if err != nil {
		t.Fatal(err)
	}
	figure := map[string]uint64{}
	for _, row := range regexp.MustCompile(`(?m)^\| ([a-z_ ]+) \|.*\| ([0-9,]+) \|$`).FindAllStringSubmatch(string(page), -1) {
		figure[row[1]], _ = strconv.ParseUint(strings.ReplaceAll(row[2], ",", ""), 10, 64) // a bad figure fails below
	}
	paid := protocol.Reward(figure["rate"], figure["pace"], figure["weight"], figure["slots_done"], figure["slots_owed"])
	for name, want := range map[string]uint64{
		"reward": paid, "fee": protocol.DefaultParams().GetFee(), "gain": paid - figure["fee"],
		"next weight": protocol.NextWeight(figure["weight"], figure["pace"]),
	} {
		if figure[name] != want || want == 0 {
			t.Errorf("the manual gives %d as the %s, want %d", figure[name], name, want)
		}
	}
}

func TestAForecastPromisesNoMoreThanThePool(t *testing.T) {
	params := protocol.DefaultParams()
	params.RewardPool = 20_000
	if f := NewForecast(params, 0, Pace{Units: 400, Checks: 40}, Limits{Score: 50_000}, nil, nil); f.Reward > 20_000 || f.Reward < 19_000 {
		t.Errorf("the only host is promised %d", f.Reward)
	}
}
