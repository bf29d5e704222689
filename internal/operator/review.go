package operator

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// maxLockedShare is the most weight that a change may lock out unforced.
const maxLockedShare = 0.1

// Review is what a change of settings is expected to do.
type Review struct {
	// Lockouts are the hosts that could claim without the change and cannot with it, heaviest first.
	Lockouts []Lockout
	// Hosts counts all that hold weight, and LockedShare is the lockouts' share of it.
	Hosts       int
	LockedShare float64
	// Guessed counts those with no recent score, whose weight was taken for one.
	Guessed int
	// PayBefore and PayAfter are what all hosts would earn in an epoch without the change, and with it.
	PayBefore, PayAfter    float64
	unpaid, typo, unjudged error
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
	return errors.Join(locks, r.unpaid, r.typo, r.unjudged)
}

// Review foresees what new settings would do to the hosts that hold weight. It needs no key. module is theirs, if they name a new one.
func (o Operator) Review(ctx context.Context, proposed *pb.Params, module []byte) (*Review, error) {
	now, err := o.ClassSettings(ctx)
	if err != nil {
		return nil, err
	}
	accounts, err := o.Client.WeightedAccounts(ctx)
	if err != nil {
		return nil, err
	}
	accounts = hostsOf(o.Class, accounts)
	speeds, err := o.measure(ctx, now.GetEpoch(), accounts)
	if err != nil {
		return nil, err
	}
	if next := now.GetNextParams(); proposed.GetPuzzle() != next.GetPuzzle() {
		open := now.GetEpoch().GetParams()
		speeds.efforts = o.effortsOf(ctx, proposed, module, next, open, cmp.Or(speeds.newest, now.GetTableOrigin().GetParams(), open))
	}
	return review(now, accounts, speeds, proposed), nil
}

// effortsOf times the puzzles of proposed settings and of others. module is that of the proposed ones, if the record lacks it.
func (o Operator) effortsOf(ctx context.Context, proposed *pb.Params, module []byte, others ...*pb.Params) efforts {
	source := func(ctx context.Context, kind string) ([]byte, error) {
		if kind == proposed.GetPuzzle() && module != nil {
			return module, nil
		}
		return o.Client.Module(ctx, kind)
	}
	return timeEfforts(ctx, source, append([]*pb.Params{proposed}, others...)...)
}

// CheckParams judges new settings as their order would be: by the Review of the operator's Class, and of each other class
// whose timetable they change. It needs no key.
func (o Operator) CheckParams(ctx context.Context, proposed *pb.Params, module []byte) error {
	r, err := o.Review(ctx, proposed, module)
	if err == nil && o.ShowReview != nil {
		err = o.ShowReview(r)
	}
	if err == nil && o.Cautious {
		err = needsForce(r.Objection())
	}
	if err != nil || o.Class != protocol.MainClass {
		return err
	}
	now, err := o.settings(ctx)
	for _, class := range now.GetNextClasses() {
		p := protocol.WithTimetable(class.GetParams(), proposed)
		if proto.Equal(p, class.GetParams()) {
			continue
		}
		o.Class = class.GetName()
		if err := o.CheckParams(ctx, p, nil); err != nil {
			return fmt.Errorf("in class %s: %w", o.Class, err)
		}
	}
	return err
}

// refuseHarm judges an order with settings. One that was made from others than the next epoch's is left for the keepers to refuse.
func (o Operator) refuseHarm(ctx context.Context, _ *pb.GetSettingsResponse, order *pb.Order) error {
	if !o.Cautious && o.ShowReview == nil {
		return nil
	}
	now, err := o.settings(ctx) // a further try has the first one's date, and so its record
	if err != nil {
		return err
	}
	next := now.GetNextParams()
	if o.Class != protocol.MainClass {
		next = protocol.FindClass(now.GetNextClasses(), o.Class).GetParams()
	}
	switch {
	case next == nil:
		return o.refuseUnsoundClass(ctx, now.GetNextParams(), order)
	case len(order.GetReplacesParams()) > 0 && !bytes.Equal(order.GetReplacesParams(), protocol.ParamsHash(next)):
		return nil
	case len(order.GetReplacesParams()) == 0 && o.Class != protocol.MainClass:
		return nil // it adds a class that exists
	}
	return o.CheckParams(ctx, order.GetParams(), order.GetModule())
}

