package court

import (
	"bytes"
	"math"
	"slices"
	"sync/atomic"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/legacy/rules4"
	"kestrelgrid.example/assay/internal/support/undo"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// maxRefusedVotes bounds how many of a validator's refused votes the record
// notes in an epoch. Past it, a ballot in which nothing counts is not logged.
const maxRefusedVotes = 64

// ErrOtherBriefs refuses a ballot whose validator was told of other claims than the record has.
var ErrOtherBriefs = rules4.ErrOtherBriefs

// voter is what the record notes of a validator's ballots.
type voter struct {
	refused atomic.Pointer[[]refusedVote]
	// junk is its logged votes that were refused, less those that counted. Keepers cap it,
	// or each slot could carry a full ballot into the log and into their memory.
	junk atomic.Int64
	// uncalled is its first round's votes that were not called, and are no junk.
	uncalled uint64
}

// refusedVote is a pb.RefusedVote in less memory.
type refusedVote struct {
	claim       uint32
	round, fate uint8
}

// RefusedVotes returns those that are noted of the validator with a row of the weight table.
func (c *Court) RefusedVotes(row int32, past *undo.Past) (messages []*pb.RefusedVote) {
	refused := undo.Load(past, &c.voters[row].refused)
	if refused == nil {
		return nil
	}
	for _, r := range *refused {
		messages = append(messages, &pb.RefusedVote{Round: uint32(r.round), Claim: uint64(r.claim), Fate: pb.Fate(r.fate)})
	}
	return messages
}

func (v *voter) refusedVotes() []refusedVote {
	if refused := v.refused.Load(); refused != nil {
		return *refused
	}
	return nil
}

// Ballot is a ballot whose validator and seat have been checked.
type Ballot struct {
	*pb.Ballot
	hash    [32]byte
	row     int32
	round   *vote.Round
	holding committee.Holding
	key     vote.Key
	// votes is the ballot's own, kept here to spare a miss of the cache.
	votes []byte
	// These two have an item for each vote. The fates are filled in as the votes are judged.
	fates []pb.Fate
	read  []readVote
	// unmarked lists the votes that the seal allows, and whose tags could not be checked when it was read.
	unmarked []uint16
	// plain is set if the seal refuses none of its votes, no tag is zero, and in the second round each slot had samples to check when it was read.
	plain bool
	// rightBriefs is set once its briefs are known to be the record's for good.
	rightBriefs bool
}

func (b *Ballot) place(i int) committee.Place { return b.round.PlaceAt(b.votes, i) }

func (b *Ballot) tag(i int) vote.Tag { return vote.TagAt(b.votes, i) }

func (b *Ballot) counted() (votes int) {
	for _, fate := range b.fates {
		if fate == pb.Fate_FATE_COUNTED {
			votes++
		}
	}
	return votes
}

// readBallot checks the seat and the round of a well-formed ballot, whose validator has the given row of the weight table.
func (s *View) readBallot(posted *pb.Ballot, row int32) (*Ballot, error) {
	seat := s.table.Seat(int(row))
	if given := posted.GetSeat(); seat != (committee.Seat{Offset: given.GetOffset(), Weight: given.GetWeight()}) {
		return nil, pb.Refuse(pb.Reason_REASON_DRIFTED, "the sealed table gives this validator weight %d at offset %d, not %d at %d; fetch the seat again",
			seat.Weight, seat.Offset, given.GetWeight(), given.GetOffset())
	}
	round := s.rounds[posted.GetRound()-1]
	if round == nil {
		return nil, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "epoch %d has no second committees", s.Epoch.GetNumber())
	}
	votes := len(posted.GetVotes()) / vote.Size
	return &Ballot{
		Ballot: posted, hash: [32]byte(protocol.BallotHash(s.network, posted)), row: row, round: round,
		holding: round.Holding(seat), key: s.keyOf(round, row),
		votes: posted.GetVotes(), fates: make([]pb.Fate, votes), read: make([]readVote, votes),
	}, nil
}

func (c *Court) keyOf(round *vote.Round, row int32) vote.Key {
	if round.Number == protocol.FirstRound {
		return c.keys[row]
	}
	return round.Key(c.table.Row(int(row)).ID)
}

// fateNow judges the i-th vote of a ballot, which is on the given place, and which fateBySeal would count.
func (s *View) fateNow(b *Ballot, i int, p committee.Place) pb.Fate {
	round := b.round.Number
	votes, listed := s.panel(p.Claim, round)
	switch {
	case round == protocol.FirstRound && s.PastMidpoint && !s.hasCommittee(p.Claim):
		return pb.Fate_FATE_NOT_CALLED
	case round == protocol.SecondRound && b.round.Checks(p.Slot, listed).Empty():
		return pb.Fate_FATE_NOT_CALLED
	case votes.voted(b.round.Position(p.Slot)): // guard: second-vote
		return pb.Fate_FATE_DUPLICATE
	case b.tag(i) == vote.Tag{} && !s.status(p.Claim).ruledFalse:
		return pb.Fate_FATE_DAMAGED_BRIEF
	case s.votingClosed(round): // guard: late-vote
		return pb.Fate_FATE_LATE
	}
	return pb.Fate_FATE_COUNTED
}

