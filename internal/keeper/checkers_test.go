package keeper_test

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/encoding/protodelim"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/keeper/checkers"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/storage/misses"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
	"kestrelgrid.example/assay/vote"
)

// addChecker lists a key named "rack" at a running keeper.
func addChecker(t *testing.T, c *keepertest.Cluster, keeper uint64) *pb.CheckerKey {
	file, listing := filepath.Join(t.TempDir(), "key"), protocol.FindKeeper(c.Answer(keeper).GetRoster().GetKeepers(), keeper)
	get(0, c.Layout.Keys(keeper).AddChecker("rack", listing, file))
	return get(keys.LoadChecker(file))
}

// runChecker runs a checker until the test ends, and returns a count of the jobs that it has done.
func runChecker(t *testing.T, key *pb.CheckerKey, spoil func([]vote.Check)) *atomic.Int32 {
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	jobs := new(atomic.Int32)
	compute := func(c *vote.Checker, ctx context.Context, checks []vote.Check) error {
		err := c.Run(ctx, checks)
		spoil(checks)
		if err == nil {
			jobs.Add(1)
		}
		return err
	}
	running.Go(func() {
		get(0, checkers.Run(t.Context(), checkers.Config{Key: key, Cores: 2, Memory: 1 << 30, Compute: compute, Logger: slog.New(slog.DiscardHandler)}))
	})
	return jobs
}

func sound([]vote.Check) {}

func awaitCheckers(c *keepertest.Cluster, keeper uint64, count uint32) {
	c.Until("the keeper has its checkers", func() bool { return c.Answer(keeper).GetChecking().GetCheckers() == count })
}

// playWithNoVotes leaves every sample to the keepers, and requires all claims to be accepted.
func playWithNoVotes(t *testing.T, c *keepertest.Cluster) {
	t.Helper()
	e := c.Seal(c.Hosts...)
	c.Open(e, c.Hosts...)
	c.RunTo(e.GetNumber()+1, pb.Phase_PHASE_WORK)
	settled := get(c.Client.GetEpoch(t.Context(), &pb.GetEpochRequest{Epoch: e.GetNumber()})).GetEpoch()
	if int(settled.GetCounts().GetAccepted()) != len(c.Hosts) {
		t.Fatalf("epoch %d came to {%v}", e.GetNumber(), settled.GetCounts())
	}
}

func TestCheckersWorkThroughAChangeOfModuleAndAKeepersWipeAndReplacement(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	wantWork := func(when string, keeper uint64, jobs *atomic.Int32) {
		before := jobs.Load()
		awaitCheckers(c, keeper, 1)
		// On a busy machine, other keepers may take an epoch's samples over.
		c.Until("the checker works "+when, func() bool {
			playWithNoVotes(t, c)
			return jobs.Load() > before
		})
	}
	jobs := runChecker(t, addChecker(t, c, 1), sound)
	wantWork("on a built-in puzzle", 1, jobs)
	c.UseModule(wasmtest.Mix())
	wantWork("on a module", 1, jobs)
	c.Stop(1)
	c.Disk(1).Wipe()
	c.Start(1)
	c.Leader()
	wantWork("after its keeper's wipe", 1, jobs)
	c.Change(1, 4)
	c.Start(4)
	awaitMembers(c, []uint64{2, 3, 4}, 2, 3, 4)
	c.Stop(1)
	wantWork("for the new keeper", 4, runChecker(t, addChecker(t, c, 4), sound))
}

// A runner that was too slow in its trial is given up for one epoch, and started again when the next one's puzzles come.
func TestACheckerTriesItsEnginesAnewInEachEpoch(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 1})
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	said := &linesWith{words: "serves its keeper"}
	config := checkers.Config{Key: addChecker(t, c, 1), Cores: 1, Memory: 1 << 30, Compute: (*vote.Checker).Run, Logger: slog.New(slog.NewTextHandler(said, nil))}
	running.Go(func() { get(0, checkers.Run(t.Context(), config)) })
	awaitCheckers(c, 1, 1)
	playWithNoVotes(t, c)
	c.Until("the checker has prepared for the second epoch", func() bool { return said.count.Load() > 1 })
}

// linesWith counts the lines of a log that have some words.
type linesWith struct {
	words string
	count atomic.Int32
}

func (l *linesWith) Write(line []byte) (int, error) {
	if strings.Contains(string(line), l.words) {
		l.count.Add(1)
	}
	return len(line), nil
}

func TestAWrongCheckerFailsNoClaimEvenOfALoneKeeper(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	runChecker(t, addChecker(t, c, 1), func(checks []vote.Check) {
		for _, check := range checks {
			clear(check.Into[:])
		}
	})
	awaitCheckers(c, 1, 1)
	c.Until("it is found wrong", func() bool {
		playWithNoVotes(t, c)
		return c.Answer(1).GetChecking().GetWrongCheckers() == 1
	})
	wantMetric(t, c, 1, "assay_keeper_wrong_checkers 1")
	wantMetric(t, c, 1, "assay_keeper_checkers 0")
}

