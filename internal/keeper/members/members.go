// Package members keeps a keeper in step with the roster: whom it talks to,
// who votes in the log, and which share of the seed key it holds.
package members

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/peer"
	"kestrelgrid.example/assay/internal/keeper/health"
	"kestrelgrid.example/assay/internal/keeper/latest"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/proofs"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Replica is the part of the replicated log that knows and changes its members.
type Replica interface {
	Status() consensus.Status
	Barrier(ctx context.Context) error
	ChangeMembers(ctx context.Context, wanted consensus.Members) error
	Vouch(ctx context.Context, snapshot []byte) error
}

// Config is what a Group needs.
type Config struct {
	ID      uint64
	Network *pb.Network
	// FirstRoster is that of the genesis.
	FirstRoster *pb.Roster
	// Data is the data folder, and TrustsLoneDisk is set if Named gives no other keeper.
	Data           disk.FS
	TrustsLoneDisk bool
	// Dial gives, by keeper ID, addresses to dial in place of the roster's.
	Dial map[uint64]string
	// OnRoster, if set, is told of each later roster that this keeper is in, again until it returns nil.
	OnRoster func(*pb.Roster) error
	// Submit queues a word of this keeper's for the log.
	Submit func(*pb.Command)
	// Export reads an archived epoch.
	Export func(number uint64, withOpenings bool, send func(*pb.ExportResponse) error) error

	Replica Replica
	Peers   *peer.Transport
	Proofs  *proofs.Store
	Shares  *Shares
	Latest  *latest.Record
	Health  *health.Monitor
	Logger  *slog.Logger
}

// Group is a keeper's place among the others.
type Group struct {
	Config
	// adopted is the roster that the key folder and the network file are in step with.
	adopted atomic.Pointer[pb.Roster]
	// prepared is the last waiting roster whose deals give this keeper a share.
	prepared atomic.Pointer[pb.Roster]
	// signed is the latest roster of the operator's that another keeper has shown, while this one is not up to date.
	signed atomic.Pointer[pb.Roster]
	// certified is the last roster in force that has its certificate. It is nil until the first change.
	certified   atomic.Pointer[pb.Roster]
	onCertified wake.Signal

	// mu guards the address book, which is the rest.
	mu sync.Mutex
	// known keeps the keepers of past rosters, since one that leaves the
	// roster goes on voting until the log has removed it.
	known map[uint64]*pb.Keeper
	// heard are the keepers that others talk to, while this one is not ready.
	heard []uint64
	// shown has, by hash, the rosters that strangers have lately proven.
	shown map[string]*pb.Roster
	// later has the last certified roster that each keeper has shown, if it was later than the one in force here.
	later   map[uint64]*pb.Roster
	current map[uint64]string
}

// New returns a group that serves the other keepers' questions on peerMux.
func New(config Config, peerMux *http.ServeMux) *Group {
	g := &Group{Config: config, known: map[uint64]*pb.Keeper{}, shown: map[string]*pb.Roster{}, later: map[uint64]*pb.Roster{}}
	// The network file comes first, so that it can give a proxy's address.
	g.learn(config.Network.GetKeepers())
	g.learn(config.FirstRoster.GetKeepers())
	peerMux.HandleFunc("GET "+contactsPath, g.serveContacts)
	peerMux.HandleFunc("GET "+rosterPath, g.serveRoster)
	peerMux.HandleFunc("GET "+rosterInForcePath, g.serveRosterInForce)
	peerMux.HandleFunc("GET "+awaitsVotePath, g.serveAwaitsVote)
	peerMux.HandleFunc("GET "+inForcePath, g.serveOwnWord)
	g.loadCertified()
	return g
}

// Run follows the roster until ctx ends.
func (g *Group) Run(ctx context.Context) error {
	var loops sync.WaitGroup
	for _, loop := range []func(context.Context){
		g.followAddresses, g.askForContacts, g.findFormerKeepers, g.trustLoneDisk, g.showRosters, g.followRoster, g.followShares, g.prepareShares,
		g.confirmPieces, g.certifyRosters, g.haltIfPassedBy,
	} {
		loops.Go(func() { loop(ctx) })
	}
	loops.Wait()
	return nil
}

// learn adds new keepers. An ID is never reused, so its address never changes.
func (g *Group) learn(keepers []*pb.Keeper) {
	for _, keeper := range keepers {
		if g.known[keeper.GetId()] == nil {
			g.known[keeper.GetId()] = keeper
		}
	}
}
