package host

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
	"kestrelgrid.example/assay/vote"
)

// busyMarket has a validator, host 0, with one core and five keepers to ask. Host 1 has the rest of the weight, and is silent.
type busyMarket struct {
	*record
	keepers *fiveKeepers
	host    *running
	// sampleTime is how long the validator takes over a sample.
	sampleTime atomic.Int64
	// fetches counts the requests for briefs, and lies the answers that were false.
	fetches, lies atomic.Int32
}

const busyClaims = 64

// briefLie changes what an answer says of one claim.
type briefLie func(m *busyMarket, b *briefing)

// newBusyMarket gives the validator so many of each first committee's slots.
func newBusyMarket(t *testing.T, slots uint64) *busyMarket {
	return newBusyMarketWith(t, slots, 2*time.Second, nil)
}

func newBusyMarketWith(t *testing.T, slots uint64, escalation time.Duration, module []byte) *busyMarket {
	weights := append([]uint64{slots << 20, (128 - slots) << 20}, slices.Repeat([]uint64{1}, busyClaims)...)
	tune := func(p *pb.Params) { p.MinScore, p.EscalationMs = puzzle.Samples, escalation.Milliseconds() }
	m := &busyMarket{record: serve(t, ledgertest.New(t, ledgertest.Config{Weights: weights, Tune: tune, Module: module}))}
	m.keepers = newFiveKeepers(m.record, false)
	for _, k := range m.keepers.all {
		k.lie = altering(func(*pb.GetBriefsResponse) { m.fetches.Add(1) })
	}
	return m
}

// falsify has a keeper lie about the claims from one on, in each answer for a round.
func (m *busyMarket) falsify(k *oneKeeper, round, from uint32, tell briefLie) {
	k.lie = k.lie.and(func(request proto.Message, truth func() (proto.Message, error)) (proto.Message, error) {
		answer, err := truth()
		q, _ := request.(*pb.GetBriefsRequest)
		if err != nil || q.GetRound() != round {
			return answer, err
		}
		briefings, err := readBriefs(q, answer.(*pb.GetBriefsResponse))
		told := new(pb.GetBriefsResponse)
		for i, claim := range q.GetClaims() {
			if claim >= from && briefings[i].brief != nil {
				tell(m, &briefings[i])
			}
			appendBriefing(told, round, claim, briefings[i])
		}
		if !proto.Equal(told, answer) {
			m.lies.Add(1)
		}
		return told, err
	})
}

func appendBriefing(to *pb.GetBriefsResponse, round, claim uint32, b briefing) {
	switch b.stage {
	case stageNotReady:
		return
	case stageDone:
		to.Done = append(to.Done, claim)
		return
	case stageUnopened:
		to.Unopened = append(to.Unopened, claim)
	case stageFalse:
		to.Findings = append(to.Findings, b.finding)
	case stageOpened:
	}
	to.Briefs = b.brief.Append(to.Briefs, round)
}

// serveModule has the module come from the record, since the five keepers do not serve it.
func (m *busyMarket) serveModule(c *Config) { c.API = moduleFrom{c.API, m.record} }

type moduleFrom struct {
	API
	record *record
}

func (m moduleFrom) Module(ctx context.Context, kind string) ([]byte, error) {
	return m.record.Module(ctx, kind)
}

func allClaims(uint32) bool { return true }

// seal plays the epoch up to its seed, and opens some claims. Their checks in a round then take a share of the window.
func (m *busyMarket) seal(round uint32, share float64, opens func(claim uint32) bool) {
	m.until(working)
	m.write(func() {
		for _, h := range m.net.Hosts[2:] {
			h.Claim(puzzle.Samples, puzzle.Samples)
		}
	})
	if m.host == nil {
		m.host = m.start(0, Plan{}, m.keepers.install, m.serveModule, oneCore, afterStep(func(ctx context.Context, checks []vote.Check) error {
			return sleep(ctx, time.Duration(m.sampleTime.Load())*time.Duration(samplesIn(checks)))
		}))
	}
	e := m.until(sealed)
	m.write(func() {
		for _, h := range m.net.Hosts[2:] {
			if opens(m.net.View().Standing(h.Public()).GetClaimIndex()) {
				h.Open()
			}
		}
		rules, checked, samples := vote.NewRound(e, round), map[uint32]vote.Samples{}, 0
		for _, p := range m.net.Hosts[0].Places(round) {
			checked[p.Claim] = checked[p.Claim].Union(rules.Checks(p.Slot, vote.All()))
		}
		for claim, own := range checked {
			if opens(claim) {
				samples += own.Len()
			}
		}
		m.sampleTime.Store(int64(share * float64(millis(e.GetParams().GetValidationMs())) / float64(samples)))
	})
}

