package scenario

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

const (
	// overshoot is how far past its weight_share a group may go.
	overshoot = 0.005
	// fakesPerProcess sizes the extra swarms that carry fakes when every host has its own process.
	fakesPerProcess = 5000
	// longestWorkPhases is for how many usual phases a steady host has the funds to work, if outages lengthen one.
	longestWorkPhases = 4
	// maxIdentities bounds hosts and fakes together.
	maxIdentities = 4 * protocol.MaxClaims
)

// Host is one identity of a scenario.
type Host struct {
	Index    int // hosts with weight come first, then fakes
	Name     string
	Class    string // its first
	Weight   uint64 // its first weight; 0 for a fake
	Score    uint64 // the units that it works to at the first cost, or that a fake claims
	Funded   bool
	Process  int    // the process that runs it, from 0
	Group    *Group // nil if it is in none
	scenario *Scenario
}

// Key derives the host's key, in about 15 microseconds. Anyone who has the
// scenario can derive it, so it must never hold real funds.
func (h Host) Key() ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(canon.New("scenario-host").Uint(uint64(h.scenario.Seed)).Uint(uint64(h.Index)).Sum())
}

// Behaviour returns what the host does in an epoch. A fake has no machine to
// be honest with, so outside its group's epochs it is offline.
func (h Host) Behaviour(epoch uint64) Behaviour {
	switch {
	case h.Group == nil:
		return Honest
	case h.Group.Behaviour == Leave && epoch > h.Group.LastEpoch():
		return Offline
	case h.Group.Active(epoch):
		return h.Group.Behaviour
	case h.Group.Behaviour == Fake:
		return Offline
	}
	return Honest
}

// In returns the host as it is in an epoch. Its machine stays the same, so its score falls as the cost rises.
// Under another puzzle it starts from its first score again.
func (h Host) In(epoch uint64) Host {
	if s := h.scenario; h.Weight > 0 && h.Class == protocol.MainClass && len(s.Changes) > 0 {
		now, firstCost := s.puzzleIn(epoch)
		score := float64(h.Score) * float64(firstCost) / float64(now.Cost)
		h.Score = max(uint64(min(score, puzzle.MaxScore)), s.Rules.MinScore)
	}
	return h
}

// Scores returns the host's score in epoch 1, and in each epoch that changes it.
func (h Host) Scores() map[uint64]uint64 {
	scores := map[uint64]uint64{1: h.Score}
	for _, c := range h.scenario.Changes {
		scores[c.Epoch] = h.In(c.Epoch).Score
	}
	return scores
}

// SteadyRate returns the units a second that give a score in a whole work phase, or 0 if the scenario's work is not steady.
func (h Host) SteadyRate(score uint64) float64 {
	if !h.scenario.SteadyWork {
		return 0
	}
	return float64(score) / h.scenario.Timing.Work.Seconds()
}

// Delay returns the time that data takes between the host and a server, one way.
func (h Host) Delay() time.Duration {
	nearest, farthest := h.scenario.Network.NearestHost.Duration, h.scenario.Network.HostDelay.Duration
	if nearest == 0 {
		return farthest
	}
	return nearest + time.Duration(h.scenario.Random("delay", h.Index).Int64N(int64(farthest-nearest)+1))
}

// Funds returns the host's first balance. It can lose its highest stake in
// every epoch and still claim in the next, with a bond to spare behind its weight.
func (h Host) Funds() uint64 {
	s, score := h.scenario, h.InflatedScore()
	for _, c := range s.Changes {
		score = max(score, h.In(c.Epoch).InflatedScore())
	}
	if s.SteadyWork {
		score *= longestWorkPhases
	}
	stake := max(protocol.Stake(s.ClassParams(h.Class), score), protocol.Stake(s.ClassParams(h.WantedClass()), score))
	stakes := s.Epochs + 1
	// Capped, so that absurd settings meet the ledger's limit on funds instead of wrapping round.
	return min(stake, math.MaxUint64/stakes) * stakes
}

