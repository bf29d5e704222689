package court

import (
	"runtime"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

// A ballot's votes are on claims far apart, so in a large epoch each misses the processor's caches. These
// loops only read what the next one will need. They do nothing else, so their misses overlap: even the
// copying of a struct would make each wait for the last. journal/ledger-speed.md has the gains.

func (c *Court) fetchClaims(places []committee.Place) {
	var sum int64
	for i := range places {
		sum += c.claims[places[i].Claim].openedAt.Load()
	}
	runtime.KeepAlive(sum)
}

// fetchVotes reads the start, the middle and the end of each ballot's votes on some ranges of claims.
func fetchVotes(ballots []*Ballot, from, to int) {
	var sum byte
	for _, b := range ballots {
		if first, last := int(b.starts[from]), int(b.starts[to])-1; first <= last {
			sum += b.votes[first*vote.Size] + b.votes[last*vote.Size] + b.votes[(first+last)/2*vote.Size]
		}
	}
	runtime.KeepAlive(sum)
}

// fetchOutputs reads both ends of each first-round slot's window. Its test for nil spares Go's own, which reads the first output.
func (c *Court) fetchOutputs(places []committee.Place) {
	const size, last = uint(len(vote.Outputs{})), (vote.Window - 1) * puzzle.ShortSize
	var found [votesAStep]*vote.Outputs
	for i := range places {
		found[i] = c.outputs[places[i].Claim]
	}
	var sum byte
	for i := range places {
		first := uint(c.rounds[0].Position(places[i].Slot%committee.Slots)) * puzzle.ShortSize
		if outputs := found[i]; outputs != nil {
			sum += outputs[first%size] + outputs[(first+last)%size]
		}
	}
	runtime.KeepAlive(sum)
}

// fetchPlaces reads the place where each early vote will go. Its first loop finds the panels.
func (e *earlyVotes) fetchPlaces(places []committee.Place) {
	var panels [votesAStep]*earlyPanel
	for i := range places {
		panels[i] = e.byClaim[places[i].Claim].Load()
	}
	var sum byte
	for i := range places {
		if early, slot := panels[i], places[i].Slot%committee.Slots; early != nil {
			sum += early[slot].tag[0] + byte(early[slot].row)
		}
	}
	runtime.KeepAlive(sum)
}

// fetchStatuses reads the start, the middle and the end of each claim's status.
func (c *Court) fetchStatuses(claims []uint32) {
	var sum int
	for _, claim := range claims {
		s := c.status(claim)
		sum += len(s.rulings) + len(s.disputes)
		if s.verdict != nil {
			sum++
		}
	}
	runtime.KeepAlive(sum)
}

func (c *Court) fetchSealed(b *Ballot) {
	var sum uint64
	for i := range b.fates {
		if claim := b.place(i).Claim; int(claim) < len(c.sealed) {
			sum += uint64(c.sealed[claim].Host[0]) + c.sealed[claim].Score
		}
	}
	runtime.KeepAlive(sum)
}

// Fetch reads what an entry's openings, of the given claims, and its ballots will need on the applying goroutine. Its first loop finds their places.
func (c *Court) Fetch(opened []uint32, ballots []*Ballot) {
	var sum int64
	for _, b := range ballots {
		sum += int64(b.hash[0]) + int64(b.row)
	}
	for _, claim := range opened {
		runtime.KeepAlive(c.status(claim))
		runtime.KeepAlive(c.outputs[claim])
		sum += c.claims[claim].openedAt.Load()
	}
	for _, b := range ballots {
		runtime.KeepAlive(c.ballots.chain(&b.hash).Load())
		sum += c.voters[b.row].junk.Load() + int64(c.early.keys[b.row][0])
	}
	runtime.KeepAlive(sum)
}

func (e *earlyVotes) fetchKeys(p *earlyPanel) {
	var sum byte
	for slot := range p {
		sum += e.keys[p[slot].row][0]
	}
	runtime.KeepAlive(sum)
}
