package operator

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// The record says which list is being loaded and how far it has come, so going live keeps nothing on this machine, and needs no IDs.

var errNeverInShadow = errors.New("this network was not founded with --shadow, so it pays already")

// Switch is what going live with a market's file would do.
type Switch struct {
	// LiveEpoch is the first paid epoch if the whole file is on the record already. If that epoch is open or past, nothing else is set.
	LiveEpoch uint64
	Compared  []Compared
	// Balances is the file's sum, and EpochCost what the hosts that have scores would earn in an epoch.
	Balances  uint64
	EpochCost float64
	// Lockouts are the hosts with scores that could not claim those in full, and LockedShare is the part of all work that they would lose.
	Lockouts    []Lockout
	LockedShare float64
	// Missing are the hosts with an account and no score that the file lacks. Going live closes their accounts.
	Missing []*pb.Account
	// Owners has, for each of the file's rows, the place of its owner's row, or -1.
	Owners []int
	// Small is set if too few hosts have scores for the main class to have committees.
	Small bool

	now    *pb.GetSettingsResponse
	hash   []byte
	orders []*pb.Order
}

// Objection says why the switch is likely to be a mistake, or returns nil.
func (s *Switch) Objection() error {
	switch joined, _ := Turnout(s.Compared, Joined); {
	case s.LiveEpoch > 0:
		return nil
	case joined == 0 && s.now.GetShadow().GetLength() == 0: // a network that takes over a part of the list has no scores yet
		return errors.New("no host of the file has had a claim accepted lately")
	case s.LockedShare > maxLockedShare:
		return fmt.Errorf("%.1f%% of the work could not be claimed", 100*s.LockedShare)
	case float64(len(s.Missing)) > maxLockedShare*float64(len(s.Missing)+len(s.Compared)):
		return fmt.Errorf("the file lacks %d admitted hosts, and so may be cut short", len(s.Missing))
	case s.EpochCost > float64(s.Balances):
		return errors.New("one epoch would pay more than all hosts hold, which looks like a typo in the reward; see `assay params`")
	}
	return nil
}

// liveEpochOf returns the first paid epoch if a list is on the record whole, or 0 if it can still be loaded.
func liveEpochOf(now *pb.GetSettingsResponse, hash []byte) (uint64, error) {
	shadow := now.GetShadow()
	switch isThis := bytes.Equal(shadow.GetListHash(), hash); {
	case shadow == nil:
		return 0, errNeverInShadow
	case shadow.GetLiveEpoch() > 0 && !isThis:
		return 0, pb.Refuse(pb.Reason_REASON_CONFLICT, "the network went live in epoch %d with other rows, and nothing of this file is loaded; "+
			"correct any balance with `assay credit` or `assay debit`", shadow.GetLiveEpoch())
	case shadow.GetLength() > 0 && !isThis:
		return 0, pb.Refuse(pb.Reason_REASON_CONFLICT, "another file is being loaded, %d of its %d rows so far, and nothing of this one is; "+
			"repeat the command with that file, or drop it with `assay go-live --cancel`", now.GetShadowRows(), shadow.GetLength())
	case isThis && now.GetShadowRows() == shadow.GetLength():
		return now.GetEpoch().GetNumber() + 1, nil
	}
	return shadow.GetLiveEpoch(), nil
}

