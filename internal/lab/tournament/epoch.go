package tournament

import (
	"time"

	"kestrelgrid.example/assay/internal/keeper/checks"
	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

const (
	// tickMs is how far time moves at once while keepers have samples to run, and stepMs while they have none.
	tickMs, stepMs = 1000, 5000
)

// playEpoch plays the open epoch until the next has its challenge, and returns it.
func (m *match) playEpoch() ledger.Record {
	m.playing = m.Open().Number()
	m.changeSettings()
	m.excuse()
	m.work()
	m.sayGoodbyes()
	m.keepers.secrets = checks.SecretsOf(m.Open(), protocol.PartWith(m.Open().Summary().GetSeal(), 0))
	m.open(func(p *player) bool { return p.side != cartelSide && p.shutOut != Opening })
	sealed := m.Open().Summary()
	for moment := AtSeed; moment < Never && m.reach(sealed, moment); moment++ {
		if moment == m.strategy.OpensAt {
			m.open(func(p *player) bool { return p.side == cartelSide && (!m.strategy.OpensOnlyLucky || m.lucky(p)) })
		}
		m.cartelVotes = moment >= m.strategy.VotesAt && !m.move.Silent
		if moment == AtSeed || moment == m.strategy.OpensAt || moment == m.strategy.VotesAt {
			m.vote()
		}
	}
	for m.unsettled() {
		m.step(m.Now + tickMs)
	}
	m.ballots, m.keepers.pending = nil, nil
	m.keepers.ahead, m.keepers.nextAhead = map[uint32]bool{}, 0
	clear(m.seenTags)
	m.RunWhile(func() bool { return m.Open().Phase() < pb.Phase_PHASE_WORK })
	return m.Settled
}

func (m *match) unsettled() bool { return m.Open().Number() == m.playing }

// changeSettings has the operator change the next epoch's cost or puzzle, if that is due.
func (m *match) changeSettings() {
	const leastArgon2Cost = 8
	params := m.params()
	switch m.epoch() + 1 {
	case m.strategy.Events.CostDoublesIn:
		params.Cost *= 2
	case m.strategy.Events.PuzzleChangesIn:
		params.Puzzle, params.Cost = puzzle.KindArgon2id, leastArgon2Cost
	default:
		return
	}
	m.must(m.Order(&pb.Order{Id: "settings", Params: params}))
}

// sayGoodbyes posts the cartel's, and those of honest keys that have stopped claiming.
func (m *match) sayGoodbyes() {
	var goodbyes []*pb.Command
	for _, a := range m.Open().Before().GetAccounts() {
		p := m.byKey[protocol.Key(a.GetKey())]
		leaves := p.score == 0 && p.shutOut == Nothing && !m.move.RivalsRest
		if p.side == cartelSide {
			leaves = p.score > 0 && m.move.Leaves || p.score == 0 && m.move.Retires
		}
		if leaves && (a.GetWeight() > 0 || p.score > 0) && !m.displaced(p) {
			goodbyes = append(goodbyes, p.goodbye(m.playing))
		}
	}
	m.post(goodbyes...)
}

func (m *match) displaced(p *player) bool {
	return p.score > 0 && m.Open().Standing(p.Public()).GetScore() == 0
}

// reach lets time pass until a moment, and reports whether the epoch is still open.
func (m *match) reach(sealed *pb.Epoch, moment Moment) bool {
	m.runTo([...]int64{
		AtSeed:        sealed.GetSeedAt(),
		AtMidpoint:    sealed.GetMidpoint(),
		PastMidpoint:  sealed.GetMidpoint() + 1,
		AtDeadline:    sealed.GetDeadline(),
		PastDeadline:  sealed.GetDeadline() + 1,
		AtAbandonment: sealed.GetDeadline() + sealed.GetParams().GetEscalationMs()/2,
	}[moment])
	return m.unsettled()
}

// runTo lets time pass until a stamp, or until the open epoch settles.
func (m *match) runTo(stamp int64) {
	for m.unsettled() && m.Now < stamp {
		m.step(stamp)
	}
}

// step moves time towards a stamp, and has keepers and hosts do what they can meanwhile.
func (m *match) step(towards int64) {
	from := m.Now
	due, wanted := m.NextTick()
	if wanted && (len(m.keepers.pending) > 0 || due < from+tickMs) {
		towards = min(towards, due)
	}
	m.GoTo(min(towards, from+stepMs))
	m.castChecked()
	newDuties := m.rule(time.Duration(m.Now-from) * time.Millisecond)
	if newDuties {
		m.vote()
	}
}

// open posts the openings of the chosen players' sealed claims.
func (m *match) open(chosen func(*player) bool) {
	var openings []*pb.Command
	e := m.Open()
	for _, p := range m.players {
		if p.score > 0 && !m.displaced(p) && chosen(p) {
			claim := e.Standing(p.Public()).GetClaimIndex()
			openings = append(openings, p.opening(e.Summary(), *m.Right(claim)))
			m.keepers.pending = append(m.keepers.pending, claim)
		}
	}
	m.post(openings...)
}

// lucky reports whether every sample of a claim falls on real work, or is one that a bug or colluders' slots cover.
func (m *match) lucky(p *player) bool {
	e, round := m.Open(), m.Round(protocol.FirstRound)
	wrong := p.wrongSamples(e.Summary()).Within(m.exposed())
	if !m.strategy.Colludes {
		return wrong.Empty()
	}
	votes := make([]byte, round.Size())
	for slot, row := range round.Committee(e.Table(), int(e.Standing(p.Public()).GetClaimIndex())) {
		if m.byKey[protocol.Key(e.Table().Row(int(row)).ID)].side == cartelSide {
			votes[slot] = protocol.SlotValid
		}
	}
	return wrong.Without(round.CoveredBy(round.WithoutIdle(votes, e.Summary().GetIdleSlots()), vote.All(), vote.SpotOf(e.Summary()))).Empty()
}
