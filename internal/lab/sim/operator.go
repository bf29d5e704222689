package sim

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/keeper/members"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/setup"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// vouchDelay is how long into the calm the operator lets the record wait.
const vouchDelay = 10 * time.Second

// operator changes the keepers, vouches for disks, and ends the schedule.
type operator struct {
	key ed25519.PrivateKey
	// members are the keepers that it wants, and smallest the fewest there ever are.
	members  []uint64
	smallest int
	// order is the step towards them that is under way, and step its roster.
	order   *ledger.Verified
	step    *pb.Roster
	changed bool
	// undo is the order that follows it, if the new keepers never start.
	undo *ledger.Verified

	calmAt time.Duration
	// goal is the epoch that every member must archive in the calm.
	goal uint64
	// readBack is the last epoch that has been read from all of them, and readAt when that was.
	readBack uint64
	readAt   time.Duration
}

func (w *world) running() (processes []*process) {
	for _, k := range w.keepers {
		if k.process != nil {
			processes = append(processes, k.process)
		}
	}
	return processes
}

// changeKeepers picks new members, once in a schedule.
func (w *world) changeKeepers() {
	o := &w.operator
	if o.changed || len(w.founders) == 1 {
		return
	}
	var ids []uint64
	for _, i := range w.rand.Perm(maxKeepers)[:pick(w, 3, 4, 5, 5)] {
		ids = append(ids, uint64(i+1))
	}
	slices.Sort(ids)
	if w.count((*keeper).lostData) > (len(ids)-1)/2 {
		return
	}
	isNew := func(id uint64) bool { return !slices.Contains(w.founders, id) }
	if slices.ContainsFunc(ids, isNew) && w.chance(0.25) {
		w.note("new keepers never start", ids)
		w.orderStep(newRoster(1, w.founders), ids)
		o.undo = w.orderRoster(newRoster(3, w.founders))
		return
	}
	w.changeTo(ids)
}

func (w *world) changeTo(ids []uint64) {
	o := &w.operator
	w.orderStep(w.auditor.ledger.View().Roster(), ids)
	w.note("change keepers", ids)
	o.members, o.smallest = ids, min(o.smallest, len(ids))
	for _, id := range ids {
		w.keepers[id-1].inUse = true
		w.after(w.span(), w.keepers[id-1].start)
	}
}

// orderStep orders a roster that is nearer to the wanted keepers, by at most one that joins and one that leaves. Two must grow first.
func (w *world) orderStep(from *pb.Roster, wanted []uint64) {
	ids := setup.IDs(from.GetKeepers())
	if i := slices.IndexFunc(ids, func(id uint64) bool { return !slices.Contains(wanted, id) }); i >= 0 && len(ids) > 2 {
		ids = slices.Delete(ids, i, i+1)
	}
	if i := slices.IndexFunc(wanted, func(id uint64) bool { return !slices.Contains(ids, id) }); i >= 0 {
		ids = append(ids, wanted[i])
	}
	slices.Sort(ids)
	w.operator.changed, w.operator.step = true, newRoster(from.GetGeneration()+1, ids)
	w.operator.order = w.orderRoster(w.operator.step)
}

func (w *world) orderRoster(roster *pb.Roster) *ledger.Verified {
	return w.signChange(fmt.Sprint("keepers-", roster.GetGeneration()), roster)
}

// postChange posts a roster's order. One from before rules 7 has no deals, so once those are active the operator gives it anew.
func (w *world) postChange(p *process, change *ledger.Verified) {
	order := change.Command().GetOrder()
	if order.GetDealing() == nil && ledgertest.DealingFor(w.auditor.ledger.View(), order.GetRoster()) != nil {
		*change = *w.signChange(order.GetId()+"-dealt", order.GetRoster())
	}
	p.post(*change, func(ledger.Result) {})
}

func (w *world) signChange(id string, roster *pb.Roster) *ledger.Verified {
	signer, seen := protocol.Signer{Network: w.id, Key: w.operator.key}, w.auditor.ledger.View()
	order, err := w.verifier.Verify(&pb.Command{Kind: &pb.Command_Order{Order: signer.Order(&pb.Order{
		Id: id, Epoch: seen.Number(), SeenIndex: seen.Index(), Roster: proto.CloneOf(roster),
		Dealing: ledgertest.DealingFor(seen, roster),
	})}})
	if err != nil {
		w.fail("progress", "the change of keepers was refused: %v", err)
	}
	return &order
}

func (w *world) operate() {
	o := &w.operator
	for _, p := range w.running() {
		if o.order != nil && p.node.Leader() == p.id {
			p.do(func() { w.advanceChange(p) })
		}
	}
	if !w.calm {
		return
	}
	if w.now > o.calmAt+vouchDelay {
		w.vouchIfAsked()
	}
	if o.order == nil && !w.rollout.pending && !w.launch.pending() && !slices.ContainsFunc(o.members, w.behind) {
		w.finish()
	} else if w.now > max(o.calmAt, o.readAt)+calmLimit {
		for _, p := range w.running() {
			w.note("stuck", p.node.Status(), p.core.Position(), p.proofs.Progress(), w.rollout)
		}
		w.blameLostProofs()
		w.fail("progress", "epoch %d is not settled on all of keepers %v; the record is in %v", o.goal, o.members, w.auditor.ledger.View().Phase())
	}
}

