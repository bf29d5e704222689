package proofs

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// maxUnsavedBytes bounds the proofs that wait for their copies.
	maxUnsavedBytes = 128 << 20
	// batchBytes is the size at which a batch is full.
	batchBytes = 512 << 10
	// batchGap is the least time between two rounds of batches, while any is under way. A lone proof goes at once.
	batchGap = 2 * time.Millisecond
	// saveLife is how long a proof is offered to the other keepers before it is given up.
	saveLife = 10 * time.Second
	// idlePause is how long Step can be left alone when no proof waits for a batch.
	idlePause = probeGap / 4
)

var (
	errTooLong = pb.Refuse(pb.Reason_REASON_MALFORMED, "a proof has at most %d bytes", MaxProofBytes)
	errFull    = pb.Refuse(pb.Reason_REASON_OVERLOADED, "this keeper has too many proofs that wait to be stored")
	errGivenUp = pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "this keeper could not store the proof on a majority of keepers; the post is safe to repeat")
)

// Save stores a proof, which must not be modified afterwards. Done is called
// once, from Save or Step, and must not block: with nil when the proof is
// durable on a majority of the roster, and otherwise with a refusal.
func (s *Store) Save(epoch uint64, digest Digest, proof []byte, done func(error)) {
	s.save(unsaved{epoch: epoch, digest: digest, proof: proof, done: func(_ *pb.Witness, err error) { done(err) }})
}

func (s *Store) save(u unsaved) {
	if len(u.proof) > MaxProofBytes {
		u.done(nil, errTooLong)
		return
	}
	size := int64(u.recordBytes())
	total := s.saver.unsavedBytes.Add(size)
	if total > maxUnsavedBytes {
		s.saver.unsavedBytes.Add(-size)
		u.done(nil, errFull)
		return
	}
	s.saver.waiting.push(u, 0)
	s.config.Wake()
}

// unsaved is a proof that is in no batch yet.
type unsaved struct {
	epoch  uint64
	digest Digest
	proof  []byte
	// opening is nil unless the proof needs a witness.
	opening        *pb.Opening
	encodedOpening []byte
	done           func(*pb.Witness, error)
}

func (u unsaved) recordBytes() int {
	if u.opening != nil {
		return 2*recordHeadBytes + len(u.proof) + len(u.encodedOpening)
	}
	return recordHeadBytes + len(u.proof)
}

// encode leaves room for appendOpenings.
func encode(k kind, nonce, epoch uint64, proofs []unsaved) []byte {
	size := recordHeadBytes
	for _, u := range proofs {
		size += u.recordBytes()
	}
	data := newMessage(k, nonce, epoch, size)
	for _, u := range proofs {
		data = appendRecord(data, u.digest, u.proof)
	}
	return data
}

// appendOpenings returns the form of a message that a witness gets. The two share their memory.
func appendOpenings(data []byte, proofs []unsaved) []byte {
	data = appendRecord(data, Digest{}, nil)
	for _, u := range proofs {
		data = appendRecord(data, u.digest, u.encodedOpening)
	}
	return data
}

// batch is a message of proofs that a majority does not have yet.
type batch struct {
	nonce   uint64
	message []byte
	// size is what its proofs count against maxUnsavedBytes.
	size            int
	done            []func(*pb.Witness, error)
	madeAt, expires time.Duration
	// aheadBytes is the size of all that were under way once it was made.
	aheadBytes int
	// holders are the keepers that have acknowledged it.
	holders []uint64

	// The rest is empty unless it needs a witness. Those that are asked to be one get witnessMessage in the place of message.
	openings        []*pb.Opening
	witnessMessage  []byte
	asked, refusers []uint64
	witness         *pb.Witness
}

// saver gathers proofs into batches, and has a majority store each.
type saver struct {
	self         uint64
	network      []byte
	links        *links
	waiting      queue[unsaved]
	unsavedBytes atomic.Int64

	// The rest belongs to Step.
	batches []*batch
	pace    pace
	// crowded is set if the round at lastRound had several proofs.
	lastRound time.Duration
	crowded   bool
}

func (s *saver) answered(a answer, listings []*pb.Keeper) {
	for _, b := range s.batches {
		switch {
		case b.nonce != a.nonce, slices.Contains(b.refusers, a.from):
		case !slices.Contains(b.asked, a.from) || b.signedFor(s.network, protocol.FindKeeper(listings, a.from), a.signature):
			b.holders = append(b.holders, a.from)
		default:
			b.refusers = append(b.refusers, a.from)
		}
	}
}

