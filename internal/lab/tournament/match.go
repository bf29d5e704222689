package tournament

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

const (
	// The default max_claims is meant for this many hosts. A smaller match has as many places for each.
	productionHosts = 4000
	// One honest machine in turnoverEvery gets a new owner, and so a new key, after each tenure of so many epochs.
	turnoverEvery, tenure = 5, 8
)

// Setting is what a strategy is played under.
type Setting struct {
	// Hosts is the number of machines, and Share the cartel's part of them, of their work and of the first table.
	Hosts  int
	Share  float64
	Epochs int
	// Steady keeps every machine's speed and owner the same from epoch to epoch.
	Steady bool
	// GenesisScale, if set, multiplies the first table's weights, which are otherwise the true scores.
	GenesisScale float64
	// SampleTime is how long one sample takes a keeper's core. Zero means DefaultSampleTime.
	SampleTime time.Duration
	// KeeperCores is what each of five keepers has. Zero means 8.
	KeeperCores int
	// Score, if set, is every machine's. Otherwise they are uneven.
	Score float64
	// Rules is the version to play under, if that is not the newest.
	Rules uint32
	// Seed chooses the keepers' secret samples.
	Seed uint64
	// Tune, if set, changes the network's parameters.
	Tune func(*pb.Params)
}

// tune turns a test network's parameters into the match's. Only the puzzle stays cheap.
func (s Setting) tune(p *pb.Params) {
	kind, cost := p.GetPuzzle(), p.GetCost()
	proto.Merge(p, protocol.DefaultParams())
	p.Puzzle, p.Cost = kind, cost
	p.MaxClaims = p.GetMaxClaims() / productionHosts * uint32(s.Hosts)
	if s.Tune != nil {
		s.Tune(p)
	}
}

// side says whose a key is.
type side int

const (
	honestSide side = iota
	cartelSide
	outsiderSide
)

// player is a key, and what it is doing in the open epoch.
type player struct {
	*ledgertest.Host
	side side
	// speed is what the machine behind an honest key scores in a work phase, or last did.
	speed float64
	// foundBug is set once it no longer trusts its fastest engine.
	foundBug bool
	turn
}

// turn is the part of a player that starts afresh in each epoch.
type turn struct {
	// score is its claim, and done the real work behind that.
	score, done uint64
	shutOut     Step
	validator   validator
}

// match is one strategy being played.
type match struct {
	*ledgertest.Net
	Result
	tb       testing.TB
	setting  Setting
	strategy Strategy
	// playing is the epoch that is being played, and move the cartel's in it.
	playing uint64
	move    Move
	// cartelVotes is set from the moment in an epoch at which the cartel starts to vote.
	cartelVotes bool

	honestMachines, cartelMachines []float64
	players                        []*player
	byKey                          map[protocol.Key]*player
	// owners has the keys that each honest machine goes through.
	owners [][]*player
	// keySets has the cartel's sets of keys by number.
	keySets    map[int][]*player
	fakes      []*player
	secondKeys []*player
	outsider   *player

	outsiders Earnings

	keepers keepers
	// ballots holds honest ballots whose checks are still running, soonest first.
	ballots []pendingBallot
	// seenTags has an honest tag for each claim, for those who copy.
	seenTags map[uint32]vote.Tag
}

// Play returns what a strategy comes to. It fails tb if the rules break a promise.
func Play(tb testing.TB, strategy Strategy, setting Setting) Result {
	tb.Helper()
	m := newMatch(tb, strategy, setting)
	for epoch := 1; epoch <= setting.Epochs; epoch++ {
		m.move = strategy.move(epoch)
		m.scoreEpoch(m.playEpoch())
	}
	m.checkAccounts()
	return m.Result
}

