package ledger

import (
	"runtime"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

// A ballot's votes are on claims far apart, so in a large epoch each misses the processor's caches. These
// loops only read what the next one will need. They do nothing else, so their misses overlap: even the
// copying of a struct would make each wait for the last. journal/ledger-speed.md has the gains.

func (v *voting) fetchClaims(places []committee.Place) {
	var sum int64
	for i := range places {
		sum += v.claims[places[i].Claim].openedAt.Load()
	}
	runtime.KeepAlive(sum)
}

// fetchOutputs reads both ends of the windows of first-round slots, whose claims must be opened.
func (v *voting) fetchOutputs(places []committee.Place) {
	const size, last = uint(len(vote.Outputs{})), (vote.Window - 1) * puzzle.ShortSize
	var sum byte
	round := v.rounds[0]
	for i := range places {
		outputs, first := &v.outputs[places[i].Claim], uint(round.Position(places[i].Slot))*puzzle.ShortSize
		sum += outputs[first%size] + outputs[(first+last)%size]
	}
	runtime.KeepAlive(sum)
}

func (e *earlyVotes) fetchPanels(places []committee.Place) {
	var sum int32
	for i := range places {
		if p := e.byClaim[places[i].Claim]; p != nil {
			sum += p[places[i].Slot%committee.Slots].row
		}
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
