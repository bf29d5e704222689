// Command admission measures what one noisy client does to honest posts from
// the same address. It runs a lone keeper from the given binary on two cores,
// floods it with forged claims, and posts one honest claim at a time.
//
//	go build -o assay ./cmd/assay && go run ./experiments/admission ./assay
//
// Each patch in this folder turns the keeper into one of the options that lost.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/setup"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const hosts = 1000

var (
	connections = flag.Int("connections", 1, "the noisy client's connections")
	streams     = flag.Int("streams", 2000, "its concurrent posts in all")
	duration    = flag.Duration("for", 4*time.Second, "how long honest hosts post")
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return value
}

func freeAddress() string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	return listener.Addr().String()
}

func host(network []byte, i int) protocol.Signer {
	return protocol.Signer{Network: network, Key: ledgertest.Key(fmt.Sprint(i))}
}

func genesis(roster *pb.Roster) (*pb.Checkpoint, error) {
	accounts := make([]*pb.Account, hosts)
	for i := range accounts {
		accounts[i] = &pb.Account{Key: host(nil, i).Public(), Weight: 256, Balance: ledgertest.Funds}
	}
	return ledger.Genesis(ledgertest.Params(), roster, accounts, 0)
}

func main() {
	flag.Parse()
	dir := must(os.MkdirTemp("", "admission"))
	defer os.RemoveAll(dir)
	dealt := must(setup.Deal(dir, setup.Plan{Name: "admission", Keepers: []setup.Addresses{{API: freeAddress(), Peer: freeAddress()}}, Genesis: genesis}))
	ctx, stop := context.WithCancel(context.Background())
	keeper := exec.CommandContext(ctx, flag.Arg(0), "keeper", "--network", dealt.Layout.Network(), "--keys", string(dealt.Layout.Keys(1)), "--data", dealt.Layout.Data(1))
	keeper.Env = append(os.Environ(), "GOMAXPROCS=2")
	must(0, keeper.Start())
	defer func() {
		stop()
		_ = keeper.Wait()
	}()

	honest := must(client.New(dealt.Network, client.Options{}))
	var epoch *pb.Epoch
	for epoch.GetChallenge() == nil {
		epoch = must(honest.Watch(ctx, &pb.WatchRequest{AfterRevision: epoch.GetRevision(), WaitMs: 1000})).GetEpoch()
	}
	claim := func(i int) *pb.PostClaimRequest {
		return &pb.PostClaimRequest{Claim: host(dealt.Operator.Network, i).Claim(&pb.Claim{Epoch: 1, Challenge: epoch.GetChallenge(), Score: 256, Root: make([]byte, 32)})}
	}
	forged := claim(0)
	forged.GetClaim().Score++
	answered := flood(ctx, dealt.Network, forged)
	time.Sleep(time.Second)

	var took []time.Duration
	refused, before, start := 0, answered.Load(), time.Now()
	for i := 1; i < hosts && time.Since(start) < *duration; i++ {
		request, sent := claim(i), time.Now()
		if _, err := honest.At(1).PostClaim(ctx, request); err != nil {
			refused++
		}
		took = append(took, time.Since(sent))
	}
	slices.Sort(took)
	fmt.Printf("honest posts %d, refused %d, p50 %.1f ms, p99 %.1f ms; forgeries answered %.0f/s\n", len(took), refused,
		took[len(took)/2].Seconds()*1000, took[len(took)*99/100].Seconds()*1000, float64(answered.Load()-before)/time.Since(start).Seconds())
}

// flood posts a claim over and over, ignoring retry times, and counts the answers.
func flood(ctx context.Context, network *pb.Network, forged *pb.PostClaimRequest) *atomic.Int64 {
	answered := new(atomic.Int64)
	for range *connections {
		noisy := must(client.New(network, client.Options{})).At(1)
		must(noisy.GetStatus(ctx, new(pb.GetStatusRequest)))
		for range *streams / *connections {
			go func() {
				for ctx.Err() == nil {
					_, _ = noisy.PostClaim(ctx, forged)
					answered.Add(1)
				}
			}()
		}
	}
	return answered
}
