package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// maxLockedShare is the most weight that a change may lock out unforced. With
// more than this absent, the rules carry the old table over.
const maxLockedShare = 0.1

// Review is what a change of settings is expected to do.
type Review struct {
	// Lockouts are the hosts that could claim without the change and cannot with it, heaviest first.
	Lockouts []Lockout
	// Hosts counts all that hold weight, and LockedShare is the lockouts' share of it.
	Hosts       int
	LockedShare float64
	typo        error
}

// Lockout is a host that a change keeps from claiming.
type Lockout struct {
	Account *pb.Account
	Cause   string
}

// Objection says why the change is likely to be a mistake, or returns nil.
func (r *Review) Objection() error {
	var locks error
	if r.LockedShare > maxLockedShare {
		locks = fmt.Errorf("the change locks out %.1f%% of the weight", 100*r.LockedShare)
	}
	return errors.Join(locks, r.typo)
}

// Review foresees what new settings would do to the hosts that hold weight. It needs no key.
func (o Operator) Review(ctx context.Context, proposed *pb.Params, atOnce bool) (*Review, error) {
	now, err := o.settings(ctx)
	if err != nil {
		return nil, err
	}
	accounts, err := o.Client.WeightedAccounts(ctx)
	if err != nil {
		return nil, err
	}
	return review(now, accounts, proposed, atOnce), nil
}

func review(now *pb.GetSettingsResponse, accounts []*pb.Account, proposed *pb.Params, atOnce bool) *Review {
	open, next := now.GetEpoch().GetParams(), now.GetNextParams()
	f := forecast{measured: cmp.Or(now.GetTableOrigin().GetParams(), open), maxLoss: protocol.DefaultParams().GetFee()}
	if !atOnce {
		f.between = open
	}
	slices.SortStableFunc(accounts, func(a, b *pb.Account) int { return cmp.Compare(b.GetWeight(), a.GetWeight()) })
	before, after := f.causes(accounts, next), f.causes(accounts, proposed)

	r := &Review{Hosts: len(accounts), typo: recent{next, open, f.measured}.checkTypos(proposed)}
	var locked, total uint64
	for i, a := range accounts {
		total += a.GetWeight()
		if before[i] == "" && after[i] != "" {
			r.Lockouts = append(r.Lockouts, Lockout{a, after[i]})
			locked += a.GetWeight()
		}
	}
	r.LockedShare = float64(locked) / float64(max(total, 1))
	return r
}

// A forecast works out from hosts' weights and funds whether they can claim under other settings.
type forecast struct {
	// measured are the settings under which the weights were scored.
	measured *pb.Params
	// between are those of an epoch that hosts earn in first, or nil.
	between *pb.Params
	// maxLoss is by how much a fee may exceed the reward before hosts decline to claim, by default.
	maxLoss uint64
}

// causes returns why each account, heaviest first, cannot claim under p. The cause is empty if it can.
func (f forecast) causes(accounts []*pb.Account, p *pb.Params) []string {
	causes, places := make([]string, len(accounts)), p.GetMaxClaims()
	for i, a := range accounts {
		if causes[i] = f.cause(a, p); causes[i] != "" {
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
	stake, funds := protocol.Stake(p, max(score/2, p.GetMinScore())), f.funds(a)
	switch reward := score * p.GetRewardPerUnit(); {
	case score < p.GetMinScore():
		return fmt.Sprintf("would score about %d, and the minimum is %d", score, p.GetMinScore())
	case funds < stake:
		return fmt.Sprintf("would need %d for fee and bond, and has about %d", protocol.Stake(p, score), funds)
	case p.GetFee() > reward+f.maxLoss:
		return fmt.Sprintf("would pay a fee of %d to earn about %d", p.GetFee(), reward)
	}
	return ""
}

// score scales a host's weight by the work phase's length and the cost. Nothing
// is known of its speed at another puzzle, so there it is taken to reach the minimum.
func (f forecast) score(a *pb.Account, p *pb.Params) uint64 {
	// An imported or fading weight may be lower than any real score.
	score := max(a.GetWeight(), f.measured.GetMinScore())
	if p.GetPuzzle() != f.measured.GetPuzzle() {
		return min(max(score, p.GetMinScore()), puzzle.MaxScore)
	}
	longer := float64(p.GetWorkMs()) / float64(f.measured.GetWorkMs())
	cheaper := float64(f.measured.GetCost()) / float64(p.GetCost())
	return uint64(min(float64(score)*longer*cheaper, puzzle.MaxScore))
}

// funds returns what a host will have free for a claim. The bond behind its weight stays locked.
func (f forecast) funds(a *pb.Account) uint64 {
	funds := a.GetBalance() + a.GetStaked()
	if f.between == nil {
		return funds
	}
	reward := min(a.GetWeight(), f.score(a, f.between)) * f.between.GetRewardPerUnit()
	return funds + reward - min(reward, f.between.GetFee())
}
