// Command proof-load asks a running network for proofs as fast as it answers,
// until it is interrupted. Every other request is for the newest fact, so that
// keepers sign new heads as often as they will.
package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"os/signal"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/consensus/pki"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

// askers is the number of clients at each keeper.
const askers = 8

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: proof-load NETWORK_FILE")
	}
	c, err := client.Open(os.Args[1], client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	secure, err := pki.ClientConfig([]byte(c.Network().GetCaPem()))
	if err != nil {
		log.Fatal(err)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var facts atomic.Uint64
	go func() {
		for fact, err := range c.Facts(ctx, 0) {
			if err == nil {
				facts.Store(fact.GetSeq() + 1)
			}
		}
	}()
	var mu sync.Mutex
	var times []time.Duration
	var all sync.WaitGroup
	// The proofs are not verified: that would load the machine, not the keepers.
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: secure, ForceAttemptHTTP2: true}}
	for _, k := range slices.Repeat(c.Keepers(), askers) {
		all.Go(func() {
			proofs := api.NewProofServiceClient(web, "https://"+k.GetAddress())
			for ctx.Err() == nil {
				count, start := max(facts.Load(), 1), time.Now()
				seq := []uint64{count - 1, rand.N(count)}[rand.N(2)]
				if _, err := proofs.GetProof(ctx, &pb.GetProofRequest{Facts: []uint64{seq}}); err != nil {
					time.Sleep(50 * time.Millisecond)
					continue
				}
				mu.Lock()
				times = append(times, time.Since(start))
				mu.Unlock()
			}
		})
	}
	all.Wait()
	if slices.Sort(times); len(times) > 0 {
		fmt.Printf("%d proofs, p50 %v, p99 %v\n", len(times), times[len(times)/2], times[len(times)*99/100])
	}
}
