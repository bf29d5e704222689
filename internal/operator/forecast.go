package operator

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// A forecast works out from hosts' scores and funds whether they can claim under other settings.
type forecast struct {
	measured
	// weightUnits are the settings under which a weight is taken to be a score, for a host that has none.
	weightUnits *pb.Params
	// peakPace is what a reward pool is shared over.
	peakPace uint64
}

// pooled returns the forecast for settings that may have a reward pool, if all the accounts claim.
func (f forecast) pooled(accounts []*pb.Account, p *pb.Params, origin *pb.TableOrigin) forecast {
	var total uint64
	for _, a := range accounts {
		total += f.score(a, p)
	}
	f.peakPace = protocol.NextPeak(p, protocol.CarriedPeak(p, origin), total)
	return f
}

func (f forecast) earned(score uint64, p *pb.Params) uint64 {
	return protocol.RateOf(p, f.peakPace).Earned(score)
}

// causes returns why each account, heaviest first, cannot claim under p. The cause is empty if it can.
func (f forecast) causes(accounts []*pb.Account, p *pb.Params) []string {
	causes, places := make([]string, len(accounts)), p.GetMaxClaims()
	for i, a := range accounts {
		causes[i] = f.cause(a, p)
		if causes[i] != "" {
			continue
		}
		if places == 0 {
			causes[i] = fmt.Sprintf("heavier hosts take all %d places", p.GetMaxClaims())
		} else {
			places--
		}
	}
	return causes
}

func (f forecast) cause(a *pb.Account, p *pb.Params) string {
	score := f.score(a, p)
	// Short of funds, a host claims less. It counts as locked out once that is under half of its work.
	// It makes no claim that earns less than the fee.
	least := min(max(score/2, p.GetMinScore(), protocol.FirstScore(func(s uint64) bool { return f.earned(s, p) >= p.GetFee() })), score)
	// The earnings that it stakes go by its weight, which is converted to the new units.
	converted := proto.CloneOf(a)
	converted.Weight = speed{a.GetWeight(), f.weightUnits}.scaledTo(p)
	stake, funds := protocol.Stake(p, least), protocol.Capital(p, converted)
	switch {
	case p.GetTrial():
		return "would earn nothing in a trial, and lose its weight"
	case score < p.GetMinScore():
		return fmt.Sprintf("would score about %d, and the minimum is %d", score, p.GetMinScore())
	case f.loses(a, p):
		return fmt.Sprintf("would pay a fee of %d to earn about %d", p.GetFee(), f.reward(a, p))
	case funds < stake:
		return fmt.Sprintf("would need %d for fee and bond, and has about %d", protocol.Stake(p, score), funds)
	case protocol.Capital(p, bonded(converted, protocol.Bond(p, least))) < stake:
		return fmt.Sprintf("would need %d for a fee and two bonds, and has about %d", protocol.Stake(p, score)+protocol.Bond(p, score), funds+a.GetBond())
	}
	return ""
}

// bonded returns an account as it stands once a settlement has locked another bond behind its weight.
func bonded(a *pb.Account, bond uint64) *pb.Account {
	held := protocol.Total(a)
	return &pb.Account{Weight: a.GetWeight(), Absence: a.GetAbsence(), Earnings: a.GetEarnings(), Balance: held - min(held, bond)}
}

// reward returns what a host earns in an epoch, once its weight has caught up and if it does all its slots.
func (f forecast) reward(a *pb.Account, p *pb.Params) uint64 {
	return f.earned(f.score(a, p), p)
}

// loses reports whether a host could claim, and would pay more than it earns.
func (f forecast) loses(a *pb.Account, p *pb.Params) bool {
	return f.score(a, p) >= p.GetMinScore() && p.GetFee() > f.reward(a, p)
}

// score returns what a host is expected to score under p.
func (f forecast) score(a *pb.Account, p *pb.Params) uint64 {
	last, scored := f.byKey[string(a.GetKey())]
	if !scored {
		// An imported or fading weight may be lower than any real score.
		last = speed{max(a.GetWeight(), f.weightUnits.GetMinScore()), f.weightUnits}
	}
	return last.scaledTo(p)
}

// scaledTo scales a score by the work phase's length and the cost. Nothing
// is known of a host's speed at another puzzle, so there it is taken to reach the minimum.
func (s speed) scaledTo(p *pb.Params) uint64 {
	if p.GetPuzzle() != s.under.GetPuzzle() {
		return min(max(s.score, p.GetMinScore()), puzzle.MaxScore)
	}
	longer := float64(p.GetWorkMs()) / float64(s.under.GetWorkMs())
	cheaper := float64(s.under.GetCost()) / float64(p.GetCost())
	return uint64(min(float64(s.score)*longer*cheaper, puzzle.MaxScore))
}
