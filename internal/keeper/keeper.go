// Package keeper wires a record keeper together. It drives package core with the
// replica, goroutines and clocks, and gives each call to the package that answers it.
package keeper

import (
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
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/engine"
	"kestrelgrid.example/assay/internal/consensus/peer"
	"kestrelgrid.example/assay/internal/keeper/backups"
	"kestrelgrid.example/assay/internal/keeper/checkers"
	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/keeper/engines"
	"kestrelgrid.example/assay/internal/keeper/evidence"
	"kestrelgrid.example/assay/internal/keeper/health"
	"kestrelgrid.example/assay/internal/keeper/latest"
	"kestrelgrid.example/assay/internal/keeper/members"
	"kestrelgrid.example/assay/internal/keeper/mend"
	"kestrelgrid.example/assay/internal/keeper/metrics"
	"kestrelgrid.example/assay/internal/keeper/notes"
	"kestrelgrid.example/assay/internal/keeper/posts"
	"kestrelgrid.example/assay/internal/keeper/prover"
	"kestrelgrid.example/assay/internal/keeper/shelving"
	"kestrelgrid.example/assay/internal/keeper/signer"
	"kestrelgrid.example/assay/internal/keeper/statements"
	"kestrelgrid.example/assay/internal/keeper/uplink"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/legacy/recall"
	"kestrelgrid.example/assay/internal/serve"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/bucket"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/misses"
	"kestrelgrid.example/assay/internal/storage/proofs"
	"kestrelgrid.example/assay/internal/storage/shelf"
	"kestrelgrid.example/assay/internal/storage/wal"
	"kestrelgrid.example/assay/internal/support/dial"
	"kestrelgrid.example/assay/internal/support/halt"
	"kestrelgrid.example/assay/internal/support/headroom"
	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/internal/wire/bulletins"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle/load"
	"kestrelgrid.example/assay/puzzle/runner"
	"kestrelgrid.example/assay/puzzle/trust"
)

// DefaultKeepOpenings keeps a day of openings at the production timing.
const DefaultKeepOpenings = 48

const mib = 1 << 20

const (
	// burstGarbage is how much more garbage may gather between two collections.
	burstGarbage = 128 * mib
	// Before a seal, memory is prepared for what each claim adds to the record and as much garbage, which makes collections rare.
	// So it is for more garbage up to burstGarbage, which the heap takes in any case.
	burstBytesAClaim, garbageAClaim = 8000, 32 << 10
	// All that is at most mostBurstBytes, and one part in burstMemoryParts of the memory limit.
	mostBurstBytes, burstMemoryParts = 1024 * mib, 4
	// leastBurstClaims is the smallest epoch that is worth preparing for.
	leastBurstClaims = 1024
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
	// LeastSharedClaims is the size from which only two keepers pack an epoch; mend.LeastSharedClaims if 0.
	LeastSharedClaims uint32
	// Backup, if set, is given the log and the settled epochs. Answers to orders then wait for it, on every keeper.
	Backup backups.Target
	// Bucket, if it names one, takes the settled epochs, and the old ones leave the disk.
	Bucket BucketConfig
	// Recall is used only by the upgrade from rules 1 to 4.
	Recall recall.Options
	// Memory is the limit of the whole process in bytes; headroom.DefaultLimit if 0.
	Memory int64
	// Cores is how many the keeper has; all of the process's if 0.
	Cores int
	// Modules is nil, except for a machine that is played in virtual time.
	Modules *load.Cache
	// Runner, if it has a command, runs a module's samples on which no bond rests. By default it has a copy for each worker.
	Runner runner.Config
	// RunnerClass is the class whose module that is.
	RunnerClass string
	// Dial gives, by keeper ID, addresses to dial in place of the roster's.
	Dial map[uint64]string
	// Connect opens the TCP connections to other keepers; a net.Dialer does if it is nil.
	Connect dial.Func
	// Clock is the wall clock; time.Now if nil.
	Clock  func() time.Time
	Logger *slog.Logger
	// OnRoster, if set, is told of each later roster that this keeper is in, again until it returns nil.
	OnRoster func(*pb.Roster) error
	// NewReplica makes the replicated log; the function NewReplica if nil.
	NewReplica func(consensus.Config) (Replica, error)
}

