package host

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// Pace is what a machine gets done in a second on all the cores of a pool.
type Pace struct {
	Cores  int     `json:"cores"`
	Units  float64 `json:"units_per_second"`
	Checks float64 `json:"checks_per_second"`
}

// MeasurePace times the network's puzzle: work, and then checks, each for
// about the given time.
func MeasurePace(ctx context.Context, params *pb.Params, pool *Pool, length time.Duration) (Pace, error) {
	p, err := puzzle.New(params.GetPuzzle(), params.GetCost())
	if err != nil {
		return Pace{}, err
	}
	w := work{pool: pool, puzzle: p, cost: params.GetCost()}
	units, start := uint64(0), time.Now()
	for ; ctx.Err() == nil && (units == 0 || time.Since(start) < length); w.outputs = w.outputs[:0] {
		const largestStep = 1 << 20
		w.step(ctx, largestStep, length/4)
		units += w.units()
	}
	pace := Pace{Cores: pool.Cores(), Units: float64(units) / time.Since(start).Seconds()}

	var checks atomic.Uint64
	var group sync.WaitGroup
	start = time.Now()
	for range pool.Cores() {
		group.Go(func() {
			for done := false; !done; done = time.Since(start) >= length || ctx.Err() != nil {
				picks := puzzle.Pick(nil, nil, puzzle.MaxScore)
				// The caller learns of an ended ctx below.
				_ = puzzle.RecomputeContext(ctx, p, w.job, picks[:], func(int, puzzle.Output) bool { return true })
				checks.Add(1)
			}
		})
	}
	group.Wait()
	pace.Checks = float64(checks.Load()) / time.Since(start).Seconds()
	return pace, ctx.Err()
}

// Forecast is what a host can expect of an epoch.
type Forecast struct {
	Pace
	// Score is what the machine reaches, and MinScore the least that counts.
	Score    uint64 `json:"score"`
	MinScore uint64 `json:"min_score"`
	// A claim of Score pays Fee and locks Bond.
	Fee  uint64 `json:"fee"`
	Bond uint64 `json:"bond"`
	// Reward is what Score earns in an epoch, before the fee. It is paid as the weight serves.
	Reward uint64 `json:"reward"`
	// Declines is set if that falls so far short of the fee that the host would make no claim.
	Declines bool `json:"declines"`
	// Needed lets the host claim Score in every epoch: the last claim's bond
	// is still locked when the next is made. Held is all that it has.
	Needed uint64 `json:"funds_needed"`
	Held   uint64 `json:"funds_held"`
	// Unpaid is the reward that the key has earned and not yet been paid.
	Unpaid uint64 `json:"unpaid"`
	// Duties is the number of checks that Score's weight brings, which take
	// DutySeconds of a window of WindowSeconds.
	Duties        int     `json:"duties"`
	DutySeconds   float64 `json:"duty_seconds"`
	WindowSeconds float64 `json:"window_seconds"`
	// KeepsUp is set if they fit in half the window, as a claim may be opened
	// as late as its midpoint.
	KeepsUp bool `json:"keeps_up"`
}

// Limits are the highest score that a host works for, and the most that a claim may lose.
type Limits struct{ Score, Loss uint64 }

// NewForecast works out what a machine of the given pace can expect. The
// account is nil for an unfunded key. The seal, a recent one, gives the size of
// the network. With none, the host is taken to be of average weight.
func NewForecast(params *pb.Params, pace Pace, limits Limits, account *pb.Account, seal *pb.Seal) Forecast {
	_, marginMs := postPlan{epoch: &pb.Epoch{Params: params, Counts: &pb.Counts{Claims: seal.GetClaims()}}}.margins()
	score := min(uint64(pace.Units*millis(params.GetWorkMs()-marginMs).Seconds()), limits.Score, puzzle.MaxScore)
	duties := float64(committee.Slots)
	if seal != nil {
		others := seal.GetTotalWeight() - min(account.GetWeight(), seal.GetTotalWeight())
		share := float64(score) / max(float64(others)+float64(score), 1)
		duties = float64(seal.GetClaims()) * (1 - math.Pow(1-share, committee.Slots))
	}
	f := Forecast{
		Pace: pace, Score: score, MinScore: params.GetMinScore(),
		Fee: params.GetFee(), Bond: protocol.Bond(params, score), Reward: score * params.GetRewardPerUnit(),
		Held: funds(account) + account.GetBond(), Unpaid: account.GetUnpaid(),
		Duties: int(math.Ceil(duties)), WindowSeconds: millis(params.GetValidationMs()).Seconds(),
	}
	f.Declines = score >= f.MinScore && score < leastClaim(params, limits.Loss)
	f.Needed = f.Fee + 2*f.Bond
	f.DutySeconds = float64(f.Duties) / pace.Checks
	f.KeepsUp = f.DutySeconds <= f.WindowSeconds/2
	return f
}
