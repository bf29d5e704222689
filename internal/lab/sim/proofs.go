package sim

import (
	"bytes"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/proofs"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const proofsFolder = "openings"

// handoverState is how far a process has come in handing the proofs to a new roster.
type handoverState int

const (
	notHandedOver handoverState = iota
	handingOver
	handedOver
)

func (p *process) openProofs() error {
	folder, err := p.disk.Sub(proofsFolder)
	if err != nil {
		return err
	}
	p.proofs, err = proofs.Open(proofs.Config{
		ID: p.id, Dir: folder, Archive: p.archive, Send: p.sendProofs, Wake: p.stepSoon, FirstNonce: p.w.rand.Uint64(),
		Signer: p.signer(), VerifyOpenings: ledger.NewVerifier(p.w.network).VerifyOpenings,
	})
	return err
}

// sendProofs sends a message of the proof store. As on a real network, it only sometimes learns that the receiver is down.
func (p *process) sendProofs(to uint64, data []byte, urgent bool) bool {
	w, target := p.w, p.w.keepers[to-1]
	w.carry(p.id, to, urgent, &w.net.proofsDue, func() {
		if q := target.process; q != nil {
			q.do(func() {
				q.proofs.Deliver(p.id, data)
				q.awaitSlowSync(data)
				q.storeProofsSoon()
			})
		}
	})
	return target.process != nil || w.chance(0.5)
}

func (p *process) stepSoon() {
	if p.stirred {
		return
	}
	p.stirred = true
	p.later(0, func() {
		p.stirred = false
		p.step()
		p.storeProofsSoon()
	})
}

// storeProofsSoon does the disk work of the proof store, once a sync's time has passed.
func (p *process) storeProofsSoon() {
	if p.storing {
		return
	}
	p.storing = true
	p.later(p.w.takes(p.syncMax, p.hungUntil.proofs), func() {
		p.storing = false
		if p.w.now < p.hungUntil.proofs {
			p.storeProofsSoon()
			return
		}
		if err := p.storeProofs(); err != nil {
			p.halt(err)
		}
	})
}

func (p *process) storeProofs() error {
	if err := p.proofs.Write(); err != nil {
		return err
	}
	if err := p.proofs.Read(); err != nil {
		return err
	}
	_, err := p.core.GatherProofs()
	return err
}

// handOver starts after a quorum read, as on a real keeper.
func (p *process) handOver() {
	number, err := p.node.Read()
	if err != nil {
		return
	}
	began := p.w.now
	p.reads = append(p.reads, pendingRead{number, func() {
		if p.handover != notHandedOver {
			return
		}
		p.handover, p.handedOverTo = handingOver, p.core.View().Roster().GetGeneration()
		p.proofs.HandOver(func(err error) {
			p.handover = notHandedOver
			if err == nil {
				p.w.note("proofs handed over", p.id)
				p.w.auditor.checkHandedOver(p, began)
				p.handover = handedOver
			}
		})
	}})
}

// retained returns the archived epochs that still keep their openings.
func (p *process) retained() (numbers []uint64) {
	last := p.core.Position().Archived
	for number := last + 1 - min(last, p.w.keepOpenings); number <= last; number++ {
		numbers = append(numbers, number)
	}
	return numbers
}

func (p *process) lacksProofs() bool {
	return p.core.RefillingProofs() || slices.ContainsFunc(p.retained(), func(number uint64) bool {
		lacks, err := p.core.LacksProofs(number)
		return lacks || err != nil
	})
}

// checkProofsSaved checks that the proofs of the open epoch are on a majority of disks before their
// openings are proposed. A disk that was ever destroyed gets the benefit of the doubt.
func (a *auditor) checkProofsSaved(p *process, batch *pb.Batch) {
	for _, command := range batch.GetCommands() {
		o := command.GetOpening()
		if o.GetEpoch() != a.ledger.View().Number() {
			continue
		}
		copies := a.w.count(func(k *keeper) bool { return k.everDamaged || k.mentions(o.GetProofDigest()) })
		if copies < protocol.Majority(a.w.operator.smallest) {
			a.w.fail("P5", "keeper %d proposes an opening whose proof is on %d disks", p.id, copies)
		}
	}
}

type loggedProof struct {
	digest []byte
	at     time.Duration
}

// checkRefilled checks that a keeper which says it has its proofs again has all that were logged before it started.
func (a *auditor) checkRefilled(p *process) {
	for _, proof := range a.proofs {
		if proof.at < p.started && !p.mentions(proof.digest) {
			a.w.fail("P5", "keeper %d has ended its refill without a proof", p.id)
		}
	}
}

// checkHandedOver checks that a majority of the new keepers has every proof that was logged before a handover began.
func (a *auditor) checkHandedOver(p *process, began time.Duration) {
	members := setup.IDs(p.core.View().Roster().GetKeepers())
	for _, proof := range a.proofs {
		copies := a.w.count(func(k *keeper) bool {
			return slices.Contains(members, k.id) && (k.everDamaged || k.mentions(proof.digest))
		})
		if proof.at < began && copies < protocol.Majority(len(members)) {
			a.w.fail("P5", "keeper %d has handed a proof over to only %d keepers", p.id, copies)
		}
	}
}

// mentions reports whether some bytes are in a keeper's files of proofs. A file that cannot be read has none.
func (k *keeper) mentions(wanted []byte) bool {
	folder, err := k.disk.Clone().Sub(proofsFolder)
	if err != nil {
		return false
	}
	names, _ := folder.List()
	return slices.ContainsFunc(names, func(name string) bool {
		data, _ := disk.ReadFile(folder, name)
		return bytes.Contains(data, wanted)
	})
}

// blameLostProofs names the promise behind a calm that never ends, if that is because a proof is nowhere.
func (w *world) blameLostProofs() {
	for _, id := range w.operator.members {
		if p := w.keepers[id-1].process; p != nil && p.proofs.Progress().Unfound > 0 {
			w.fail("P5", "keeper %d finds no copy of %d proofs", id, p.proofs.Progress().Unfound)
		}
	}
}
