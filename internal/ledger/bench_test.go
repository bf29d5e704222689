package ledger_test

import (
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// BenchmarkEpoch applies an epoch of 100,000 hosts, in entries of the size that keepers make.
// It times the part from the seed until every claim has passed, with entries decoded and read ahead as a keeper does it.
func BenchmarkEpoch(b *testing.B) {
	const hosts, commandsAnEntry = 100_000, 150
	random, weights := rand.New(rand.NewPCG(1, 1)), make([]uint64, hosts)
	for i := range weights {
		weights[i] = 1 + uint64(1000*math.Exp(1.5*random.NormFloat64()))
	}
	n := ledgertest.New(b, ledgertest.Config{Weights: weights})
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
		rulings = append(rulings, n.Ruling(claim, 1, vote.Spot()))
	}
	ballots := ballotsOf(n)
	for name, commands := range map[string][]*pb.Command{
		"openings first": slices.Concat(openings, rulings, ballots),
		"ballots first":  slices.Concat(ballots, openings, rulings),
		"mixed":          mixed(random, openings, rulings, ballots),
	} {
		b.Run(name, func(b *testing.B) {
			var batches [][]byte
			for entry := range slices.Chunk(commands, commandsAnEntry) {
				data, err := proto.Marshal(&pb.Batch{Version: protocol.Version, Commands: entry})
				accept(b, ledger.Result{Err: err})
				batches = append(batches, data)
			}
			for b.Loop() {
				b.StopTimer()
				restart(n, claims)
				b.StartTimer()
				for read := range readAhead(b, n, batches) {
					_, err := n.ApplyRead(read())
					accept(b, ledger.Result{Err: err})
				}
				if passed := n.Open().Summary().GetCounts().GetPassed(); passed != hosts {
					b.Fatalf("%d claims passed", passed)
				}
			}
		})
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
	first := len(ballots) * 2 / 3
	return slices.Concat(shuffled(openings, ballots[:first]), shuffled(rulings, ballots[first:]))
}

// readAhead sends a function for each batch, which waits until it is decoded and read.
func readAhead(b *testing.B, n *ledgertest.Net, batches [][]byte) <-chan func() *ledger.Reading {
	const entriesAhead = 16
	ahead, first := make(chan func() *ledger.Reading, entriesAhead), n.View().Index()+1
	go func() {
		defer close(ahead)
		for i, data := range batches {
			read := sync.OnceValue(func() *ledger.Reading {
				entry := &pb.Entry{Index: first + uint64(i), Stamp: n.Now, Batch: new(pb.Batch)}
				if err := proto.Unmarshal(data, entry.Batch); err != nil {
					b.Error(err)
				}
				return n.View().Read(entry)
			})
			go read()
			ahead <- read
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
	n.Seal()
}
