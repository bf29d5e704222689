package tournament

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger/court"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// Adversary is a cartel that pads its claims, votes for them, and decides which honest votes reach the log, and when.
type Adversary struct {
	Share      float64
	PadPercent uint64
	// PassesValid has it read the honest votes, and let through just those that help it. Otherwise it delays all for good.
	PassesValid bool
	// Second has every claim that it has not yet covered put before a second committee.
	Second bool
	// Liar has one of the five keepers find every sample right.
	Liar bool
	// OnModule makes the puzzle a module, whose bonded samples votes can cover.
	OnModule bool
}

// Lottery measures how often the ledger accepts an adversary's claims. Keepers run
// no sample but the spot ones until the adversary has done all that it can.
//
// Each slot is drawn from its own stretch of the weight line, so a cartel that fills some stretches and
// misses others holds slots that are not independent. Here it has its exact share of every stretch,
// which is the case that package odds computes.
type Lottery struct {
	*ledgertest.Net
	adversary                 Adversary
	cartel, honest, claimants []*player
}

// NewLottery returns a network in which an adversary makes some number of claims an epoch.
func NewLottery(tb testing.TB, adversary Adversary, claims int) *Lottery {
	const validators, pairWeight = 2 * committee.SecondSlots, 1000
	weights := append(slices.Repeat([]uint64{1}, validators), make([]uint64, claims)...)
	config := ledgertest.Config{Weights: weights}
	if adversary.OnModule {
		config.Module = triedModule(tb, ledgertest.Params().GetCost())
	}
	l := &Lottery{Net: ledgertest.New(tb, config), adversary: adversary}
	l.Unsigned = true
	if adversary.Liar {
		l.OnRuling = lie
	}
	byKey := func(a, b *ledgertest.Host) int { return bytes.Compare(a.Public(), b.Public()) }
	for pair := range slices.Chunk(slices.SortedFunc(slices.Values(l.Hosts[:validators]), byKey), 2) {
		l.cartel, l.honest = append(l.cartel, &player{Host: pair[0]}), append(l.honest, &player{Host: pair[1]})
	}
	next := uint64(math.Round(adversary.Share * pairWeight))
	for _, a := range l.Genesis.GetAccounts() {
		if a.GetWeight() > 0 {
			a.Weight, next = next, pairWeight-next
		}
	}
	claim := turn{score: padded(meanScore, adversary.PadPercent), done: meanScore}
	for _, h := range l.Hosts[validators:] {
		l.claimants = append(l.claimants, &player{Host: h, turn: claim})
	}
	return l
}

func lie(r *pb.Ruling) {
	const liar = 1
	if r.GetKeeper() == liar {
		r.Clean, r.Wrong, r.Sample = vote.All().Append(nil), false, 0
	}
}

// Play runs the first epoch of a network whose name decides the seed, and returns how many claims were paid.
func (l *Lottery) Play(name string) (paid int) {
	l.Start(name)
	l.postForAll(func(p *player) *pb.Command { return p.claim(l.Open().Summary()) })
	l.Seal()
	l.postForAll(func(p *player) *pb.Command {
		return p.opening(l.Open().Summary(), *l.Right(l.Open().Standing(p.Public()).GetClaimIndex()))
	})
	l.RuleOn(vote.SpotOf(l.Open().Summary()))
	l.vote(protocol.FirstRound)
	if l.adversary.Second {
		all := make([]uint32, len(l.claimants))
		for i := range all {
			all[i] = uint32(i)
		}
		l.Call(all...)
		l.vote(protocol.SecondRound)
	}
	e := l.Settle()
	for _, p := range l.claimants {
		if p.In(e).GetPayout().GetReward() > 0 {
			paid++
		}
	}
	return paid
}

func (l *Lottery) postForAll(command func(*player) *pb.Command) {
	commands := make([]*pb.Command, len(l.claimants))
	for i, p := range l.claimants {
		commands[i] = command(p)
	}
	l.Log(commands...)
}

// vote logs the cartel's ballots of a round, and then what it lets through of the others.
func (l *Lottery) vote(round uint32) {
	e := l.Open()
	for _, p := range l.cartel {
		l.cast(p, round, func(place committee.Place) (vote.Vote, bool) {
			_, opened := e.Opened(place.Claim)
			return p.VoteOn(round, place, opened), true
		})
	}
	if !l.adversary.PassesValid {
		return
	}
	for _, p := range l.honest {
		l.cast(p, round, func(place committee.Place) (vote.Vote, bool) {
			_, opened := e.Opened(place.Claim)
			honest := p.VoteOn(round, place, l.Right(place.Claim))
			return honest, honest == p.VoteOn(round, place, opened)
		})
	}
}

// cast logs a validator's votes on the claims that can still be covered.
func (l *Lottery) cast(p *player, round uint32, voteOn func(committee.Place) (v vote.Vote, passed bool)) {
	var all []vote.Vote
	for _, place := range p.Places(round) {
		checks := l.Round(round).Checks(place.Slot, l.Open().Brief(place.Claim, round).Listed)
		if checks.Empty() || l.Open().Need(place.Claim, round) != court.NeedVotes {
			continue
		}
		if v, passed := voteOn(place); passed {
			all = append(all, v)
		}
	}
	for votes := range slices.Chunk(all, protocol.MaxVotes) {
		l.Log(p.ballot(round, votes))
	}
}
