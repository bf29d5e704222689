package ledger

import (
	"bytes"
	"slices"
	"sync/atomic"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger/rules4"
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
	// present is set once a ballot of its is logged.
	present atomic.Bool
}

// refusedVote is a pb.RefusedVote in less memory.
type refusedVote struct {
	claim       uint32
	round, fate uint8
}

func (v *voter) refusedMessages() (messages []*pb.RefusedVote) {
	for _, r := range v.refusedVotes() {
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

// ballot is a ballot whose validator and seat have been checked.
type ballot struct {
	*pb.Ballot
	hash    [32]byte
	account *account
	row     int32
	round   *vote.Round
	holding committee.Holding
	key     vote.Key
	// votes is the ballot's own, kept here to spare each shard a miss of the cache.
	votes []byte
	// starts has the first vote on each range of claims or a later one, and then the first on no claim.
	starts [claimRanges + 1]uint16
	// fates has an item for each vote. They are filled in as the votes are judged.
	fates []pb.Fate
	// marks has an item for each vote too, which is unmarked until its tag has been checked.
	marks []mark
	// rightBriefs is set once its briefs are known to be the record's for good.
	rightBriefs bool
}

func (b *ballot) place(i int) committee.Place { return b.round.PlaceAt(b.votes, i) }

func (b *ballot) tag(i int) vote.Tag { return vote.TagAt(b.votes, i) }

func (b *ballot) counted() (votes int) {
	for _, fate := range b.fates {
		if fate == pb.Fate_FATE_COUNTED {
			votes++
		}
	}
	return votes
}

// readBallot checks all of a ballot but its votes.
func (s *state) readBallot(posted *pb.Ballot) (*ballot, error) {
	if err := checkBallotShape(posted); err != nil {
		return nil, err
	}
	if err := s.needSeal(posted.GetEpoch(), posted.GetSealId()); err != nil {
		return nil, err
	}
	validator, err := s.validator(posted.GetValidator())
	if err != nil {
		return nil, err
	}
	if err := validator.checkSigner(posted.GetSigner()); err != nil {
		return nil, err
	}
	seat := s.table.Seat(int(validator.row))
	if given := posted.GetSeat(); seat != (committee.Seat{Offset: given.GetOffset(), Weight: given.GetWeight()}) {
		return nil, pb.Refuse(pb.Reason_REASON_DRIFTED, "the sealed table gives this validator weight %d at offset %d, not %d at %d; fetch the seat again",
			seat.Weight, seat.Offset, given.GetWeight(), given.GetOffset())
	}
	round := s.voting.rounds[posted.GetRound()-1]
	if round == nil {
		return nil, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "epoch %d has no second committees", s.number())
	}
	votes := len(posted.GetVotes()) / vote.Size
	return &ballot{
		Ballot: posted, hash: [32]byte(protocol.BallotHash(s.network, posted)), account: validator, row: validator.row, round: round,
		holding: round.Holding(seat), key: round.Key(posted.GetValidator()),
		votes: posted.GetVotes(), fates: make([]pb.Fate, votes), marks: make([]mark, votes),
	}, nil
}

// readBallotToCount also judges the votes by the seal, and finds where each range of claims starts among them.
func (s *state) readBallotToCount(posted *pb.Ballot) (*ballot, error) {
	b, err := s.readBallot(posted)
	if err != nil {
		return nil, err
	}
	next := 0
	for i := range b.fates {
		p := b.place(i)
		b.fates[i] = s.voting.fateBySeal(b, p)
		for ; next <= claimRanges && s.voting.rangeStart(next) <= p.Claim; next++ {
			b.starts[next] = uint16(i)
		}
	}
	for ; next <= claimRanges; next++ {
		b.starts[next] = uint16(len(b.fates))
	}
	// A brief of the second round changes with a call, which may be yet to come.
	b.rightBriefs = b.round.Number == protocol.FirstRound && s.restsOnRecord(b)
	return b, nil
}

// validator returns the account of a key that holds a row of the weight table.
func (s *state) validator(key []byte) (*account, error) {
	if err := checkKey(key); err != nil {
		return nil, err
	}
	a := s.bank.of(key)
	if a == nil || a.row == absent {
		return nil, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "this key has no weight in epoch %d, so it sits on no committee", s.number())
	}
	return a, nil
}

