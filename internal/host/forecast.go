package host

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/load"
	"kestrelgrid.example/assay/puzzle/runner"
	"kestrelgrid.example/assay/vote"
)

// longestMeasure is how long a unit is waited for that was begun while a pace was measured.
const longestMeasure = 10 * puzzle.UnitLimit

// Pace is what a machine gets done in a second on all the cores of a pool.
type Pace struct {
	Cores int     `json:"cores"`
	Units float64 `json:"units_per_second"`
	// Checks is of one slot each.
	Checks float64 `json:"checks_per_second"`
}

// MeasurePace times the network's puzzle for about the given time, and then the runner, if it has a command.
func MeasurePace(ctx context.Context, params *pb.Params, source load.Source, pool *Pool, faster runner.Config, length time.Duration) (Pace, error) {
	p, err := pool.loadPuzzle(ctx, params, source)
	if err != nil {
		return Pace{}, err
	}
	w := work{pool: pool, puzzle: p}
	perSecond := w.measure(ctx, length)
	pace := Pace{Cores: pool.Cores(), Units: perSecond, Checks: perSecond / vote.Window}
	isModule, confirmed := puzzle.IsModule(params.GetPuzzle()), 0.0
	if isModule {
		checks := work{pool: pool, puzzle: puzzle.Confirmed(p)}
		confirmed = checks.measure(ctx, length/2)
		pace.Checks = checksASecond(perSecond, confirmed)
	}
	if len(faster.Command) == 0 {
		return pace, ctx.Err()
	}
	s, err := startSession(ctx, startProgram, faster, pool, p, params.GetCost())
	if err != nil {
		return Pace{}, err
	}
	defer s.program.Close()
	w.use(s)
	pace.Units = w.measureRunner(length, millis(params.GetWorkMs()))
	if !isModule || s.ctx.Err() != nil {
		return pace, context.Cause(s.ctx)
	}
	took, err := s.program.Units(s.ctx, make([]puzzle.Unit, 1), make([]puzzle.Output, 1))
	pace.Checks = max(pace.Checks, checksASecond(min(float64(s.copies)/took.Seconds(), pace.Units), confirmed))
	return pace, err
}

// checksASecond is for a module, given how many samples one engine and two run in a second.
func checksASecond(alone, confirmed float64) float64 {
	return 1 / vote.MeanSample(1/alone, 1/confirmed) / vote.Window
}

// measure returns the units done in a second, over about the given time.
func (w *work) measure(ctx context.Context, length time.Duration) float64 {
	units, start := uint64(0), time.Now()
	defer w.rest()
	step := func(goal uint64, length time.Duration) {
		units += uint64(len(w.step(ctx, units, goal, length))) / puzzle.OutputSize
	}
	step(puzzle.MaxScore, length)
	for ctx.Err() == nil && time.Since(start) < length {
		step(puzzle.MaxScore, length-time.Since(start))
	}
	// The units under way count too, as a costly one may be most of the time.
	step(w.crew.begun(), longestMeasure)
	return float64(units) / time.Since(start).Seconds()
}

// measureRunner returns the units that a session does in a second, over a whole work phase.
// It times requests for about the given time, and for three of their usual size if there is latency.
func (w *work) measureRunner(length, phase time.Duration) float64 {
	const timedRequests = 4 // the first few together take about as long as one
	// In requests that grow, a latency that happens to grow too would pass for work. So some single units come first.
	const singles = 8
	s, units := w.session, uint64(0)
	step := func(goal uint64) {
		units += uint64(len(w.step(s.ctx, units, goal, min(length/4, longestStep)))) / puzzle.OutputSize
	}
	for units < singles && s.ctx.Err() == nil {
		step(units + 1)
	}
	for start := time.Now(); s.ctx.Err() == nil; {
		step(puzzle.MaxScore)
		_, latency := s.timings.latency()
		// Answers that are all latency show no pace, and requests grow until one does.
		grown := requestSize(&s.timings, s.copies, w.phase, math.MaxInt64) <= 2*s.timings.slowest().units
		if grown && time.Since(start) >= length+timedRequests*min(latenciesARequest*latency, longestRequest) {
			return s.meanUnitsInPhase(phase) / phase.Seconds()
		}
	}
	return 0
}

// meanUnitsInPhase averages many phases, since a short one has few requests, and luck with their latency moves its score.
func (s *session) meanUnitsInPhase(phase time.Duration) (mean float64) {
	const plays = 64
	random := rand.New(rand.NewPCG(1, 1))
	for play := range plays {
		mean += float64(s.unitsInPhase(phase, play%2 == 0, random)) / plays
	}
	return mean
}