// PlanSwitch foresees going live with a market's file. It orders nothing.
func (o Operator) PlanSwitch(ctx context.Context, rows []csvfile.MarketRow) (_ *Switch, err error) {
	whole := wholeWeights(rows)
	s := &Switch{hash: listHash(rows, whole)}
	if s.now, err = o.Client.ConfirmSettings(ctx); err != nil {
		return nil, err
	}
	if s.LiveEpoch, err = liveEpochOf(s.now, s.hash); err != nil {
		return nil, err
	}
	if !protocol.InShadow(s.now.GetShadow()) {
		// Keepers refuse this, but only once every backup has the switch.
		empty := []*pb.ImportRow{{Host: make([]byte, len(protocol.Key{}))}}
		s.orders = []*pb.Order{{GoLive: &pb.GoLive{ListHash: s.hash, Length: uint32(len(rows)), Rows: empty}}}
		return s, nil
	}
	list, admissions, err := o.assess(ctx, s, rows, whole)
	if err != nil {
		return nil, err
	}
	for some := range slices.Chunk(admissions, protocol.MaxTransfers) {
		s.orders = append(s.orders, &pb.Order{Transfers: some})
	}
	// With all rows loaded, the last is sent again. That voids a cancellation which is still on its way.
	first := min(s.now.GetShadowRows(), uint32(len(list)-1))
	for some := range slices.Chunk(list[first:], protocol.MaxTransfers) {
		part := &pb.GoLive{ListHash: s.hash, Length: uint32(len(list)), FirstRow: first, Rows: some}
		// The rules then refuse rows that were judged by other settings, however late those change.
		s.orders = append(s.orders, &pb.Order{GoLive: part, ReplacesParams: protocol.ParamsHash(s.now.GetNextParams())})
		first += uint32(len(some))
	}
	return s, nil
}

// assess notes in a switch what some rows would do, and returns their importList.
func (o Operator) assess(ctx context.Context, s *Switch, rows []csvfile.MarketRow, whole []uint64) (list []*pb.ImportRow, admissions []*pb.Transfer, _ error) {
	m, err := o.readSurvey(ctx, s.now)
	if err != nil {
		return nil, nil, err
	}
	accounts, err := m.accountsOf(rows)
	if err != nil {
		return nil, nil, err
	}
	s.Compared, s.Owners = m.compare(rows, accounts), ownersOf(accounts)
	list, admissions, err = importList(rows, accounts, m.fairToLatecomers(accounts, whole))
	s.foresee(m, list)
	return list, admissions, err
}

// foresee sees who could claim how much in the first paid epoch.
func (s *Switch) foresee(m *survey, list []*pb.ImportRow) {
	balances := map[string]uint64{}
	for _, row := range list {
		s.Balances += row.GetBalance()
		balances[string(row.GetHost())] = row.GetBalance()
	}
	for _, a := range m.accounts {
		_, isListed := balances[string(a.GetKey())]
		if score, _ := m.scoreOf(a); !isListed && score == 0 && a.GetNonce() == 0 { // an owner has a nonce
			s.Missing = append(s.Missing, a)
		}
	}
	var lost float64
	for _, name := range protocol.Classes(m.now.GetEpoch()) {
		class := m.classes[name]
		for i, cause := range class.causes(withAmpleFunds(class.hosts), class.params) {
			a := class.hosts[i]
			var claimable uint64
			if cause == "" {
				claimable, cause = class.claimableWith(a, balances[string(a.GetKey())])
			}
			reward := class.reward(a, class.params)
			s.EpochCost += float64(reward)
			lost += float64(reward - class.earned(claimable, class.params))
			if cause != "" {
				s.Lockouts = append(s.Lockouts, Lockout{a, cause})
			}
		}
	}
	main := m.classes[protocol.MainClass]
	s.Small = len(main.hosts) < int(main.params.GetSmallBelow())
	s.LockedShare = lost / max(s.EpochCost, 1)
}

// claimableWith returns how much of its score a host can stake once the switch has locked the bond of its weight, and the cause if that is not all.
func (c classSurvey) claimableWith(a *pb.Account, balance uint64) (score uint64, cause string) {
	score = c.score(a, c.params)
	bond := protocol.Bond(c.params, max(a.GetWeight(), score))
	affordable := protocol.Affordable(c.params, balance-min(balance, bond))
	if affordable >= score {
		return score, ""
	}
	if affordable < c.params.GetMinScore() {
		affordable = 0
	}
	return affordable, fmt.Sprintf("could claim %d of its %d: two bonds and a fee are %d, and it has %d", affordable, score, bond+protocol.Stake(c.params, score), balance)
}