// needsForce returns nil for no objection.
func needsForce(objection error) error {
	if objection == nil {
		return nil
	}
	return errors.Join(objection, fmt.Errorf("nothing was changed; %w", ErrNeedsForce))
}

// hostsOf returns the accounts with weight in a class. A host that is leased or paused will come back, so its excused weight is put back.
// That of an imported host which has not come is not, as it could outweigh all that are there.
func hostsOf(class string, accounts []*pb.Account) []*pb.Account {
	for _, a := range accounts {
		if a.GetAbsence().GetAwaitedUntil() == 0 {
			a.Weight = protocol.KeptWeight(a)
		}
		a.Absence = nil
	}
	return slices.DeleteFunc(accounts, func(a *pb.Account) bool { return a.GetClass() != class || a.GetWeight() == 0 })
}

func review(now *pb.GetSettingsResponse, accounts []*pb.Account, speeds measured, proposed *pb.Params) *Review {
	open, next := now.GetEpoch().GetParams(), now.GetNextParams()
	f := forecast{measured: speeds, weightUnits: cmp.Or(now.GetTableOrigin().GetParams(), open)}
	slices.SortStableFunc(accounts, func(a, b *pb.Account) int { return cmp.Compare(b.GetWeight(), a.GetWeight()) })
	if open.GetShadow() {
		accounts = withAmpleFunds(accounts) // they are judged when they are loaded
	}
	unchanged, changed := f.pooled(accounts, next, now.GetTableOrigin()), f.pooled(accounts, proposed, now.GetTableOrigin())
	before, after := unchanged.causes(accounts, next), changed.causes(accounts, proposed)

	r := &Review{Hosts: len(accounts), Guessed: len(accounts) - len(speeds.byKey)}
	past := recent{next, open, cmp.Or(speeds.newest, f.weightUnits)}
	r.typo = past.checkTypos(proposed, speeds.efforts, func(p *pb.Params) float64 {
		return protocol.RateOf(p, f.pooled(accounts, p, now.GetTableOrigin()).peakPace).Effective()
	})
	var locked, total uint64
	var losers int
	for i, a := range accounts {
		total += a.GetWeight()
		r.PayBefore += float64(unchanged.reward(a, next))
		r.PayAfter += float64(changed.reward(a, proposed))
		if before[i] == "" && after[i] != "" {
			r.Lockouts = append(r.Lockouts, Lockout{a, after[i]})
			locked += a.GetWeight()
		}
		if changed.loses(a, proposed) && !unchanged.loses(a, next) {
			losers++
		}
	}
	r.typo = errors.Join(r.typo, past.checkFirstReward(proposed, r.PayAfter))
	if protocol.InShadow(now.GetShadow()) && now.GetShadow().GetLength() > 0 && !proto.Equal(proposed, next) {
		r.unjudged = errors.New("go-live has judged its balances by the present settings: run `assay go-live --cancel`, change them, and go live again")
	}
	r.LockedShare = float64(locked) / float64(max(total, 1))
	if losers > 0 {
		r.unpaid = fmt.Errorf("%d of %d hosts would pay more than they earn", losers, len(accounts))
	} else if proposed.GetRewardPerUnit() == 0 && next.GetRewardPerUnit() > 0 {
		r.unpaid = errNoReward
	}
	return r
}

// withAmpleFunds changes accounts so that funds keep none from claiming.
func withAmpleFunds(accounts []*pb.Account) []*pb.Account {
	for _, a := range accounts {
		a.Balance = math.MaxInt64
	}
	return accounts
}

var errNoReward = errors.New("with a reward of 0, hosts work for nothing")

// CheckPay refuses settings under which a claim can cost more than it earns. It is
// for a new network, of whose hosts only the minimum score is known.
func CheckPay(p *pb.Params) error {
	alone := protocol.RateOf(p, protocol.NextPeak(p, 0, p.GetMinScore()))
	switch reward := alone.Earned(p.GetMinScore()); {
	case reward == 0:
		return errNoReward
	case p.GetFee() > reward:
		return fmt.Errorf("a claim of the minimum score would pay a fee of %d to earn %d", p.GetFee(), reward)
	}
	return nil
}