// unitsInPhase plays the requests of a work phase on paper, with the pace and the range of latencies that the session has shown.
// Requests grow sooner if answers that come at once are counted together before the next is sized, which is up to chance.
func (s *session) unitsInPhase(phase time.Duration, together bool, random *rand.Rand) (done uint64) {
	var played timings
	least, most := s.timings.latency()
	perUnit := s.timings.secondsAUnit((least + most) / 2)
	underWay, freeAt := make([]timing, s.copies), make([]time.Duration, s.copies)
	for {
		next := slices.Index(freeAt, slices.Min(freeAt))
		for i, answer := range underWay {
			if answer.units > 0 && (i == next || together && freeAt[i] == freeAt[next]) {
				played.add(answer, s.copies)
				underWay[i] = timing{}
			}
		}
		units := requestSize(&played, s.copies, phase, phase-freeAt[next])
		seconds := least.Seconds() + random.Float64()*(most-least).Seconds() + float64(units)*perUnit
		underWay[next] = timing{units: units, took: max(time.Duration(seconds*float64(time.Second)), time.Millisecond)}
		if freeAt[next] += underWay[next].took; freeAt[next] > phase {
			return done
		}
		done += units
	}
}

// Forecast is what a host can expect of an epoch.
type Forecast struct {
	Pace
	// Reach is the units that the machine does in a work phase. Score is
	// as many of them as the limits allow, and MinScore the least that counts.
	Reach    uint64 `json:"reach"`
	Score    uint64 `json:"score"`
	MinScore uint64 `json:"min_score"`
	// A claim of Score pays Fee and locks Bond.
	Fee  uint64 `json:"fee"`
	Bond uint64 `json:"bond"`
	// Reward is what Score earns in an epoch before the fee, once the weight has caught up
	// with it. FirstReward is what it earns at the weight that the key has now.
	Reward      uint64 `json:"reward"`
	FirstReward uint64 `json:"first_reward"`
	// Trial is set if the class is one, so that neither reward nor fee is paid yet.
	Trial bool `json:"trial,omitempty"`
	// Shadow is set if the network is in shadow, so that these prices do not hold yet.
	Shadow bool `json:"shadow,omitempty"`
	// Declines is set if Reward falls so far short of the fee that the host would make no claim.
	Declines bool `json:"declines"`
	// Needed lets the host claim Score in every epoch: the last claim's bond
	// is still locked when the next is made. Held is what it has for that.
	Needed uint64 `json:"funds_needed"`
	Held   uint64 `json:"funds_held"`
	// Duties is the number of claims that Score's weight brings to check, which take
	// DutySeconds of a window of WindowSeconds.
	Duties        int     `json:"duties"`
	DutySeconds   float64 `json:"duty_seconds"`
	WindowSeconds float64 `json:"window_seconds"`
	// KeepsUp is set if they fit in half the window, as a claim may be opened
	// as late as its midpoint.
	KeepsUp bool `json:"keeps_up"`
}

// Limits are the highest score that a host works for, and the most that a claim may lose.
type Limits struct {
	Score, Loss uint64
	// Restake is as in Config.
	Restake bool
}

// NewForecast works out what a machine of the given pace can expect. The
// account is nil for an unfunded key. The seal, a recent one, gives the size of
// the network. With none, the host is taken to be of average weight.
func NewForecast(params *pb.Params, peakPace uint64, pace Pace, limits Limits, account *pb.Account, seal *pb.Seal) Forecast {
	_, marginMs := postPlan{epoch: &pb.Epoch{Params: params}}.margins()
	reach := uint64(pace.Units * millis(params.GetWorkMs()-marginMs).Seconds())
	score := min(reach, limits.Score, puzzle.MaxScore)
	duties, samples := float64(committee.Slots), float64(committee.Slots*vote.Window)
	if params.GetTrial() || seal.GetSmall() {
		duties, samples = 0, 0
	} else if seal != nil {
		others := seal.GetTotalWeight() - min(account.GetWeight(), seal.GetTotalWeight())
		share := float64(score) / max(float64(others)+float64(score), 1)
		duties = float64(seal.GetClaims()) * (1 - math.Pow(1-share, committee.Slots))
		samples = float64(seal.GetClaims()) * puzzle.Samples * (1 - math.Pow(1-share, vote.Window))
	}
	// A pool is shared with the host's own score, of which the peak has only what its weight stands for.
	if params.GetRewardPool() > 0 {
		peakPace = max(peakPace+score-min(account.GetWeight(), score), score)
	}
	offer := pricesOf(params, peakPace)
	f := Forecast{
		Pace: pace, Reach: reach, Score: score, MinScore: params.GetMinScore(), Trial: params.GetTrial(),
		Fee: params.GetFee(), Bond: protocol.Bond(params, score),
		Reward: offer.reward(score, score), FirstReward: offer.reward(score, protocol.KeptWeight(account)),
		Needed: offer.fundsNeeded(account, score), Held: capital(params, account, limits.Restake) + account.GetBond(),
		Duties: int(math.Ceil(duties)), WindowSeconds: millis(params.GetValidationMs()).Seconds(),
	}
	f.Declines = score >= f.MinScore && score < offer.leastClaim(limits.Loss)
	f.DutySeconds = samples / vote.Window / pace.Checks
	f.KeepsUp = f.DutySeconds <= f.WindowSeconds/2
	return f
}
