package host

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"sync/atomic"

	"kestrelgrid.example/assay/internal/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// API is the record as a host sees it. *client.Client implements it.
//
// A *pb.Refusal is the record's answer. After any other error, or a refusal
// as unavailable or overloaded, the host sends the same request again.
type API interface {
	Watch(context.Context, *pb.WatchRequest) (*pb.WatchResponse, error)
	PostClaim(context.Context, *pb.PostClaimRequest) (*pb.PostClaimResponse, error)
	PostOpening(context.Context, *pb.PostOpeningRequest) (*pb.PostOpeningResponse, error)
	PostBallot(context.Context, *pb.PostBallotRequest) (*pb.PostBallotResponse, error)
	PostGoodbye(context.Context, *pb.PostGoodbyeRequest) (*pb.PostGoodbyeResponse, error)
	GetBriefs(context.Context, *pb.GetBriefsRequest) (*pb.GetBriefsResponse, error)
	GetOutputs(context.Context, *pb.GetOutputsRequest) (*pb.GetOutputsResponse, error)
	GetProgress(context.Context, *pb.GetProgressRequest) (*pb.GetProgressResponse, error)
}

// Config describes one host. Network, Seals, Key, API and Plan are required.
type Config struct {
	// Network is the network's ID, from protocol.NetworkID.
	Network []byte
	// Seals verifies that network's seals.
	Seals *Seals
	Key   ed25519.PrivateKey
	API   API
	// Plan says what to do in an epoch. It is asked once an attempt.
	Plan func(epoch uint64) Plan
	// MaxLoss is the most by which a claim's fee may exceed its reward. Nil is DefaultMaxLoss.
	MaxLoss *uint64
	// Dir keeps the outputs behind the claim, and the word to leave. A host without
	// one has to compute them again if it restarts before its claim is opened.
	Dir disk.FS
	// KeepReceipts also keeps the receipts of its ballots in Dir.
	KeepReceipts bool
	// Pool bounds the cores in use. The default is one of its own, with all.
	Pool *Pool
	// Log defaults to none.
	Log *slog.Logger

	// newPuzzle is puzzle.New, except where a test plays a faulty machine.
	newPuzzle func(kind string, cost uint32) (puzzle.Puzzle, error)
}

func (c *Config) setDefaults() {
	if c.MaxLoss == nil {
		c.MaxLoss = new(uint64(DefaultMaxLoss))
	}
	if c.Pool == nil {
		c.Pool = NewPool(0)
	}
	if c.Log == nil {
		c.Log = slog.New(slog.DiscardHandler)
	}
	if c.newPuzzle == nil {
		c.newPuzzle = puzzle.New
	}
}

// Plan is what a host does in one epoch.
type Plan struct {
	// Target is the score at which work stops. Time and funds may stop it
	// sooner. With 0 the host makes no claim.
	Target uint64
	// SkipDuties leaves out validation.
	SkipDuties bool
	// Work, if set, replaces the puzzle for the host's own claim. Any prefix
	// of the units may be claimed, and a unit may be computed more than once.
	Work func(puzzle.Puzzle) puzzle.Puzzle
	// Vote, if set, decides each vote in place of check, once a claim for both
	// rounds. It is called concurrently and holds a core only inside check.
	// It returns protocol.ChoiceValid, an accusation, or an error for no vote.
	Vote func(ctx context.Context, brief *protocol.Brief, check func() (uint64, error)) (uint64, error)
	// Counters, if set, takes this epoch's counts in place of the host's own.
	// Hosts may share one.
	Counters *Counters
}

// work returns the puzzle for the host's own claim.
func (p Plan) work(honest puzzle.Puzzle) puzzle.Puzzle {
	if p.Work == nil {
		return honest
	}
	return p.Work(honest)
}

// ErrAbstain from Plan.Vote gives a duty up. After any other error the host
// fetches the brief again and has another try.
var ErrAbstain = errors.New("no vote")

// Counters counts a host's work.
type Counters struct {
	// Units were computed for claims of its own.
	Units atomic.Uint64
	// Checks of others' claims took Samples in all.
	Checks, Samples atomic.Uint64
	// Ballots were acknowledged, with Votes that are on the record.
	Ballots, Votes atomic.Uint64
	// CheckErrors are checks that gave no vote.
	CheckErrors atomic.Uint64
	// Faults are computations that gave two different results.
	Faults atomic.Uint64
	// Refusals are requests and votes that the record turned down.
	Refusals atomic.Uint64
}
