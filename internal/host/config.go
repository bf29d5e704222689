package host

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/runner"
	"kestrelgrid.example/assay/vote"
)

// API is the record as a host sees it. *client.HostSession implements it, and rests on no one keeper's word.
// An answer to Watch may lack the standing if the request names no host.
//
// A *pb.Refusal is the record's answer. After any other error, or a refusal
// as unavailable or overloaded, the host sends the same request again.
type API interface {
	Watch(context.Context, *pb.WatchRequest) (*pb.WatchResponse, error)
	// IsUnleased is quicker than Watch, as one keeper's word is enough.
	IsUnleased(ctx context.Context, host []byte, news *pb.Epoch) bool
	PostClaim(context.Context, *pb.PostClaimRequest) (*pb.PostClaimResponse, error)
	PostNote(context.Context, *pb.PostNoteRequest) (*pb.PostNoteResponse, error)
	// NoteWay returns how long a note takes to the keepers, or 0 if that is not known, and how long a server takes over a crowd's.
	NoteWay() (trip, burst time.Duration)
	PostOpening(context.Context, *pb.PostOpeningRequest) (*pb.PostOpeningResponse, error)
	PostBallot(context.Context, *pb.PostBallotRequest) (*pb.PostBallotResponse, error)
	PostGoodbye(context.Context, *pb.PostGoodbyeRequest) (*pb.PostGoodbyeResponse, error)
	GetBriefs(context.Context, *pb.GetBriefsRequest) (*pb.GetBriefsResponse, error)
	GetProgress(context.Context, *pb.GetProgressRequest) (*pb.GetProgressResponse, error)
	GetEpoch(context.Context, *pb.GetEpochRequest) (*pb.GetEpochResponse, error)
	GetHost(context.Context, *pb.GetHostRequest) (*pb.GetHostResponse, error)
	ListHosts(context.Context, *pb.ListHostsRequest) (*pb.ListHostsResponse, error)
	Module(ctx context.Context, kind string) ([]byte, error)
}

// Config describes one host. Network, Seals, Key, API and Plan are required.
type Config struct {
	// Network is the network's ID, from protocol.NetworkID.
	Network []byte
	// Seals verifies that network's seals.
	Seals *Seals
	Key   ed25519.PrivateKey
	// For is the host's first key, if its owner has replaced that with Key.
	For []byte
	API API
	// Plan says what to do in an epoch. It is asked once an attempt, and for its Target alone before the challenge.
	Plan func(epoch uint64) Plan
	// Class is the one to work in. Nil stands for the one that the key was last in, or else the main one.
	Class *string
	// MaxLoss is the most by which a claim's fee may exceed its reward. Nil is 0.
	MaxLoss *uint64
	// Restake lets claims stake earnings, so that a host which is short of funds grows by itself. It is off because
	// staked earnings cannot be paid out. Turn it on for a host that is not waiting for pay. See journal/getting-paid.md.
	Restake bool
	// RestWhenLeased has the host make no claim while it is leased, so that its customer is never disturbed. It is off because whoever
	// may lease could then take the host's pay and votes. Turn it on where the market pays rent for leases. See journal/leases.md.
	RestWhenLeased bool
	// Job, if set, is paused while the host works.
	Job Job
	// Dir keeps the outputs behind the claim, ballots' receipts and the wish to leave. A host
	// without one has to compute the outputs again if it restarts before its claim is opened.
	Dir disk.FS
	// Pool bounds the cores in use. The default is one of its own, with all.
	Pool *Pool
	// Runner, if it has a command, computes the units of the host's own claims, and most of a module's samples.
	// Its copies are at most the pool's cores, and by default as many. Hosts of a pool with the same command share them.
	Runner runner.Config
	// Log defaults to none.
	Log *slog.Logger

	// wrapChecker changes nothing, except where a test plays a slow or faulty machine.
	wrapChecker func(*vote.Checker) checker
	// startRunner is startProgram, except where a test plays a runner in virtual time.
	startRunner runnerStarter
	// drawPlace is random, except where a test spreads a few hosts as evenly as a crowd's.
	drawPlace func() float64
	// treeWidth is defaultTreeWidth, except where a test has a small claim drop its outputs.
	treeWidth uint64
}

func (c *Config) setDefaults() {
	if c.treeWidth == 0 {
		c.treeWidth = defaultTreeWidth
	}
	if c.drawPlace == nil {
		c.drawPlace = rand.Float64
	}
	if c.startRunner == nil {
		c.startRunner = startProgram
	}
	if c.MaxLoss == nil {
		c.MaxLoss = new(uint64)
	}
	if c.Pool == nil {
		c.Pool = NewPool(0)
	}
	if c.Log == nil {
		c.Log = slog.New(slog.DiscardHandler)
	}
	if c.wrapChecker == nil {
		c.wrapChecker = func(c *vote.Checker) checker { return c }
	}
}

// Plan is what a host does in one epoch.
type Plan struct {
	// Target is the score at which work stops. Time and funds may stop it
	// sooner. With 0 the host makes no claim.
	Target uint64
	// Rate, if set, holds the work phase to so many units a second, as if the host had a machine of that speed to itself.
	Rate float64
	// HeardAt, if set, returns when that machine would have begun. Otherwise it begins when the host does.
	HeardAt func() time.Time
	// Work, if set, replaces the puzzle for the host's own claim. Any prefix
	// of the units may be claimed, and a unit may be computed more than once.
	Work func(puzzle.Puzzle) puzzle.Puzzle
	// Vote, if set, is asked about each check before it is queued, and holds no core. It returns
	// the outputs to make tags from, or nil to have them computed. An error gives the duty up.
	// It may be called concurrently.
	Vote func(ctx context.Context, sealed *pb.Epoch, check Check) (*vote.Outputs, error)
	// Counters, if set, takes this epoch's counts in place of the host's own.
	// Hosts may share one.
	Counters *Counters
}

// work returns the puzzle for the host's own claim.
func (p Plan) work(honest puzzle.Puzzle) puzzle.Puzzle {
	if p.Work == nil {
		return honest
	}
	return replaced{p.Work(honest), honest}
}

// replaced is a plan's own puzzle, worked in batches of the size that suits the honest one.
type replaced struct {
	puzzle.Puzzle
	honest puzzle.Puzzle
}

func (r replaced) Effort() uint64 { return puzzle.Effort(r.honest) }

func (r replaced) Compute(ctx context.Context, units []puzzle.Unit, outputs []puzzle.Output) error {
	return puzzle.Compute(ctx, r.Puzzle, units, outputs)
}

// Check is what a host's slots on one claim ask of it.
type Check struct {
	vote.Brief
	// Samples is those to compute. Of a false claim, it is only the one in Finding.
	Samples vote.Samples
	Finding *pb.Finding
}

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
