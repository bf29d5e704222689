// Package inject holds the longer parts of planted bugs, which buildtest.Rewrite can call
// from the code that it changes. It uses only public packages, and no real build imports it.
package inject

import (
	"context"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

// These let one mutation tell another what this process has seen.
var (
	TookClaim  atomic.Bool
	TookBallot atomic.Bool
	Network    *pb.Network
	Keeper     uint64
)

var (
	lostBallot atomic.Bool
	ballots    atomic.Int32
)

// IsFirstBallot reports true once, for the first command that is a ballot.
func IsFirstBallot(command *pb.Command) bool {
	return command.GetBallot() != nil && !lostBallot.Swap(true)
}

// HoldBallot lets five ballots through, and holds each later one until its call ends.
// A process that took no claim has been restarted, and holds none.
func HoldBallot(ctx context.Context) error {
	const letThrough = 5
	if TookClaim.Load() && ballots.Add(1) > letThrough {
		<-ctx.Done()
		return ctx.Err()
	}
	return nil
}

// FalseReceipt says that all of a ballot's votes have counted.
func FalseReceipt(b *pb.Ballot) *pb.Receipt {
	fates := slices.Repeat([]pb.Fate{pb.Fate_FATE_COUNTED}, len(b.GetVotes())/vote.Size)
	return &pb.Receipt{Epoch: b.GetEpoch(), BallotHash: protocol.BallotHash(protocol.NetworkID(Network), b), Index: 1, Fates: fates}
}

// Log writes bytes to the process's log.
func Log(secret []byte) {
	slog.New(slog.NewTextHandler(os.Stderr, nil)).Warn("planted", "bytes", secret)
}

// WallClock reads this machine's clock.
func WallClock() int64 { return time.Now().UnixMilli() }

// Outputs takes what View.Opened returns, and gives the outputs, if there are any.
func Outputs(_ vote.Brief, outputs *vote.Outputs) []byte {
	if outputs == nil {
		return nil
	}
	return outputs[:]
}

// IsKeeper reports whether this process is a keeper.
func IsKeeper() bool { return slices.Contains(os.Args, "keeper") }

// IsFirstKeeper reports whether this process is keeper 1 of a test network.
func IsFirstKeeper() bool {
	return IsKeeper() && strings.Contains(strings.Join(os.Args, " "), "keeper-1")
}

// SlowerThanRunner holds up a unit unless this process is a runner, so that hosts and keepers prefer theirs. It returns true.
func SlowerThanRunner() bool {
	if !slices.Contains(os.Args, "serve") {
		time.Sleep(200 * time.Microsecond)
	}
	return true
}

// Miscompiled returns the unit that an engine computes in place of the right one, which is another if it has the bug.
func Miscompiled(unit puzzle.Unit, hasBug bool) puzzle.Unit {
	if hasBug {
		unit.Job[0]++
	}
	return unit
}

// Dawdle takes as long as some samples would on a keeper that is short of cores, and returns that time.
func Dawdle(samples int) time.Duration {
	const each = 10 * time.Millisecond
	took := time.Duration(samples) * each
	time.Sleep(took)
	return took
}