func (s *View) votingClosed(round uint32) bool {
	if round == protocol.FirstRound {
		return s.Epoch.GetPhase() > pb.Phase_PHASE_VALIDATION
	}
	return s.PastSecondDeadline
}

func (v *voter) noteRefused(b *Ballot, changes *undo.Log) {
	changes.Note(&v.refused, v.refused.Load())
	refused := slices.Clone(v.refusedVotes())
	for i, fate := range b.fates {
		if fate != pb.Fate_FATE_COUNTED && len(refused) < maxRefusedVotes {
			refused = append(refused, refusedVote{b.place(i).Claim, uint8(b.round.Number), uint8(fate)})
		}
	}
	v.refused.Store(&refused)
}

// excuseUncalled returns how many of a logged ballot's refused votes are no junk. Keepers brief a claim before
// it is opened, so an honest validator may cast each of its slots once before it learns that the claim needs none.
func (v *voter) excuseUncalled(b *Ballot) int {
	before := v.uncalled
	for _, fate := range b.fates {
		if fate == pb.Fate_FATE_NOT_CALLED && b.round.Number == protocol.FirstRound && v.uncalled < b.holding.Len() {
			v.uncalled++
		}
	}
	return int(v.uncalled - before)
}

// Answer is what became of a ballot: a refusal, or else its unsigned receipt.
type Answer struct {
	Err     error
	Receipt *pb.Receipt
	// Changes is false for a refusal, a repeat, or a ballot that is not worth logging.
	Changes bool
}

// Count takes an entry's ballots, and then reviews all that the entry has changed. It returns an answer for each.
// held says that their keeper had not served at the deadline, and may itself have made them late.
func (s *View) Count(ballots []*Ballot, held bool) []Answer {
	answers := make([]Answer, len(ballots))
	fresh, from := make([]*Ballot, 0, len(ballots)), make([]int, 0, len(ballots))
	for i, b := range ballots {
		answers[i].Receipt = s.firstReceipt(b)
		switch {
		case answers[i].Receipt != nil:
		// A false brief can make an honest validator compute just what a fake has opened.
		case !b.rightBriefs && !s.restsOnRecord(b):
			answers[i].Err = ErrOtherBriefs
		default:
			fresh, from = append(fresh, b), append(from, i)
		}
	}
	if len(fresh) > 0 {
		s.ballots.arriving.Store(&fresh)
		defer s.ballots.arriving.Store(nil)
	}
	s.markTheRest(fresh)
	for n, b := range fresh {
		answers[from[n]] = s.logBallot(b, s.countBallot(b, fresh[n+1:]), held)
	}
	s.reviewTouched()
	return answers
}

// firstReceipt returns the receipt that a ballot got when it was logged, or nil if it has not been.
func (s *View) firstReceipt(b *Ballot) *pb.Receipt {
	earlier := s.ballots.find(&b.hash)
	if earlier == nil {
		return nil
	}
	return ReceiptOf(b.Ballot, b.hash[:], earlier.message())
}

func (s *View) receipt(b *Ballot) *pb.Receipt {
	return &pb.Receipt{Epoch: s.Epoch.GetNumber(), BallotHash: b.hash[:], Fates: b.fates}
}

// notWorthLogging returns the receipt of a judged ballot in which nothing counts, if it is
// a repeat or its validator's record has no room to note it. Otherwise it returns nil.
func (s *View) notWorthLogging(b *Ballot) *pb.Receipt {
	if receipt := s.firstReceipt(b); receipt != nil {
		return receipt
	}
	if len(s.voters[b.row].refusedVotes()) == maxRefusedVotes {
		return s.receipt(b)
	}
	return nil
}

// logBallot notes a ballot whose votes have been judged and counted.
func (s *View) logBallot(b *Ballot, counted int, held bool) Answer {
	late := 0
	if counted < len(b.fates) {
		late = s.noteLate(b, held)
	}
	if counted+late == 0 {
		if receipt := s.notWorthLogging(b); receipt != nil {
			return Answer{Receipt: receipt}
		}
	}
	voter, refused, logged := &s.voters[b.row], len(b.fates)-counted, &loggedBallot{hash: b.hash, index: s.Index, stamp: s.Stamp}
	if refused > 0 {
		logged.fates = slices.Clone(b.fates)
		voter.noteRefused(b, s.changes)
		refused -= voter.excuseUncalled(b) + late
	}
	s.present.add(uint32(b.row))
	voter.junk.Add(int64(refused - counted))
	s.ballots.add(logged)
	receipt := s.receipt(b)
	receipt.Index, receipt.Stamp = s.Index, s.Stamp
	return Answer{Changes: true, Receipt: receipt}
}

