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

func (e *Editor) strip(ballot *pb.Ballot) {
	round := e.rounds[ballot.GetRound()]
	host, found := e.keys.Find(ballot.GetValidator())
	if round == nil || !found || !e.areSealed(round, ballot.GetVotes()) {
		ballot.Votes = append([]byte{votesWhole}, ballot.GetVotes()...)
		return
	}
	expected := e.derive(ballot, round)
	swapHeader(ballot, e.Seats[host], expected.briefsHash)
	form, numbers := e.number(ballot, host)
	out, next := append(make([]byte, 0, 1+len(numbers)), form), uint32(0)
	for i, valid := range expected.tags {
		passed := uint64(numbers[i]-next) * tagKinds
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
func (e *Editor) number(ballot *pb.Ballot, host int) (form byte, numbers []uint32) {
	own := e.placesOf(host, ballot.GetRound())
	e.amongAll, e.amongOwn = e.amongAll[:0], e.amongOwn[:0]
	next := 0
	for v := range slices.Chunk(ballot.GetVotes(), vote.Size) {
		place := binary.BigEndian.Uint32(v)
		e.amongAll = append(e.amongAll, place)
		if next < len(own) && own[next] < place {
			next, _ = slices.BinarySearch(own, place)
		}
		if next < len(own) && own[next] == place {
			e.amongOwn = append(e.amongOwn, uint32(next))
			next++
		}
	}
	if len(e.amongOwn) == len(e.amongAll) {
		return votesAmongOwn, e.amongOwn
	}
	return votesAmongSlots, e.amongAll
}

// restore reports whether the ballot is one that strip can have made.
func (e *Editor) restore(ballot *pb.Ballot) bool {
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
	expected := e.derive(ballot, round)
	for i, valid := range expected.tags {
		if e.kinds[i] == tagValid {
			copy(ballot.GetVotes()[i*vote.Size+placeSize:], valid[:])
		}
	}
	swapHeader(ballot, e.Seats[host], expected.briefsHash)
	return true
}

// readVotes returns votes in which the valid tags are still zero, and notes the kind of each.
func (e *Editor) readVotes(in *reader, form uint64, own []uint32) []byte {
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
func (e *Editor) areSealed(round *vote.Round, votes []byte) bool {
	count := len(votes) / vote.Size
	return count > 0 && len(votes)%vote.Size == 0 && vote.Sorted(votes) && int(round.PlaceAt(votes, count-1).Claim) < len(e.Claims)
}

// placesOf returns a host's places in the first round. It has none for the second, where few of them are called as a rule.
func (e *Editor) placesOf(host int, number uint32) []uint32 {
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

// derived is what a ballot has if it agrees with the record.
type derived struct {
	tags       []vote.Tag
	briefsHash []byte
}

// derive depends only on a ballot's round, validator and places. It keeps its result under those, for the trial of Restore.
func (e *Editor) derive(ballot *pb.Ballot, round *vote.Round) derived {
	votes := ballot.GetVotes()
	e.inputs = append(append(e.inputs[:0], byte(round.Number)), ballot.GetValidator()...)
	for v := range slices.Chunk(votes, vote.Size) {
		e.inputs = append(e.inputs, v[:placeSize]...)
	}
	if known, found := e.derived[string(e.inputs)]; found {
		return known
	}
	e.fetch(votes, round)
	key := round.Key(ballot.GetValidator())
	for i := range len(votes) / vote.Size {
		place, outputs := round.PlaceAt(votes, i), &e.unopened
		claim := &e.Claims[place.Claim]
		if len(claim.Outputs) > 0 {
			outputs = (*vote.Outputs)(claim.Outputs)
		}
		e.tagger.Add(round, &key, place, claim.listedIn(round), outputs)
	}
	result := derived{tags: slices.Clone(e.tagger.Tags()), briefsHash: round.BriefsHash(votes, func(index uint32) vote.Brief {
		c := &e.Claims[index]
		return vote.Brief{Claim: index, Host: protocol.Key(e.keys.At(c.Host)), Score: c.Score, Listed: c.listedIn(round)}
	})}
	e.derived[string(e.inputs)] = result
	return result
}

// fetch only reads what some votes' tags and briefs will need, so that the misses of the cache overlap.
func (e *Editor) fetch(votes []byte, round *vote.Round) {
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

// swapHeader swaps a ballot's seat and the hash of its briefs.
func swapHeader(ballot *pb.Ballot, sealed committee.Seat, briefsHash []byte) {
	if seat := ballot.GetSeat(); seat != nil {
		seat.Offset ^= sealed.Offset
		seat.Weight ^= sealed.Weight
	}
	swap(&ballot.BriefsHash, briefsHash)
}