// Keeper is one record keeper.
type Keeper struct {
	config   Config
	identity *keys.Identity
	listing  *pb.Keeper
	signer   protocol.Signer
	log      *slog.Logger
	startID  []byte
	bursts   headroom.Bursts
	metrics  *metrics.Metrics
	runner   trust.Runner
	trials   trials
	jobs     jobs
	missed   engines.Missed
	checkers *checkers.Pool

	wal     *wal.Log
	archive *archive.Archive
	// These four are nil without a bucket.
	bucket      *bucket.Bucket
	closeBucket func()
	shelf       *shelf.Shelf
	mover       *shelving.Mover
	// archiving keeps this keeper's own archiving apart from copies from others.
	archiving  sync.Mutex
	mender     *mend.Mender
	proofs     *proofs.Store
	shares     *members.Shares
	core       *core.Core
	latest     *latest.Record
	statements *statements.Index
	replica    Replica
	health     *health.Monitor
	feeder     *backups.Feeder
	evidence   *evidence.Book
	notes      *notes.File

	peers   *peer.Transport
	members *members.Group
	prover  *prover.Prover
	intake  *posts.Intake
	uplink  *uplink.Service
	server  *serve.Server

	bulletins *signer.Signer
	signers   *bulletins.Signers

	toPropose, toLogNotes, toArchive wake.Nudge
	// skipWarnings keeps a faulty keeper from filling the others' logs.
	skipWarnings rate.Sometimes
	// stopped is closed when the keeper stops.
	stopped <-chan struct{}
}

// Open checks a keeper's keys and opens its data. The caller must then call Run or Close.
func Open(config Config) (*Keeper, error) {
	identity, listing, err := loadIdentity(config)
	if err != nil {
		return nil, err
	}
	// The record and its exports know the network without its list of relays.
	relays := config.Network.GetRelays()
	config.Network = proto.CloneOf(config.Network)
	config.Network.Relays = nil
	if config.Clock == nil {
		config.Clock = time.Now
	}
	k := &Keeper{
		config: config, identity: identity, listing: listing, log: cmp.Or(config.Logger, slog.Default()).With("keeper", identity.ID()),
		signer:  protocol.Signer{Network: protocol.NetworkID(config.Network), Key: identity.Signing},
		startID: []byte(rand.Text()), metrics: metrics.New(),
		toPropose: make(wake.Nudge, 1), toLogNotes: make(wake.Nudge, 1), toArchive: make(wake.Nudge, 1),
		skipWarnings: rate.Sometimes{Interval: time.Second},
	}
	k.trials = newTrials(k.checkWorkers(), k.memory())
	k.missed.Store = &misses.File{Dir: config.Data}
	k.checkers = checkers.NewPool(k.signer, config.Keys, &k.missed, k.log)
	if err := identity.NameNetwork(k.signer.Network); err != nil {
		return nil, err
	}
	if err := config.Keys.FinishDestroying(); err != nil {
		k.log.Warn("cannot destroy an old seed share", "reason", err)
	}
	data, err := setup.OpenData(config.Data, config.Network, k.ID())
	if err != nil {
		return nil, explain(err)
	}
	k.wal = data.Log
	err = k.openRecord(data)
	if err == nil {
		err = k.openServices(relays)
	}
	if err != nil {
		return nil, errors.Join(explain(err), data.Log.Close())
	}
	return k, nil
}

