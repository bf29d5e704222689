// Command watch is a fault check's operator, owner and readers, which share one clock. It gives orders and polls
// every keeper until SIGTERM. Then it holds the next epoch, lets the open one settle, and records every
// keeper's copy of every epoch and statement.
package main

import (
	"context"
	"errors"
	"flag"
	"log"
	"maps"
	"os/signal"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/lab/bookkeeper"
	"kestrelgrid.example/assay/internal/lab/faultcheck/cast"
	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// callTimeout is how long one keeper gets for one call.
	callTimeout = 2 * time.Second
	// lastEpochPatience is how long the last orders and the last epoch get, after SIGTERM.
	lastEpochPatience = 3 * time.Minute
)

var (
	dir     = flag.String("dir", ".", "the run's folder")
	modules = flag.Bool("modules", false, "order sound and broken modules in turn")
	limit   = flag.Duration("limit", 30*time.Minute, "give up after this long")
)

// watcher holds what the operator and the readers share.
type watcher struct {
	// seen is the record after the last thing that rightly voided earlier orders. Later ones are dated by it.
	seen       atomic.Pointer[pb.GetSettingsResponse]
	catchingUp sync.Mutex

	calls cast.Recorder
	hosts []cast.Host
	// The roaming client may call any keeper, and the relayed one any relay. Each pinned client calls one of the first keepers.
	roaming *client.Client
	relayed *client.Client
	pinned  []*client.Client
	network *pb.Network
	// operator and payer sign with the operator's key and the payments key that are in force, as far as is known.
	operator, payer atomic.Pointer[protocol.Signer]
	thief           thief
	view            view
	entries         entries
}

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	ctx, cancel := context.WithTimeout(context.Background(), *limit)
	defer cancel()
	playing, stop := signal.NotifyContext(ctx, syscall.SIGTERM)
	defer stop()
	w, err := newWatcher()
	if err != nil {
		return err
	}
	go w.follow(ctx, 0, w.roaming)
	go w.follow(ctx, 0, w.relayed)
	go w.learnRelays(ctx)
	w.poll(ctx, w.relayed)
	go w.readEveryKeeper(ctx)
	direct, relayed := bookkeeper.Start(ctx, "direct", w.roaming, w.calls), bookkeeper.Start(ctx, "relayed", w.relayed, w.calls)
	defer direct.Stop()
	defer relayed.Stop()
	// If the record has lost a key or an order, clients can wait for good. What it has must still be read back, to show that.
	working, giveUp := context.WithCancel(ctx)
	defer giveUp()
	context.AfterFunc(playing, func() { time.AfterFunc(lastEpochPatience, giveUp) })
	last, err := w.work(working, playing)
	if err != nil {
		w.breach("progress", "the clients' orders or the last epoch did not end: %v", err)
		last = w.lastSettled(ctx)
	}
	direct.Await(last)
	relayed.Await(last)
	return errors.Join(w.copyReleasedCalls(), w.readBack(ctx, last), w.calls.Err())
}

// work gives orders while playing lasts, holds the network, and returns its last epoch.
func (w *watcher) work(ctx, playing context.Context) (uint64, error) {
	var business errgroup.Group
	business.Go(func() error { return w.trade(ctx, playing) })
	business.Go(func() error { return w.runMarket(ctx, playing) })
	if err := business.Wait(); err != nil {
		return 0, err
	}
	return w.hold(ctx)
}

// lastSettled returns 0 if no keeper answers.
func (w *watcher) lastSettled(ctx context.Context) uint64 {
	open, _ := w.roaming.GetEpoch(ctx, new(pb.GetEpochRequest))
	return max(open.GetEpoch().GetNumber(), 1) - 1
}

func newWatcher() (*watcher, error) {
	network, err := client.ReadNetwork(filepath.Join(*dir, "network.json"))
	if err != nil {
		return nil, err
	}
	w := &watcher{network: network}
	if err := w.loadOperator(); err != nil {
		return nil, err
	}
	if w.hosts, err = cast.Hosts(*dir); err != nil {
		return nil, err
	}
	if w.calls, err = cast.NewRecorder(*dir, "watch", network, w.hosts); err != nil {
		return nil, err
	}
	if err := w.noteRoles(); err != nil {
		return nil, err
	}
	if w.relayed, err = client.New(network, client.Options{Observe: w.note}); err != nil {
		return nil, err
	}
	first, err := w.listedKeepers(nil)
	if err != nil {
		return nil, err
	}
	w.pinned = slices.Collect(maps.Values(first))
	w.roaming, err = client.New(network, client.Options{Observe: w.note, Direct: true})
	return w, err
}

// noteRoles records who is who: the run's hosts, and those that `watch` plays itself.
func (w *watcher) noteRoles() error {
	roles := []*history.Role{{Key: tillKey(zerosCheat), Name: zerosCheat, Behaviour: string(scenario.Fake)}}
	for nonce := uint64(1); nonce <= machines; nonce++ {
		roles = append(roles, &history.Role{Key: tillKey(machineName(nonce)), Name: machineName(nonce), Behaviour: string(history.Machine)})
	}
	for _, h := range w.hosts {
		key, err := keys.Load(filepath.Join(*dir, "hosts", h.Name, "host.key"))
		if err != nil {
			return err
		}
		roles = append(roles, &history.Role{Key: keys.Public(key), Name: h.Name, Behaviour: string(cast.RoleOf(h.Name).Behaviour())})
	}
	for i, role := range roles {
		w.calls.Write(&history.Event{Host: uint32(i), Kind: &history.Event_Role{Role: role}})
	}
	return nil
}

// listedKeepers returns, by ID, a pinned client for each keeper that the operator's network file now lists, but for the known ones.
func (w *watcher) listedKeepers(known map[uint64]*client.Client) (map[uint64]*client.Client, error) {
	network, err := client.ReadNetwork(filepath.Join(*dir, "network.json"))
	if err != nil {
		return nil, err
	}
	pinned := map[uint64]*client.Client{}
	for _, keeper := range network.GetKeepers() {
		if known[keeper.GetId()] != nil {
			continue
		}
		c, err := client.New(network, client.Options{Observe: w.note, Direct: true})
		if err != nil {
			return nil, err
		}
		pinned[keeper.GetId()] = c.At(keeper.GetId())
	}
	return pinned, nil
}
