// Command crowd plays a share of a fault check's hosts, each with its own connection, and records their posts.
package main

import (
	"context"
	"crypto/ed25519"
	"flag"
	"log"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/lab/faultcheck/cast"
	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/setup/keys"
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
	hosts, err := cast.Hosts(*dir)
	if err != nil {
		return err
	}
	calls, err := cast.NewRecorder(*dir, "crowd", network, hosts)
	if err != nil {
		return err
	}
	config := host.Config{Network: protocol.NetworkID(network), Seals: host.NewSeals(network), Pool: host.NewPool(0)}
	plots := plotter{network: config.Network, roles: map[protocol.Key]cast.Role{}}
	secrets := make([]ed25519.PrivateKey, len(hosts))
	for i, h := range hosts {
		if secrets[i], err = keys.Load(filepath.Join(*dir, "hosts", h.Name, "host.key")); err != nil {
			return err
		}
		plots.roles[protocol.Key(keys.Public(secrets[i]))] = cast.RoleOf(h.Name)
	}
	group, ctx := errgroup.WithContext(ctx)
	for i, h := range hosts {
		role := cast.RoleOf(h.Name)
		if i%*parts != *part || role == cast.Real || role == cast.Leaver {
			continue
		}
		config.Key = secrets[i]
		public := keys.Public(config.Key)
		// A third of the hosts call the keepers even if there are relays.
		c, err := client.New(network, client.Options{Spread: public, Observe: calls.NotePost, Direct: public[0]%3 == 0})
		if err != nil {
			return err
		}
		signer := protocol.Signer{Network: config.Network, Key: config.Key}
		config.API = actor{history.NewWitness(ctx, c, signer, calls.Writer), c, role, signer}
		config.Plan = func(epoch uint64) host.Plan { return plots.plan(c, role, h.Score, epoch) }
		player := host.New(config)
		group.Go(func() error { return player.Run(ctx) })
	}
	return group.Wait()
}