// loadIdentity refuses keys that are not those of one keeper of the network. It also returns that keeper's entry.
func loadIdentity(config Config) (*keys.Identity, *pb.Keeper, error) {
	identity, err := config.Keys.Identity()
	if errors.Is(err, fs.ErrNotExist) {
		identity, err = certifyItself(config)
	}
	if err != nil {
		return nil, nil, err
	}
	listing, err := members.FindListing(identity, config.Keys, config.Network, config.Genesis.GetRoster())
	if err != nil {
		return nil, nil, err
	}
	// A keeper that joined later, or has shared the key anew, has no share of the first roster.
	share, err := config.Keys.ShareOrRemake(identity, config.Genesis.GetRoster(), nil)
	if err == nil && share.Index != identity.ID() {
		err = fmt.Errorf("%s holds the seed share of keeper %d, not of keeper %d", config.Keys, share.Index, identity.ID())
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !mayGetShareLater(config, identity) {
		return nil, nil, err
	}
	return identity, listing, nil
}

// certifyItself needs no operator, who could do nothing while the record waits for this very keeper.
func certifyItself(config Config) (*keys.Identity, error) {
	id, err := members.FindID(config.Keys, config.Network, config.Genesis.GetRoster())
	if err != nil {
		return nil, err
	}
	if err := config.Keys.CertifyItself(id); err != nil {
		return nil, err
	}
	cmp.Or(config.Logger, slog.Default()).Warn("the TLS certificate or key was lost; curl and Prometheus refuse this keeper until `assay keepers renew`", "keeper", id)
	return config.Keys.Identity()
}

// mayGetShareLater reports whether a keeper with a damaged share of the first roster can run: the genesis has the deals, or
// its own copy of them is damaged too, and other keepers can deal anew.
func mayGetShareLater(config Config, identity *keys.Identity) bool {
	_, err := config.Keys.OpenHandover(identity, config.Genesis.GetRoster(), nil)
	damaged := err != nil && !errors.Is(err, fs.ErrNotExist)
	return damaged && (config.Genesis.GetDealing() != nil || len(config.Network.GetKeepers()) > 1)
}

// openRecord makes the parts that keep the record.
func (k *Keeper) openRecord(data *setup.Data) (err error) {
	if err := k.openArchive(data.Archive); err != nil {
		return err
	}
	if err := k.openProofs(); err != nil {
		return err
	}
	k.evidence, err = evidence.Open(k.config.Data, k.log)
	if err != nil {
		return err
	}
	k.shares = &members.Shares{Keys: k.config.Keys, Identity: k.identity, Damaged: k.metrics.DamagedShares.Inc}
	k.shares.Dealing = func(roster *pb.Roster) *pb.Dealing { return k.core.View().DealingOf(roster) }
	k.openBulletins()
	var storedNotes []*pb.Notes
	k.notes, storedNotes = notes.OpenFile(k.config.Data, k.log)
	k.core, err = core.New(core.Config{
		ID: k.ID(), Network: k.config.Network, Genesis: k.config.Genesis, Archive: k.archive, KeepOpenings: k.config.KeepOpenings,
		Proofs: k.proofs, Combine: ledger.CombineBLS, Sign: k.shares.Sign, Workers: k.workersUnder, FirstNonce: mathrand.Uint64(),
		Signer: k.signer, Skipped: k.reportSkipped, Runner: &k.runner, Modules: k.config.Modules, NotesWait: k.toLogNotes.Send, Applied: k.bulletins.Applied,
		StoreNotes: k.notes.Keep, StoredNotes: storedNotes,
		Prepared: func(next *pb.Roster) bool { return k.members.Prepared(next) && k.mender.MayJoin(next) },
		Copying:  func() bool { return k.mender.Untraced(k.core.FirstOpenings(k.core.Archived())) },
	})
	if err != nil {
		return err
	}
	k.core.Store().RecallLineage(k.config.Data)
	k.statements, err = statements.Open(k.config.Data, k.core, k.log)
	if err != nil {
		return err
	}
	floor, err := k.floorFile()
	if err != nil {
		return err
	}
	k.latest = latest.New(k.ID(), k.core)
	k.replica, err = k.config.newReplica(consensus.Config{
		ID: k.ID(), Members: members.Named(k.ID(), k.config.Network, k.config.Keys), Log: data.Log, Machine: machine{k}, Data: k.config.Data, Floor: floor,
		Send: func(to uint64, message []byte, urgent bool) { k.peers.Send(to, message, urgent) },
		Busy: func(to uint64) bool { return k.peers.Busy(to) },
		Thin: func() bool { return k.peers.Thin() },
		Keys: replicaKeys{k}, ReadAhead: k.core.ReadAhead, ProofsStalled: k.proofs.Stalled, Clock: k.config.Clock, Logger: k.log,
		Forkers: k.evidence.Named(evidence.TwoHistories), OnFork: k.reportFork,
		FoundedOnRaft: setup.FoundedOnRaft(k.config.Genesis), RaftHasEnded: k.core.HasLeftRaft,
		CheckProposal: ledger.CheckProposal, CheckAhead: k.core.CheckAhead, LaterVoters: func() []uint64 { return k.members.LaterVoters() },
	})
	k.health = health.New(k.replica, k.core, k.latest, k.log)
	k.feeder = &backups.Feeder{
		ID: k.ID(), Target: k.config.Backup, Core: k.core, Replica: k.replica, Latest: k.latest,
		Barrier: k.health.Barrier, Submitted: k.toPropose.Send, Logger: k.log,
		CopyFailed: func(err error) { k.mender.Report(err) },
	}
	k.openMender()
	k.openMover()
	return cmp.Or(err, k.mender.Resume())
}

// ID returns the keeper's ID.
func (k *Keeper) ID() uint64 { return k.identity.ID() }

// Listing returns the keeper's own entry in the roster, which has its addresses.
func (k *Keeper) Listing() *pb.Keeper { return k.listing }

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
func (k *Keeper) Run(parent context.Context, api, peers net.Listener) error {
	k.log.Info("starting", "network", k.config.Network.GetName(), "api", api.Addr(), "peer", peers.Addr())
	if expires := k.identity.Expires(); time.Now().After(expires) {
		k.log.Error("this keeper's certificate has expired; run `assay keepers renew`", "expired", expires)
	}
	headroom.Reserve(burstGarbage)
	k.bursts.Bytes = func() int {
		claims := int(k.core.View().Summary().GetCounts().GetClaims())
		return min(claims*burstBytesAClaim+min(claims*garbageAClaim, burstGarbage), int(min(k.memory()/burstMemoryParts, mostBurstBytes)))
	}
	k.members.UpdateAddresses()
	group, ctx := errgroup.WithContext(parent)
	k.stopped = ctx.Done()
	for _, loop := range []func(context.Context) error{
		k.replica.Run, k.propose, k.runChecks, k.closeEarlierRules, k.watchModule, k.archiveSettled, k.keepLineage, k.proofs.Run, k.gatherProofs, k.prover.Run,
		k.statements.Run, k.intake.Run, k.uplink.Run, k.members.Run, k.mender.Run, k.metrics.Run, k.health.WatchLag, k.health.AwaitHalt,
		k.feeder.Run, k.keepBucket, k.evidence.Run, k.logNotes, k.bulletins.Run, k.signers.Run, k.tryEngines, k.prover.SignSettlements,
		func(ctx context.Context) error { return k.health.WatchLeader(ctx, k.toPropose.Send) },
		func(ctx context.Context) error { return k.peers.Serve(ctx, peers) },
		func(ctx context.Context) error { return k.server.Run(ctx, api) },
	} {
		group.Go(func() error { return loop(ctx) })
	}
	err := explain(halt.Wait(parent, ctx, group))
	if errors.Is(err, engine.ErrForked) {
		err = k.evidence.StoreFork(err)
	}
	if err != nil {
		k.log.Error("halted", "reason", err)
	}
	if errors.Is(err, halt.ErrHung) {
		return err // closing would hang too
	}
	return errors.Join(err, k.Close())
}

// explain adds the remedy to a failure after which the data folder cannot be trusted.
func explain(err error) error {
	if _, corrupt := errors.AsType[*disk.CorruptError](err); corrupt || errors.Is(err, ledger.ErrDrift) {
		return fmt.Errorf("%w; move the data folder aside and start again, and the other keepers will refill this one", err)
	}
	return err
}
