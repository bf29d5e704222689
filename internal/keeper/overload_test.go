package keeper_test

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// slowMachine applies no more than capacity commands a second, and counts them.
type slowMachine struct {
	consensus.Machine
	commands *atomic.Int64
}

func (m slowMachine) Apply(entry consensus.Entry) error {
	batch := new(pb.Batch)
	get(0, proto.Unmarshal(entry.Data, batch))
	m.commands.Add(int64(len(batch.GetCommands())))
	time.Sleep(time.Duration(len(batch.GetCommands())) * time.Second / capacity)
	return m.Machine.Apply(entry)
}

const (
	// capacity is how many claims a second the keeper of BenchmarkOverload can apply.
	capacity = 500
	// The overload lasts for overloadFor. Half the capacity is then offered until a keeper
	// at full capacity would have caught up, and for calmFor more.
	overloadFor, calmFor = 15 * time.Second, 15 * time.Second
	// rateWindow is the span over which a rate is taken. A claim that takes longer than prompt has queued.
	rateWindow, prompt = 5 * time.Second, time.Second
)

// offer is when a claim is sent and when it is acknowledged, counted from the start.
type offer struct{ sent, acknowledged time.Duration }

// BenchmarkOverload offers claims at a multiple of what a keeper can apply, and then at half of it. It reports the
// lowest rates while claims queue, as shares of the capacity, and how long after the fall the last one queued.
// At full capacity that is 30 s for each multiple above one. Run it with -benchtime 1x.
func BenchmarkOverload(b *testing.B) {
	for _, multiple := range []time.Duration{1, 2, 4} {
		b.Run(fmt.Sprintf("%dx", multiple), func(b *testing.B) {
			var offers []offer
			for at := time.Duration(0); at < overloadFor*(2*multiple-1)+calmFor; {
				offers = append(offers, offer{sent: at})
				if at < overloadFor {
					at += time.Second / (capacity * multiple)
				} else {
					at += 2 * time.Second / capacity
				}
			}
			sent, logged, applied := playOffers(b, offers)
			queuedUntil := overloadFor
			for _, o := range offers {
				if o.acknowledged-o.sent > prompt {
					queuedUntil = max(queuedUntil, o.acknowledged)
				}
			}
			rates := make([]int, queuedUntil/rateWindow)
			for _, o := range offers {
				if window := int(o.acknowledged / rateWindow); window < len(rates) {
					rates[window]++
				}
			}
			for name, counts := range map[string][]int{"acknowledged": rates, "applied": applied[:len(rates)]} {
				b.Logf("claims %s in each %v: %v", name, rateWindow, counts)
				b.ReportMetric(100*float64(slices.Min(counts))/rateWindow.Seconds()/capacity, "lowest-%"+name)
			}
			b.ReportMetric((queuedUntil - overloadFor).Seconds(), "s-to-recover")
			b.ReportMetric(float64(sent)/float64(len(offers)), "sends/claim")
			b.ReportMetric(float64(logged)/float64(len(offers)), "logged/claim")
		})
	}
}

// playOffers posts a claim for each offer, and notes when it is acknowledged. It returns
// how many were sent and logged, and how many were applied in each rateWindow.
func playOffers(b *testing.B, offers []offer) (sent, logged int64, applied []int) {
	const hostsPerClient = 500
	var commands, attempts atomic.Int64
	c := keepertest.New(b, keepertest.Options{Hosts: len(offers), Configure: func(_ uint64, config *keeper.Config) {
		config.NewReplica = func(settings consensus.Config) (keeper.Replica, error) {
			settings.Machine = slowMachine{settings.Machine, &commands}
			return keeper.NewReplica(settings)
		}
	}})
	count := func(client.Attempt) { attempts.Add(1) }
	challenge, start := c.Epoch().GetChallenge(), time.Now()
	ended, windows := make(chan struct{}), make(chan []int)
	go func() { windows <- countByWindow(&commands, ended) }()
	var posts sync.WaitGroup
	var keepers *client.Client
	for i, h := range c.Hosts {
		if i%hostsPerClient == 0 {
			keepers = get(client.New(c.Network, client.Options{Patience: time.Hour, Observe: count}))
			b.Cleanup(keepers.Close)
		}
		time.Sleep(time.Until(start.Add(offers[i].sent)))
		own, claim := keepers, &pb.Claim{Epoch: 1, Challenge: challenge, Score: keepertest.Score, Root: make([]byte, 32)}
		posts.Go(func() {
			get(own.PostClaim(b.Context(), &pb.PostClaimRequest{Claim: h.Signer.Claim(claim)}))
			offers[i].acknowledged = time.Since(start)
		})
	}
	posts.Wait()
	close(ended)
	return attempts.Load(), commands.Load(), <-windows
}

// countByWindow returns how much a total has grown in each whole rateWindow until ended is closed.
func countByWindow(total *atomic.Int64, ended <-chan struct{}) (counts []int) {
	for before, tick := total.Load(), time.Tick(rateWindow); ; {
		select {
		case <-tick:
			now := total.Load()
			counts, before = append(counts, int(now-before)), now
		case <-ended:
			return counts
		}
	}
}
