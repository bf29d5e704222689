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

// votesALine is how many read votes fill a cache line.
const votesALine = 16

func (c *Court) fetchCast(b *Ballot) {
	var sum uint64
	for _, v := range b.read {
		sum += c.cast[v.claim()][0].Load()
	}
	runtime.KeepAlive(sum)
}

// fetchOutputs reads both ends of each first-round slot's window. Its test for nil spares Go's own, which reads the first output.
func (c *Court) fetchOutputs(places []committee.Place) {
	const size, last = uint(len(vote.Outputs{})), (vote.Window - 1) * puzzle.ShortSize
	var found [votesAStep]*vote.Outputs
	for i := range places {
		found[i] = c.dockets[places[i].Claim].outputs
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

// fetchEarlyTags reads the place where each early tag will go. Its first loop finds the claims' tags.
func (c *Court) fetchEarlyTags(places []committee.Place) {
	var found [votesAStep]*earlyTags
	for i := range places {
		found[i] = c.dockets[places[i].Claim].early.Load()
	}
	var sum uint64
	for i := range places {
		if early, slot := found[i], places[i].Slot%committee.Slots; early != nil {
			sum += early.tags[slot].Load() + uint64(early.rows[slot].Load())
		}
	}
	runtime.KeepAlive(sum)
}

// fetchStatuses reads the start, the middle and the end of each claim's status.
func (c *Court) fetchStatuses(claims []uint32) {
	var sum int
	for _, claim := range claims {
		s := c.status(claim)
		sum += len(s.rulings) + len(s.disputes) + int(c.claims[claim].openedAt.Load())
		if s.verdict != nil {
			sum++
		}
	}
	runtime.KeepAlive(sum)
}

func (c *Court) fetchSealed(b *Ballot) {
	var sum uint64
	for i := range b.fates {
		if claim := b.place(i).Claim; int(claim) < len(c.dockets) {
			sum += c.dockets[claim].Score
		}
	}
	runtime.KeepAlive(sum)
}

// Fetch reads what an entry's openings, its other commands on the given claims, and its ballots will need on the applying goroutine.
// Its first loop finds their places.
func (c *Court) Fetch(openings []*Opening, claims []uint32, ballots []*Ballot) {
	var sum int64
	for _, b := range ballots {
		sum += int64(b.hash[0]) + int64(b.row)
	}
	for _, o := range openings {
		sum += int64(o.claim)
	}
	for _, claim := range claims {
		runtime.KeepAlive(c.status(claim))
		runtime.KeepAlive(c.dockets[claim].outputs)
		runtime.KeepAlive(c.dockets[claim].early.Load())
		sum += int64(c.cast[claim][0].Load())
	}
	c.fetchStatuses(claims)
	for _, b := range ballots {
		runtime.KeepAlive(c.ballots.chain(&b.hash).Load())
		sum += c.voters[b.row].junk.Load()
		for i := 0; i < len(b.read); i += votesALine {
			sum += int64(b.read[i])
		}
	}
	runtime.KeepAlive(sum)
}

func (c *Court) fetchKeys(rows []int32) {
	var sum byte
	for _, row := range rows {
		sum += c.keys[row][0]
	}
	runtime.KeepAlive(sum)
}
