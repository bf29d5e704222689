package sim

import (
	"bytes"
	"time"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// noteLeads says how long before seal_at a host sends each of its notes. The last is late for all keepers, or for some.
var noteLeads = map[manner][]time.Duration{
	prompt: {400 * time.Millisecond, 100 * time.Millisecond},
	tardy:  {100 * time.Millisecond, 0},
	rogue:  {100 * time.Millisecond, -50 * time.Millisecond},
}

// sentNote is one note, and the processes that had it in time.
type sentNote struct {
	claim *pb.Claim
	// holders has the seal_at that was then next at each.
	holders map[*process]int64
}

// planNotes has a host that has a claim raise it by notes, when the seal is near.
func (h *host) planNotes(view *ledger.View, now int64) {
	epoch, standing := view.Summary(), view.Standing(h.public())
	if view.Phase() != pb.Phase_PHASE_WORK || !view.TakesNotes() || standing.GetScore() == 0 || epoch.GetSealAt() <= h.notedFor {
		return
	}
	h.notedFor = epoch.GetSealAt()
	untilSeal := time.Duration(epoch.GetSealAt()-now) * time.Millisecond
	for i, lead := range noteLeads[h.manner] {
		claim := h.claimTo(standing.GetScore()+uint64(i)+1, epoch, standing.GetAccount().GetClass())
		h.w.after(max(untilSeal-lead, 0), func() { h.w.sendNote(claim) })
	}
}

// sendNote gives a note to every keeper. A forger logs it at once, however late it is.
func (w *world) sendNote(claim *pb.Claim) {
	note := &sentNote{claim, map[*process]int64{}}
	w.notes = append(w.notes, note)
	for _, p := range w.running() {
		p.later(w.net.delay*time.Duration(p.id)/4, func() {
			view, now := p.core.View(), p.node.Now()
			if !view.WantsNote(p.id, view.Summary().GetSealAt(), claim) {
				return
			}
			p.core.HoldNotes(now, []*pb.Claim{claim})
			if now <= view.Summary().GetSealAt() {
				note.holders[p] = view.Summary().GetSealAt()
			} else if p.id == w.forger {
				w.counts["late note logged"]++
				word := protocol.NewNotes(p.id, view.Summary(), []*pb.Claim{claim})
				p.core.SubmitOwn(&pb.Command{Kind: &pb.Command_Notes{Notes: word}}, func(bool) {})
			}
		})
	}
}

func (p *process) logNotesSoon() {
	p.later(time.Millisecond, func() {
		p.core.LogNotes()
		p.step()
	})
}

// checkNotes judges the notes once an entry has frozen the snapshot.
func (w *world) checkNotes(before, after *ledger.View) {
	if before.Phase() != pb.Phase_PHASE_WORK || after.Phase() != pb.Phase_PHASE_SEALED {
		return
	}
	for _, note := range w.notes {
		if bytes.Equal(note.claim.GetChallenge(), after.Summary().GetChallenge()) {
			w.checkNote(note, after)
		}
	}
	w.notes = nil
}

// checkNote requires a note to count if two of the keepers that the freeze has heard held it, and not to if none had it in time.
func (w *world) checkNote(note *sentNote, frozen *ledger.View) {
	sealAt, heard := frozen.Summary().GetSealAt(), 0
	for p, heldFor := range note.holders {
		isVoter := protocol.FindKeeper(frozen.Roster().GetKeepers(), p.id) != nil
		if p.process == p && isVoter && heldFor == sealAt && frozen.Heard(p.id) >= sealAt {
			heard++
		}
	}
	own := frozen.Standing(note.claim.GetHost())
	isSealed := bytes.Equal(own.GetRoot(), note.claim.GetRoot())
	// After an outage, a raise that is as small as these would lower the claim's pace.
	isDue := heard >= protocol.KeepersForANote(len(frozen.Roster().GetKeepers())) && frozen.Summary().GetOutageMs() == 0
	switch {
	case isSealed && !w.wasHeld(note.claim) && w.operator.smallest > 1:
		w.fail("notes", "a note that no keeper had in time is sealed in epoch %d", frozen.Number())
	case isSealed:
		w.counts["note sealed"]++
	case isDue && own.GetScore() > 0 && own.GetScore() < note.claim.GetScore():
		w.fail("notes", "a note that %d keepers held before their heartbeats is not sealed in epoch %d", heard, frozen.Number())
	}
}

// wasHeld reports whether any keeper had a claim in time. It is sent again if the seal moves.
func (w *world) wasHeld(claim *pb.Claim) bool {
	for _, note := range w.notes {
		if len(note.holders) > 0 && bytes.Equal(note.claim.GetRoot(), claim.GetRoot()) {
			return true
		}
	}
	return false
}