// InflatedScore returns what the host claims in an epoch in which it inflates.
func (h Host) InflatedScore() uint64 {
	if h.Group == nil || h.Group.Behaviour != Inflate {
		return h.Score
	}
	return uint64(min(math.Ceil(float64(h.Score)*h.Group.Factor), puzzle.MaxScore))
}

// Population is all the identities of a scenario. It holds 16 bytes for each
// host and nothing for a fake, so every process can afford its own.
type Population struct {
	scenario *Scenario
	weights  []uint64
	groups   []*Group // of each host with weight
	total    uint64
	fakes    int
	// inMain is how many of the first hosts are in the main class.
	inMain int
}

// Populate derives the hosts of a scenario that Load or Parse returned.
func (s *Scenario) Populate() *Population {
	p, err := s.populate()
	if err != nil {
		panic("scenario was changed after it was checked: " + err.Error())
	}
	return p
}

// Random returns the scenario's random stream for one purpose.
func (s *Scenario) Random(purpose string, n int) *rand.Rand {
	seed := canon.New("scenario-random").Uint(uint64(s.Seed)).Text(purpose).Uint(uint64(n)).Sum()
	return rand.New(rand.NewChaCha8([32]byte(seed)))
}

func (s *Scenario) populate() (*Population, error) {
	p := &Population{scenario: s}
	for _, row := range s.rows {
		p.weights = append(p.weights, row.Weight)
	}
	if h := s.Hosts; s.rows == nil {
		p.weights = h.Weights.weights(s.Random("weights", 0), h.Count, h.MeanScore, s.Rules.MinScore)
	}
	p.addClasses()
	for _, weight := range p.weights {
		p.total += weight
	}
	p.groups = make([]*Group, len(p.weights))
	for i := range s.Groups {
		if err := p.fill(&s.Groups[i], s.Random("group", i)); err != nil {
			return nil, fmt.Errorf("group %d: %w", i+1, err)
		}
	}
	return p, cmp.Or(
		within("the number of hosts and fakes", p.Len(), 1, maxIdentities),
		within("the number of host processes (see swarms)", p.Processes(), 1, MaxProcesses),
	)
}

// fill gives a group its hosts.
func (p *Population) fill(g *Group, rng *rand.Rand) error {
	if g.Behaviour == Fake {
		p.fakes += g.Count
		return nil
	}
	free := slices.DeleteFunc(p.ungrouped(g.Pick, rng), func(i int) bool { return p.classOf(i) != g.Class })
	if g.Count > len(free) {
		return fmt.Errorf("count is %d, but only %d hosts are in no earlier group", g.Count, len(free))
	}
	for _, i := range free[:g.Count] {
		p.groups[i] = g
	}
	var taken uint64
	total := p.weightOf(g.Class)
	share := func(weight uint64) float64 { return float64(weight) / float64(max(total, 1)) }
	passedOver := false
	for _, i := range free {
		switch {
		case share(taken) >= g.WeightShare:
			return nil
		case share(taken+p.weights[i]) > g.WeightShare+overshoot:
			passedOver = true
		default:
			p.groups[i] = g
			taken += p.weights[i]
		}
	}
	// Coarse weights may leave a group short, but it must not be empty or ask for weight that is not there.
	if share(taken) < g.WeightShare && (taken == 0 || !passedOver && share(taken) < g.WeightShare-overshoot) {
		return fmt.Errorf("weight_share is %g, but the hosts that fit hold only %.3f", g.WeightShare, share(taken))
	}
	return nil
}

// ungrouped returns the hosts that are in no group yet, in the order of pick.
func (p *Population) ungrouped(pick string, rng *rand.Rand) []int {
	free := slices.DeleteFunc(rng.Perm(len(p.weights)), func(i int) bool { return p.groups[i] != nil })
	if pick == pickHeaviest || pick == pickLightest {
		slices.SortFunc(free, func(a, b int) int { return cmp.Or(cmp.Compare(p.weights[a], p.weights[b]), a-b) })
	}
	if pick == pickHeaviest {
		slices.Reverse(free)
	}
	return free
}

