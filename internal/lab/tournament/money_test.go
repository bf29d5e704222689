package tournament_test

import (
	"fmt"
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/lab/tournament"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// Under rules 2, one outage an epoch paid everybody 1.25 times as much an hour.
func TestOutagesPayNothing(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	// Hosts stop a second before the seal, which is a smaller part of a longer work phase.
	const mostPercent = 100.2
	setting := tournament.Setting{Hosts: 8, Share: half, Epochs: 10, Steady: true}
	anHour := func(outages int) float64 {
		r := tournament.Play(t, tournament.Strategy{Events: tournament.Events{Outages: outages}}, setting)
		return float64(r.Cartel.Net+r.Others.Net) / r.Elapsed.Hours()
	}
	calm, tried := anHour(0), []int{1, 3, 4, 8, 29}
	rows := table(t, "| outages an epoch | pay an hour % |", len(tried))
	for i, outages := range tried {
		pay := 100 * anHour(outages) / calm
		if pay > mostPercent {
			t.Errorf("%d outages an epoch pay %.2f%% as much an hour", outages, pay)
		}
		rows[i] = fmt.Sprintf("| %d | %.2f |", outages, pay)
	}
}

// score is what each host of a market claims.
const score = 4096

// market is a small network of equal hosts with real claims.
type market struct {
	*ledgertest.Net
	t *testing.T
}

// newMarket returns one whose first hosts have weight, and whose others are newcomers.
func newMarket(t *testing.T, weighted, newcomers int, tune func(*pb.Params)) market {
	weights := append(slices.Repeat([]uint64{score}, weighted), make([]uint64, newcomers)...)
	return market{ledgertest.New(t, ledgertest.Config{Weights: weights, Tune: tune}), t}
}

func (m market) accept(r ledger.Result) {
	m.t.Helper()
	if r.Err != nil {
		m.t.Fatal(r.Err)
	}
}

// epoch settles one in which some hosts work and vote, and some then say goodbye.
func (m market) epoch(present []*ledgertest.Host, leaving ...*ledgertest.Host) ledger.Record {
	m.t.Helper()
	for _, h := range present {
		m.accept(h.Claim(score, score))
	}
	m.Seal()
	for _, h := range leaving {
		m.accept(h.Leave())
	}
	for _, h := range present {
		if m.Open().Standing(h.Public()).GetScore() > 0 {
			m.accept(h.Open())
		}
	}
	m.RuleOn(vote.Spot())
	m.Vote(present, protocol.FirstRound, m.Honest)
	return m.Settle()
}

// funds returns all that a host has, free or locked.
func (m market) funds(h *ledgertest.Host) uint64 {
	a := m.Open().Account(h.Name)
	return a.GetBalance() + a.GetBond()
}

// Under rules 2, pay that was still owed vanished with an absence, or with a goodbye at the wrong time.
func TestNothingIsOwedLater(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const later = 24
	for _, leaves := range []bool{false, true} {
		for worked := 1; worked <= 3; worked++ {
			t.Run(fmt.Sprint("goodbye ", leaves, " after ", worked), func(t *testing.T) {
				m := newMarket(t, 3, 1, nil)
				others, host, params := m.Hosts[:3], m.Hosts[3], ledgertest.Params()
				m.epoch(others)
				due, weight := uint64(ledgertest.Funds), uint64(0)
				for epoch := 1; epoch <= worked; epoch++ {
					var leaving []*ledgertest.Host
					if leaves && epoch == worked {
						leaving = m.Hosts[3:]
					}
					m.epoch(m.Hosts, leaving...)
					due += params.GetRewardPerUnit()*(4*score+weight)/5 - params.GetFee()
					weight = (4*weight + score) / 5
					if m.funds(host) != due {
						t.Fatalf("epoch %d left it %d, and it is due %d", epoch, m.funds(host), due)
					}
				}
				for range later {
					m.epoch(others)
				}
				if a := m.Open().Account(host.Name); a.GetBalance() != due || a.GetBond()+a.GetWeight()+a.GetUnpaid() > 0 {
					t.Errorf("it was due %d, and ends with {%v}", due, a)
				}
			})
		}
	}
}

// Under rules 2, the leavers still held 26% of the weight six epochs on.
func TestWhenEveryValidatorLeavesTheyHoldNoWeightOnceSomeoneScores(t *testing.T) {
	t.Parallel()
	for _, calm := range []int{0, 2} {
		for _, empty := range []int{0, 3} {
			t.Run(fmt.Sprint(calm, " calm epochs before, ", empty, " empty ones after"), func(t *testing.T) {
				m := newMarket(t, 4, 1, nil)
				leavers, newcomer := m.Hosts[:4], m.Hosts[4:]
				for range calm {
					m.epoch(leavers)
				}
				m.epoch(leavers, leavers...)
				for range empty {
					m.epoch(nil)
				}
				m.epoch(newcomer)
				for _, h := range leavers {
					if a := m.Open().Account(h.Name); a.GetWeight()+a.GetBond() > 0 || a.GetBalance() <= ledgertest.Funds {
						t.Errorf("a leaver ends with {%v}", a)
					}
				}
				if m.Open().Table().Len() != 1 {
					t.Errorf("the table has %d rows", m.Open().Table().Len())
				}
			})
		}
	}
}

func TestCrowdingOutANewcomerCostsACartelMoreThanItEarns(t *testing.T) {
	t.Parallel()
	// The defaults have as many places for each host.
	const hosts, placesAHost = 4, 50
	m := newMarket(t, hosts, 1+hosts*placesAHost, func(p *pb.Params) { p.MaxClaims = hosts * placesAHost })
	cartel, newcomer, fakes := m.Hosts[:hosts/2], m.Hosts[hosts], m.Hosts[hosts+1:]
	for _, h := range fakes {
		m.accept(h.Claim(score+1, 0))
	}
	e := m.epoch(m.Hosts[:hosts+1])
	if newcomer.In(e).GetClaim() != nil || m.funds(newcomer) != ledgertest.Funds {
		t.Fatalf("the newcomer has {%v}, and funds of %d", newcomer.In(e), m.funds(newcomer))
	}
	var net int64
	for _, h := range slices.Concat(cartel, fakes) {
		net += int64(m.funds(h)) - ledgertest.Funds
	}
	if net >= 0 {
		t.Errorf("the cartel still gained %d", net)
	}
}

func TestAHostThatIsAbsentAfterItsClaimPaysATenthOfItsWorthOrTheFee(t *testing.T) {
	t.Parallel()
	params := ledgertest.Params()
	for _, fee := range []uint64{params.GetFee(), params.GetRewardPerUnit() * score / 2} {
		m := newMarket(t, 3, 0, func(p *pb.Params) { p.Fee = fee })
		absent := m.Hosts[2]
		m.accept(absent.Claim(score, score))
		m.epoch(m.Hosts[:2])
		if lost := ledgertest.Funds - m.funds(absent); lost != max(fee, params.GetRewardPerUnit()*score/10) {
			t.Errorf("with a fee of %d it lost %d", fee, lost)
		}
	}
}