// PreviewBallot says what a ballot would do. It also refuses ballots that the log would take, but that only fill it.
func (s *View) PreviewBallot(posted *pb.Ballot, row int32) Answer {
	b, err := s.readBallot(posted, row)
	if err != nil {
		return Answer{Err: err}
	}
	return s.preview(b, s.voters[b.row].junk.Load() > protocol.MaxVotes)
}

// NeedUsefulVotes refuses a ballot that would be logged although some of its votes are of no use.
func (s *View) NeedUsefulVotes(posted *pb.Ballot, row int32) error {
	b, err := s.readBallot(posted, row)
	if err != nil {
		return err
	}
	return s.preview(b, true).Err
}

// Allowance returns how many of a validator's votes in a round are worth logging unseen: each slot's,
// a second in place of one that a damaged brief has spoilt, and as many refused ones as the record notes.
func (s *View) Allowance(round uint32, row int32) int {
	return 2*int(s.rounds[round-1].Holding(s.table.Seat(int(row))).Len()) + maxRefusedVotes
}

// preview judges a ballot. Unless its validator is limited, one vote that counts is reason enough to log it.
func (s *View) preview(b *Ballot, limited bool) Answer {
	if receipt := s.firstReceipt(b); receipt != nil {
		return Answer{Receipt: receipt}
	}
	for i := range b.fates {
		b.fates[i] = s.fateBySeal(b, b.place(i))
		if b.fates[i] == pb.Fate_FATE_COUNTED {
			b.fates[i] = s.fateNow(b, i, b.place(i))
		}
		if b.fates[i] == pb.Fate_FATE_COUNTED && !limited {
			break
		}
	}
	// Its votes may have been judged by what their own copy did, which is being applied. The log then gives that one's receipt.
	useful := b.counted() + s.previewLate(b)
	if slices.Contains(b.fates, pb.Fate_FATE_DUPLICATE) || slices.Contains(b.fates, pb.Fate_FATE_LATE) {
		if s.ballots.isArriving(&b.hash) {
			return Answer{Changes: true}
		}
		if receipt := s.firstReceipt(b); receipt != nil {
			return Answer{Receipt: receipt}
		}
	}
	if useful == 0 {
		if receipt := s.notWorthLogging(b); receipt != nil {
			return Answer{Receipt: receipt}
		}
	}
	switch {
	case limited && useful < len(b.fates):
		return Answer{Err: pb.Refuse(pb.Reason_REASON_LIMIT, "too many of this validator's votes have been refused in epoch %d; send only those that it has yet to cast", s.Epoch.GetNumber())}
	case !s.restsOnRecord(b):
		return Answer{Err: ErrOtherBriefs}
	}
	return Answer{Changes: true}
}

// restsOnRecord reports whether a ballot's briefs are those of this moment.
func (s *View) restsOnRecord(b *Ballot) bool {
	d := desks.Get().(*desk)
	defer desks.Put(d)
	d.briefs = d.briefs[:0]
	for from := 0; from < len(b.fates); from += votesAStep {
		places := d.step(b, from)
		s.fetchBriefs(places)
		d.briefs = s.appendBriefs(d.briefs, b, from, places)
	}
	return b.hasBriefs(d.briefs)
}

func (b *Ballot) hasBriefs(joined []byte) bool {
	return bytes.Equal(vote.HashOfBriefs(joined), b.GetBriefsHash())
}

// appendBriefs adds a brief for each run of votes on one claim that begins in a step.
func (s *View) appendBriefs(to []byte, b *Ballot, from int, places []committee.Place) []byte {
	round, dockets, last := b.round.Number, s.dockets, uint32(math.MaxUint32) // no vote can name that claim
	if from > 0 {
		last = b.place(from - 1).Claim
	}
	for _, p := range places {
		switch claim := p.Claim; {
		case claim == last:
		case int(claim) >= len(dockets):
			to = (&vote.Brief{Claim: claim}).Append(to, round)
		default:
			to = vote.AppendFirstBrief(to, claim, &dockets[claim].Host, dockets[claim].Score)
			if round == protocol.SecondRound {
				// A View can see part of a later entry's calls, and an audit knows only the briefs of whole entries.
				to = s.listedBy(claim, s.Index).Append(to)
			}
		}
		last = p.Claim
	}
	return to
}