// finish reads the members' archives once they have reached the goal. Only a settled epoch can be judged,
// so if a later one has been sealed meanwhile, the schedule goes on until that has been read too.
func (w *world) finish() {
	o, open := &w.operator, w.auditor.ledger.View()
	for _, id := range o.members {
		w.readBack(w.keepers[id-1].process, o.readBack+1)
	}
	lastSealed := open.Number()
	if open.Summary().GetSeal() == nil {
		lastSealed--
	}
	w.finished = o.readBack > 0 || lastSealed == o.goal
	if !w.finished {
		o.readBack, o.readAt, o.goal = o.goal, w.now, lastSealed
	}
}

func (w *world) behind(id uint64) bool {
	p := w.keepers[id-1].process
	return p == nil || p.node.Status().Waiting != "" || p.core.Position().Archived < w.operator.goal || p.lacksProofs()
}

// advanceChange takes a change of keepers one step on, as a leader does: it changes the roster, hands the proofs over, and
// moves the log's members.
func (w *world) advanceChange(p *process) {
	o := &w.operator
	if o.order == nil {
		return
	}
	switch view := p.core.View(); {
	case view.NextRoster() != nil:
		w.awaitNewcomers(p)
		return
	case view.Roster().GetGeneration() < o.step.GetGeneration():
		w.postChange(p, o.order)
		return
	}
	if p.handover == handedOver && p.handedOverTo != p.core.View().Roster().GetGeneration() {
		p.handover = notHandedOver
	}
	if p.handover != handedOver {
		p.handOver()
		return
	}
	voters := setup.IDs(p.core.View().Roster().GetKeepers())
	if reached, err := p.node.ChangeMembers(consensus.Members{Voters: voters}); err != nil {
		w.fail("progress", "keeper %d refused the change of keepers: %v", p.id, err)
	} else if !reached {
		return
	}
	if !slices.Equal(voters, o.members) {
		w.note("next step of the change")
		w.orderStep(o.step, o.members)
		return
	}
	w.note("keepers changed")
	o.order = nil
	w.switchOffLeavers()
}

// switchOffLeavers waits, as `assay status --wait` does, until every member knows that they have left.
// It then switches off some. The rest keep running, and must do no harm.
func (w *world) switchOffLeavers() {
	members := w.operator.members
	if slices.ContainsFunc(members, func(id uint64) bool {
		p := w.keepers[id-1].process
		return p == nil || !slices.Equal(p.node.Status().Members, members)
	}) {
		w.after(pollInterval, w.switchOffLeavers)
		return
	}
	for _, k := range w.keepers {
		if k.inUse && !slices.Contains(members, k.id) && w.chance(0.5) {
			w.note("switch off", k.id)
			k.inUse = false
			k.stop(false, 0)
		}
	}
}

// awaitNewcomers has the keepers that a roster waits for filled. If they never start, the record must
// bear all faults and settle without them, and only then is the change undone.
func (w *world) awaitNewcomers(p *process) {
	o := &w.operator
	if o.undo != nil && w.calm && !slices.ContainsFunc(o.members, w.behind) {
		w.note("undo the change")
		w.postChange(p, o.undo)
		return
	}
	number, err := p.node.Read()
	if err != nil {
		return
	}
	p.reads = append(p.reads, pendingRead{number, func() {
		view := p.core.View()
		if view.NextRoster() == nil {
			return
		}
		w.note("await newcomers")
		if _, err := p.node.ChangeMembers(members.Wanted(view.Roster(), view.NextRoster())); err != nil {
			w.fail("progress", "keeper %d refused to fill the new keepers: %v", p.id, err)
		}
	}})
}

// vouchIfAsked does what the status says. With every keeper back on a disk of
// its own, the record must not need that.
func (w *world) vouchIfAsked() {
	if !slices.ContainsFunc(w.running(), func(p *process) bool {
		wanted := w.operator.order != nil || slices.Contains(w.operator.members, p.id)
		return wanted && strings.Contains(p.node.Status().Waiting, "vouch")
	}) {
		return
	}
	if w.count((*keeper).lostLog) == 0 && !w.operator.changed {
		w.fail("progress", "the record asks for an operator though no disk was lost")
	}
	w.note("operator needed")
	for _, p := range w.running() {
		w.vouch(p)
	}
}

// vouch is truthful: it speaks only for a disk that is intact.
func (w *world) vouch(p *process) {
	if p.damage == intact {
		p.do(func() { w.note("vouch", p.id, p.node.Vouch()) })
	}
}
