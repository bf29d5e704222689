// Package tournament plays a cartel's strategies against honest hosts on the
// real ledger, at production settings and scores, and adds up what each side
// earns. Its tests also measure the odds of padded claims, and what silence costs.
//
// Real work at those scores would take years, so a match computes only the
// units that the seed samples, on the cheapest puzzle, and logs its commands
// with no signature or Merkle proof. Draws, samples, checks, rulings, time and
// money are the ledger's own. Checks take the time that they would in production.
//
// `go test` plays a few epochs of each strategy. The full tournament is
//
//	go test ./internal/lab/tournament -full -v -timeout 1h
package tournament

import (
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/vote"
)

// Strategy is how a cartel uses its machines. The zero value is honest play.
type Strategy struct {
	Name string
	// Expect is how its earnings must compare with those of honest play under the same Events.
	Expect Outcome
	Events Events

	// First are its moves in the first epochs. Then are repeated from there on.
	First, Then []Move
	Split       Split
	// PadPercent overstates each claim of an epoch after HonestUntil.
	PadPercent  uint64
	HonestUntil int
	Fakes       Fakes
	// RaisesLast posts the last raise a millisecond before the published seal, with no margin.
	RaisesLast bool
	Late       Late
	// SecondKeys spends the time that outages add under other keys. In epochs with no outage, those get half of the work.
	SecondKeys bool
	Flood      Flood
	// Up, if set, says when its machines run. With Borrows its own always do, and Up is for so many times as many more.
	Up      Schedule
	Borrows float64

	OpensAt Moment
	// OpensOnlyLucky leaves a false claim unopened, unless it is sure to be accepted.
	OpensOnlyLucky bool

	// Colludes votes on its own claims from the outputs that they open, and not from a check.
	Colludes bool
	// OnOthers is its vote on all other claims. Nil is an honest vote.
	OnOthers Vote
	// CopiesTags replaces each of those votes' tags with that of an honest vote on the same claim.
	CopiesTags bool
	VotesAt    Moment
	// Shirks casts no vote with a key that has no claim, and so no pay to lose.
	Shirks bool
	// SkipsCalls casts no vote in second committees.
	SkipsCalls bool
	// Bait has an outsider post a claim with 5% of padding in every tenth epoch.
	Bait bool
	Bug  EngineBug
	// OthersSkipSecondEngine has all hosts outside the cartel run even the bonded samples in one engine.
	OthersSkipSecondEngine bool
}

// Outcome compares a strategy's earnings with those of honest play.
type Outcome int

// The outcomes.
const (
	Loses Outcome = iota
	// Ties earns the same at most.
	Ties
	// Gains is for honest choices that do more work or need fewer checks, and are paid for no more than that.
	Gains
)

// Events are what befalls the whole network, whatever the cartel does.
type Events struct {
	// OnModule makes the puzzle a module, so that only two samples of a claim carry bonds.
	OnModule bool
	// ShortWork gives the work one minute of each period, and Surprise has the keepers draw which.
	ShortWork, Surprise bool
	// Pool caps the rewards at half of what all machines would earn.
	Pool bool
	// CostDoublesIn is the first epoch in which a unit takes twice as long, or 0.
	CostDoublesIn int
	// PuzzleChangesIn is the first epoch of another puzzle, or 0.
	PuzzleChangesIn int
	// SecondCommittees has keepers call every claim that its first committee leaves uncovered. Otherwise they call none.
	SecondCommittees bool
	// In OutagesIn, each work phase has this many outages of a quarter of its length, each just before the seal would come.
	Outages   int
	OutagesIn Epochs
	// OutageHidesRaises makes the first come before the closing raises, so that hosts have only their first claims.
	OutageHidesRaises bool
}

// Epochs are those from First to Last. A Last of 0 is the end of the match.
type Epochs struct{ First, Last int }

func (s Epochs) has(epoch int) bool { return epoch >= s.First && (s.Last == 0 || epoch <= s.Last) }

