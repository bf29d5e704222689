// Package court counts one sealed list of claims. It starts from the seal, takes openings, ballots,
// rulings and calls, publishes each claim's facts, and ends in a [Judgement]. It knows nothing of
// accounts, keys or money, and keeps no time: the ledger says who has spoken, and at what [Moment].
//
// One goroutine changes a court. Any number may read it meanwhile, with no lock.
package court

import (
	"slices"
	"sync/atomic"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// Claim is an item of the sealed list.
type Claim struct {
	Host  protocol.Key
	Score uint64
	// Expected is set if its host was accepted in the last epoch, so that validators need not wait for its opening.
	Expected bool
}

// Config is what a court starts from.
type Config struct {
	Network []byte
	// Epoch must have its seal.
	Epoch  *pb.Epoch
	Table  *committee.Table
	Claims []Claim
	// Publish gives a fact its place in the record, and returns it.
	Publish func(*pb.Fact) *pb.Fact
}

// Court is all that happens to the sealed claims. What every vote touches lies in flat arrays.
type Court struct {
	network []byte
	table   *committee.Table
	sealed  []Claim
	publish func(*pb.Fact) *pb.Fact

	// rounds has no second item if the epoch has no second committees.
	rounds [2]*vote.Round
	// These three are by claim. A claim's outputs are written before its openedAt, and read only after it.
	claims   []claim
	outputs  []*vote.Outputs
	statuses []atomic.Pointer[status]
	// openedBits has a bit for each claim, set after its openedAt. Unlike claims, it fits the nearest caches.
	openedBits []atomic.Uint64
	early      earlyVotes
	// voters is by row of the weight table.
	voters  []voter
	ballots loggedBallots
	// late is by claim.
	late []lateVotes
	// complete is how many of the first claims are known to lack no owed vote. It is for Apply alone.
	complete uint32
	// touched lists the claims that commands other than ballots have changed in the entry being applied.
	touched []uint32
}

// New returns a court in which nothing has happened yet.
func New(config Config) *Court {
	claims, validators := len(config.Claims), config.Table.Len()
	return &Court{
		network: config.Network, table: config.Table, sealed: config.Claims, publish: config.Publish,
		rounds:     [2]*vote.Round{vote.NewRound(config.Epoch, protocol.FirstRound), vote.NewRound(config.Epoch, protocol.SecondRound)},
		claims:     makeWritten[claim](claims),
		outputs:    slices.Repeat([]*vote.Outputs{new(vote.Outputs)}, claims),
		statuses:   makeWritten[atomic.Pointer[status]](claims),
		openedBits: make([]atomic.Uint64, claims/64+1),
		early:      earlyVotes{byClaim: makeWritten[atomic.Pointer[earlyPanel]](claims), keys: makeWritten[vote.Key](validators)},
		voters:     makeWritten[voter](validators),
		ballots:    newLoggedBallots(validators),
		late:       make([]lateVotes, claims),
	}
}

// Moment is what a court is told of its epoch at one entry of the log.
type Moment struct {
	Index uint64
	Stamp int64
	// Epoch has the phase and the published times. Whatever changes the court adds to its counts.
	Epoch  *pb.Epoch
	Roster *pb.Roster
	// NextFact is the seq of the first fact that is not published yet.
	NextFact uint64
	// ValidationMs is the length of the window, which an order may have cut.
	ValidationMs                     int64
	PastMidpoint, PastSecondDeadline bool
}

// Sitting is a court at one moment. A claim's votes may show later entries too.
type Sitting struct {
	*Court
	Moment
}

// Change carries out a command that has been checked. It is nil if there is nothing to do.
type Change func()

// HasRound reports whether the epoch has committees in a round.
func (c *Court) HasRound(round uint32) bool { return c.rounds[round-1] != nil && len(c.sealed) > 0 }

func (c *Court) brief(claim uint32, listed vote.Samples) vote.Brief {
	sealed := &c.sealed[claim]
	return vote.Brief{Claim: claim, Host: sealed.Host, Score: sealed.Score, Listed: listed}
}

func (s *Sitting) counts() *pb.Counts { return s.Epoch.GetCounts() }

func (s *Sitting) isKeeper(id uint64) bool {
	return protocol.FindKeeper(s.Roster.GetKeepers(), id) != nil
}