// Len returns the number of identities, fakes included.
func (p *Population) Len() int { return len(p.weights) + p.fakes }

// Weighted returns the number of hosts with weight.
func (p *Population) Weighted() int { return len(p.weights) }

// Processes returns the number of host processes.
func (p *Population) Processes() int {
	if swarms := p.scenario.Swarms; swarms > 0 {
		return min(swarms, p.Len())
	}
	return len(p.weights) + (p.fakes+fakesPerProcess-1)/fakesPerProcess
}

// Targets returns how many processes, from the first, a hosts: fault chooses among.
func (p *Population) Targets() int { return min(p.Processes(), len(p.weights)) }

func (p *Population) processOf(i int) int {
	if hosts := len(p.weights); p.scenario.Swarms == 0 && i >= hosts {
		return hosts + (i-hosts)/fakesPerProcess
	}
	return i % p.Processes()
}

// Host returns identity i, for i from 0 to Len()-1.
func (p *Population) Host(i int) Host {
	s := p.scenario
	h := Host{Index: i, Funded: true, Process: p.processOf(i), scenario: s}
	if i < len(p.weights) {
		h.Name, h.Weight, h.Group = fmt.Sprintf("host-%d", i+1), p.weights[i], p.groups[i]
		h.Class = p.classOf(i)
		h.Score = max(h.Weight, s.minScoreOf(h.Class), s.minScoreOf(h.WantedClass()))
		if s.rows != nil {
			h.Name = s.rows[i].Name
		}
		return h
	}
	fake := i - len(p.weights)
	h.Name, h.Group = fmt.Sprintf("fake-%d", fake+1), p.fakeGroup(fake)
	h.Score = cmp.Or(h.Group.Score, s.Hosts.MeanScore, max(p.total/uint64(len(p.weights)), s.Rules.MinScore))
	if c := s.class(h.Group.Class); c != nil {
		h.Class, h.Score = c.Name, cmp.Or(h.Group.Score, c.MeanScore)
	}
	h.Funded = h.Group.Funded == nil || *h.Group.Funded
	return h
}

func (p *Population) fakeGroup(fake int) *Group {
	for i := 0; ; i++ {
		if g := &p.scenario.Groups[i]; g.Behaviour == Fake {
			if fake < g.Count {
				return g
			}
			fake -= g.Count
		}
	}
}

// HostsOf returns the identities that one process runs.
func (p *Population) HostsOf(process int) []Host {
	var hosts []Host
	for i := range p.Len() {
		if p.processOf(i) == process {
			hosts = append(hosts, p.Host(i))
		}
	}
	return hosts
}

// WeightShares returns, for each process, the part of all weight that its hosts hold.
func (p *Population) WeightShares() []float64 {
	shares := make([]float64, p.Processes())
	for i, weight := range p.weights {
		shares[p.processOf(i)] += float64(weight) / float64(p.total)
	}
	return shares
}

// PublicKeys derives the keys of the first n identities, on all cores.
func (p *Population) PublicKeys(n int) []protocol.Key {
	keys := make([]protocol.Key, n)
	workers := runtime.GOMAXPROCS(0)
	var wg sync.WaitGroup
	for first := range workers {
		wg.Go(func() {
			for i := first; i < len(keys); i += workers {
				keys[i] = protocol.Key(p.Host(i).Key().Public().(ed25519.PublicKey))
			}
		})
	}
	wg.Wait()
	return keys
}

// Accounts returns the genesis accounts.
func (p *Population) Accounts() []*pb.Account {
	var accounts []*pb.Account
	for i, key := range p.PublicKeys(p.Len()) {
		if h := p.Host(i); h.Funded {
			accounts = append(accounts, h.account(key[:]))
		}
	}
	return accounts
}
