package explain

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
	"kestrelgrid.example/assay/vote"
)

var incidentSeeds = flag.Uint64("incidents", 2, "how many incidents to play beside each change")

// mishap is what an incident does to a host.
type mishap int

const (
	unharmed mishap = iota
	cutOff
	neverOpens
	slowed
	neverVotes
	mishaps
	// halved is never drawn, so that each seed keeps its incident.
	halved
)

// change is something that the operator or a host does, with or without the incident.
type change struct {
	name   string
	config ledgertest.Config
	// do runs in the epoch before the change takes effect.
	do func(m *market)
	// mayRefuse is for a change that can hide what is usual, if it falls in the incident.
	mayRefuse bool
	// renewsHost is for one after which the first host is a newcomer. Such a host counts from its first accepted claim.
	renewsHost bool
}

// market plays the real rules.
type market struct {
	*ledgertest.Net
	t      *testing.T
	scores []uint64
	past   map[uint64]*pastEpoch
	// paid is each host's pay, net of fees.
	paid []float64
}

func (m *market) must(r ledger.Result) {
	m.t.Helper()
	if r.Err != nil {
		m.t.Fatal(r.Err)
	}
}

func setting(edit func(*pb.Params), scoreTimes float64) func(*market) {
	return func(m *market) {
		params := proto.CloneOf(m.Open().NextParams())
		edit(params)
		m.must(m.Order(&pb.Order{Id: "change", Params: params}))
		for i, score := range m.scores {
			m.scores[i] = uint64(float64(score) * scoreTimes)
		}
	}
}

func leaseFor(epochs uint64) func(*market) {
	return func(m *market) {
		m.must(m.Order(&pb.Order{Id: "lease", Leases: []*pb.Lease{{Host: m.Hosts[0].Public(), Epochs: epochs}}}))
	}
}

func goLive(m *market) {
	var rows []*pb.ImportRow
	for i, h := range m.Hosts {
		rows = append(rows, &pb.ImportRow{Host: h.Public(), Balance: ledgertest.Funds, Weight: m.scores[i]})
	}
	slices.SortFunc(rows, func(a, b *pb.ImportRow) int { return bytes.Compare(a.GetHost(), b.GetHost()) })
	m.must(m.Order(&pb.Order{Id: "live", GoLive: &pb.GoLive{ListHash: bytes.Repeat([]byte{1}, 32), Length: uint32(len(rows)), Rows: rows}}))
}

func changes() []change {
	pooled := ledgertest.Config{Tune: func(p *pb.Params) { p.RewardPool = 20_000 }}
	inClass := func(m *market) {
		m.must(m.SetClass("gpu", nil, nil))
		m.must(m.Hosts[0].Move("gpu"))
	}
	dearerPuzzle := func(p *pb.Params) {
		p.Puzzle, p.RewardPerUnit = ledgertest.Params().GetPuzzle(), 2*p.GetRewardPerUnit()
	}
	return []change{
		{name: "nothing", config: pooled, do: func(*market) {}},
		{name: "a price", do: setting(func(p *pb.Params) { p.RewardPerUnit *= 3 }, 1)},
		{name: "a first pool", do: setting(func(p *pb.Params) { p.RewardPool = 20_000 }, 1)},
		{name: "a reset of the pool", config: pooled, do: setting(func(p *pb.Params) { p.PoolResets++ }, 1)},
		{name: "longer work", config: pooled, do: setting(func(p *pb.Params) { p.WorkMs *= 2 }, 2), mayRefuse: true},
		{name: "longer work for capped hosts", do: setting(func(p *pb.Params) { p.WorkMs *= 2 }, 1), mayRefuse: true},
		{name: "a puzzle", config: ledgertest.Config{Module: wasmtest.Mix()}, do: setting(dearerPuzzle, 0.7), mayRefuse: true},
		{name: "a move to a class", do: inClass, renewsHost: true},
		{name: "going live", config: ledgertest.Config{Shadow: true}, do: goLive, mayRefuse: true},
		{name: "a lease", do: leaseFor(2)},
	}
}

// playEpoch has each host claim its score, unless it is leased.
func (m *market) playEpoch(scores []uint64, harm []mishap) {
	var openers, voters []*ledgertest.Host
	for i, h := range m.Hosts {
		score := scores[i]
		if harm[i] == slowed {
			score = score * 3 / 5
		}
		if harm[i] == halved {
			score /= 2
		}
		if harm[i] == cutOff || protocol.Leased(m.Open().Account(h.Name).GetAbsence(), m.Open().Number()) {
			continue
		}
		m.must(h.Claim(score, score))
		if harm[i] != neverOpens {
			openers = append(openers, h)
		}
		if harm[i] != neverVotes {
			voters = append(voters, h)
		}
	}
	number := m.Open().Number()
	m.Seal()
	for _, h := range openers {
		m.must(h.Open())
	}
	if m.Open().Number() == number && !m.Open().Summary().GetSeal().GetSmall() {
		m.RuleOn(vote.Spot())
		m.Vote(voters, protocol.FirstRound, m.Honest)
	}
	m.RunWhile(func() bool { return m.Open().Number() == number || m.Open().Phase() < pb.Phase_PHASE_WORK })
	past := &pastEpoch{epoch: m.Settled.Summary(), hosts: map[protocol.Key]*pb.HostRecord{}}
	for i, h := range m.Hosts {
		if record := h.In(m.Settled); record != nil {
			past.hosts[protocol.Key(h.Public())] = record
			m.paid[i] += float64(record.GetPayout().GetReward()) - float64(record.GetPayout().GetFee())
		}
	}
	m.past[number] = past
}

