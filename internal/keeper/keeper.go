// Package keeper is a record keeper's server. It drives package core with the
// replica, goroutines and clocks, and serves the API over TLS.
package keeper

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/internal/consensus/peer"
	"kestrelgrid.example/assay/internal/consensus/replica"
	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/keeper/prover"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/serve"
	"kestrelgrid.example/assay/internal/serve/admit"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/proofs"
	"kestrelgrid.example/assay/internal/storage/wal"
	"kestrelgrid.example/assay/internal/support/headroom"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// DefaultKeepOpenings keeps a day of openings at the production timing.
const DefaultKeepOpenings = 48

const mib = 1 << 20

const (
	// burstGarbage is how much more garbage may gather between two collections.
	burstGarbage = 128 * mib
	// burstBytesAClaim is how much memory is prepared before a seal, up to mostBurstBytes. More would raise the peak.
	burstBytesAClaim, mostBurstBytes = 3500, 1024 * mib
	// leastBurstClaims is the smallest epoch that is worth preparing for.
	leastBurstClaims = 4096
)

// Config is what a keeper needs.
type Config struct {
	Network *pb.Network
	Genesis *pb.Checkpoint
	Keys    keys.Folder
	// Data is the data folder, which the caller has locked.
	Data disk.FS
	// KeepOpenings is how many of the latest settled epochs keep their openings.
	KeepOpenings uint64
	// Memory is the limit of the whole process in bytes; headroom.DefaultLimit if 0.
	Memory int64
	// Dial gives, by keeper ID, addresses to dial in place of the roster's.
	Dial map[uint64]string
	// Clock is the wall clock; time.Now if nil.
	Clock  func() time.Time
	Logger *slog.Logger
	// OnRoster, if set, is told of each later roster that this keeper is in, again until it returns nil.
	OnRoster func(*pb.Roster) error
	// NewReplica makes the replicated log; replica.NewRunner if nil.
	NewReplica func(replica.Config) (Replica, error)
}

// Keeper is one record keeper.
type Keeper struct {
	config   Config
	identity *keys.Identity
	signer   protocol.Signer
	log      *slog.Logger
	started  time.Time
	startID  []byte
	bursts   headroom.Bursts

	wal     *wal.Log
	archive *archive.Archive
	// archiving keeps this keeper's own archiving apart from copies from others.
	archiving sync.Mutex
	proofs    *proofs.Store
	core      *core.Core
	replica   Replica
	peers     *peer.Transport
	prover    *prover.Prover

	book *addressBook
	// sharing guards the key folder, and adopted is the generation that it is in step with.
	sharing sync.Mutex
	adopted atomic.Uint64
	// held is the share that was last read, so that signing waits for no disk.
	held atomic.Pointer[heldShare]

	// announced is the state after the last entry, as waiters were told of it.
	announced atomic.Pointer[overview]
	// archived is the last epoch in the archive, for the same readers. Its writers hold noting.
	archived atomic.Uint64
	noting   sync.Mutex
	progress progressCache
	events   *events
	// presence lasts while the keeper takes posts and keeps clients waiting, and keepingUp while it does not lag.
	presence, keepingUp presence
	intake              *intake
	verifier            ledger.Verifier
	// readers leaves cores for posts while look-ups read the archive.
	readers *admit.Gate
	metrics *metrics
	server  *serve.Server
	uplink  *uplinkService
	// halts carries the first damage that a request came upon.
	halts chan error
}

