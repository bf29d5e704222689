package tournament

import (
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/odds"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Earnings are one side's money from a match.
type Earnings struct {
	// Net is rewards paid, less fees and burnt bonds. Of the closing epochs, it counts only what
	// they paid for earlier work: their own work and fees are the same for every strategy.
	Net int64
	// Unpaid is the reward that the side had earned, and could not collect by the end.
	Unpaid int64
	Burnt  uint64
	// Slots is how many slots it voted, with those of the closing epochs.
	Slots uint64

	// gain is by how much its accounts must have grown.
	gain int64
}

// Result adds up all the epochs of one match.
type Result struct {
	Cartel, Others Earnings
	// PeakWeight is the most that the cartel held in any weight table that the match made, and PeakShare of any.
	PeakWeight uint64
	PeakShare  float64
	// Carried is how many settlements did not make scores the weights.
	Carried int
	// Checks is how many of the cartel's votes rested on a check.
	Checks int
	// Padded is how many of the cartel's overstated claims were paid, and
	// PaddedExpected how many would have all their samples on real work, on average.
	Padded         int
	PaddedExpected float64
	// Claims is the most that were sealed in an epoch, and Displaced how many honest ones lost their place.
	Claims, Displaced int
	KeeperSamples     uint64
	// LongestMs is the longest time from a work phase's beginning to its settlement, less any overtime.
	LongestMs int64
}

func (m *match) earningsOf(p *player) *Earnings {
	return [...]*Earnings{honestSide: &m.Others, cartelSide: &m.Cartel, outsiderSide: &m.outsiders}[p.side]
}

// scoreEpoch adds an epoch in which the strategy was played.
func (m *match) scoreEpoch(e *ledger.Epoch) {
	m.scorePayouts(e)
	for _, p := range m.players {
		if p.side == cartelSide && p.done > 0 && p.done < p.score {
			m.PaddedExpected += odds.Accepted(float64(p.done)/float64(p.score), 0)
		}
		if _, sealed := e.Find(p.Name); p.side == honestSide && p.score > 0 && (!sealed || p.In(e).GetClaim() == nil) {
			m.Displaced++
		}
	}
	s := e.Summary()
	if s.GetTableRule() != pb.TableRule_TABLE_RULE_SCORES {
		m.Carried++
	}
	m.Claims = max(m.Claims, int(s.GetCounts().GetClaims()))
	m.KeeperSamples += s.GetCounts().GetKeeperSamples()
	m.LongestMs = max(m.LongestMs, s.GetParams().GetWorkMs()+s.GetSettledAt()-s.GetSealAt())
}

// scoreClosing adds what a closing epoch paid for earlier work.
func (m *match) scoreClosing(e *ledger.Epoch) {
	for p, payout := range m.scorePayouts(e) {
		m.earningsOf(p).Net -= int64(payout.GetEarned()) - int64(payout.GetFee())
	}
}

// scorePayouts adds up a settlement, checks it against the promises, and returns its payouts.
func (m *match) scorePayouts(e *ledger.Epoch) map[*player]*pb.Payout {
	payouts := make(map[*player]*pb.Payout, e.Hosts())
	var weight uint64
	for position := range e.Hosts() {
		h := e.Host(position)
		p, payout := m.byKey[protocol.Key(h.GetKey())], h.GetPayout()
		payouts[p] = payout
		net, side := int64(payout.GetReward())-int64(payout.GetFee())-int64(payout.GetBurnt()), m.earningsOf(p)
		side.Net += net
		side.gain += net
		side.Burnt += payout.GetBurnt()
		side.Slots += payout.GetSlotsDone()
		switch p.side {
		case honestSide:
			m.checkHonest(h, e.Before().GetParams())
		case cartelSide:
			weight += payout.GetNextWeight()
			m.checkPadding(h, p)
		}
	}
	if !m.isLastClosing(int(e.Number())) {
		m.PeakWeight = max(m.PeakWeight, weight)
		m.PeakShare = max(m.PeakShare, float64(weight)/float64(m.Open().Table().Total()))
	}
	return payouts
}

func (m *match) checkHonest(h *pb.HostRecord, params *pb.Params) {
	claim, p := h.GetClaim(), h.GetPayout()
	if p.GetBurnt() > 0 || claim.GetOpenedAt() > 0 && p.GetEarned() != claim.GetScore()*params.GetRewardPerUnit() {
		m.tb.Fatalf("an honest host lost a bond, or a claim that it opened: {%v}", h)
	}
}

func (m *match) checkPadding(h *pb.HostRecord, p *player) {
	if p.done == p.score || h.GetPayout().GetEarned() == 0 {
		return
	}
	m.Padded++
	if 10*p.score >= 11*p.done {
		m.tb.Fatalf("a claim with %d units of work behind it was paid: {%v}", p.done, h)
	}
}

// scoreAccounts notes what is left unpaid, and compares the sums of the payouts with the accounts.
func (m *match) scoreAccounts() {
	gains := map[*Earnings]int64{}
	for _, p := range m.players {
		a, side := m.Account(p.Name), m.earningsOf(p)
		side.Unpaid += int64(a.GetUnpaid())
		gains[side] += int64(a.GetBalance()+a.GetBond()) - ledgertest.Funds
	}
	for side, gain := range gains {
		if gain != side.gain {
			m.tb.Fatalf("a side's accounts gained %d, but its payouts say %d", gain, side.gain)
		}
	}
}
