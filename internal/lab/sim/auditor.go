package sim

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/recordtime"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// auditor sees everything. It keeps the one true log, made of each entry as
// the first keeper applied it, and holds every keeper to that.
type auditor struct {
	w       *world
	ledger  *ledger.Ledger
	entries map[uint64]logged
	// last is the index of the last of them.
	last uint64
	// forgeries holds the data of each false batch that was proposed.
	forgeries map[string]bool
	// flipped are the messages between keepers that were taken with a flipped bit.
	flipped []flipped
	// facts counts those of all epochs so far.
	facts   int
	settled []ledger.Record
	// proposedMs is the true time at which each batch was first proposed.
	proposedMs map[batchName]int64
	// proofs holds those of the open epoch's openings.
	proofs []loggedProof
}

type logged struct {
	consensus.Entry
	previous uint64
	// sound is set unless the rules skip it.
	sound bool
}

type batchName struct{ keeper, nonce uint64 }

func newAuditor(w *world) (auditor, error) {
	l, err := ledger.New(w.network, w.genesis, ledgertest.Combine)
	return auditor{w: w, ledger: l, entries: map[uint64]logged{}, forgeries: map[string]bool{}, proposedMs: map[batchName]int64{}}, err
}

func (a *auditor) decode(data []byte, into proto.Message) {
	if err := proto.Unmarshal(data, into); err != nil {
		a.w.fail("P7", "a keeper made undecodable data: %v", err)
	}
}

// proposed checks that no share of a seed leaves a keeper before the seal is
// committed. No committee can be known without the seed.
func (a *auditor) proposed(p *process, data []byte) {
	batch := new(pb.Batch)
	a.decode(data, batch)
	if name := (batchName{batch.GetKeeper(), batch.GetNonce()}); a.proposedMs[name] == 0 {
		a.proposedMs[name] = a.w.trueMs()
		a.checkProofsSaved(p, batch)
	}
	for _, command := range batch.GetCommands() {
		a.checkHeartbeat(p, command.GetHeartbeat())
		a.checkDrawIsDue(p, command.GetShare())
		if share := command.GetShare(); share.GetPurpose() == pb.Purpose_PURPOSE_SEED {
			if open := a.ledger.View(); share.GetEpoch() >= open.Number() && open.Summary().GetSealedAt() == 0 {
				a.w.fail("P6", "keeper %d gave out its share of epoch %d's seed before the seal", p.id, share.GetEpoch())
			}
		}
	}
}

// checkHeartbeat fails if a keeper vouches for a time at which it had no leader, or had yet to recover. Its reading of record time may step back a little.
func (a *auditor) checkHeartbeat(p *process, h *pb.Heartbeat) {
	if h != nil && h.GetSince()+recordtime.MaxClockErrorMs < p.leaderlessAt && p.leaderlessAt < h.GetUntil() {
		a.w.fail("time", "keeper %d had no leader at %d ms, and says that it served then", p.id, p.leaderlessAt-startMs)
	}
	if h.GetSince() < h.GetUntil() && h.GetSince()+recordtime.MaxClockErrorMs < p.unreadyUntil {
		a.w.fail("time", "keeper %d was not ready before %d ms, and says that it served from %d ms", p.id, p.unreadyUntil-startMs, h.GetSince()-startMs)
	}
}

// applying checks that all keepers apply the same entries in the same order.
func (a *auditor) applying(p *process, e consensus.Entry) {
	if e.Index > a.last {
		a.checkDurable(p, e.Index)
		a.extend(e)
		a.entries[e.Index] = logged{Entry: e, previous: a.last, sound: a.ledger.View().Index() == e.Index}
		a.last = e.Index
	}
	if first := a.entries[e.Index]; first.previous != p.applied || first.Stamp != e.Stamp || !bytes.Equal(first.Data, e.Data) {
		a.w.fail("P7", "keeper %d applies an entry %d, after entry %d, that is not in the log of the others", p.id, e.Index, p.applied)
	}
}