// fateBySeal judges a ballot's vote on a place as far as the seal alone can.
func (v *voting) fateBySeal(b *ballot, p committee.Place) pb.Fate {
	switch {
	case int(p.Claim) >= len(v.claims):
		return pb.Fate_FATE_NO_SUCH_CLAIM
	case !b.holding.Has(p): // guard: outsider-vote
		return pb.Fate_FATE_NOT_IN_COMMITTEE
	}
	return pb.Fate_FATE_COUNTED
}

// fateNow judges the i-th vote of a ballot, which is on the given place, and which fateBySeal would count.
func (s *state) fateNow(b *ballot, i int, p committee.Place) pb.Fate {
	round := b.round.Number
	votes, listed := s.voting.panel(p.Claim, round)
	switch {
	case round == protocol.FirstRound && s.clock.pastMidpoint && !s.hasCommittee(p.Claim):
		return pb.Fate_FATE_NOT_CALLED
	case round == protocol.SecondRound && b.round.Checks(p.Slot, listed).Empty():
		return pb.Fate_FATE_NOT_CALLED
	case votes.voted(b.round.Position(p.Slot)): // guard: second-vote
		return pb.Fate_FATE_DUPLICATE
	case b.tag(i) == vote.Tag{} && !s.voting.status(p.Claim).ruledFalse:
		return pb.Fate_FATE_DAMAGED_BRIEF
	case s.votingClosed(round): // guard: late-vote
		return pb.Fate_FATE_LATE
	}
	return pb.Fate_FATE_COUNTED
}

func (s *state) votingClosed(round uint32) bool {
	if round == protocol.FirstRound {
		return s.phase() > pb.Phase_PHASE_VALIDATION
	}
	return s.clock.pastSecondDeadline
}