// GoLive loads the rows of a switch that the record lacks, and returns the first paid epoch. One signing covers all its orders.
func (o Operator) GoLive(ctx context.Context, s *Switch) (liveEpoch uint64, _ error) {
	o.plan = s
	if err := o.CheckSwitch(ctx, s); err != nil {
		return 0, err
	}
	var papers []*pb.Paper
	for _, order := range s.orders {
		papers = append(papers, o.paperOf(s.now, order))
	}
	if err := o.Sign(ctx, nil, papers...); err != nil {
		return 0, err
	}
	var refusal error
	for _, order := range s.orders {
		if _, refusal = o.send(ctx, s.now, order); refusal != nil {
			break
		}
	}
	if refusal != nil && pb.ReasonOf(refusal) != pb.Reason_REASON_CONFLICT {
		return 0, refusal
	}
	// Another run may have finished this file, begun another or cancelled.
	now, err := o.Client.ConfirmSettings(ctx)
	if err != nil {
		return 0, err
	}
	if liveEpoch, err = liveEpochOf(now, s.hash); liveEpoch > 0 || err != nil {
		return liveEpoch, err
	}
	return 0, cmp.Or(refusal, pb.Refuse(pb.Reason_REASON_CONFLICT, "going live was cancelled meanwhile, so the network stays in shadow"))
}

// CheckSwitch judges a switch whole, as its orders will be. It orders nothing.
func (o Operator) CheckSwitch(ctx context.Context, s *Switch) error {
	o.plan = s
	return o.judge(ctx, s.now, s.orders[len(s.orders)-1])
}

// refuseUnsoundSwitch judges rows that go live by the plan that they are part of, or else by themselves.
func (o Operator) refuseUnsoundSwitch(ctx context.Context, _ *pb.GetSettingsResponse, order *pb.Order) error {
	part, s := order.GetGoLive(), o.plan
	if part.GetCancel() || s == nil && !o.Cautious {
		return nil
	}
	now, err := o.settings(ctx)
	if err != nil {
		return err
	}
	if liveEpoch, other := liveEpochOf(now, part.GetListHash()); liveEpoch > 0 || other != nil {
		return nil //nolint:nilerr // these rows would change nothing, which the keepers say
	}
	if s == nil {
		if s, err = o.planOf(ctx, now, part); err != nil {
			return err
		}
	}
	sameClass := func(a, b *pb.Class) bool { return proto.Equal(a.GetParams(), b.GetParams()) }
	if !proto.Equal(now.GetNextParams(), s.now.GetNextParams()) || !slices.EqualFunc(now.GetNextClasses(), s.now.GetNextClasses(), sameClass) {
		return errors.New("the settings have changed since the balances were judged, so repeat the command")
	}
	if objection := s.Objection(); objection != nil && o.Cautious {
		return fmt.Errorf("%w; %w", objection, ErrNeedsForce)
	}
	return nil
}

// planOf foresees going live with the rows of one order.
func (o Operator) planOf(ctx context.Context, now *pb.GetSettingsResponse, part *pb.GoLive) (*Switch, error) {
	if len(part.GetRows()) < int(part.GetLength()) {
		return nil, fmt.Errorf("these rows are only part of a list, and cannot be judged alone: repeat `assay go-live`, or %w", ErrNeedsForce)
	}
	var rows []csvfile.MarketRow
	for _, row := range part.GetRows() {
		rows = append(rows, csvfile.MarketRow{Key: row.GetHost(), Weight: float64(row.GetWeight()), Balance: row.GetBalance()})
	}
	s := &Switch{now: now}
	_, _, err := o.assess(ctx, s, rows, wholeWeights(rows))
	return s, err
}

// CancelSwitch drops the rows that are loaded, and voids any that are on their way.
func (o Operator) CancelSwitch(ctx context.Context) error {
	now, err := o.Client.ConfirmSettings(ctx)
	switch {
	case err != nil:
		return err
	case now.GetShadow() == nil:
		return errNeverInShadow
	case !protocol.InShadow(now.GetShadow()):
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "the network went live in epoch %d, and that is for good", now.GetShadow().GetLiveEpoch())
	}
	_, err = o.give(ctx, now, &pb.Order{GoLive: &pb.GoLive{Cancel: true}})
	return err
}
