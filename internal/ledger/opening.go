package ledger

import (
	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

// claimsAWorker is how many claims' early votes make a piece of work worth handing to another core.
const claimsAWorker = 8

// earlyVotes holds the votes that came before their claims' openings. It is for the applying goroutine alone.
type earlyVotes struct {
	byClaim []*earlyPanel
	spare   []*earlyPanel
	// keys has the key of each row of the weight table that has cast an early vote.
	keys []vote.Key
}

// earlyPanel has each slot's tag and its validator's row. The tag is zero if the slot has not voted.
type earlyPanel [committee.Slots]struct {
	tag vote.Tag
	row int32
}

func (e *earlyVotes) keep(v committee.Place, tag vote.Tag, row int32) {
	p := e.byClaim[v.Claim]
	if p == nil {
		if last := len(e.spare) - 1; last >= 0 {
			p, e.spare = e.spare[last], e.spare[:last]
		} else {
			p = new(earlyPanel)
		}
		e.byClaim[v.Claim] = p
	}
	p[v.Slot].tag, p[v.Slot].row = tag, row
}

func (s *state) planOpening(o *pb.Opening) (plan, error) {
	if err := s.needSeal(o.GetEpoch(), o.GetSealId()); err != nil {
		return plan{}, err
	}
	a := s.bank.of(o.GetHost())
	if a == nil || a.claim == absent {
		return plan{}, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "this key has no claim in the snapshot of epoch %d", o.GetEpoch())
	}
	index, h, size := uint32(a.claim), a.read(), puzzle.Samples*protocol.Layout(s.summary).OutputSize()
	switch {
	case !h.claims(o.GetScore(), o.GetRoot()):
		return plan{}, pb.Refuse(pb.Reason_REASON_CONFLICT, "the sealed claim has score %d and root %x; open that one", h.score, h.root)
	case len(o.GetOutputs()) != size:
		return plan{}, malformed("an opening in epoch %d has %d bytes of outputs, not %d", o.GetEpoch(), size, len(o.GetOutputs()))
	case s.voting.opened(index):
		return plan{}, nil
	case s.voting.status(index).closed():
		return plan{}, pb.Refuse(pb.Reason_REASON_TOO_LATE, "the claim stayed unopened for too long, and is abandoned")
	}
	return plan{change: func(l *Ledger) { l.open(index, o.GetOutputs()) }}, nil
}

func (l *Ledger) open(index uint32, outputs []byte) {
	l.voting.open(index, outputs, l.now)
	l.counts().Opened++
	if l.hasCommittee(index) {
		l.counts().Slots += committee.Slots
		l.toMark = append(l.toMark, index)
	}
	l.touch(index)
}

// markEarlyVotes marks the votes that were waiting for the openings of this entry.
func (l *Ledger) markEarlyVotes() {
	inParallel(len(l.toMark), claimsAWorker, func(from, to int) {
		m := markers.Get().(*marker)
		defer markers.Put(m)
		for _, index := range l.toMark[from:to] {
			if early := l.early.byClaim[index]; early != nil {
				l.markPanel(index, early, &m.Tagger)
			}
		}
	})
	for _, index := range l.toMark {
		if early := l.early.byClaim[index]; early != nil {
			l.counts().SlotsVoted += uint64(panel(l.voting.claims[index].first[:]).count(unmarked))
			l.early.byClaim[index], l.early.spare = nil, append(l.early.spare, early)
		}
	}
	l.toMark = l.toMark[:0]
}

// markPanel marks one claim's early votes, and leaves their panel empty.
func (l *Ledger) markPanel(index uint32, early *earlyPanel, tagger *vote.Tagger) {
	round := l.voting.rounds[0]
	l.early.fetchKeys(early)
	for slot := range early {
		if v := &early[slot]; v.tag != (vote.Tag{}) {
			tagger.Add(round, &l.early.keys[v.row], committee.Place{Claim: index, Slot: uint16(slot)}, vote.All(), &l.voting.outputs[index])
		}
	}
	// The marks are gathered first, as each change to the claim's own takes a locked instruction.
	var marked [len(claim{}.first)]uint64
	tags := tagger.Tags()
	for slot := range early {
		if v := &early[slot]; v.tag != (vote.Tag{}) {
			word, bit := bitOf(round.Position(uint16(slot)), markOf(v.tag, tags[0]))
			marked[word] |= bit
			tags, v.tag = tags[1:], vote.Tag{}
		}
	}
	for word, bits := range marked {
		l.voting.claims[index].first[word].Or(bits)
	}
}

func markOf(given, right vote.Tag) mark {
	if given == right {
		return valid
	}
	return invalid
}
