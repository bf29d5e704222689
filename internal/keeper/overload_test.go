package keeper_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/consensus/replica"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// slowMachine applies no more than capacity commands a second, and counts them.
type slowMachine struct {
	replica.Machine
	capacity int
	commands *atomic.Int64
}

func (m slowMachine) Apply(entry replica.Entry) error {
	batch := new(pb.Batch)
	get(0, proto.Unmarshal(entry.Data, batch))
	m.commands.Add(int64(len(batch.GetCommands())))
	time.Sleep(time.Duration(len(batch.GetCommands())) * time.Second / time.Duration(m.capacity))
	return m.Machine.Apply(entry)
}

// BenchmarkOverload offers claims for 15 s at a multiple of what a keeper can apply. It reports the share of that
// capacity at which they are acknowledged, and how often each was sent and logged. Run it with -benchtime 1x.
func BenchmarkOverload(b *testing.B) {
	const capacity, seconds, hostsPerClient = 500, 15, 500
	for _, multiple := range []int{1, 2, 4} {
		b.Run(fmt.Sprint(multiple, "x"), func(b *testing.B) {
			hosts := capacity * seconds * multiple
			var logged, sent atomic.Int64
			c := keepertest.New(b, keepertest.Options{Hosts: hosts, Configure: func(_ uint64, config *keeper.Config) {
				config.NewReplica = func(settings replica.Config) (keeper.Replica, error) {
					settings.Machine = slowMachine{settings.Machine, capacity, &logged}
					return replica.NewRunner(settings)
				}
			}})
			count := func(a client.Attempt) {
				if _, isClaim := a.Request.(*pb.PostClaimRequest); isClaim {
					sent.Add(1)
				}
			}
			challenge, start := c.Epoch().GetChallenge(), time.Now()
			var posts sync.WaitGroup
			var keepers *client.Client
			for i, h := range c.Hosts {
				if i%hostsPerClient == 0 {
					keepers = get(client.New(c.Network, client.Options{Patience: time.Hour, Observe: count}))
					b.Cleanup(keepers.Close)
				}
				time.Sleep(time.Until(start.Add(time.Duration(i) * seconds * time.Second / time.Duration(hosts))))
				own, claim := keepers, &pb.Claim{Epoch: 1, Challenge: challenge, Score: keepertest.Score, Root: make([]byte, 32)}
				posts.Go(func() { get(own.PostClaim(b.Context(), &pb.PostClaimRequest{Claim: h.Signer.Claim(claim)})) })
			}
			posts.Wait()
			b.ReportMetric(100*float64(hosts)/time.Since(start).Seconds()/capacity, "%capacity")
			b.ReportMetric(float64(sent.Load())/float64(hosts), "sends/claim")
			b.ReportMetric(float64(logged.Load())/float64(hosts), "logged/claim")
		})
	}
}
