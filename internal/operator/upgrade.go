package operator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// leastReadyShare of the weight gives all but 3 committees in 10,000 their quorum.
const leastReadyShare = 0.8

// surveyWait is how long each server has to answer before a drafted activation is sent.
const surveyWait = 5 * time.Second

// Readiness says who knows the rules that follow those in force.
type Readiness struct {
	// Epoch is the open one, and Rules are in force in it.
	Epoch uint64 `json:"epoch"`
	Rules uint32 `json:"rules"`
	// UpgradeEpoch is the epoch from which the next rules are ordered, or 0.
	UpgradeEpoch uint64   `json:"upgrade_epoch"`
	Keepers      []Server `json:"keepers"`
	// KeepersNeeded must be ready, or the rules do not change.
	KeepersNeeded int `json:"keepers_needed"`
	// KeepersChange is set while one is joining or leaving.
	KeepersChange bool     `json:"keepers_change"`
	Relays        []Server `json:"relays"`
	// The weights are as of the seal of WeightEpoch. That is 0 if none has been sealed under these rules.
	WeightEpoch uint64 `json:"weight_epoch"`
	// WeightClass names the least ready class, whose weights those are, if there are several.
	WeightClass string `json:"weight_class,omitempty"`
	ReadyWeight uint64 `json:"ready_weight"`
	TotalWeight uint64 `json:"total_weight"`

	// UnderfedBackups are listed under rules 6, and have too few feeders for rules 7.
	UnderfedBackups []uint64 `json:"underfed_backups,omitempty"`
}

// Server is a keeper or a relay. A keeper is ready by its last word on the record, and a relay by its answer.
type Server struct {
	ID      uint64 `json:"id"`
	Answers bool   `json:"answers"`
	Ready   bool   `json:"ready"`
}

// SurveyReadiness reads the record, and gives each server the timeout to answer.
func SurveyReadiness(ctx context.Context, c *client.Client, timeout time.Duration) (Readiness, error) {
	record, err := c.ConfirmReadiness(ctx)
	if err != nil {
		return Readiness{}, err
	}
	open, sealed := record.GetEpoch(), record.Sealed
	r := Readiness{Epoch: open.GetNumber(), Rules: protocol.RulesOf(open), UpgradeEpoch: open.GetUpgradeEpoch()}
	if sealed != nil && protocol.RulesOf(sealed) == r.Rules {
		least := record.LeastReady()
		r.WeightEpoch, r.ReadyWeight, r.TotalWeight = sealed.GetNumber(), least.Ready, least.Total
		if len(sealed.GetClasses()) > 0 {
			r.WeightClass = protocol.ClassName(least.Class)
		}
	}
	r.askRelays(ctx, c, timeout)
	status := c.Survey(ctx, timeout)
	r.countKeepers(record.GetSettingsResponse, status)
	r.UnderfedBackups = underfedBackups(record.GetSettingsResponse, status)
	return r, ctx.Err()
}

func (r *Readiness) askRelays(ctx context.Context, c *client.Client, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	relays := c.Relays().GetRelays()
	r.Relays = make([]Server, len(relays))
	var asking sync.WaitGroup
	for i, relay := range relays {
		asking.Go(func() {
			status, _ := c.ProbeRelay(ctx, relay) // one that is out of service still says what it knows
			r.Relays[i] = Server{ID: relay.GetId(), Answers: status != nil, Ready: status.GetNewestRules() > r.Rules}
		})
	}
	asking.Wait()
}

func (r *Readiness) countKeepers(now *pb.GetSettingsResponse, status *pb.NetworkStatus) {
	keepers := now.GetRoster().GetKeepers()
	r.KeepersNeeded = protocol.KeepersToActivate(len(keepers))
	r.KeepersChange = protocol.IsWaiting(now.GetNextRoster()) || len(status.GetLeaving()) > 0
	for _, k := range keepers {
		answers := slices.ContainsFunc(slices.Concat(status.GetKeepers(), status.GetLeaving()), func(report *pb.NetworkStatus_Report) bool {
			return report.GetKeeper() == k.GetId() && report.GetStatus() != nil
		})
		r.Keepers = append(r.Keepers, Server{ID: k.GetId(), Answers: answers, Ready: slices.Contains(now.GetReadyKeepers(), k.GetId())})
	}
}

// CountReady returns how many of some servers answer, and are ready.
func CountReady(servers []Server) (count int) {
	for _, s := range servers {
		if s.Answers && s.Ready {
			count++
		}
	}
	return count
}

// ReadyShare returns the share of the weight that is ready, from 0 to 1.
func (r Readiness) ReadyShare() float64 {
	return client.ClassReadiness{Ready: r.ReadyWeight, Total: r.TotalWeight}.Share()
}

// NeedsHosts reports whether a host that does not know the next rules stops under them, as far as this program can tell.
func (r Readiness) NeedsHosts() bool {
	return r.Rules < protocol.Version5 || r.Rules >= protocol.Version || protocol.HostRulesUnder(r.Rules+1) > r.Rules
}