func TestACheckerThatPassesEverythingIsFoundOut(t *testing.T) {
	t.Parallel()
	for name, soundAnswers := range map[string]int32{"from the start": 0, "later": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := keepertest.New(t, keepertest.Options{})
			var answers atomic.Int32
			runChecker(t, addChecker(t, c, 1), func(checks []vote.Check) {
				for _, check := range checks {
					if check.Opened != nil && answers.Add(1) > soundAnswers {
						*check.Into = *check.Opened
					}
				}
			})
			awaitCheckers(c, 1, 1)
			c.Until("it is found wrong", func() bool {
				playWithNoVotes(t, c)
				return c.Answer(1).GetChecking().GetWrongCheckers() == 1
			})
		})
	}
}

// caller speaks a checker's protocol by hand.
type caller struct {
	*tls.Conn
	in *bufio.Reader
}

// callAs greets a keeper with some key and name.
func callAs(t *testing.T, key *pb.CheckerKey, name string, keeper *pb.Keeper) caller {
	config := get(pki.CheckerConfig(ed25519.NewKeyFromSeed(key.GetSeed()), keeper.GetId(), keeper.GetKey()))
	config.NextProtos = []string{checkers.Protocol}
	conn := get(tls.Dial("tcp", keeper.GetPeerAddress(), config))
	t.Cleanup(func() { conn.Close() })
	get(protodelim.MarshalTo(conn, &pb.CheckerMessage{Hello: &pb.CheckerHello{Name: name, Cores: 1}}))
	return caller{conn, bufio.NewReader(conn)}
}

// next answers with a pulse, and returns nil once the keeper has hung up.
func (c caller) next() *pb.CheckerMessage {
	message := new(pb.CheckerMessage)
	if protodelim.UnmarshalFrom(c.in, message) != nil {
		return nil
	}
	_, _ = protodelim.MarshalTo(c, new(pb.CheckerMessage))
	return message
}

func (c caller) wantRefused(t *testing.T, who string) {
	t.Helper()
	if first, second := c.next(), c.next(); !strings.Contains(first.GetRefusal(), "does not list") || second != nil {
		t.Errorf("%s was told {%v} and {%v}", who, first, second)
	}
}

func TestOnlyAKeyThatWasMadeForAKeeperServesIt(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 2})
	key, first, second := addChecker(t, c, 1), c.Network.GetKeepers()[0], c.Network.GetKeepers()[1]
	stranger := &pb.CheckerKey{Seed: make([]byte, ed25519.SeedSize)}
	callAs(t, stranger, "rack", first).wantRefused(t, "a stranger")
	callAs(t, key, "../rack", first).wantRefused(t, "a caller with a path for a name")
	const listing = "checker-rack.pub"
	get(0, os.WriteFile(c.Layout.Keys(2).Path(listing), get(os.ReadFile(c.Layout.Keys(1).Path(listing))), 0o600))
	callAs(t, key, "rack", second).wantRefused(t, "another keeper's checker")

	misled, stop := context.WithCancel(t.Context())
	defer stop()
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() {
		config := checkers.Config{Key: key, Address: second.GetPeerAddress(), Cores: 1, Logger: slog.New(slog.NewTextHandler(writer, nil))}
		writer.CloseWithError(errors.Join(checkers.Run(misled, config), io.EOF))
	}()
	if line := get(bufio.NewReader(reader).ReadString('\n')); !strings.Contains(line, "keeper-2 is not expected here") {
		t.Errorf("at another keeper's address, the checker logs %s", line)
	}
}

func TestARemovedCheckerIsShutOutWhileItRuns(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	key := addChecker(t, c, 1)
	runChecker(t, key, sound)
	runChecker(t, key, sound)
	awaitCheckers(c, 1, 2)
	get(0, c.Layout.Keys(1).RemoveChecker("rack"))
	awaitCheckers(c, 1, 0)
	callAs(t, key, "rack", key.GetKeeper()).wantRefused(t, "a removed checker")
}

func TestAUnitThatOneCheckerHasMissedReachesTheOthersAndTheKeepersDisk(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, module := keepertest.New(t, keepertest.Options{}), sha256.Sum256(wasmtest.Mix())
	c.UseModule(wasmtest.Mix())
	key, unit := addChecker(t, c, 1), &pb.MissedUnit{Module: module[:], Job: make([]byte, len(puzzle.Job{})), Index: 7}
	finder, other := callAs(t, key, "rack", key.GetKeeper()), callAs(t, key, "rack", key.GetKeeper())
	get(protodelim.MarshalTo(finder, &pb.CheckerMessage{Missed: []*pb.MissedUnit{unit}}))
	message := other.next()
	for message != nil && len(message.GetMissed()) == 0 {
		message = other.next()
	}
	wantEqual(t, message, &pb.CheckerMessage{Missed: []*pb.MissedUnit{unit}})
	c.Until("the keeper has stored the unit", func() bool {
		return len(get((&misses.File{Dir: c.Disk(1)}).Load(module))) == 1
	})
}
