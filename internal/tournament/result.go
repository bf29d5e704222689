package tournament

import (
	"math"
	"slices"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/odds"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Result adds up all the epochs of one match.
type Result struct {
	// Cartel and Others are rewards less fees and burnt bonds. Others counts the honest hosts.
	Cartel, Others int64
	// PeakShare is the most that the cartel held of any weight table that the match made.
	PeakShare float64
	// Checks is how many of the cartel's votes rested on a check.
	Checks int
	// Padded is how many of the cartel's overstated claims were paid, and
	// PaddedExpected how many would have all their samples on real work, on average.
	Padded         int
	PaddedExpected float64
	// Displaced is how many honest claims lost their place.
	Displaced     int
	KeeperSamples uint64
	// DelayMs is the time from deadlines to settlements.
	DelayMs int64
}

func net(p *pb.Payout) int64 { return int64(p.GetReward()) - int64(p.GetFee()) - int64(p.GetBurnt()) }

// score adds a settled epoch to the result, and checks it against the promises.
func (m *match) score(e *ledger.Epoch, own, others []bid) {
	var weight uint64
	for position := range e.Hosts() {
		if h := e.Host(position); m.inCartel[protocol.Key(h.GetKey())] {
			m.Cartel += net(h.GetPayout())
			weight += h.GetPayout().GetNextWeight()
		} else if h.GetName() != m.outsider.Name {
			m.Others += net(h.GetPayout())
			m.checkHonest(h, e.Before().GetParams())
		}
	}
	m.PeakShare = math.Max(m.PeakShare, float64(weight)/float64(m.Open().Table().Total()))
	for _, b := range own {
		m.scorePadding(e, b)
	}
	for _, b := range others {
		if b.host.In(e).GetClaim() == nil {
			m.Displaced++
		}
	}
	s := e.Summary()
	m.KeeperSamples += s.GetCounts().GetKeeperSamples()
	m.DelayMs += s.GetSettledAt() - s.GetDeadline()
}

func (m *match) checkHonest(h *pb.HostRecord, params *pb.Params) {
	score, p := h.GetClaim().GetScore(), h.GetPayout()
	if p.GetBurnt() > 0 || p.GetNextWeight() != score || p.GetReward() != score*params.GetRewardPerUnit() {
		m.tb.Fatalf("an honest host did not get all that it earned: {%v}", h)
	}
}

func (m *match) scorePadding(e *ledger.Epoch, b bid) {
	if b.done == b.score {
		return
	}
	m.PaddedExpected += odds.Accepted(float64(b.done)/float64(b.score), 0)
	if h := b.host.In(e); h.GetPayout().GetNextWeight() > 0 {
		m.Padded++
		if 10*b.score >= 11*b.done {
			m.tb.Fatalf("a claim with %d units of work behind it was paid: {%v}", b.done, h)
		}
	}
}

// checkBalances compares the sums of the payouts with the accounts, and those with the totals.
func (m *match) checkBalances() {
	gain := func(hosts []*ledgertest.Host) (sum int64) {
		for _, h := range hosts {
			a := m.Account(h.Name)
			sum += int64(a.GetBalance()+a.GetBond()) - ledgertest.Funds
		}
		return sum
	}
	t := m.Open().Before().GetTotals()
	got := []int64{gain(m.cartel), gain(m.honest), gain(m.Hosts)}
	want := []int64{m.Cartel, m.Others, int64(t.GetRewarded()) - int64(t.GetFees()) - int64(t.GetBurnt())}
	if !slices.Equal(got, want) {
		m.tb.Fatalf("the cartel, the honest hosts and all hosts gained %v, but the record says %v", got, want)
	}
}
