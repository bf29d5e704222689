package tournament

import (
	"cmp"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// An honest validator sends what it has checked in about this many ballots.
const ballotsARound = 4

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
	table := m.Open().Table()
	for _, round := range []uint32{protocol.FirstRound, protocol.SecondRound} {
		for row := 0; row < table.Len() && m.votingIn(round); row++ {
			switch p := m.byKey[protocol.Key(table.Row(row).ID)]; {
			case p.side == cartelSide && m.strategy.SkipsCalls && round == protocol.SecondRound:
			case p.side == cartelSide && m.cartelVotes && (p.score > 0 || !m.strategy.Shirks):
				m.voteForCartel(p, round)
			case p.side == honestSide && !slices.Contains([]Step{Claiming, Opening, Voting}, p.shutOut):
				m.startChecks(p, round)
			}
		}
	}
	slices.SortStableFunc(m.ballots, func(a, b pendingBallot) int { return cmp.Compare(a.readyAt, b.readyAt) })
}

// votingIn reports whether a vote in a round can count, or be paid.
func (m *match) votingIn(round uint32) bool {
	return m.unsettled() && (round == protocol.FirstRound || m.Open().Summary().GetCounts().GetCalled() > 0)
}

func (m *match) voteForCartel(p *player, round uint32) {
	all := p.Votes(round, m.cartelVote)
	for i, v := range all {
		if m.strategy.CopiesTags && !m.isCartels(m.Open().Brief(v.Claim, round)) {
			all[i].Tag = m.seenTags[v.Claim]
		}
	}
	var ballots []*pb.Command
	for votes := range slices.Chunk(all, protocol.MaxVotes) {
		ballots = append(ballots, p.ballot(round, votes))
	}
	m.post(ballots...)
}

func (m *match) isCartels(b vote.Brief) bool { return m.byKey[b.Host].side == cartelSide }

func (m *match) cartelVote(b vote.Brief) (*vote.Outputs, bool) {
	switch own := m.isCartels(b); {
	case own && m.strategy.Colludes:
		return m.Colluding(b)
	case own && m.strategy.Bug == EveryonesBug && m.Open().Finding(b.Claim) == nil:
		return m.misled(b.Claim, vote.Bonded(m.Open().Summary())), true
	case !own && m.strategy.OnOthers != nil:
		return m.strategy.OnOthers(m, b)
	}
	return m.Honest(b)
}

// startChecks queues an honest host's ballots for the times at which it will have run their samples.
func (m *match) startChecks(p *player, round uint32) {
	v, e := &p.validator, m.Open()
	if v.taken[0] == nil {
		claims := int(protocol.SealedClaims(e.Summary().GetSeal()))
		v.taken = [2]protocol.Bitmap{protocol.NewBitmap(claims), protocol.NewBitmap(claims)}
	}
	all := p.Votes(round, func(b vote.Brief) (*vote.Outputs, bool) {
		if v.taken[round-1].Has(b.Claim) {
			return nil, false
		}
		v.taken[round-1].Add(b.Claim)
		return m.honestVote(p, b)
	})
	msASample := float64(e.Summary().GetParams().GetWorkMs()) / p.speed
	for votes := range slices.Chunk(all, min(len(all)/ballotsARound+1, protocol.MaxVotes)) {
		var samples int
		for _, cast := range votes {
			m.seenTags[cast.Claim] = cast.Tag
			samples += m.samplesBehind(cast, round)
		}
		v.freeAt = max(v.freeAt, m.Now) + int64(float64(samples)*msASample)
		m.ballots = append(m.ballots, pendingBallot{v.freeAt, p.ballot(round, votes)})
	}
}

// samplesBehind returns how many samples an honest vote takes, if no other vote shares them.
func (m *match) samplesBehind(v vote.Vote, round uint32) int {
	if v.Tag == (vote.Tag{}) {
		return 1
	}
	return m.Round(round).Checks(v.Slot, m.Open().Brief(v.Claim, round).Listed).Len()
}

// castChecked posts the honest ballots that are ready, and drops those that are too late.
func (m *match) castChecked() {
	var ready []*pb.Command
	for ; len(m.ballots) > 0 && m.ballots[0].readyAt <= m.Now; m.ballots = m.ballots[1:] {
		if command := m.ballots[0].command; m.votingIn(command.GetBallot().GetRound()) {
			ready = append(ready, command)
		}
	}
	m.post(ready...)
}
