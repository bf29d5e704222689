package promise

import (
	"bytes"
	"math"

	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// notedRefusals is how many refused votes of one validator make their ballots worth remembering.
const notedRefusals = 64

// loggedSlot is what the log says of one slot of a committee.
type loggedSlot struct {
	// row is its holder's in the table.
	row uint32
	// mark is what the record should show. If it is not silence, a vote with this tag counted at this stamp.
	mark  byte
	tag   vote.Tag
	stamp int64
	// lateValid says that a valid vote came late, and held that the keeper which logged it was not serving at the deadline.
	lateValid, held bool
	// hadLate says that no other late vote matters. Under rules 4 only the first did.
	hadLate bool
}

// slot draws the committee when it is first needed.
func (l *recount) slot(r *round, v vote.Vote) *loggedSlot {
	slots := &l.claims[v.Claim].slots[r.Number-1]
	if *slots == nil {
		*slots = make([]loggedSlot, r.Size())
		for i := range *slots {
			(*slots)[i].row = math.MaxUint32 // in a small class, nobody holds it
		}
		for i, row := range r.Committee(l.rec.table, int(v.Claim)) {
			(*slots)[i].row = row
		}
	}
	return &(*slots)[v.Slot]
}

// listed returns the samples that a committee checks, as the log stands.
func (l *recount) listed(r *round, claim uint32) vote.Samples {
	switch {
	case r.Number == protocol.FirstRound:
		return vote.All()
	case l.claims[claim].called:
		return vote.ParseSamples(l.rec.claims[claim].GetClaim().GetListed())
	}
	return vote.Samples{}
}

// refusedWhole reports whether a ballot is for another seal, seat or briefs, or under a replaced key.
func (l *recount) refusedWhole(r *round, b *pb.Ballot) bool {
	seat := l.rec.hosts[string(b.GetValidator())].GetSeat()
	if r == nil || seat == nil || !l.inForce(b.GetValidator(), b.GetSigner()) || b.GetEpoch() != l.rec.Number || len(b.GetVotes())%vote.Size != 0 {
		return true
	}
	briefs := r.BriefsHash(b.GetVotes(), func(claim uint32) vote.Brief {
		if int(claim) >= len(l.claims) {
			return vote.Brief{Claim: claim}
		}
		h := l.rec.claims[claim]
		return vote.Brief{Claim: claim, Host: protocol.Key(h.GetKey()), Score: h.GetClaim().GetScore(), Listed: l.listed(r, claim)}
	})
	return !bytes.Equal(b.GetSealId(), l.rec.summary.GetSeal().GetId()) || !bytes.Equal(b.GetBriefsHash(), briefs) ||
		b.GetSeat().GetOffset() != seat.GetOffset() || b.GetSeat().GetWeight() != seat.GetWeight()
}

// readBallot gives each of a ballot's votes its fate.
func (l *recount) readBallot(entry *pb.Entry, b *pb.Ballot) {
	r, hash := l.rec.round(b.GetRound()), history.BallotHash(l.rec.naive.Network, b)
	if l.refusedWhole(r, b) {
		return
	}
	if first := l.receipts[hash]; first != nil {
		l.readCopy(entry, r, b, first.Fates)
		return
	}
	validator, key := string(b.GetValidator()), l.rec.voteKey(r.Number, b.GetValidator())
	row, _ := l.rec.table.Find(b.GetValidator())
	receipt := &history.Answer{Index: entry.GetIndex(), Stamp: entry.GetStamp()}
	noted := l.refused[validator] < notedRefusals
	for i := range len(b.GetVotes()) / vote.Size {
		v := r.At(b.GetVotes(), i)
		fate := l.fate(entry.GetStamp(), r, uint32(row), v)
		receipt.Fates = append(receipt.Fates, byte(fate))
		if l.note(entry, r, key, v, fate) {
			noted = true
		}
		if fate != pb.Fate_FATE_COUNTED {
			l.refused[validator]++
		}
	}
	if noted {
		l.receipts[hash] = receipt
	}
}

// readCopy marks a logged ballot's late-valid slots as held, if a keeper that may have held it logs it again.
func (l *recount) readCopy(entry *pb.Entry, r *round, b *pb.Ballot, fates []byte) {
	if protocol.RulesOf(l.rec.summary) < protocol.Version6 || l.clock.servedAt(entry.GetBatch().GetKeeper(), l.clock.times[deadline].due) {
		return
	}
	for i, fate := range fates {
		if pb.Fate(fate) == pb.Fate_FATE_LATE {
			slot := l.slot(r, r.At(b.GetVotes(), i))
			slot.held = slot.held || slot.lateValid
		}
	}
}

// note reports whether a vote changes its slot.
func (l *recount) note(entry *pb.Entry, r *round, key vote.Key, v vote.Vote, fate pb.Fate) bool {
	if fate != pb.Fate_FATE_COUNTED && fate != pb.Fate_FATE_LATE {
		return false
	}
	slot := l.slot(r, v)
	switch {
	case fate == pb.Fate_FATE_COUNTED:
		// It is marked once the whole log is read, since its claim may not be opened yet.
		slot.mark, slot.tag, slot.stamp = protocol.SlotEarly, v.Tag, entry.GetStamp()
	case slot.hadLate:
		return false
	default:
		slot.lateValid = r.follows(key, v, l.listed(r, v.Claim), l.rec.opened[v.Claim])
		slot.held = !l.clock.servedAt(entry.GetBatch().GetKeeper(), l.clock.times[deadline].due)
		slot.hadLate = slot.lateValid || !l.rec.hasServiceClock()
		return slot.hadLate
	}
	return true
}

func (l *recount) fate(stamp int64, r *round, row uint32, v vote.Vote) pb.Fate {
	if int(v.Claim) >= len(l.claims) {
		return pb.Fate_FATE_NO_SUCH_CLAIM
	}
	slot, sealed := l.slot(r, v), l.rec.claims[v.Claim].GetClaim()
	switch {
	case slot.row != row:
		return pb.Fate_FATE_NOT_IN_COMMITTEE
	case r.Number == protocol.FirstRound && stamp > l.rec.summary.GetMidpoint() && !l.rec.hasFirstCommittee(sealed),
		r.Checks(v.Slot, l.listed(r, v.Claim)).Empty():
		return pb.Fate_FATE_NOT_CALLED
	case slot.mark != protocol.SlotSilent:
		return pb.Fate_FATE_DUPLICATE
	case v.Tag == vote.Tag{} && !l.claims[v.Claim].isFalse:
		return pb.Fate_FATE_DAMAGED_BRIEF
	case stamp > r.deadline:
		return pb.Fate_FATE_LATE
	}
	return pb.Fate_FATE_COUNTED
}
