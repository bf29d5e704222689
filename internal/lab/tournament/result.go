package tournament

import (
	"cmp"
	"time"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Earnings are one side's money from a match.
type Earnings struct {
	// Net is rewards, less fees and burnt bonds.
	Net int64
	// Worth is the reward a unit, times the real work behind its claims.
	Worth int64
	// Slots is how many of the slots that it owed voted valid.
	Slots uint64
}

// Settlement is what one epoch came to.
type Settlement struct {
	*pb.Epoch
	// Share is the cartel's part of the next weight table.
	Share float64
	// Cover is its part of the next epoch's slots that can cover a sample, counting the idle ones among the whole.
	Cover float64
	// CartelNet is the cartel's rewards, less its fees and burnt bonds.
	CartelNet int64
	// CartelPace is what the cartel's claims were paid for. The weights are those of the next table.
	CartelPace, CartelWeight, OthersWeight uint64
	// Displaced is how many honest claims lost their place.
	Displaced int
}

// Result adds up all the epochs of one match.
type Result struct {
	Cartel, Others Earnings
	Epochs         []Settlement
	// PeakShare is the most that the cartel held of any weight table that the match made.
	PeakShare float64
	// Padded is how many of the cartel's overstated claims were paid, and
	// PaddedExpected how many would have all their samples on real work, on average.
	Padded         int
	PaddedExpected float64
	// Claims is the most that were sealed in an epoch, and Displaced how many honest ones lost their place.
	Claims, Displaced int
	KeeperSamples     uint64
	// KeeperWork counts the keepers' samples by their time, in samples of one engine. Those that they ran ahead are left out.
	KeeperWork uint64
	// PaddedScore is the score of the cartel's paid claims beyond their real work, and FalseCalls how many false claims got a second committee.
	PaddedScore uint64
	FalseCalls  int
	// LongestMs is the longest time from a work phase's beginning to its settlement, less any overtime.
	LongestMs int64
	// Elapsed runs from the first epoch's work phase to that of the epoch after the last.
	Elapsed time.Duration
	// Up is for how much of that the strategy's schedule had its machines run.
	Up time.Duration
}

func (m *match) earningsOf(p *player) *Earnings {
	return [...]*Earnings{honestSide: &m.Others, cartelSide: &m.Cartel, outsiderSide: &m.outsiders}[p.side]
}

// scoreEpoch adds a settled epoch.
func (m *match) scoreEpoch(e ledger.Record) {
	s, before := Settlement{Epoch: e.Summary()}, m.Cartel.Net
	weight := m.scorePayouts(e)
	s.Share, s.CartelNet = float64(weight)/float64(m.Open().Table().Total()), m.Cartel.Net-before
	s.Cover = s.Share * float64(committee.Slots-m.Open().Summary().GetIdleSlots()) / committee.Slots
	s.CartelWeight, s.OthersWeight = weight, m.Open().Table().Total()-weight
	for _, p := range m.players {
		m.earningsOf(p).Worth += int64(protocol.RateOf(s.GetParams(), s.GetPeakPace()).Earned(p.done))
		if p.side == cartelSide {
			s.CartelPace += p.In(e).GetPayout().GetPace()
		}
		if p.side == cartelSide && p.done > 0 && p.done < p.score {
			m.PaddedExpected += m.chanceOf(float64(p.done) / float64(p.score))
		}
		if p.side == honestSide && p.score > 0 && p.In(e).GetClaim() == nil {
			s.Displaced++
		}
	}
	m.Up += m.timeUp(e, cmp.Or(e.Before().GetStamp(), s.GetWorkAt()), s.GetSettledAt())
	m.Epochs = append(m.Epochs, s)
	m.PeakShare = max(m.PeakShare, s.Share)
	m.Claims = max(m.Claims, int(s.GetCounts().GetClaims()))
	m.Displaced += s.Displaced
	m.KeeperSamples += s.GetCounts().GetKeeperSamples()
	m.LongestMs = max(m.LongestMs, s.GetParams().GetWorkMs()+s.GetSettledAt()-s.GetSealAt())
	m.Elapsed = time.Duration(m.Open().Summary().GetWorkAt()-m.Epochs[0].GetWorkAt()) * time.Millisecond
}

// scorePayouts adds up a settlement, checks it against the promises, and returns the cartel's next weight.
func (m *match) scorePayouts(e ledger.Record) (weight uint64) {
	for position := range e.Hosts() {
		h := e.Host(position)
		p, payout := m.byKey[protocol.Key(h.GetKey())], h.GetPayout()
		side := m.earningsOf(p)
		side.Net += int64(payout.GetReward()) - int64(payout.GetFee()) - int64(payout.GetBurnt())
		side.Slots += payout.GetSlotsDone()
		if h.GetClaim().GetRuledFalse() && h.GetClaim().GetCalledAt() != 0 {
			m.FalseCalls++
		}
		switch p.side {
		case honestSide:
			m.checkHonest(h)
			p.foundBug = p.foundBug || payout.GetWrongVotes() > 0
		case cartelSide:
			weight += payout.GetNextWeight()
			m.checkPadding(h, p)
		}
	}
	return weight
}

func (m *match) checkHonest(h *pb.HostRecord) {
	if m.strategy.OthersSkipSecondEngine && h.GetPayout().GetOffence() == pb.Offence_OFFENCE_BACKED_FALSE_CLAIM {
		return // it is not honest
	}
	if h.GetPayout().GetBurnt() > 0 || h.GetClaim().GetOpenedAt() > 0 && h.GetPayout().GetPace() == 0 {
		m.tb.Fatalf("an honest host lost a bond, or a claim that it opened: {%v}", h)
	}
}

func (m *match) checkPadding(h *pb.HostRecord, p *player) {
	if p.done == p.score || h.GetPayout().GetPace() == 0 {
		return
	}
	m.Padded++
	m.PaddedScore += p.score - p.done
	if 10*p.score >= 11*p.done && m.strategy.Bug != EveryonesBug {
		m.tb.Fatalf("a claim with %d units of work behind it was paid: {%v}", p.done, h)
	}
}

// checkAccounts compares the sums of the payouts with the accounts.
func (m *match) checkAccounts() {
	gains := map[*Earnings]int64{}
	for _, p := range m.players {
		a := m.Open().Account(p.Name)
		gains[m.earningsOf(p)] += int64(a.GetBalance()+a.GetBond()) - ledgertest.Funds
	}
	for side, gain := range gains {
		if gain != side.Net {
			m.tb.Fatalf("a side's accounts gained %d, but its payouts say %d", gain, side.Net)
		}
	}
}
