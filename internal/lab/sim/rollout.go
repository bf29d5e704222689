package sim

import (
	"errors"
	"fmt"
	"time"

	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Most networks are founded under the rules before this build's own, and upgraded
// as the faults strike. A keeper of the earlier release is this build, told that it knows no more than those.

const (
	earlierRules     = protocol.Version - 1
	rolloutSchedules = 0.8
	// cancelShare is that of the orders on the rules in the storm.
	cancelShare = 0.15
)

// rollout is what the auditor knows of an upgrade.
type rollout struct {
	// pending lasts until the rules change, and ordered while the last order that was carried out is for that.
	pending, ordered bool
	// never is set for a network that must begin under the newest rules, and always for one that must not.
	never, always bool
	// staysOnRaft is set for one that begins under rules 6, and activates none.
	staysOnRaft bool
}

func (w *world) planRollout() {
	if w.rollout.staysOnRaft {
		w.genesis.Version = protocol.Version6
		return
	}
	if w.rollout.never || !w.rollout.always && !w.chance(rolloutSchedules) {
		return
	}
	w.genesis.Version, w.rollout.pending = earlierRules, true
	w.every(time.Second, w.orderRules)
}

// releaseFaults starts some keepers on the earlier release, and returns the faults that a storm gains by an upgrade.
func (w *world) releaseFaults() []func() {
	if !w.rollout.pending {
		return nil
	}
	for _, k := range w.keepers {
		k.drawRelease()
	}
	return []func(){w.changeRelease, w.changeRelease, w.changeRelease, w.lieOfRelease}
}

func (k *keeper) drawRelease() {
	k.newestRules = pick[uint32](k.w, earlierRules, protocol.Version, protocol.Version, protocol.Version)
}

func (w *world) changeRelease() {
	if p := w.victim(); p != nil {
		p.drawRelease()
		w.note("change release", p.id, p.newestRules)
		p.stop(false, w.span())
	}
}

// lieOfRelease has the forger give a word at random.
func (w *world) lieOfRelease() {
	if w.forger == 0 || w.keepers[w.forger-1].process == nil {
		return
	}
	p := w.keepers[w.forger-1].process
	w.note("false readiness", p.id)
	word := &pb.Readiness{Keeper: p.id, Version: pick[uint32](w, 0, protocol.Version+1), SeenIndex: w.auditor.last}
	p.core.SubmitOwn(&pb.Command{Kind: &pb.Command_Readiness{Readiness: word}}, func(bool) {})
}

// orderRules is an operator who asks nobody. In the calm it upgrades only as many keepers as it must, so that others halt.
func (w *world) orderRules() {
	p, seen := w.victim(), w.auditor.ledger.View()
	if !w.rollout.pending || p == nil {
		return
	}
	lacksKeepers := len(seen.ReadyKeepers()) < protocol.KeepersToActivate(len(seen.Roster().GetKeepers()))
	if w.calm && lacksKeepers {
		w.upgradeOneOf(seen.Roster())
		return
	}
	order := &pb.Order{Id: fmt.Sprint("rules-", w.serial), Epoch: seen.Number(), SeenIndex: seen.Index(), Upgrade: &pb.Upgrade{Version: protocol.Version, Epoch: 1}}
	// A cancelled upgrade takes a further epoch, for which the calm must have time.
	if !w.calm && w.chance(cancelShare) && seen.Summary().GetParams().GetWorkMs() < calmLimit.Milliseconds() {
		order.Upgrade.Version = earlierRules
	}
	signed, err := w.verifier.Verify(&pb.Command{Kind: &pb.Command_Order{Order: protocol.Signer{Network: w.id, Key: w.operator.key}.Order(order)}})
	if err != nil {
		w.fail("progress", "the order on the rules was refused: %v", err)
	}
	p.do(func() { p.post(signed, func(ledger.Result) {}) })
}

func (w *world) upgradeOneOf(roster *pb.Roster) {
	for _, p := range w.running() {
		if p.newestRules == earlierRules && protocol.FindKeeper(roster.GetKeepers(), p.id) != nil {
			w.note("upgrade", p.id)
			p.newestRules = protocol.Version
			p.stop(false, 0)
			return
		}
	}
}

// haltsAsOutdated reports whether a keeper is right to give up for its release. If so it comes back, often still not upgraded.
func (p *process) haltsAsOutdated(reason error) bool {
	if !errors.Is(reason, core.ErrOutdated) || p.w.rollout.pending {
		return false
	}
	p.w.note("outdated keeper halts", p.id)
	if p.w.calm || p.w.chance(0.5) {
		p.newestRules = protocol.Version
	}
	p.stop(p.w.chance(0.5), p.w.span())
	return true
}

func (p *process) checkRelease() {
	if p.release == earlierRules && p.core.View().Rules() > earlierRules {
		p.w.fail("P7", "keeper %d runs rules that it does not know", p.id)
	}
}

// followRollout is told of each entry of the one true log.
func (w *world) followRollout(entry *pb.Entry, applied ledger.Applied) {
	for i, command := range entry.GetBatch().GetCommands() {
		if upgrade := command.GetOrder().GetUpgrade(); upgrade != nil && applied.Results[i].Changes {
			w.rollout.ordered = upgrade.GetVersion() == protocol.Version
		}
	}
	open := w.auditor.ledger.View()
	switch {
	case !w.rollout.pending || applied.Settled == nil:
	case open.Rules() == earlierRules && w.rollout.ordered:
		w.note("activation waits for keepers")
	case open.Rules() == earlierRules:
	case !w.rollout.ordered:
		w.fail("P11", "the rules changed, and the operator had not ordered it")
	default:
		w.note("new rules", "epoch", open.Number())
		if w.operator.order != nil {
			w.note("new rules while keepers change")
		}
		w.rollout.pending = false
		w.operator.goal, w.operator.readAt = open.Number(), w.now
	}
}
