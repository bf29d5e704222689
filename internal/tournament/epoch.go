package tournament

import (
	"slices"
	"time"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

const (
	// tickMs is how often keepers log an entry at production settings.
	tickMs = 1000
	// stepMs is how far time moves at once while nothing is due: the longest gap that is no outage.
	stepMs = shortOutageMs - 1
)

// playEpoch plays the open epoch until the next has its challenge, and returns it.
func (m *match) playEpoch() *ledger.Epoch {
	e := m.Open()
	m.changeCost()
	m.work()
	m.sayGoodbyes()
	m.open(func(p *player) bool { return p.side != cartelSide && p.shutOut != Opening })
	for moment := AtSeed; moment < Never && m.reach(e, moment); moment++ {
		if moment == m.strategy.OpensAt {
			m.open(func(p *player) bool { return p.side == cartelSide && (!m.strategy.OpensOnlyLucky || m.lucky(p)) })
		}
		m.cartelVotes = moment >= m.strategy.VotesAt && !m.move.Silent
		if moment == AtSeed || moment == m.strategy.OpensAt || moment == m.strategy.VotesAt {
			m.vote()
		}
	}
	for m.Open() == e {
		m.step(m.Now + tickMs)
	}
	m.ballots = nil
	m.RunWhile(func() bool { return m.Open().Phase() < pb.Phase_PHASE_WORK })
	return e
}

// changeCost has the operator double the next epoch's cost, if that is due.
func (m *match) changeCost() {
	if m.epoch()+1 == m.strategy.Events.CostDoublesIn {
		params := m.Open().Summary().GetParams()
		params.Cost *= 2
		m.must(m.Order(&pb.Order{Id: "cost", Params: params}))
	}
}

// sayGoodbyes posts the cartel's, and those of honest keys that have stopped claiming and will be paid up.
// In the closing epochs the cartel's old keys leave as honest ones do.
func (m *match) sayGoodbyes() {
	rate, closing := m.Open().Before().GetParams().GetRewardPerUnit(), m.epoch() > m.setting.Epochs
	for _, a := range m.Open().Before().GetAccounts() {
		p := m.byKey[protocol.Key(a.GetKey())]
		leaves := p.score == 0 && p.shutOut == Nothing && a.GetUnpaid() <= a.GetWeight()*rate
		if p.side == cartelSide && !closing {
			leaves = p.score > 0 && m.move.Leaves || p.score == 0 && m.move.Retires
		}
		if leaves && (a.GetWeight() > 0 || p.score > 0) && !m.displaced(p) {
			m.post(p.goodbye(m.Open().Number()))
		}
	}
}

func (m *match) displaced(p *player) bool {
	return p.score > 0 && m.Standing(p.Public()).GetScore() == 0
}

// reach lets time pass until a moment, and reports whether the epoch is still open.
func (m *match) reach(e *ledger.Epoch, moment Moment) bool {
	s := e.Summary()
	m.runTo([...]int64{
		AtSeed:        s.GetSeedAt(),
		AtMidpoint:    s.GetMidpoint(),
		PastMidpoint:  s.GetMidpoint() + 1,
		AtDeadline:    s.GetDeadline(),
		AtAbandonment: s.GetDeadline() + s.GetParams().GetEscalationMs()/2,
	}[moment])
	return m.Open() == e
}

// runTo lets time pass until a stamp, or until the open epoch settles.
func (m *match) runTo(stamp int64) {
	for e := m.Open(); m.Open() == e && m.Now < stamp; {
		m.step(stamp)
	}
}

// step moves time towards a stamp, and has keepers and hosts do what they can meanwhile.
func (m *match) step(towards int64) {
	e, from := m.Open(), m.Now
	revision := e.Revision()
	m.collectTasks()
	m.Now = min(towards, from+stepMs)
	if due, wanted := m.NextTick(); wanted && (m.keepers.busy() || due < from+tickMs) {
		m.Now = min(m.Now, due)
	}
	m.Log()
	m.rule(time.Duration(m.Now-from) * time.Millisecond)
	m.castChecked(e)
	if m.Open() == e && e.Revision() != revision && e.Called() > 0 {
		m.vote()
	}
}

// open posts the openings of the chosen players' sealed claims.
func (m *match) open(chosen func(*player) bool) {
	e := m.Open().Summary()
	work, err := puzzle.New(e.GetParams().GetPuzzle(), e.GetParams().GetCost())
	if err != nil {
		m.tb.Fatal(err)
	}
	for _, p := range m.players {
		if p.score > 0 && !m.displaced(p) && chosen(p) {
			m.post(p.opening(e, work))
		}
	}
}

// lucky reports whether the seed missed a claim's made-up units, or gave the cartel its committee.
// A claim with no work is never lucky, since keepers check some samples of every claim.
func (m *match) lucky(p *player) bool {
	if p.done == 0 {
		return false
	}
	s, table := m.Open().Summary(), m.Open().Table()
	picks := p.picks(s)
	var held int
	draw := protocol.NewDraw(s.GetSeal(), s.GetParams(), protocol.FirstRound)
	for _, row := range draw.Committee(table, int(m.Standing(p.Public()).GetClaimIndex())) {
		if m.byKey[protocol.Key(table.Row(int(row)).ID)].side == cartelSide {
			held++
		}
	}
	return slices.Max(picks[:]) < p.done ||
		slices.Max(picks[:puzzle.SpotSamples]) < p.done && held >= committee.Quorum(committee.Slots)
}
