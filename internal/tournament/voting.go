package tournament

import (
	"cmp"
	"slices"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// An honest validator sends what it has checked in about this many ballots.
const ballotsARound = 8

// validator is how far an honest host has got with its checks. It runs them at the speed at which it scores.
type validator struct {
	// taken holds, by round, the claims that it has started on.
	taken  [2]protocol.Bitmap
	freeAt int64
}

// pendingBallot is a ballot that is ready at some time.
type pendingBallot struct {
	readyAt int64
	command *pb.Command
}

// vote has every validator take up the duties that are open to it. The cartel's votes take no time.
func (m *match) vote() {
	e := m.Open()
	for _, round := range []uint32{protocol.FirstRound, protocol.SecondRound} {
		if !m.votingIn(e, round) {
			continue
		}
		for row := 0; row < e.Table().Len() && m.Open() == e; row++ {
			switch p := m.byKey[protocol.Key(e.Table().Row(row).ID)]; {
			case p.side == cartelSide && m.cartelVotes && !m.shirks(p):
				m.voteForCartel(p, round)
			case p.side == honestSide && !slices.Contains([]Step{Claiming, Opening, Voting}, p.shutOut):
				m.startChecks(p, round)
			}
		}
	}
	slices.SortStableFunc(m.ballots, func(a, b pendingBallot) int { return cmp.Compare(a.readyAt, b.readyAt) })
}

func (m *match) shirks(p *player) bool {
	return m.strategy.Shirks && p.score == 0 && m.Account(p.Name).GetUnpaid() == 0
}

// votingIn reports whether a vote in a round can count.
func (m *match) votingIn(e *ledger.Epoch, round uint32) bool {
	switch {
	case m.Open() != e:
		return false
	case round == protocol.FirstRound:
		return e.Phase() == pb.Phase_PHASE_VALIDATION
	}
	return e.Called() > 0 && (e.Phase() == pb.Phase_PHASE_VALIDATION || m.Now <= e.Summary().GetSecondDeadline())
}

func (m *match) voteForCartel(p *player, round uint32) {
	var ballots []*pb.Command
	for votes := range slices.Chunk(p.Votes(round, m.cartelVote), protocol.MaxVotes) {
		ballots = append(ballots, p.ballot(p.BallotOf(round, votes...)))
	}
	m.post(ballots...)
}

func (m *match) cartelVote(b *protocol.Brief) (uint64, bool) {
	vote := m.strategy.OnOthers
	if m.byKey[protocol.Key(b.Host())].side == cartelSide {
		vote = m.strategy.OnOwn
	}
	if vote == nil {
		return m.check(b)
	}
	return vote(m, b)
}

// check is an honest vote by the cartel.
func (m *match) check(b *protocol.Brief) (uint64, bool) {
	if m.epoch() <= m.setting.Epochs {
		m.Checks++
	}
	return m.Honest(b)
}

// startChecks queues an honest host's ballots for the times at which it will have checked their claims.
func (m *match) startChecks(p *player, round uint32) {
	v, e := &p.validator, m.Open().Summary()
	if v.taken[0] == nil {
		claims := int(e.GetSeal().GetClaims())
		v.taken = [2]protocol.Bitmap{protocol.NewBitmap(claims), protocol.NewBitmap(claims)}
	}
	votes := p.Votes(round, func(b *protocol.Brief) (uint64, bool) {
		if v.taken[round-1].Has(b.Claim()) {
			return 0, false
		}
		v.taken[round-1].Add(b.Claim())
		return m.Honest(b)
	})
	for votes := range slices.Chunk(votes, min(len(votes)/ballotsARound+1, protocol.MaxVotes)) {
		var samples int
		for _, vote := range votes {
			if round == protocol.FirstRound || !v.taken[0].Has(uint32(vote.Claim)) {
				samples += cmp.Or(int(vote.Choice), puzzle.Samples)
			}
		}
		v.freeAt = max(v.freeAt, m.Now) + int64(float64(samples)*float64(e.GetParams().GetWorkMs())/p.speed)
		m.ballots = append(m.ballots, pendingBallot{v.freeAt, p.ballot(p.BallotOf(round, votes...))})
	}
}

// castChecked posts the honest ballots that are ready, and drops those that are too late.
func (m *match) castChecked(e *ledger.Epoch) {
	for ; len(m.ballots) > 0 && m.ballots[0].readyAt <= m.Now; m.ballots = m.ballots[1:] {
		if command := m.ballots[0].command; m.votingIn(e, command.GetBallot().GetRound()) {
			m.post(command)
		}
	}
}