// heardBusy takes a keeper's word that a message is still arriving. What it owes is on its way, and is not given up.
func (s *saver) heardBusy(keeper uint64, now time.Duration) {
	for _, b := range s.batches {
		if s.owes(keeper, b) {
			b.expires = now + saveLife
		}
	}
}

func (s *saver) step(now time.Duration, roster []uint64, roundGap time.Duration) (pause time.Duration) {
	s.batches = slices.DeleteFunc(s.batches, func(b *batch) bool { return s.advance(b, now, roster) })
	var gap time.Duration
	switch {
	case s.crowded:
		gap = roundGap
	case len(s.batches) > 0:
		gap = batchGap
	}
	if nextRound := s.lastRound + gap; now < nextRound {
		return nextRound - now
	}
	proofs := s.waiting.take()
	if len(proofs) > 0 {
		s.lastRound, s.crowded = now, len(proofs) > 1
	}
	for len(proofs) > 0 {
		b := s.newBatch(proofs, now)
		s.place(b, now, roster)
		s.batches = append(s.batches, b)
		proofs = proofs[len(b.done):]
	}
	return idlePause
}

// newBatch takes as many of the first proofs as fit, and are of one epoch, and alike in their need of a witness.
func (s *saver) newBatch(proofs []unsaved, now time.Duration) *batch {
	b := &batch{nonce: s.links.newNonce(), madeAt: now, expires: now + saveLife}
	epoch, witnessed := proofs[0].epoch, proofs[0].opening != nil
	for _, u := range proofs {
		if u.epoch != epoch || (u.opening != nil) != witnessed || b.size >= batchBytes {
			break
		}
		if witnessed {
			b.openings = append(b.openings, u.opening)
		}
		b.done = append(b.done, u.done)
		b.size += u.recordBytes()
	}
	s.pace.underWayBytes += b.size
	b.aheadBytes = s.pace.underWayBytes
	b.message = encode(kindKeep, b.nonce, epoch, proofs[:len(b.done)])
	if witnessed {
		b.witnessMessage = appendOpenings(b.message, proofs[:len(b.done)])
	}
	return b
}

func copiesNeeded(roster []uint64) int { return protocol.Majority(len(roster)) } // guard: proof-copies

// advance reports whether a batch has ended, and otherwise sends the copies that it needs.
func (s *saver) advance(b *batch, now time.Duration, roster []uint64) (ended bool) {
	copies := 0
	for _, keeper := range roster {
		if slices.Contains(b.holders, keeper) {
			copies++
		}
	}
	switch {
	case copies >= copiesNeeded(roster) && !s.lacksWitness(b, roster):
		s.pace.noteSaved(b, now)
		s.end(b, nil)
	case now >= b.expires:
		s.end(b, errGivenUp)
	default:
		s.place(b, now, roster)
		return false
	}
	return true
}

func (s *saver) end(b *batch, err error) {
	s.unsavedBytes.Add(-int64(b.size))
	s.pace.underWayBytes -= b.size
	for _, done := range b.done {
		done(b.witness, err)
	}
}

// place sends a batch to keepers with room, until a majority has it or is about to.
func (s *saver) place(b *batch, now time.Duration, roster []uint64) {
	s.seekWitness(b, now, roster)
	needed := copiesNeeded(roster)
	candidates := make([]uint64, 0, protocol.MaxKeepers)
	for _, keeper := range roster {
		switch {
		case slices.Contains(b.holders, keeper) || s.owes(keeper, b):
			needed--
		case s.takes(keeper, b):
			candidates = append(candidates, keeper)
		}
	}
	if needed <= 0 {
		return
	}
	slices.SortFunc(candidates, s.prefer)
	for _, keeper := range candidates {
		sent := needed > 0 && s.links.ask(keeper, b.nonce, b.message, now)
		if sent {
			needed--
		}
	}
}

// owes reports whether a keeper has been sent a batch, and is expected to answer.
func (s *saver) owes(keeper uint64, b *batch) bool { return s.links.to(keeper).position(b.nonce) >= 0 }

// takes reports whether a keeper may be sent a batch now.
func (s *saver) takes(keeper uint64, b *batch) bool {
	l := s.links.to(keeper)
	return !l.suspect() && l.openBytes < windowBytes && !s.owes(keeper, b) && !slices.Contains(b.refusers, keeper)
}

// prefer puts this keeper first, since its copy costs no traffic. Then come those
// that owe the least, which spares a slow one, and those that were sent the least.
func (s *saver) prefer(a, b uint64) int {
	switch s.self {
	case a:
		return -1
	case b:
		return 1
	}
	first, second := s.links.to(a), s.links.to(b)
	return cmp.Or(cmp.Compare(first.openBytes, second.openBytes), cmp.Compare(first.sentBytes, second.sentBytes))
}
