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
	"kestrelgrid.example/assay/internal/support/parallel"
	"kestrelgrid.example/assay/internal/support/undo"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// validatorsAWorker is how many validators make a piece of work worth handing to another core.
const validatorsAWorker = 256

// Claim is an item of the sealed list.
type Claim struct {
	Host  protocol.Key
	Score uint64
	// Expected is set if its host was accepted in the last epoch, so that validators need not wait for its opening.
	Expected bool
}

// docket is the part of a claim that reading a vote of either round touches, beside its outputs. It fills one cache line.
type docket struct {
	Host  protocol.Key
	Score uint64
	// listed is what its second committee is asked for. It is written before the claim is among the called, and read only after that.
	listed vote.Samples
	// early is nil if no tag waits for the opening.
	early atomic.Pointer[earlyTags]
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
	publish func(*pb.Fact) *pb.Fact

	// classes has the sealed epoch as each class has it.
	classes []*pb.Epoch
	// covering is by class too.
	covering []covering
	// rounds has no second item if the epoch has no second committees.
	rounds [2]*vote.Round
	// These are by claim. Counting a valid vote touches only cast and patience, which nearly fit the nearest caches.
	dockets  []docket
	claims   []claim
	statuses []atomic.Pointer[status]
	outputs  outputs
	// cast has the positions of its first committee that have voted.
	cast []firstBits
	// secondCast has those of its second.
	secondCast []secondBits
	// calledIn is the index of the entry that called it. It is written before the claim is among the called.
	calledIn []uint64
	// lastCallIn is the highest of those. It changes before they do.
	lastCallIn atomic.Uint64
	// patience and secondPatience are for Apply alone.
	patience, secondPatience []patience
	// opened has a claim's bit set after its openedAt.
	opened flags
	// called and ruledFalse repeat what each brief of the second round needs of a claim's status. They change just before that does.
	called, ruledFalse flags
	// keys has each validator's key for the first round.
	keys []vote.Key
	// Like keys, voters is by row of the weight table.
	voters []voter
	// present has the rows of which a ballot is logged.
	present flags
	ballots loggedBallots
	// late is by claim.
	late []lateVotes
	// callers holds a value of that type, once a call has counted.
	callers atomic.Value
	// secondVotes counts those that have counted. It is no part of the record.
	secondVotes atomic.Uint64
	// complete is how many of the first claims are known to lack no owed vote. It is for Apply alone.
	complete uint32
	// touched lists the claims that the entry being applied may have changed.
	touched []uint32
	changes *undo.Log
}

// New returns a court in which nothing has happened yet.
func New(config Config) *Court {
	claims, validators := len(config.Claims), config.Table.Len()
	c := &Court{
		network: config.Network, table: config.Table, publish: config.Publish,
		rounds:         [2]*vote.Round{vote.NewRound(config.Epoch, protocol.FirstRound), vote.NewRound(config.Epoch, protocol.SecondRound)},
		claims:         makeWritten[claim](claims),
		dockets:        make([]docket, claims),
		outputs:        newOutputs(claims),
		cast:           makeWritten[firstBits](claims),
		patience:       slices.Repeat([]patience{mostPatience}, claims),
		secondPatience: slices.Repeat([]patience{mostPatience}, claims),
		statuses:       makeWritten[atomic.Pointer[status]](claims),
		calledIn:       make([]uint64, claims),
		called:         newFlags(claims),
		ruledFalse:     newFlags(claims),
		secondCast:     make([]secondBits, claims),
		opened:         newFlags(claims),
		present:        newFlags(validators),
		keys:           make([]vote.Key, validators),
		voters:         makeWritten[voter](validators),
		ballots:        newLoggedBallots(validators),
		late:           make([]lateVotes, claims),
		changes:        undo.NewLog(undoneVotes),
	}
	for i, sealed := range config.Claims {
		c.dockets[i].Host, c.dockets[i].Score, c.claims[i].expected = sealed.Host, sealed.Score, sealed.Expected
	}
	for part := range protocol.Parts(config.Epoch.GetSeal()) {
		for claim := part.FirstClaim; part.Has(claim); claim++ {
			c.claims[claim].class, c.claims[claim].small = uint8(len(c.classes)), part.Small
		}
		class := protocol.InClass(config.Epoch, part.Class)
		c.classes, c.covering = append(c.classes, class), append(c.covering, covering{vote.CoveringWith(class.GetIdleSlots()), vote.SpotOf(class)})
	}
	parallel.Runs(validators, validatorsAWorker, func(from, to int) {
		for row := from; row < to; row++ {
			c.keys[row] = c.rounds[0].Key(c.table.Row(row).ID)
		}
	})
	return c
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

// View is a court at one moment. A claim's votes may show later entries too.
type View struct {
	*Court
	Moment
}

// Change carries out a command that has been checked. It is nil if there is nothing to do.
type Change func()

// ClassOf returns the epoch as a claim's class has it. Only what the seal has fixed may be read of it.
func (c *Court) ClassOf(claim uint32) *pb.Epoch { return c.classes[c.claims[claim].class] }

// HasRound reports whether the epoch has committees in a round.
func (c *Court) HasRound(round uint32) bool { return c.rounds[round-1] != nil && len(c.dockets) > 0 }

func (c *Court) brief(claim uint32, listed vote.Samples) vote.Brief {
	sealed := &c.dockets[claim]
	return vote.Brief{Claim: claim, Host: sealed.Host, Score: sealed.Score, Listed: listed}
}

func (s *View) counts() *pb.Counts { return s.Epoch.GetCounts() }

func (s *View) isKeeper(id uint64) bool {
	return protocol.FindKeeper(s.Roster.GetKeepers(), id) != nil
}
