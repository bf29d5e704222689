package basis

import (
	"encoding/binary"
	"runtime"
	"slices"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

// A stripped ballot's votes start with one of these forms. In all but the first, each vote is then a varint:
// how many places it passes over, times tagKinds, plus the kind of its tag.
const (
	votesWhole      = iota
	votesAmongOwn   // it counts only the places that the draw gave the validator
	votesAmongSlots // it counts all places of the round
)

// The kinds of a tag.
const (
	tagValid = iota
	tagZero
	tagOther // the tag follows
	tagKinds
)

const (
	tagSize   = len(vote.Tag{})
	placeSize = vote.Size - tagSize
)

// ballotEditor has the working memory for a run of ballots.
type ballotEditor struct {
	*Basis
	tagger   vote.Tagger
	drawn    []committee.Place
	kinds    []uint64
	unopened vote.Outputs
}

func (e *ballotEditor) strip(ballot *pb.Ballot) {
	round := e.rounds[ballot.GetRound()]
	host, found := e.keys.Find(ballot.GetValidator())
	if round == nil || !found || !e.areSealed(round, ballot.GetVotes()) {
		ballot.Votes = append([]byte{votesWhole}, ballot.GetVotes()...)
		return
	}
	e.swapHeader(ballot, round, host)
	form, numbers := e.number(ballot, host)
	out, next := []byte{form}, uint64(0)
	for i, valid := range e.validTags(ballot, round) {
		passed := (numbers[i] - next) * tagKinds
		next = numbers[i] + 1
		switch tag := vote.TagAt(ballot.GetVotes(), i); tag {
		case valid:
			out = binary.AppendUvarint(out, passed+tagValid)
		case vote.Tag{}:
			out = binary.AppendUvarint(out, passed+tagZero)
		default:
			out = append(binary.AppendUvarint(out, passed+tagOther), tag[:]...)
		}
	}
	ballot.Votes = out
}

// number returns where each vote stands among the validator's own places or, if one is not among them, among all.
func (e *ballotEditor) number(ballot *pb.Ballot, host int) (form byte, numbers []uint64) {
	own := e.placesOf(host, ballot.GetRound())
	var amongOwn []uint64
	next := 0
	for v := range slices.Chunk(ballot.GetVotes(), vote.Size) {
		place := binary.BigEndian.Uint32(v)
		numbers = append(numbers, uint64(place))
		if next < len(own) && own[next] < place {
			next, _ = slices.BinarySearch(own, place)
		}
		if next < len(own) && own[next] == place {
			amongOwn = append(amongOwn, uint64(next))
			next++
		}
	}
	if len(amongOwn) == len(numbers) {
		return votesAmongOwn, amongOwn
	}
	return votesAmongSlots, numbers
}

// restore reports whether the ballot is one that strip can have made.
func (e *ballotEditor) restore(ballot *pb.Ballot) bool {
	in := &reader{rest: ballot.GetVotes()}
	form := in.number()
	if form == votesWhole {
		ballot.Votes = in.rest
		return !in.failed
	}
	round := e.rounds[ballot.GetRound()]
	host, found := e.keys.Find(ballot.GetValidator())
	if round == nil || !found {
		return false
	}
	ballot.Votes = e.readVotes(in, form, e.placesOf(host, ballot.GetRound()))
	if in.failed || !e.areSealed(round, ballot.GetVotes()) {
		return false
	}
	for i, valid := range e.validTags(ballot, round) {
		if e.kinds[i] == tagValid {
			copy(ballot.GetVotes()[i*vote.Size+placeSize:], valid[:])
		}
	}
	e.swapHeader(ballot, round, host)
	return true
}

// readVotes returns votes in which the valid tags are still zero, and notes the kind of each.
func (e *ballotEditor) readVotes(in *reader, form uint64, own []uint32) []byte {
	votes := make([]byte, 0, min(len(in.rest), protocol.MaxVotes)*vote.Size)
	e.kinds = e.kinds[:0]
	for next := uint64(0); len(in.rest) > 0 && in.require(len(e.kinds) < protocol.MaxVotes); {
		step := in.number()
		place, kind := next+step/tagKinds, step%tagKinds
		next = place + 1
		if form == votesAmongOwn && in.require(place < uint64(len(own))) {
			place = uint64(own[place])
		}
		var tag vote.Tag
		if kind == tagOther {
			copy(tag[:], in.take(uint64(tagSize)))
		}
		votes = append(binary.BigEndian.AppendUint32(votes, uint32(place)), tag[:]...)
		e.kinds = append(e.kinds, kind)
	}
	return votes
}

// areSealed reports whether some votes are whole, in order, and on sealed claims.
func (e *ballotEditor) areSealed(round *vote.Round, votes []byte) bool {
	count := len(votes) / vote.Size
	return count > 0 && len(votes)%vote.Size == 0 && vote.Sorted(votes) && int(round.PlaceAt(votes, count-1).Claim) < len(e.Claims)
}

// placesOf returns a host's places in the first round. It has none for the second, where few of them are called as a rule.
func (e *ballotEditor) placesOf(host int, number uint32) []uint32 {
	if number != protocol.FirstRound {
		return nil
	}
	if kept := e.places[host].Load(); kept != nil {
		return *kept
	}
	round, seat := e.rounds[number], e.Seats[host]
	if round.Holding(seat).Len() > uint64(len(e.Claims)*round.Size()) {
		return nil
	}
	e.drawn = round.Places(seat, e.drawn[:0])
	places := make([]uint32, len(e.drawn))
	for i, p := range e.drawn {
		places[i] = p.Claim*uint32(round.Size()) + uint32(p.Slot)
	}
	e.places[host].Store(&places)
	return places
}

// validTags returns the tag that each of a ballot's votes has if it agrees with the opening.
func (e *ballotEditor) validTags(ballot *pb.Ballot, round *vote.Round) []vote.Tag {
	e.fetch(ballot.GetVotes(), round)
	key := round.Key(ballot.GetValidator())
	for i := range len(ballot.GetVotes()) / vote.Size {
		place, outputs := round.PlaceAt(ballot.GetVotes(), i), &e.unopened
		claim := &e.Claims[place.Claim]
		if len(claim.Outputs) > 0 {
			outputs = (*vote.Outputs)(claim.Outputs)
		}
		e.tagger.Add(round, &key, place, claim.listedIn(round), outputs)
	}
	return e.tagger.Tags()
}

// fetch only reads what some votes' tags and briefs will need, so that the misses of the cache overlap.
func (e *ballotEditor) fetch(votes []byte, round *vote.Round) {
	var sum byte
	for i := range len(votes) / vote.Size {
		place := round.PlaceAt(votes, i)
		c, first := &e.Claims[place.Claim], round.Position(place.Slot)
		sum += e.keys.At(c.Host)[0]
		if len(c.Outputs) > 0 {
			outputs := (*vote.Outputs)(c.Outputs)
			sum += outputs.At(first % puzzle.Samples)[0] + outputs.At((first + vote.Window - 1) % puzzle.Samples)[0]
		}
	}
	runtime.KeepAlive(sum)
}

func (c *Claim) listedIn(round *vote.Round) vote.Samples {
	if round.Number == protocol.FirstRound || len(c.Listed) == 0 {
		return vote.All()
	}
	return vote.ParseSamples(c.Listed)
}

// swapHeader swaps a ballot's seat and the hash of its briefs. The ballot must have its votes.
func (e *ballotEditor) swapHeader(ballot *pb.Ballot, round *vote.Round, host int) {
	if seat := ballot.GetSeat(); seat != nil {
		seat.Offset ^= e.Seats[host].Offset
		seat.Weight ^= e.Seats[host].Weight
	}
	swap(&ballot.BriefsHash, round.BriefsHash(ballot.GetVotes(), func(index uint32) vote.Brief {
		c := &e.Claims[index]
		return vote.Brief{Claim: index, Host: protocol.Key(e.keys.At(c.Host)), Score: c.Score, Listed: c.listedIn(round)}
	}))
}
