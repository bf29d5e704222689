package rules4

import (
	"slices"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// earlyVote is a vote that came before its claim's opening.
type earlyVote struct {
	slot uint16
	tag  vote.Tag
	key  vote.Key
}

// count judges and counts the votes of an entry's ballots, and reviews each claim that the entry has changed.
func (l *Ledger) count(ballots []*ballot) {
	for _, index := range l.touched {
		l.markEarlyVotes(index)
	}
	for _, b := range ballots {
		l.markVotes(b)
		for i := range b.fates {
			if b.fates[i] == pb.Fate_FATE_COUNTED {
				b.fates[i] = l.fateNow(b, i, b.place(i))
			}
			if b.fates[i] == pb.Fate_FATE_COUNTED {
				l.countVote(b, i)
			}
		}
	}
	slices.Sort(l.touched)
	for _, index := range slices.Compact(l.touched) {
		if l.hasNews(index) {
			l.review(index)
		}
	}
	l.touched = l.touched[:0]
}

// markVotes checks the tags of a ballot's votes on opened claims.
func (l *Ledger) markVotes(b *ballot) {
	v := l.voting
	var marked []int
	for i, fate := range b.fates {
		if p := b.place(i); fate == pb.Fate_FATE_COUNTED && v.opened(p.Claim) {
			v.tagger.Add(b.round, &b.key, p, v.listed(p.Claim, b.round.Number), v.claims[p.Claim].outputs)
			marked = append(marked, i)
		}
	}
	for n, right := range v.tagger.Tags() {
		b.marks[marked[n]] = markOf(b.tag(marked[n]), right)
	}
}

func (l *Ledger) countVote(b *ballot, i int) {
	p, m := b.place(i), b.marks[i]
	votes, _ := l.voting.panel(p.Claim, b.round.Number)
	votes.set(b.round.Position(p.Slot), m)
	c := &l.voting.claims[p.Claim]
	if m == unmarked {
		c.early = append(c.early, earlyVote{p.Slot, b.tag(i), b.key})
		return
	}
	if b.round.Number == protocol.FirstRound {
		l.counts().SlotsVoted++
	}
	c.patience--
	if c.patience <= 0 || m == invalid {
		l.touch(p.Claim)
	}
}

// markEarlyVotes marks the votes that were waiting for a claim, if it is now opened.
func (l *Ledger) markEarlyVotes(index uint32) {
	v := l.voting
	if !v.opened(index) {
		return
	}
	c, round := &v.claims[index], v.rounds[0]
	for i := range c.early {
		v.tagger.Add(round, &c.early[i].key, committee.Place{Claim: index, Slot: c.early[i].slot}, vote.All(), c.outputs)
	}
	for i, right := range v.tagger.Tags() {
		panel(c.first[:]).set(round.Position(c.early[i].slot), markOf(c.early[i].tag, right))
		l.counts().SlotsVoted++
	}
	c.early = nil
}

func (v *voting) dropEarlyVotes() {
	for index := range v.claims {
		v.claims[index].early = nil
	}
}

func markOf(given, right vote.Tag) mark {
	if given == right {
		return valid
	}
	return invalid
}