// Open checks a keeper's keys and opens its data. The caller must then call Run or Close.
func Open(config Config) (*Keeper, error) {
	identity, err := loadIdentity(config)
	if err != nil {
		return nil, err
	}
	var relays *pb.RelayList
	config.Network, relays = splitRelays(config.Network)
	k := &Keeper{
		config: config, identity: identity, log: cmp.Or(config.Logger, slog.Default()).With("keeper", identity.ID()),
		signer:  protocol.Signer{Network: protocol.NetworkID(config.Network), Key: identity.Signing},
		started: time.Now(), startID: []byte(rand.Text()),
		events: newEvents(), halts: make(chan error, 1),
		intake: newIntake(), verifier: ledger.NewVerifier(config.Network), readers: admit.NewGate(max(runtime.GOMAXPROCS(0)/2, 2)),
	}
	k.keepingUp.begin()
	k.presence.begin()
	k.presence.end()
	data, err := setup.OpenData(config.Data, config.Network, k.ID())
	if err != nil {
		return nil, explain(err)
	}
	k.wal = data.Log
	if err := k.assemble(data); err != nil {
		return nil, errors.Join(explain(err), data.Log.Close())
	}
	k.serveRelays(relays)
	return k, nil
}

// loadIdentity refuses keys that are not those of one keeper of the network.
func loadIdentity(config Config) (*keys.Identity, error) {
	identity, err := config.Keys.Identity(config.Network)
	if err != nil {
		return nil, err
	}
	listed := protocol.FindKeeper(config.Network.GetKeepers(), identity.ID())
	if listed == nil {
		return nil, fmt.Errorf("the network file has no keeper %d", identity.ID())
	}
	if !bytes.Equal(listed.GetKey(), keys.Public(identity.Signing)) {
		return nil, fmt.Errorf("%s is not the key that the network file gives keeper %d", config.Keys.Path(keys.SigningFile), identity.ID())
	}
	// A keeper that joined later, or has shared the key anew, has no share of the first roster.
	share, err := config.Keys.Share(config.Genesis.GetRoster())
	if err == nil && share.Index != identity.ID() {
		err = fmt.Errorf("%s holds the seed share of keeper %d, not of keeper %d", config.Keys, share.Index, identity.ID())
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return identity, nil
}

func (k *Keeper) assemble(data *setup.Data) (err error) {
	if k.archive, err = archive.Open(data.Archive); err != nil {
		return err
	}
	if err := k.openProofs(); err != nil {
		return err
	}
	k.core, err = core.New(core.Config{
		ID: k.ID(), Network: k.config.Network, Genesis: k.config.Genesis, Archive: k.archive, KeepOpenings: k.config.KeepOpenings,
		Proofs: k.proofs, Combine: ledger.CombineBLS, Sign: k.signShare, Workers: checkWorkers(), FirstNonce: mathrand.Uint64(),
	})
	if err != nil {
		return err
	}
	k.refresh(0)
	k.noteArchived()
	k.replica, err = k.config.newReplica(replica.Config{
		ID: k.ID(), Members: setup.IDs(k.config.Network.GetKeepers()), Log: data.Log, Machine: machine{k},
		Send:      func(to uint64, message []byte, urgent bool) { k.peers.Send(to, message, urgent) },
		ReadAhead: k.core.ReadAhead, Clock: k.config.Clock, Logger: k.log,
	})
	if err != nil {
		return err
	}
	peerMux := http.NewServeMux()
	k.book = newAddressBook(k)
	peerMux.Handle("/", k.archive.Handler())
	peerMux.HandleFunc("GET "+handoverPath, k.serveHandover)
	peerMux.HandleFunc("GET "+contactsPath, k.book.serveContacts)
	k.peers = peer.New(peer.Config{
		Identity: k.identity.Identity, Deliver: k.replica.Deliver, DeliverProofs: k.proofs.Deliver, Handler: peerMux, Logger: k.log,
	})
	if err := k.openProver(peerMux); err != nil {
		return err
	}
	k.metrics = newMetrics(k)
	k.server = serve.New(serve.Config{
		Network: k.networkID(), TLS: k.identity.APIConfig(), Memory: k.config.Memory,
		Node: nodeService{k}, Record: recordService{k}, Proof: proofService{k}, Admin: adminService{k}, Operator: operatorService{k},
		OpenEpoch: k.openEpoch, Health: k.health, Guard: k.guard, Logger: k.log,
		Metrics: prometheus.WrapRegistererWithPrefix(metricsPrefix, k.metrics.registry), Gatherer: k.metrics.registry,
	})
	return nil
}

// ID returns the keeper's ID.
func (k *Keeper) ID() uint64 { return k.identity.ID() }

// networkID is how URLs and the status name the network.
func (k *Keeper) networkID() string { return hex.EncodeToString(k.signer.Network) }

// Close releases what Open took. Run does so itself.
func (k *Keeper) Close() error {
	k.peers.Close()
	k.proofs.Close()
	return errors.Join(k.prover.Close(), k.wal.Close())
}

// Run serves the API and the other keepers on two plain TCP listeners, and
// closes them. It returns nil once ctx ends, or the reason why it had to halt.
func (k *Keeper) Run(ctx context.Context, api, peers net.Listener) error {
	k.log.Info("starting", "network", k.config.Network.GetName(), "api", api.Addr(), "peer", peers.Addr())
	if expires := k.identity.Expires(); time.Now().After(expires) {
		k.log.Error("this keeper's certificate has expired; run `assay keepers renew`", "expired", expires)
	}
	headroom.Reserve(burstGarbage)
	k.bursts.Bytes = func() int {
		return min(int(k.core.View().Summary().GetCounts().GetClaims())*burstBytesAClaim, mostBurstBytes)
	}
	k.book.update()
	group, ctx := errgroup.WithContext(ctx)
	k.events.stopped = ctx.Done()
	for _, loop := range []func(context.Context) error{
		k.replica.Run, k.propose, k.runChecks, k.archiveSettled, k.watchLeader, k.watchProgress, k.prover.Run, k.awaitHalt,
		k.book.follow, k.book.askAround, k.followRoster, k.tendShares, k.proofs.Run, k.gatherProofs, k.takePosts, k.metrics.epochs.follow,
		func(ctx context.Context) error { return k.peers.Serve(ctx, peers) },
		func(ctx context.Context) error { return k.server.Run(ctx, api) },
	} {
		group.Go(func() error { return loop(ctx) })
	}
	err := explain(group.Wait())
	if err != nil {
		k.log.Error("halted", "reason", err)
	}
	return errors.Join(err, k.Close())
}

func (k *Keeper) awaitHalt(ctx context.Context) error {
	select {
	case err := <-k.halts:
		return err
	case <-ctx.Done():
		return nil
	}
}

// explain adds the remedy to a failure after which the data folder cannot be trusted.
func explain(err error) error {
	if _, corrupt := errors.AsType[*disk.CorruptError](err); corrupt || errors.Is(err, ledger.ErrDrift) {
		return fmt.Errorf("%w; move the data folder aside and start again, and the other keepers will refill this one", err)
	}
	return err
}

func (k *Keeper) moment() core.Moment {
	return core.Moment{Status: k.replica.Status(), Now: time.Since(k.started), Record: k.replica.Now()}
}

// overview is the ledger in brief.
type overview struct {
	epoch  *pb.Epoch
	roster *pb.Roster
	facts  uint64
	// listed is set if the keeper is in the roster, and removed if it was only in an earlier one.
	listed, removed bool
	// stamp is that of the last entry, or 0 at a checkpoint.
	stamp int64
}

// refresh brings announced up to date, and returns it with the one before.
func (k *Keeper) refresh(stamp int64) (was, now *overview) {
	view := k.core.View()
	now = &overview{epoch: view.Summary(), roster: view.Roster(), facts: k.core.Position().Facts, stamp: stamp}
	was = cmp.Or(k.announced.Load(), new(overview))
	now.listed = protocol.FindKeeper(now.roster.GetKeepers(), k.ID()) != nil
	now.removed = !now.listed && (was.listed || was.removed)
	k.announced.Store(now)
	return was, now
}

// openEpoch returns the open epoch's number.
func (k *Keeper) openEpoch() uint64 { return k.announced.Load().epoch.GetNumber() }

// noteArchived brings archived up to date.
func (k *Keeper) noteArchived() {
	k.noting.Lock()
	defer k.noting.Unlock()
	k.archived.Store(k.core.Position().Archived)
	k.events.archived.fire()
}