func (a *auditor) restoring(p *process, index uint64, snapshot []byte) {
	checkpoint := new(pb.Checkpoint)
	a.decode(snapshot, checkpoint)
	if index < p.applied || !slices.ContainsFunc(a.settled, func(e ledger.Record) bool { return proto.Equal(e.After(), checkpoint) }) {
		a.w.fail("P7", "keeper %d goes from entry %d to a snapshot at %d that is old or wrong", p.id, p.applied, index)
	}
}

// checkDurable runs before any client can have been told of an entry. A disk
// that was since destroyed gets the benefit of the doubt.
func (a *auditor) checkDurable(p *process, index uint64) {
	term, _ := p.log.Term(index)
	copies := 0
	for _, k := range a.w.keepers {
		if k.log != nil {
			if held, err := k.log.Term(index); k.damage != intact || err == nil && held == term {
				copies++
			}
		}
	}
	if copies < protocol.Majority(a.w.operator.smallest) {
		a.w.fail("P5", "keeper %d applies entry %d, which is on %d disks", p.id, index, copies)
	}
}

func (a *auditor) extend(e consensus.Entry) {
	entry, forged := ledger.DecodeEntry(e.Index, e.Stamp, e.Data), a.forgeries[string(e.Data)] || a.wasFlipped(e.Data)
	if !forged {
		a.checkStamp(entry)
	}
	before := a.ledger.View()
	applied, err := a.ledger.Apply(entry)
	if err != nil {
		a.w.fail("P7", "the rules refuse the log: %v", err)
		return
	}
	switch skip := applied.Skipped; {
	case forged && skip == nil:
		a.w.fail("P11", "the rules take forged entry %d", e.Index)
	case forged:
		a.w.counts["forgery skipped"]++
	case skip != nil && before.Roster().GetGeneration() == 1: // only a change of keepers can overtake a sound batch
		a.w.fail("P7", "the rules skip entry %d: %v", e.Index, skip.Err)
	case e.Stamp < before.Now():
		a.w.fail("time", "the stamp of entry %d falls", e.Index)
	}
	a.w.followRollout(entry, applied)
	a.w.checkNotes(before, a.ledger.View())
	after := cmp.Or[ledger.Record](applied.Settled, a.ledger.View())
	for i, command := range entry.GetBatch().GetCommands() {
		if !applied.Results[i].Changes {
			continue
		}
		if o := command.GetOpening(); o != nil {
			a.proofs = append(a.proofs, loggedProof{o.GetProofDigest(), a.w.now})
		}
		for _, fate := range applied.Results[i].Receipt.GetFates() {
			a.w.counts[fate.String()]++
		}
	}
	// A client may have seen whatever any keeper has applied.
	for _, fact := range after.Facts()[a.facts-int(after.Before().GetFactCount()):] {
		a.w.recordFact(0, uint64(a.facts), fact)
		a.facts++
	}
	if after.Phase() != before.Phase() {
		a.w.note(after.Phase().String(), "epoch", after.Number(), "entry", e.Index, "stamp", e.Stamp-startMs)
	}
	if applied.Settled != nil {
		a.settled, a.proofs = append(a.settled, after), nil
		a.w.recordSettled(after)
	}
}

// checkStamp holds record time to true time, which ties deadlines to it too.
func (a *auditor) checkStamp(e *pb.Entry) {
	const slack = recordtime.MaxClockErrorMs + clockSlackMs
	proposed := a.proposedMs[batchName{e.GetBatch().GetKeeper(), e.GetBatch().GetNonce()}]
	if e.GetStamp() < proposed-slack || e.GetStamp() > a.w.trueMs()+a.w.leadMs+slack {
		a.w.fail("time", "entry %d was proposed at %d ms and is stamped %d ms", e.GetIndex(), proposed-startMs, e.GetStamp()-startMs)
	}
}
