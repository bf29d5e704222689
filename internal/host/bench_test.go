package host

import (
	"context"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

// BenchmarkValidator times a validator with 128 slots on as many claims, from the seed to its ballot.
// The record answers at once, so all of the time is the host's own.
func BenchmarkValidator(b *testing.B) {
	for _, c := range []struct {
		cost  uint32
		cores int
	}{{1, 1}, {1024, 1}, {65_536, 1}, {65_536, 8}} {
		b.Run(fmt.Sprintf("cost=%d/cores=%d", c.cost, c.cores), func(b *testing.B) {
			const claims = 100_000
			params := protocol.DefaultParams()
			params.Cost = c.cost
			sealed := &pb.Epoch{
				Rules: protocol.HostRules, Params: params, Deadline: math.MaxInt32,
				Seal: &pb.Seal{Id: make([]byte, 32), Claims: claims, TotalWeight: claims},
			}
			api := instant{votes: make(chan int)}
			h := New(Config{Key: ledgertest.Key("validator"), API: api, Seals: &Seals{verified: sealed.GetSeal().GetId()}, Pool: NewPool(c.cores)})
			h.view.Store(&view{epoch: sealed, clock: clock{readAt: time.Now()}})
			t := &epochRun{host: h, log: h.log, epoch: sealed, counters: &h.counters, ctx: b.Context()}
			b.ReportAllocs()
			for b.Loop() {
				v := newValidator(t, &view{epoch: sealed, standing: &pb.Standing{Seat: &pb.Seat{Weight: 1}}}, nil)
				startRound(v, protocol.FirstRound)
				for left := committee.Slots; left > 0; {
					left -= <-api.votes
				}
				v.stop()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(h.counters.Samples.Load()), "ns/sample")
		})
	}
}

// instant briefs any claim, and counts every vote.
type instant struct {
	API
	votes chan int
}

func (instant) GetBriefs(_ context.Context, q *pb.GetBriefsRequest) (*pb.GetBriefsResponse, error) {
	briefs := make([]byte, 0, len(q.GetClaims())*vote.BriefSize(q.GetRound()))
	for _, claim := range q.GetClaims() {
		briefs = (&vote.Brief{Claim: claim, Score: 1 << 20}).Append(briefs, q.GetRound())
	}
	return &pb.GetBriefsResponse{Briefs: briefs}, nil
}

func (i instant) PostBallot(_ context.Context, q *pb.PostBallotRequest) (*pb.PostBallotResponse, error) {
	votes := len(q.GetBallot().GetVotes()) / vote.Size
	i.votes <- votes
	return &pb.PostBallotResponse{Receipt: &pb.Receipt{Fates: slices.Repeat([]pb.Fate{pb.Fate_FATE_COUNTED}, votes)}}, nil
}

// BenchmarkSelfCheck times what a host's check of its own samples adds between the seed and its opening.
func BenchmarkSelfCheck(b *testing.B) {
	net := ledgertest.New(b, ledgertest.Config{Weights: []uint64{1}, Tune: func(p *pb.Params) {
		p.Cost, p.MinScore = protocol.DefaultParams().GetCost(), puzzle.Samples
	}})
	own := net.Hosts[0]
	own.Claim(puzzle.Samples, puzzle.Samples)
	net.Seal()
	sealed, opening := net.View().Summary(), own.OpeningCommand().GetOpening()
	picks := puzzle.Pick(opening.GetSealId(), own.Public(), puzzle.Samples)
	for _, cores := range []int{1, 2, 8} {
		b.Run(fmt.Sprint("cores=", cores), func(b *testing.B) {
			h := New(Config{Network: own.Network, Key: own.Key, Pool: NewPool(cores), API: new(client.Client)})
			c := &claimant{epochRun: &epochRun{host: h, epoch: sealed}}
			for b.Loop() {
				if err := c.checkOwn(b.Context(), sealed, &picks, opening.GetOutputs()); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