// Move is what the cartel does with its keys in one epoch.
type Move struct {
	// Keys is the set of keys that claims. Set 0 has the cartel's first weight.
	Keys int
	// Fresh claims with keys that it has never used, and Idle does no work.
	Fresh, Idle bool
	// Token makes only one claim, of the minimum score, with its heaviest key.
	Token bool
	// Leaves says goodbye with the keys that claim, and Retires with all its others.
	Leaves, Retires bool
	// Leased has all its keys leased, and Pauses has those pause that have weight.
	Leased, Pauses bool
	// LeasesRivals has every honest host leased. With RivalsRest they have agreed to make no claim then.
	LeasesRivals, RivalsRest bool
	// Surge is how many times its own machines it hires on top.
	Surge float64
	// Silent casts no vote.
	Silent bool
}

// move returns the cartel's move in an epoch, with fresh keys given their number.
func (s Strategy) move(epoch int) (move Move) {
	if epoch <= len(s.First) {
		move = s.First[epoch-1]
	} else if len(s.Then) > 0 {
		move = s.Then[(epoch-1-len(s.First))%len(s.Then)]
	}
	if move.Fresh {
		move.Keys = namedKeySets + epoch
	}
	return move
}

// namedKeySets is how many sets of keys a move can choose by number.
const namedKeySets = 2

// Split is how the cartel's work is divided into claims.
type Split int

// The splits.
const (
	OneAMachine Split = iota
	Pooled
	InThree
	// Dust makes as many claims as the minimum score allows.
	Dust
)

// Fakes are claims with no work, which the cartel posts beside its own.
type Fakes struct {
	// RightPercent of their outputs are right, at no cost to the cartel.
	RightPercent uint64
	// Score is each one's, or 0 for none. It is raised to the minimum.
	Score uint64
	// InEveryPlace makes as many as the list has places. Otherwise there is one a machine.
	InEveryPlace bool
	In           Epochs
}

// Flood shuts honest hosts out.
type Flood struct {
	From Step
	// Share is the most of the honest hosts' work that it reaches at first. Growth is added in each later epoch.
	Share, Growth float64
	// RestFrom is what the hosts beyond that share are kept from.
	RestFrom Step
	In       Epochs
}

// Step is the first thing in an epoch that a flood keeps a host from. It does nothing later either.
type Step int

// The steps. A host that cannot raise is back for its opening and its votes.
const (
	Nothing Step = iota
	Claiming
	// Raising leaves a host its first claim, and RaisingInOvertime its last before any outage.
	Raising
	RaisingInOvertime
	Opening
	Voting
)

// Moment is a time in an epoch at which the cartel may act.
type Moment int

// The moments, in order.
const (
	// AtSeed is before any honest host or keeper has acted.
	AtSeed Moment = iota
	AtMidpoint
	PastMidpoint
	AtDeadline
	PastDeadline
	// AtAbandonment is the last moment for an opening.
	AtAbandonment
	Never
)

// Vote gives the outputs from which the cartel makes its tags on a claim, as a ledgertest.Voter does.
type Vote func(*match, vote.Brief) (outputs *vote.Outputs, votes bool)

func guess(_ *match, b vote.Brief) (*vote.Outputs, bool) { return ledgertest.Guessing(b) }
func callFalse(*match, vote.Brief) (*vote.Outputs, bool) { return nil, true }
func abstain(*match, vote.Brief) (*vote.Outputs, bool)   { return nil, false }

// onEvery casts a vote on one claim in n, and checks the rest honestly.
func onEvery(n uint32, cheat Vote) Vote {
	return func(m *match, b vote.Brief) (*vote.Outputs, bool) {
		if b.Claim%n == 0 {
			return cheat(m, b)
		}
		return m.Honest(b)
	}
}

// copyRecord checks nothing. It votes the zero tag on a claim that keepers have found false, and otherwise guesses.
func copyRecord(m *match, b vote.Brief) (*vote.Outputs, bool) {
	if m.Open().Finding(b.Claim) != nil {
		return callFalse(m, b)
	}
	return guess(m, b)
}
