package court

import (
	"math"
	"slices"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// Reading does all the hashing of an entry, on any goroutine and ahead of the log. What it finds
// holds whatever the entries before it do, so it changes no outcome. journal/counting.md has the reasons.

// readVote is all that counting a vote takes, unless something is amiss with it. From its
// highest bit down, it has the claim, the position, whether the tag is filed, and the mark.
type readVote uint32

const (
	markBits, positionBits = 2, 9
	filedBit               = 1 << markBits
	positionShift          = markBits + 1
	claimShift             = positionShift + positionBits

	_ readVote = (protocol.MaxClaims-1)<<claimShift | (committee.SecondSlots-1)<<positionShift // both fit
)

func (v readVote) claim() uint32 { return uint32(v >> claimShift) }

func (v readVote) position() uint16 { return uint16(v>>positionShift) % (1 << positionBits) }

// mark is unmarked until its tag has been checked.
func (v readVote) mark() mark { return mark(v % (1 << markBits)) }

// filed reports whether its tag is among its claim's early ones.
func (v readVote) filed() bool { return v&filedBit != 0 }

// usual reports whether it is valid, or else early and filed.
// Like oneIfMarked it has no branch, since early votes and others come in any order.
func (v readVote) usual() bool {
	const usualOnes = 1<<valid | 1<<(filedBit|valid) | 1<<filedBit
	return uint32(usualOnes)>>(v%(1<<positionShift))%2 == 1
}

func (v readVote) oneIfMarked() int { return int(v|v>>1) % 2 }

// ReadOpening takes the outputs of a sealed claim's valid opening.
func (s *View) ReadOpening(claim uint32, outputs []byte) *Opening {
	o := s.NewOpening(claim, outputs)
	o.outputs = s.outputs.keep(claim, o.outputs)
	s.markEarlyTags(o, positions{math.MaxUint64, math.MaxUint64})
	return o
}

// ReadBallot is readBallot for a ballot that is to be counted. It also judges the votes by the seal, and checks their tags.
func (s *View) ReadBallot(posted *pb.Ballot, row int32) (*Ballot, error) {
	b, err := s.readBallot(posted, row)
	if err != nil {
		return nil, err
	}
	d := desks.Get().(*desk)
	defer desks.Put(d)
	d.briefs, b.plain = d.briefs[:0], true
	allCalled := true
	for from := 0; from < len(b.fates); from += votesAStep {
		places := d.step(b, from)
		s.judgeBySeal(b, from, places)
		if b.round.Number == protocol.FirstRound {
			s.fetchEarlyTags(places)
		} else {
			called, haveSamples := s.areCalled(b.round, places)
			allCalled, b.plain = allCalled && called, b.plain && haveSamples
		}
		d.briefs = s.appendBriefs(d.briefs, b, from, places)
		s.markAhead(d, b, from, places)
	}
	b.rightBriefs = allCalled && b.hasBriefs(d.briefs)
	return b, nil
}

// judgeBySeal takes the votes of one step, which begins with the given vote of a ballot. So do the functions below.
func (s *View) judgeBySeal(b *Ballot, from int, places []committee.Place) {
	for n, p := range places {
		i, fate := from+n, s.fateBySeal(b, p)
		b.fates[i] = fate
		if fate != pb.Fate_FATE_NO_SUCH_CLAIM {
			b.read[i] = readVote(p.Claim)<<claimShift | readVote(b.round.Position(p.Slot))<<positionShift
			s.fetchForVote(b.read[i], b.round.Number)
		}
		if fate != pb.Fate_FATE_COUNTED || b.tag(i) == (vote.Tag{}) {
			b.plain = false
		}
	}
}

// areCalled reports whether the second briefs of some places can no longer change, and whether each of those that exist has a sample to check.
func (s *View) areCalled(round *vote.Round, places []committee.Place) (called, haveSamples bool) {
	called, haveSamples = true, true
	for _, p := range places {
		if int(p.Claim) >= len(s.dockets) {
			continue
		}
		if listed := s.listedBy(p.Claim, s.Index); round.Checks(p.Slot, listed).Empty() {
			called, haveSamples = called && !listed.Empty(), false
		}
	}
	return called, haveSamples
}

// markAhead checks the tags of the votes whose claims are ready for that, and files those of early votes.
func (s *View) markAhead(d *desk, b *Ballot, from int, places []committee.Place) {
	for n, p := range places {
		switch i := from + n; {
		case b.fates[i] != pb.Fate_FATE_COUNTED:
		case s.canMark(p.Claim, b.round.Number):
			d.askTag(s.Court, b, i, p)
		default:
			b.unmarked = append(slices.Grow(b.unmarked, len(b.fates)-i), uint16(i))
			if b.round.Number == protocol.FirstRound && !s.PastMidpoint && s.file(b, i) {
				b.read[i] |= filedBit
			}
		}
	}
	d.mark(b)
}

// canMark reports whether it is known for good which outputs a committee's tags are made of.
func (c *Court) canMark(claim, round uint32) bool {
	if round == protocol.FirstRound {
		return c.IsOpened(claim)
	}
	return c.called.has(claim)
}

// fateBySeal judges a ballot's vote on a place as far as the seal alone can.
func (c *Court) fateBySeal(b *Ballot, p committee.Place) pb.Fate {
	switch {
	case int(p.Claim) >= len(c.claims):
		return pb.Fate_FATE_NO_SUCH_CLAIM
	case !b.holding.Has(p): // guard: outsider-vote
		return pb.Fate_FATE_NOT_IN_COMMITTEE
	}
	return pb.Fate_FATE_COUNTED
}