// Obstacle says why the next rules could stop the whole network, or returns nil.
func (r Readiness) Obstacle() error {
	switch next := r.Rules + 1; {
	case next > protocol.Version:
		return fmt.Errorf("rules %d are in force, and this program knows no later ones", r.Rules)
	case CountReady(r.Keepers) < r.KeepersNeeded:
		return fmt.Errorf("rules %d need %d keepers that know them and answer, and have %d", next, r.KeepersNeeded, CountReady(r.Keepers))
	case len(r.Relays) > 0 && CountReady(r.Relays) == 0:
		return fmt.Errorf("no relay knows rules %d and answers, so no host could reach the keepers", next)
	}
	return nil
}

// Risks lists who would stop, or might, while the rest went on under the next rules.
func (r Readiness) Risks() []string {
	risks := slices.Concat(r.unready("keeper", r.Keepers), r.unready("relay", r.Relays))
	if r.KeepersChange {
		risks = append(risks, "a change of keepers is under way")
	}
	for _, id := range r.UnderfedBackups {
		risks = append(risks, fmt.Sprintf("no two keepers feed backup %d, so payments would wait until they do, or until `assay backups add --lone-feeder KEEPER`", id))
	}
	if r.NeedsHosts() && r.ReadyShare() < leastReadyShare {
		risks = append(risks, fmt.Sprintf("hosts with less than %.0f%% of the weight have said that they know rules %d", 100*leastReadyShare, r.Rules+1))
	}
	return risks
}

func (r Readiness) unready(role string, servers []Server) (risks []string) {
	for _, s := range servers {
		if !s.Answers {
			risks = append(risks, fmt.Sprintf("%s %d does not answer", role, s.ID))
		} else if !s.Ready {
			risks = append(risks, fmt.Sprintf("%s %d does not know rules %d", role, s.ID, r.Rules+1))
		}
	}
	return risks
}

// Activate orders this program's newest rules, or the next step towards them, from an epoch on. Epoch 0 stands for the one
// after the open one. It returns what is ordered, whose epoch is 0 if those rules are in force already.
// If the operator is Cautious, it fails with ErrNeedsForce on any of the Risks.
func (o Operator) Activate(ctx context.Context, epoch uint64, timeout time.Duration) (*pb.Upgrade, error) {
	now, err := o.Client.ConfirmReadiness(ctx)
	if err != nil {
		return nil, err
	}
	open, rules := now.GetEpoch().GetNumber(), protocol.RulesOf(now.GetEpoch())
	switch {
	case rules == protocol.Version:
		return &pb.Upgrade{Version: rules}, nil
	case epoch != 0 && epoch <= open:
		return nil, fmt.Errorf("epoch %d is open, so the first that can have other rules is %d", open, open+1)
	}
	o.patience = timeout
	upgrade := &pb.Upgrade{Version: rules + 1, Epoch: max(epoch, open+1)}
	_, err = o.give(ctx, now.GetSettingsResponse, &pb.Order{Upgrade: upgrade})
	return upgrade, err
}

// refuseUnreadyUpgrade judges an activation.
func (o Operator) refuseUnreadyUpgrade(ctx context.Context, now *pb.GetSettingsResponse, order *pb.Order) error {
	version := order.GetUpgrade().GetVersion()
	if version <= protocol.RulesOf(now.GetEpoch()) {
		return nil
	}
	r, err := SurveyReadiness(ctx, o.Client, cmp.Or(o.patience, surveyWait))
	if err != nil || r.Rules >= version {
		return err
	}
	if risks := r.Risks(); o.Cautious && len(risks) > 0 {
		return cmp.Or(r.Obstacle(), fmt.Errorf("%s; %w", strings.Join(risks, "; "), ErrNeedsForce))
	}
	return r.Obstacle()
}

// CancelUpgrade keeps the rules in force, and returns their version. It also voids any activation that is signed and not yet logged.
func (o Operator) CancelUpgrade(ctx context.Context) (uint32, error) {
	now, err := o.Client.ConfirmReadiness(ctx)
	if err != nil {
		return 0, err
	}
	rules := protocol.RulesOf(now.GetEpoch())
	_, err = o.give(ctx, now.GetSettingsResponse, &pb.Order{Upgrade: &pb.Upgrade{Version: rules, Epoch: now.GetEpoch().GetNumber() + 1}})
	return rules, err
}

// checkCancelled fails for a cancellation that had nothing to cancel. A script would go on to put back a release that cannot run.
func (o Operator) checkCancelled(ctx context.Context, before *pb.GetSettingsResponse, order *pb.Order) error {
	signedIn := before.GetEpoch()
	if protocol.RulesOf(signedIn) < protocol.Version || signedIn.GetUpgradeEpoch() != 0 {
		return nil
	}
	if signedIn.GetNumber() != order.GetEpoch() {
		then, err := o.Client.GetEpoch(ctx, &pb.GetEpochRequest{Epoch: order.GetEpoch()})
		if err != nil {
			return err
		}
		signedIn = then.GetEpoch()
	}
	if activates := order.GetUpgrade().GetVersion() > protocol.RulesOf(signedIn); activates {
		return nil
	}
	return fmt.Errorf("rules %d are in force and no later ones are ordered, so there is nothing to cancel: no release that lacks them can run",
		protocol.RulesOf(before.GetEpoch()))
}
