package tournament

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// The size of the network.
const (
	// TotalWork is the units that all machines together do in an epoch.
	TotalWork      = 24_000
	cartelMachines = 4
	honestMachines = 10
	// One honest machine moves through this many keys, and so is a newcomer in every epoch.
	newcomerKeys = protocol.RecentEpochs + 2
	baitEpochs   = 10
	baitScore    = 1000
)

// Setting is what a strategy is played under.
type Setting struct {
	// Share is the cartel's part of all machines, and of the first weight table.
	Share  float64
	Epochs int
	// Tune, if set, changes the network's parameters.
	Tune func(*pb.Params)
}

// bid is one claim that a host will make.
type bid struct {
	host        *ledgertest.Host
	score, done uint64
}

// match is one strategy being played.
type match struct {
	*ledgertest.Net
	Strategy
	Result
	tb testing.TB

	// honestWork and cartelWork have the units behind each claim of an epoch.
	honestWork, cartelWork []uint64
	// cartel holds two sets of keys for its work, then the keys of its fakes.
	honest, cartel []*ledgertest.Host
	outsider       *ledgertest.Host
	inCartel       map[protocol.Key]bool
}

// Play returns what a strategy comes to. It fails tb if the rules break a promise.
func Play(tb testing.TB, strategy Strategy, setting Setting) Result {
	tb.Helper()
	m := newMatch(tb, strategy, setting)
	for range setting.Epochs {
		m.playEpoch()
	}
	m.checkBalances()
	return m.Result
}

func newMatch(tb testing.TB, strategy Strategy, setting Setting) *match {
	m := &match{Strategy: strategy, tb: tb, inCartel: map[protocol.Key]bool{}}
	units, keys := uint64(math.Round(setting.Share*TotalWork)), cartelMachines
	if m.Keys > 0 {
		keys = min(m.Keys, int(units/ledgertest.Params().GetMinScore()))
	}
	m.honestWork, m.cartelWork = split(TotalWork-units, honestMachines), split(units, keys)

	honestWeights := slices.Concat(m.honestWork, make([]uint64, newcomerKeys-1))
	m.Net = ledgertest.New(tb, ledgertest.Config{
		Name:    fmt.Sprint(m.Name, setting.Share),
		Weights: slices.Concat([]uint64{0}, honestWeights, m.cartelWork, make([]uint64, keys+m.Fakes)),
		Tune: func(p *pb.Params) {
			if m.Crowded {
				p.MaxClaims = uint32(honestMachines + keys + m.Fakes - 1)
			}
			if setting.Tune != nil {
				setting.Tune(p)
			}
		},
	})
	m.outsider, m.honest, m.cartel = m.Hosts[0], m.Hosts[1:][:len(honestWeights)], m.Hosts[1+len(honestWeights):]
	for _, h := range m.cartel {
		m.inCartel[protocol.Key(h.Public())] = true
	}
	return m
}

// split returns n parts that are as equal as can be, and add up to total.
func split(total uint64, n int) []uint64 {
	parts := make([]uint64, n)
	for i := range parts {
		parts[i] = (total + uint64(i)) / uint64(n)
	}
	return parts
}

// otherBids returns the open epoch's claims from outside the cartel.
func (m *match) otherBids() (bids []bid) {
	epoch := int(m.Open().Number())
	for i, units := range m.honestWork {
		if i == honestMachines-1 {
			i += epoch % newcomerKeys
		}
		bids = append(bids, bid{m.honest[i], units, units})
	}
	if m.Bait && epoch%baitEpochs == 1 {
		bids = append(bids, bid{m.outsider, baitScore * 105 / 100, baitScore})
	}
	return bids
}

// cartelBids returns the cartel's claims in the open epoch.
func (m *match) cartelBids() (bids []bid) {
	keys := m.cartel
	if m.Rotates && m.Open().Number()%2 == 1 {
		keys = keys[len(m.cartelWork):]
	}
	for i, units := range m.cartelWork {
		bids = append(bids, bid{keys[i], units + (units*m.PadPercent+99)/100, units})
	}
	for _, h := range m.cartel[2*len(m.cartelWork):] {
		bids = append(bids, bid{h, slices.Max(m.honestWork) + 1, 0})
	}
	return bids
}
