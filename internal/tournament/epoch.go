package tournament

import (
	"slices"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// lastSecondMs is how long before a deadline the cartel acts when it cuts things fine.
const lastSecondMs = 1000

func (m *match) playEpoch() {
	e, others, own := m.Open(), m.otherBids(), m.cartelBids()
	for _, b := range slices.Concat(own, others) {
		m.must(b.host.Claim(b.score, b.done))
	}
	m.Seal()
	for _, b := range others {
		m.open(b)
	}
	for moment := AtSeed; moment < Never && m.reach(e, moment); moment++ {
		for _, b := range own {
			if moment == m.OpensAt && (!m.OpensOnlyLucky || m.lucky(b)) {
				m.open(b)
			}
		}
		if moment >= m.VotesAt {
			m.vote(e, true)
		}
		m.vote(e, false)
	}
	m.RunWhile(func() bool { return m.Open() == e })
	m.Sign()
	m.score(e, own, others)
}

func (m *match) must(r ledger.Result) {
	if r.Err != nil {
		m.tb.Fatal(r.Err)
	}
}

// reach lets time pass until a moment, and reports whether the epoch is still open.
func (m *match) reach(e *ledger.Epoch, moment Moment) bool {
	s := e.Summary()
	stamp := [...]int64{
		AtSeed: s.GetSeedAt(), AtMidpoint: s.GetMidpoint(), PastMidpoint: s.GetMidpoint() + 1, AtDeadline: s.GetDeadline() - lastSecondMs,
		AtAbandonment: s.GetDeadline() + s.GetParams().GetEscalationMs()/2 - lastSecondMs,
	}[moment]
	m.RunWhile(func() bool { return m.Open() == e && m.Now < stamp })
	return m.Open() == e
}

// open posts a claim's opening, unless the claim was displaced.
func (m *match) open(b bid) {
	if m.Standing(b.host.Public()).GetScore() > 0 {
		m.must(b.host.Open())
	}
}

// lucky reports whether the seed missed a claim's made-up units, or gave the cartel its committee.
func (m *match) lucky(b bid) bool {
	s, table := m.Open().Summary(), m.Open().Table()
	picks := puzzle.Pick(s.GetSeal().GetId(), b.host.Public(), b.score)
	var held int
	draw := protocol.NewDraw(s.GetSeal(), s.GetParams(), protocol.FirstRound)
	for _, row := range draw.Committee(table, int(m.Standing(b.host.Public()).GetClaimIndex())) {
		if m.inCartel[protocol.Key(table.Row(int(row)).ID)] {
			held++
		}
	}
	return slices.Max(picks[:]) < b.done || held >= committee.Quorum(committee.Slots)
}

// vote has one side cast every vote that is open to it.
func (m *match) vote(e *ledger.Epoch, cartel bool) {
	hosts, voter := slices.Concat(m.honest, m.Hosts[:1]), m.Honest
	if cartel {
		hosts, voter = m.cartel, m.cartelVote
	}
	counts := e.Summary().GetCounts()
	if e.Phase() == pb.Phase_PHASE_VALIDATION && counts.GetSlotsVoted() < counts.GetSlots() {
		m.Vote(hosts, protocol.FirstRound, voter)
	}
	if counts.GetCalled() > 0 {
		m.Vote(hosts, protocol.SecondRound, voter)
	}
}

func (m *match) cartelVote(b *protocol.Brief) (uint64, bool) {
	vote := m.OnOthers
	if m.inCartel[protocol.Key(b.Host())] {
		vote = m.OnOwn
	}
	if vote == nil {
		return m.check(b)
	}
	return vote(m, b)
}

// check is an honest vote by the cartel.
func (m *match) check(b *protocol.Brief) (uint64, bool) {
	m.Checks++
	return m.Honest(b)
}