// story is an incident in epochs first to last, beside a change that takes effect in epoch at.
type story struct {
	change
	first, last, at uint64
	harm            []mishap
	// vary, if set, changes an epoch's scores, with or without the incident.
	vary func(epoch uint64, scores []uint64)
	// unpriced has the hosts that must be named, and may then get less than they lost.
	unpriced []int
}

func (s story) play(t *testing.T, harm []mishap) *market {
	const recovery = 20 // about 1% of a faded weight is then missing
	config := s.config
	config.Weights = []uint64{900, 1100, 1300}
	m := &market{Net: ledgertest.New(t, config), t: t, scores: []uint64{1000, 1200, 1400}, past: map[uint64]*pastEpoch{}, paid: make([]float64, 3)}
	for number := uint64(1); number <= s.last+recovery; number++ {
		scores, now := slices.Clone(m.scores), make([]mishap, len(harm))
		if s.first <= number && number <= s.last {
			now = harm
		}
		if s.vary != nil {
			s.vary(number, scores)
		}
		if number+1 == s.at {
			s.do(m)
		}
		if s.renewsHost && number >= s.at {
			m.Hosts[0].Class = "gpu"
		}
		var before []*pb.Account
		for _, h := range m.Hosts {
			before = append(before, m.Open().Account(h.Name))
		}
		m.playEpoch(scores, now)
		if number == s.first {
			m.past[number].due = map[protocol.Key]uint64{}
			m.past[number].noteExcuses(before)
		}
	}
	return m
}

func (s story) losses(m *market) (Prices, error) {
	var later []*pb.Epoch
	for number := s.last + 1; m.past[number] != nil; number++ {
		later = append(later, m.past[number].epoch)
	}
	return price(func(number uint64) (*pastEpoch, error) { return m.past[number], nil }, s.first, later, func(uint64) {})
}

// misses tells of each host that is given over a hundredth more or less than it lost.
func (s story) misses(t *testing.T) (all []string) {
	hit, spared := s.play(t, s.harm), s.play(t, make([]mishap, len(s.harm)))
	losses, err := s.losses(hit)
	if errors.Is(err, ErrNoPrice) && s.mayRefuse && s.at >= s.first {
		t.Log(err)
		return nil
	} else if err != nil {
		t.Fatal(err)
	}
	for i, h := range hit.Hosts {
		var got float64
		isUnpriced := slices.ContainsFunc(losses.Unpriced, func(u Unpriced) bool { return bytes.Equal(u.Key, h.Public()) })
		if isUnpriced != slices.Contains(s.unpriced, i) {
			all = append(all, fmt.Sprintf("host %d is unpriced: %t", i, isUnpriced))
		}
		for _, l := range losses.Losses {
			if bytes.Equal(l.Key, h.Public()) {
				got = float64(l.Total())
			}
		}
		if want := max(spared.paid[i]-hit.paid[i], 0); got-want > want/100 || !isUnpriced && want-got > want/100 {
			all = append(all, fmt.Sprintf("host %d lost %.0f, and is given %.0f", i, want, got))
		}
	}
	return all
}

func TestALossIsWithinAHundredthOfWhatTheSameEpochsPayWithoutTheIncident(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	for n, c := range changes() {
		for seed := range *incidentSeeds {
			random := rand.New(rand.NewPCG(seed, uint64(n)))
			s := story{change: c, first: 5, last: 5 + random.Uint64N(3)}
			// Even seeds put the change in the incident's first epoch, which is the hardest case.
			if s.at = s.first; seed%2 == 1 {
				s.at = 3 + random.Uint64N(s.last-2)
			}
			s.harm = []mishap{mishap(random.IntN(int(mishaps))), cutOff, mishap(random.IntN(int(mishaps)))}
			if c.renewsHost && s.at >= s.first {
				s.harm[0] = unharmed
			}
			t.Run(fmt.Sprintf("%s in %d, harm %v in %d to %d", c.name, s.at, s.harm, s.first, s.last), func(t *testing.T) {
				t.Parallel()
				for _, miss := range s.misses(t) {
					t.Error(miss)
				}
			})
		}
	}
}

func TestAnIncidentIsRefusedIfAChangeHidesAnAbsentHostsScore(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	harm := []mishap{unharmed, cutOff, cutOff}
	shorter := change{do: setting(func(p *pb.Params) { p.WorkMs /= 2 }, 0.5)}
	capped := func(_ uint64, scores []uint64) { scores[0] = 1000 }
	newPuzzle := inFifth("a puzzle", harm...)
	newPuzzle.last, newPuzzle.at = 6, 6
	for name, s := range map[string]story{
		"shorter work, and only a capped host claims": {change: shorter, first: 5, last: 5, at: 5, harm: harm, vary: capped},
		"another puzzle after an outage":              newPuzzle,
	} {
		if losses, err := s.losses(s.play(t, s.harm)); !errors.Is(err, ErrNoPrice) {
			t.Errorf("%s: the losses are %v, and the error is %v", name, losses, err)
		}
	}
}
