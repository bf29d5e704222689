package operator

import (
	"testing"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const doomedScore = 1024

// doomed is a network that is about to be founded again.
type doomed struct {
	*ledgertest.Net
	t *testing.T
}

func newDoomed(t *testing.T, tune func(*pb.Params), weights ...uint64) doomed {
	return doomed{ledgertest.New(t, ledgertest.Config{Weights: weights, Tune: tune}), t}
}

func (m doomed) must(err error) {
	m.t.Helper()
	if err != nil {
		m.t.Fatal(err)
	}
}

func (m doomed) play(hosts ...*ledgertest.Host) {
	for _, h := range hosts {
		m.must(h.Claim(doomedScore, doomedScore).Err)
	}
	m.Seal()
	for _, h := range hosts {
		m.must(h.Open().Err)
	}
	m.Rule()
	m.Settle()
}

func (m doomed) refound() {
	genesis, err := Succeeding(m.Books()).Genesis(m.Genesis.GetRoster(), m.t.TempDir())
	m.must(err)
	genesis.HoldEpoch = 0
	m.Genesis = genesis
	m.Start("successor")
}

func TestASuccessorEndsTheWeightsOfAClassThatWasAboutToEnd(t *testing.T) {
	for name, end := range map[string]func(doomed) ledger.Result{
		"retired": func(m doomed) ledger.Result { return m.RetireClass("gpu") },
		"put on trial": func(m doomed) ledger.Result {
			return m.SetClass("gpu", nil, func(p *pb.Params) { p.Trial = true })
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newDoomed(t, nil, doomedScore, 0)
			h := m.Hosts[1]
			h.Class = "gpu"
			m.must(m.SetClass("gpu", nil, nil).Err)
			m.play(m.Hosts[0])
			m.play(m.Hosts...)
			was := m.AccountOf(h.Public())
			m.must(end(m).Err)
			m.refound()
			if is := m.AccountOf(h.Public()); was.GetBond() == 0 || is.GetWeight() != 0 || is.GetBalance() != protocol.Total(was) {
				t.Errorf("its host was {%v}, and is {%v}", was, is)
			}
			h.Class, h.Network = protocol.MainClass, m.Operator.Network
			m.must(h.Claim(doomedScore, doomedScore).Err)
		})
	}
}

func TestASuccessorKeepsThePoolsPeak(t *testing.T) {
	m := newDoomed(t, func(p *pb.Params) { p.RewardPool = 1000 }, doomedScore, doomedScore)
	m.play(m.Hosts...)
	m.refound()
	if got := m.Open().Summary().GetPeakPace(); got != 2*doomedScore {
		t.Errorf("the peak is %d", got)
	}
}

func TestASuccessorWithNoWeightStartsSmall(t *testing.T) {
	m := newDoomed(t, nil, doomedScore)
	m.must(m.SetClass("gpu", nil, nil).Err)
	m.play(m.Hosts...)
	m.must(m.Hosts[0].Leave().Err)
	m.play()
	m.refound()
	if got := m.Open().Summary().GetParams().GetSmallBelow(); got != protocol.DefaultSmallBelow {
		t.Errorf("small_below is %d", got)
	}
}
