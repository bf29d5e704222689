// Command crowd plays a share of a fault check's hosts, each with its own connection, and records their posts.
package main

import (
	"context"
	"flag"
	"log"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/experiments/fault-check/record"
	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

var (
	dir   = flag.String("dir", ".", "the run's folder")
	part  = flag.Int("part", 0, "which share to play, from 0")
	parts = flag.Int("parts", 1, "how many shares there are")
	limit = flag.Duration("limit", 30*time.Minute, "stop after this long")
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	ctx, cancel := context.WithTimeout(context.Background(), *limit)
	defer cancel()
	network, err := client.ReadNetwork(filepath.Join(*dir, "network.json"))
	if err != nil {
		return err
	}
	hosts, err := record.Hosts(*dir)
	if err != nil {
		return err
	}
	calls, err := record.Create(*dir, "crowd")
	if err != nil {
		return err
	}
	config := baseConfig(network)
	config.Network, config.Pool = protocol.NetworkID(network), host.NewPool(0)
	group, ctx := errgroup.WithContext(ctx)
	for i, h := range hosts {
		role := record.RoleOf(h.Name)
		if i%*parts != *part || role == record.Real || role == record.Leaver {
			continue
		}
		if config.Key, err = keys.Load(filepath.Join(*dir, "hosts", h.Name, "host.key")); err != nil {
			return err
		}
		c, err := client.New(network, client.Options{Spread: keys.Public(config.Key), Observe: postsTo(calls)})
		if err != nil {
			return err
		}
		config.API = actor{c, role, protocol.Signer{Network: config.Network, Key: config.Key}}
		config.Plan = func(uint64) host.Plan { return plan(role, h.Score) }
		player := host.New(config)
		group.Go(func() error { return player.Run(ctx) })
	}
	return group.Wait()
}

// postsTo records claims, ballots, and openings without their bulk.
func postsTo(calls *record.Writer) func(client.Attempt) {
	return func(a client.Attempt) {
		switch r := a.Request.(type) {
		case *pb.PostClaimRequest, *pb.PostBallotRequest:
			calls.Note(a)
		case *pb.PostOpeningRequest:
			opening := &pb.Opening{Epoch: r.GetOpening().GetEpoch(), Host: r.GetOpening().GetHost()}
			a.Request = &pb.PostOpeningRequest{Opening: opening}
			calls.Note(a)
		}
	}
}