func (m *busyMarket) callAll() {
	claims := make([]uint32, busyClaims)
	for i := range claims {
		claims[i] = uint32(i)
	}
	m.write(func() { m.net.Call(claims...) })
}

// missedVotes settles the epoch, and counts the validator's slots of a round that had samples to check and no valid vote in time.
func (m *busyMarket) missedVotes(round uint32) (missed, of int) {
	var rules *vote.Round
	var slots map[uint32][]uint16
	m.read(func() {
		rules, slots = vote.NewRound(m.net.View().Summary(), round), map[uint32][]uint16{}
		for _, p := range m.net.Hosts[0].Places(round) {
			slots[p.Claim] = append(slots[p.Claim], p.Slot)
		}
	})
	e := m.settle()
	for claim, own := range slots {
		position, _ := e.Claimant(claim)
		record := e.Host(position).GetClaim()
		votes, listed := record.GetFirstVotes(), vote.All()
		if round == protocol.SecondRound {
			votes, listed = record.GetSecondVotes(), vote.ParseSamples(record.GetListed())
		}
		for _, slot := range own {
			if record.GetOpenedAt() == 0 || rules.Checks(slot, listed).Empty() {
				continue
			}
			if of++; votes[slot] != protocol.SlotValid {
				missed++
			}
		}
	}
	return missed, of
}

func (m *busyMarket) wantAllVotes(round uint32) {
	m.tb.Helper()
	if missed, of := m.missedVotes(round); missed > 0 || of == 0 {
		m.tb.Errorf("it missed %d of %d votes in round %d, after %d lies:\n%s", missed, of, round, m.lies.Load(), &m.host.log)
	}
}

func saying(s stage) briefLie { return func(_ *busyMarket, b *briefing) { b.stage = s } }

func finding(isRight bool) briefLie {
	return func(m *busyMarket, b *briefing) {
		const sample = 5
		b.stage, b.finding = stageFalse, &pb.Finding{Claim: b.brief.Claim, Sample: sample, OpenedOutput: make([]byte, puzzle.ShortSize)}
		if isRight {
			m.read(func() { b.finding.OpenedOutput = m.net.Right(b.brief.Claim).At(sample) })
		}
	}
}

// briefLies has one or more for each field of an answer.
var briefLies = map[string]briefLie{
	"another claim":       func(_ *busyMarket, b *briefing) { b.brief.Claim++ },
	"another host":        func(_ *busyMarket, b *briefing) { b.brief.Host[0]++ },
	"another score":       func(_ *busyMarket, b *briefing) { b.brief.Score++ },
	"a score of 0":        func(_ *busyMarket, b *briefing) { b.brief.Score = 0 },
	"no listed sample":    func(_ *busyMarket, b *briefing) { b.brief.Listed = vote.Samples{} },
	"one listed sample":   func(_ *busyMarket, b *briefing) { b.brief.Listed = vote.Only(40) },
	"all samples listed":  func(_ *busyMarket, b *briefing) { b.brief.Listed = vote.All() },
	"not ready":           saying(stageNotReady),
	"unopened":            saying(stageUnopened),
	"done":                saying(stageDone),
	"a finding":           finding(false),
	"a refutable finding": finding(true),
}

