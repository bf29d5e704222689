package ledger_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/headroom"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

var prepared = flag.Bool("prepared", true, "have BenchmarkEpoch prepare the heap before the seal, as a keeper does")

// BenchmarkEpoch applies an epoch of 100,000 hosts and five keepers, in entries of the size that busy keepers make.
// It times the part from the seed until every vote is counted, with entries decoded and read ahead as a keeper does it.
// Only "signatures too" checks the batches.
func BenchmarkEpoch(b *testing.B) {
	const hosts, keepers = 100_000, 5
	random, weights := rand.New(rand.NewPCG(1, 1)), make([]uint64, hosts)
	for i := range weights {
		weights[i] = 1 + uint64(1000*math.Exp(1.5*random.NormFloat64()))
	}
	n := ledgertest.New(b, ledgertest.Config{Weights: weights, Keepers: keepers})
	n.Stalled = true
	var claims, openings, rulings []*pb.Command
	for _, h := range n.Hosts {
		claims = append(claims, h.ClaimCommand(h.Work(256, 256)))
	}
	n.Log(claims...)
	n.Seal()
	for _, h := range n.Hosts {
		openings = append(openings, h.OpeningCommand())
	}
	n.Log(openings...)
	for claim := range uint32(hosts) {
		for place, k := range n.Open().Roster().GetKeepers() {
			if own := vote.Spot().Within(vote.Stripe(claim, place, keepers)); !own.Empty() {
				rulings = append(rulings, n.Ruling(claim, k.GetId(), own))
			}
		}
	}
	ballots := ballotsOf(n)
	n.Unsigned = true
	for _, play := range []struct {
		name     string
		commands []*pb.Command
		read     reader
	}{
		{"openings first", slices.Concat(openings, ballots[:hosts/100], rulings, ballots[hosts/100:]), (*ledger.View).ReadUnchecked},
		{"ballots first", slices.Concat(ballots[hosts/100:], openings, ballots[:hosts/100], rulings), (*ledger.View).ReadUnchecked},
		{"mixed", mixed(random, openings, rulings, ballots), (*ledger.View).ReadUnchecked},
		{"signatures too", mixed(random, openings, rulings, ballots), (*ledger.View).Read},
	} {
		batches := sync.OnceValue(func() [][]byte { return batchesOf(b, n, play.commands) })
		for cores := 1; cores <= runtime.NumCPU(); cores *= 2 {
			b.Run(fmt.Sprintf("%s/cores=%d", play.name, cores), func(b *testing.B) {
				timeEntries(b, n, claims, batches(), play.read, cores)
			})
		}
	}
	b.Run("settlement", func(b *testing.B) {
		var settled ledger.Record
		for b.Loop() {
			b.StopTimer()
			restart(n, claims)
			n.Log(slices.Concat(openings, rulings, ballots)...)
			deadline := n.Open().Summary().GetDeadline()
			n.RunTo(deadline)
			b.StartTimer()
			n.Now = deadline + 1
			n.Log()
			settled = n.Settled
		}
		if settled == nil {
			b.Fatal("the epoch did not settle")
		}
	})
}

// mixed has a third of the votes come before their claims' openings.
func mixed(random *rand.Rand, openings, rulings, ballots []*pb.Command) []*pb.Command {
	shuffled := func(parts ...[]*pb.Command) []*pb.Command {
		all := slices.Concat(parts...)
		random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		return all
	}
	// No ruling may come in the same round of batches as its opening.
	first, second := len(ballots)*2/3, len(ballots)*7/10
	return slices.Concat(shuffled(openings, ballots[:first]), ballots[first:second], shuffled(rulings, ballots[second:]))
}

// timeEntries also reports how long the applying goroutine was busy, which no number of cores can shorten.
func timeEntries(b *testing.B, n *ledgertest.Net, claims []*pb.Command, batches [][]byte, read reader, cores int) {
	var applying time.Duration
	for b.Loop() {
		b.StopTimer()
		restart(n, claims)
		allCores := runtime.GOMAXPROCS(cores)
		b.StartTimer()
		for reading := range readAhead(n, batches, read) {
			entry := reading()
			began := time.Now()
			_, err := n.ApplyRead(entry)
			applying += time.Since(began)
			accept(b, ledger.Result{Err: err})
		}
		runtime.GOMAXPROCS(allCores)
		if counts := n.Open().Summary().GetCounts(); counts.GetPassed() != counts.GetClaims() || counts.GetSlotsVoted() != counts.GetSlots() {
			b.Fatalf("the epoch ends with %v", counts)
		}
	}
	b.ReportMetric(float64(applying.Nanoseconds())/float64(b.N), "applying-ns/op")
}

type reader func(*ledger.View, *pb.Entry) *ledger.Reading

// batchesOf deals commands out to the keepers, and returns their signed batches. A round of batches keeps the commands' order only roughly.
func batchesOf(b *testing.B, n *ledgertest.Net, commands []*pb.Command) (batches [][]byte) {
	keepers := n.Open().Roster().GetKeepers()
	for round := range slices.Chunk(commands, commandsAnEntry*len(keepers)) {
		for place, k := range keepers {
			batch := &pb.Batch{Version: protocol.Version, Keeper: k.GetId()}
			for i, cmd := range round {
				if speaker, names := ledger.Speaker(cmd); speaker == k.GetId() || !names && i%len(keepers) == place {
					batch.Commands = append(batch.Commands, cmd)
				}
			}
			accept(b, ledger.Result{Err: ledgertest.SignBatch(n.Operator.Network, n.Open().Roster(), batch)})
			data, err := proto.Marshal(batch)
			accept(b, ledger.Result{Err: err})
			batches = append(batches, data)
		}
	}
	return batches
}

// readAhead sends a function for each batch, which waits until it is decoded and read.
func readAhead(n *ledgertest.Net, batches [][]byte, read reader) <-chan func() *ledger.Reading {
	const entriesAhead = 16
	ahead, first := make(chan func() *ledger.Reading, entriesAhead), n.View().Index()+1
	go func() {
		defer close(ahead)
		for i, data := range batches {
			reading := sync.OnceValue(func() *ledger.Reading { return read(n.View(), ledger.DecodeEntry(first+uint64(i), n.Now, data)) })
			go reading()
			ahead <- reading
		}
	}()
	return ahead
}

// ballotsOf returns every host's ballots. It makes them on all cores, so every claim must have been checked already.
func ballotsOf(n *ledgertest.Net) []*pb.Command {
	byHost := make([][]*pb.Command, len(n.Hosts))
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for i, h := range n.Hosts {
		workers.Go(func() error {
			for votes := range slices.Chunk(h.Votes(protocol.FirstRound, n.Honest), protocol.MaxVotes) {
				byHost[i] = append(byHost[i], h.BallotCommand(h.BallotOf(protocol.FirstRound, votes...)))
			}
			return nil
		})
	}
	_ = workers.Wait() // none fails
	return slices.Concat(byHost...)
}

// restart plays the network again up to the same seed.
func restart(n *ledgertest.Net, claims []*pb.Command) {
	n.Start(n.Network.GetName())
	n.Log(claims...)
	if *prepared {
		const garbage, bytesAClaim = 128 << 20, 3500
		headroom.Reserve(garbage)
		headroom.Prepare(garbage+bytesAClaim*len(claims), time.Now().Add(time.Minute))
	} else {
		defer runtime.GC()
	}
	n.Seal()
}