func newMatch(tb testing.TB, strategy Strategy, setting Setting) *match {
	m := &match{tb: tb, setting: setting, strategy: strategy, keySets: map[int][]*player{}, seenTags: map[uint32]vote.Tag{}}
	m.keepers = keepers{
		sampleTime: cmp.Or(setting.SampleTime, DefaultSampleTime), cores: 5 * (cmp.Or(setting.KeeperCores, usualKeeperCores) - 1), ahead: map[uint32]bool{},
		random: rand.New(rand.NewPCG(setting.Seed, 1)),
	}
	work, own := float64(setting.Hosts)*meanScore, int(math.Ceil(float64(setting.Hosts)*setting.Share))
	m.cartelMachines = machines(own, work*setting.Share)
	m.honestMachines = machines(setting.Hosts-own, work*(1-setting.Share))
	if setting.Score > 0 {
		m.cartelMachines = slices.Repeat([]float64{setting.Score}, own)
		m.honestMachines = slices.Repeat([]float64{setting.Score}, setting.Hosts-own)
	}

	tune := func(p *pb.Params) {
		setting.tune(p)
		strategy.Events.tune(p, work)
	}
	params := ledgertest.Params()
	tune(params)
	name := fmt.Sprint(strategy.Name, setting.Share)
	config := ledgertest.Config{Weights: m.enrol(params), Tune: tune, Rules: setting.Rules}
	if strategy.Events.OnModule {
		config.Module = triedModule(tb, params.GetCost())
	}
	m.Net = ledgertest.New(tb, config)
	m.Unsigned = true
	// A genesis weight in a small unit can lock all of a key's funds. Each keeps enough to claim with.
	for _, a := range m.Genesis.GetAccounts() {
		a.Bond = min(a.GetBond(), ledgertest.Funds/2)
		a.Balance = ledgertest.Funds - a.GetBond()
	}
	m.Start(name)
	m.byKey = make(map[protocol.Key]*player, len(m.players))
	for i, p := range m.players {
		p.Host = m.Hosts[i]
		m.byKey[protocol.Key(p.Public())] = p
	}
	return m
}

// enrol makes every key that the match will use, and returns their first weights.
func (m *match) enrol(params *pb.Params) (weights []uint64) {
	add := func(s side, n int, first ...uint64) []*player {
		for range n {
			m.players = append(m.players, &player{side: s})
		}
		weights = append(append(weights, first...), make([]uint64, n-len(first))...)
		return slices.Clip(m.players[len(m.players)-n:])
	}
	m.outsider = add(outsiderSide, 1)[0]
	for machine, score := range m.honestMachines {
		m.owners = append(m.owners, add(honestSide, m.setting.ownerOf(machine, m.setting.Epochs)+1, uint64(score)))
	}
	keys := m.cartelKeys(params)
	m.keySets[0] = add(cartelSide, keys, deal(m.cartelMachines, keys)...)
	for epoch := 1; epoch <= m.setting.Epochs; epoch++ {
		if set := m.strategy.move(epoch).Keys; m.keySets[set] == nil {
			m.keySets[set] = add(cartelSide, keys)
		}
	}
	if m.strategy.SecondKeys {
		m.secondKeys = add(cartelSide, keys)
	}
	switch fakes := m.strategy.Fakes; {
	case fakes.InEveryPlace:
		m.fakes = add(cartelSide, int(params.GetMaxClaims()))
	case fakes.Score > 0:
		m.fakes = add(cartelSide, len(m.cartelMachines))
	}
	for i, weight := range weights {
		weights[i] = uint64(math.Ceil(float64(weight) * cmp.Or(m.setting.GenesisScale, 1)))
	}
	return weights
}

// cartelKeys returns how many claims the cartel's work is split into.
func (m *match) cartelKeys(params *pb.Params) int {
	switch m.strategy.Split {
	case Pooled:
		return 1
	case InThree:
		return 3 * len(m.cartelMachines)
	case Dust:
		least := math.Inf(1)
		for epoch := 1; epoch <= m.setting.Epochs; epoch++ {
			least = min(least, total(m.setting.speeds(m.cartelMachines, epoch)))
		}
		worked := 1 - marginMs/float64(params.GetWorkMs())
		return int(least*worked)/int(params.GetMinScore()) - 1 // one less, as each machine's work is rounded down
	default:
		return len(m.cartelMachines)
	}
}

// ownerOf returns which of an honest machine's keys claims in an epoch. The first has epoch 1.
func (s Setting) ownerOf(machine, epoch int) int {
	if s.Steady || machine%turnoverEvery != 1 {
		return 0
	}
	return (epoch - 1 + machine%tenure) / tenure
}

func (m *match) epoch() int { return int(m.playing) }

// params returns a copy of the open epoch's.
func (m *match) params() *pb.Params { return proto.CloneOf(m.Open().Summary().GetParams()) }

// post logs commands that must count, if there are any.
func (m *match) post(commands ...*pb.Command) {
	if len(commands) == 0 {
		return
	}
	for _, r := range m.Log(commands...) {
		m.must(r)
	}
}

func (m *match) must(r ledger.Result) {
	if r.Err != nil {
		m.tb.Fatal(r.Err)
	}
}