func TestNoFalseBriefCostsABusyValidatorAVote(t *testing.T) {
	testmode.Full(t)
	for name, tell := range briefLies {
		for _, from := range []uint32{0, busyClaims * 3 / 4} {
			t.Run(fmt.Sprint(name, " from claim ", from), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					m := newBusyMarket(t, 32)
					m.falsify(m.keepers.all[0], protocol.FirstRound, from, tell)
					m.seal(protocol.FirstRound, 0.75, allClaims)
					m.wantAllVotes(protocol.FirstRound)
				})
				for liar := range 2 {
					synctest.Test(t, func(t *testing.T) { playSecondRound(t, liar, from, tell) })
				}
			})
		}
	}
}

// playSecondRound has the host's first or second keeper lie. Half the claims are called a moment after the others.
func playSecondRound(t *testing.T, liar int, from uint32, tell briefLie) {
	m := newBusyMarket(t, 2)
	m.falsify([]*oneKeeper{m.keepers.all[0], m.keepers.second()}[liar], protocol.SecondRound, from, tell)
	m.seal(protocol.SecondRound, 0.4, allClaims)
	var even []uint32
	for claim := uint32(0); claim < busyClaims; claim += 2 {
		even = append(even, claim)
	}
	time.Sleep(time.Second)
	m.write(func() { m.net.Call(even...) })
	time.Sleep(time.Second)
	m.callAll()
	m.wantAllVotes(protocol.SecondRound)
	if m.lies.Load() == 0 {
		t.Error("no lie was told")
	}
}

func TestNoFalseRankCostsAValidatorWithTooManyChecksAVote(t *testing.T) {
	testmode.Full(t)
	for name, tell := range map[string]briefLie{
		"all are opened": saying(stageOpened), "none is opened": saying(stageUnopened), "all are done": saying(stageDone),
		"the others are opened": func(_ *busyMarket, b *briefing) { b.stage = stageOpened + stageUnopened - b.stage },
	} {
		for liar := range 2 {
			t.Run(fmt.Sprint(name, " by keeper ", liar), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					m := newBusyMarket(t, 32)
					m.falsify([]*oneKeeper{m.keepers.all[0], m.keepers.second()}[liar], protocol.FirstRound, 0, tell)
					m.seal(protocol.FirstRound, 0.6, func(claim uint32) bool { return claim >= busyClaims/2 })
					m.wantAllVotes(protocol.FirstRound)
				})
			})
		}
	}
}

func TestAKeeperThatGaveFalseBriefsIsNotAskedInTheNextEpoch(t *testing.T) {
	testmode.Full(t)
	synctest.Test(t, func(t *testing.T) {
		m := newBusyMarket(t, 32)
		m.falsify(m.keepers.all[0], protocol.FirstRound, 0, briefLies["another score"])
		for range 2 {
			m.seal(protocol.FirstRound, 0.5, allClaims)
			m.wantAllVotes(protocol.FirstRound)
		}
		if m.lies.Load() != 1 {
			t.Errorf("it was asked %d times", m.lies.Load())
		}
	})
}

func TestTrueListsThatLeaveSlotsVacantCostNoCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newBusyMarketWith(t, 1, 2*time.Minute, nil)
		m.seal(protocol.SecondRound, 0.01, allClaims)
		time.Sleep(time.Second)
		m.write(func() { m.net.RuleOn(vote.All().Without(vote.Only(40))) })
		m.callAll()
		time.Sleep(time.Second)
		m.write(m.net.Rule)
		if m.wantAllVotes(protocol.SecondRound); m.fetches.Load() != 2 {
			t.Errorf("it asked for briefs %d times in two rounds", m.fetches.Load())
		}
	})
}

func TestSecondChecksWaitForFirstOnes(t *testing.T) {
	testmode.Full(t)
	for name, module := range map[string][]byte{"built-in": nil, "module": wasmtest.Mix()} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := newBusyMarketWith(t, 4, 2*time.Second, module)
				m.seal(protocol.FirstRound, 0.85, allClaims)
				time.Sleep(time.Second)
				m.callAll()
				m.wantAllVotes(protocol.FirstRound)
			})
		})
	}
}
