package sim

import (
	"crypto/ed25519"
	"slices"
	"strings"
	"time"

	"kestrelgrid.example/assay/internal/consensus/replica"
	"kestrelgrid.example/assay/internal/ledger"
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
	// order is the change of roster, while it and the log's members are under way.
	order   *ledger.Verified
	changed bool

	calmAt time.Duration
	// goal is the epoch that every member must archive in the calm.
	goal uint64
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
	var members []uint64
	for _, i := range w.rand.Perm(maxKeepers)[:pick(w, 3, 4, 5, 5)] {
		members = append(members, uint64(i+1))
	}
	slices.Sort(members)
	if w.count((*keeper).lostData) > (len(members)-1)/2 {
		return
	}
	signer := protocol.Signer{Network: w.id, Key: o.key}
	order, err := w.verifier.Verify(&pb.Command{Kind: &pb.Command_Order{
		Order: signer.Order(&pb.Order{Id: "keepers", Epoch: 1, Roster: newRoster(2, members)}),
	}})
	if err != nil {
		w.fail("progress", "the change of keepers was refused: %v", err)
		return
	}
	w.note("change keepers", members)
	o.members, o.smallest, o.order, o.changed = members, min(o.smallest, len(members)), &order, true
	for _, id := range members {
		w.keepers[id-1].inUse = true
		w.after(w.span(), w.keepers[id-1].start)
	}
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
	if o.order == nil && !slices.ContainsFunc(o.members, w.behind) {
		for _, id := range o.members {
			w.checkArchive(w.keepers[id-1].process)
			w.checkProofs(w.keepers[id-1].process)
		}
		w.finished = true
	} else if w.now > o.calmAt+calmLimit {
		for _, p := range w.running() {
			w.note("stuck", p.node.Status(), p.core.Position(), p.proofs.Progress())
		}
		w.blameLostProofs()
		w.fail("progress", "epoch %d is not settled on all of keepers %v; the record is in %v", o.goal, o.members, w.auditor.ledger.View().Phase())
	}
}

func (w *world) behind(id uint64) bool {
	p := w.keepers[id-1].process
	return p == nil || p.node.Status().Waiting != "" || p.core.Position().Archived < w.operator.goal || p.lacksProofs()
}

// advanceChange takes a change of keepers one step on, as a leader does: it changes the roster, hands the proofs over, and
// moves the log's members. It then switches off some of the keepers that left. The
// rest keep running, and must do no harm.
func (w *world) advanceChange(p *process) {
	o := &w.operator
	if o.order == nil {
		return
	}
	if p.core.View().Roster().GetGeneration() == 1 {
		p.post(*o.order, func(ledger.Result) {})
		return
	}
	if p.handover != handedOver {
		p.handOver()
		return
	}
	if reached, err := p.node.ChangeMembers(replica.Members{Voters: o.members}); err != nil {
		w.fail("progress", "keeper %d refused the change of keepers: %v", p.id, err)
	} else if !reached {
		return
	}
	w.note("keepers changed")
	o.order = nil
	for _, k := range w.keepers {
		if !slices.Contains(o.members, k.id) && w.chance(0.5) {
			k.inUse = false
			k.stop(false, 0)
		}
	}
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