func (v *voter) noteRefused(b *ballot) {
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
func (v *voter) excuseUncalled(b *ballot) int {
	before := v.uncalled
	for _, fate := range b.fates {
		if fate == pb.Fate_FATE_NOT_CALLED && b.round.Number == protocol.FirstRound && v.uncalled < b.holding.Len() {
			v.uncalled++
		}
	}
	return int(v.uncalled - before)
}

// runBallots carries out the commands at the given places, which are ballots, and then reviews all that the entry has changed.
func (l *Ledger) runBallots(r *Reading, at []int, results []Result) {
	ballots, from := make([]*ballot, 0, len(at)), make([]int, 0, len(at))
	for _, i := range at {
		b, result := l.foundIn(r, i).ballot, &results[i]
		// A ballot that was read ahead may be by a key that has been replaced since.
		if b == nil || l.rekeyed && b.account.checkSigner(b.GetSigner()) != nil {
			b, result.Err = l.readBallotToCount(r.GetBatch().GetCommands()[i].GetBallot())
		}
		if b == nil {
			continue
		}
		switch result.Receipt = l.firstReceipt(b); {
		case result.Receipt != nil:
		// A false brief can make an honest validator compute just what a fake has opened.
		case !b.rightBriefs && !l.restsOnRecord(b):
			result.Err = ErrOtherBriefs
		default:
			ballots, from = append(ballots, b), append(from, i)
		}
	}
	if len(ballots) > 0 {
		l.voting.ballots.arriving.Store(&ballots)
		defer l.voting.ballots.arriving.Store(nil)
	}
	l.count(ballots)
	for n, b := range ballots {
		results[from[n]] = l.logBallot(b, r.GetBatch().GetKeeper())
	}
}

// firstReceipt returns the receipt that a ballot got when it was logged, or nil if it has not been.
func (s *state) firstReceipt(b *ballot) *pb.Receipt {
	earlier := s.voting.ballots.find(&b.hash)
	if earlier == nil {
		return nil
	}
	return ReceiptOf(b.Ballot, b.hash[:], earlier.message())
}

func (s *state) receipt(b *ballot) *pb.Receipt {
	return &pb.Receipt{Epoch: s.number(), BallotHash: b.hash[:], Fates: b.fates}
}

// notWorthLogging returns the receipt of a judged ballot in which nothing counts, if it is
// a repeat or its validator's record has no room to note it. Otherwise it returns nil.
func (s *state) notWorthLogging(b *ballot) *pb.Receipt {
	if receipt := s.firstReceipt(b); receipt != nil {
		return receipt
	}
	if len(s.voting.voters[b.row].refusedVotes()) == maxRefusedVotes {
		return s.receipt(b)
	}
	return nil
}

// logBallot notes a ballot whose votes have been judged and counted.
func (l *Ledger) logBallot(b *ballot, keeper uint64) Result {
	counted, late := b.counted(), l.noteLate(b, keeper)
	if counted+late == 0 {
		if receipt := l.notWorthLogging(b); receipt != nil {
			return Result{Receipt: receipt}
		}
	}
	voter, refused, logged := &l.voting.voters[b.row], len(b.fates)-counted, &loggedBallot{hash: b.hash, index: l.index, stamp: l.now}
	if refused > 0 {
		logged.fates = slices.Clone(b.fates)
		voter.noteRefused(b)
		refused -= voter.excuseUncalled(b) + late
	}
	voter.present.Store(true)
	voter.junk.Add(int64(refused - counted))
	l.voting.ballots.add(logged)
	receipt := l.receipt(b)
	receipt.Index, receipt.Stamp = l.index, l.now
	return Result{Changes: true, Receipt: receipt}
}

// previewBallot also refuses ballots that the log would take, but that only fill it.
func (v *View) previewBallot(posted *pb.Ballot) Result {
	b, err := v.readBallot(posted)
	if err != nil {
		return Result{Err: err}
	}
	if receipt := v.firstReceipt(b); receipt != nil {
		return Result{Receipt: receipt}
	}
	// For a validator in good standing, one vote that counts is reason enough.
	limited := v.voting.voters[b.row].junk.Load() > protocol.MaxVotes
	for i := range b.fates {
		b.fates[i] = v.voting.fateBySeal(b, b.place(i))
		if b.fates[i] == pb.Fate_FATE_COUNTED {
			b.fates[i] = v.fateNow(b, i, b.place(i))
		}
		if b.fates[i] == pb.Fate_FATE_COUNTED && !limited {
			break
		}
	}
	// Its votes may have been judged by what their own copy did, which is being applied. The log then gives that one's receipt.
	useful := b.counted() + v.previewLate(b)
	if slices.Contains(b.fates, pb.Fate_FATE_DUPLICATE) || slices.Contains(b.fates, pb.Fate_FATE_LATE) {
		if v.voting.ballots.isArriving(&b.hash) {
			return Result{Changes: true}
		}
		if receipt := v.firstReceipt(b); receipt != nil {
			return Result{Receipt: receipt}
		}
	}
	if useful == 0 {
		if receipt := v.notWorthLogging(b); receipt != nil {
			return Result{Receipt: receipt}
		}
	}
	switch {
	case limited && useful < len(b.fates):
		return Result{Err: pb.Refuse(pb.Reason_REASON_LIMIT, "too many of this validator's votes have been refused in epoch %d; send only those that it has yet to cast", v.number())}
	case !v.restsOnRecord(b):
		return Result{Err: ErrOtherBriefs}
	}
	return Result{Changes: true}
}

func (s *state) restsOnRecord(b *ballot) bool {
	s.snapshot.fetchClaims(b)
	want := b.round.BriefsHash(b.GetVotes(), func(claim uint32) vote.Brief {
		if int(claim) >= len(s.snapshot.claims) {
			return vote.Brief{Claim: claim}
		}
		listed := s.voting.listed(claim, b.round.Number)
		// A View can see part of a later entry's calls, and an audit knows only the briefs of whole entries.
		if b.round.Number == protocol.SecondRound && !listed.Empty() && s.voting.status(claim).second.calledIn > s.index {
			listed = vote.Samples{}
		}
		return s.snapshot.brief(claim, listed)
	})
	return bytes.Equal(want, b.GetBriefsHash())
}
