package tournament

import (
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
)

const (
	// A host has a claim in after this percentage of the work phase, and raises last this long before the seal.
	firstClaimPercent, marginMs = 30, 1000
	// An outage lasts this part of the work phase.
	outageDivisor = 4
	// A unit of the second puzzle takes this part of the time of one of the first. The ledger does not know it.
	secondPuzzleTime = 0.3

	baitEpochs, baitPercent = 10, 5
)

// work plays the work phase, until the seed exists.
func (m *match) work() {
	start := m.Open().Summary()
	workMs := start.GetParams().GetWorkMs()
	m.beginTurns()
	m.runTo(start.GetWorkAt() + workMs*firstClaimPercent/100)
	m.claimHonestly(Nothing, Raising, RaisingInOvertime, Opening, Voting)
	if m.hasOutages() && m.strategy.Events.OutageHidesRaises {
		m.claimForCartel()
	} else {
		m.runTo(start.GetSealAt() - marginMs)
		m.claimHonestly(Nothing, RaisingInOvertime, Opening, Voting)
		m.claimForCartel()
	}
	m.claimWithoutWork()

	if m.hasOutages() {
		m.sufferOutages(m.strategy.Events.Outages, start)
	}
	published := m.Open().Summary().GetSealAt()
	if m.Now < published-marginMs {
		m.runTo(published - marginMs)
		m.claimHonestly(Nothing, Opening, Voting)
		m.claimForCartel()
	}
	if m.strategy.RaisesLast {
		m.runTo(published - 1)
		m.claimForCartel()
	}
	if m.strategy.Late.By > 0 {
		m.raiseLate(published)
	}
	m.runTo(published)
	m.Seal()
}

func (m *match) hasOutages() bool {
	return m.strategy.Events.Outages > 0 && m.strategy.Events.OutagesIn.has(m.epoch())
}

// sufferOutages stops the record just before the seal, each time that it is due.
func (m *match) sufferOutages(outages int, start *pb.Epoch) {
	for range outages {
		m.runTo(m.Open().Summary().GetSealAt() - 1)
		m.Outage(start.GetParams().GetWorkMs() / outageDivisor)
	}
}

// beginTurns forgets the last epoch, and shuts out the honest hosts that the flood reaches, largest first.
func (m *match) beginTurns() {
	for _, p := range m.players {
		p.turn = turn{}
	}
	flood := m.strategy.Flood
	if !flood.In.has(m.epoch()) {
		return
	}
	// The 1 makes up for rounding, so that a share of 1 reaches all.
	share := flood.Share + flood.Growth*float64(m.epoch()-flood.In.First)
	reach := share*total(m.honestMachines) + 1
	for machine, score := range slices.Backward(m.honestMachines) {
		step := flood.RestFrom
		if score <= reach {
			step, reach = flood.From, reach-score
		}
		for _, p := range m.owners[machine] {
			p.shutOut = step
		}
	}
}

// unitTime returns how long a unit takes, beside one at the first settings.
func unitTime(p *pb.Params) float64 {
	if p.GetPuzzle() == puzzle.KindArgon2id {
		return secondPuzzleTime
	}
	return float64(p.GetCost())
}

// workSoFar returns the units that some machines have done in the open epoch.
func (m *match) workSoFar(machines []float64) []float64 {
	e, work := m.Open().Summary(), m.setting.speeds(machines, m.epoch())
	for i := range work {
		work[i] *= float64(m.Now-e.GetWorkAt()) / float64(e.GetParams().GetWorkMs()) / unitTime(e.GetParams())
	}
	return work
}

// claimHonestly posts the work so far of the honest hosts that are shut out from one of the steps.
func (m *match) claimHonestly(steps ...Step) {
	e := m.Open().Summary()
	for machine, units := range m.workSoFar(m.honestMachines) {
		p := m.owners[machine][m.setting.ownerOf(machine, m.epoch())]
		p.speed = m.honestMachines[machine] / unitTime(e.GetParams())
		if slices.Contains(steps, p.shutOut) && !m.move.RivalsRest {
			m.claim(e, p, uint64(units), uint64(units))
		}
	}
}

func (m *match) claimForCartel() {
	if m.move.Idle {
		return
	}
	e, keys := m.Open().Summary(), m.keySets[m.move.Keys]
	if m.move.Token {
		least := e.GetParams().GetMinScore()
		m.claim(e, keys[len(keys)-1], least, least)
		return
	}
	for i, units := range deal(m.cartelsWorkSoFar(), len(keys)) {
		if m.strategy.SecondKeys {
			m.claimUnderTwoKeys(e, keys[i], m.secondKeys[i], units)
			continue
		}
		score := units
		if m.epoch() > m.strategy.HonestUntil {
			score = padded(units, m.strategy.PadPercent)
		}
		m.claim(e, keys[i], score, units)
	}
}

// claimUnderTwoKeys posts a machine's work so far. What it did before an outage is the first key's, and the rest the second's.
func (m *match) claimUnderTwoKeys(e *pb.Epoch, first, second *player, units uint64) {
	switch {
	case !m.hasOutages():
		m.claim(e, first, units/2, units/2)
		m.claim(e, second, units-units/2, units-units/2)
	case first.score == 0:
		m.claim(e, first, units, units)
	default:
		m.claim(e, second, units-first.score, units-first.score)
	}
}

// claimWithoutWork posts the cartel's fakes, and the outsider's bait.
func (m *match) claimWithoutWork() {
	e := m.Open().Summary()
	if fakes := m.strategy.Fakes; fakes.Score > 0 && fakes.In.has(m.epoch()) {
		for _, p := range m.fakes {
			score := max(fakes.Score, e.GetParams().GetMinScore())
			m.claim(e, p, score, score*fakes.RightPercent/100)
		}
	}
	if m.strategy.Bait && m.epoch()%baitEpochs == 2 {
		m.claim(e, m.outsider, padded(meanScore, baitPercent), meanScore)
	}
}

func padded(units, percent uint64) uint64 { return units + (units*percent+99)/100 }

// claim posts a score, unless that is under the minimum.
func (m *match) claim(e *pb.Epoch, p *player, score, done uint64) {
	if score >= e.GetParams().GetMinScore() {
		p.score, p.done = score, done
		m.post(p.claim(e))
	}
}
