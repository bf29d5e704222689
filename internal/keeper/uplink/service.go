// Package uplink serves relays: the operator's list of them, the feed of the open
// epoch that they follow, and the batches of questions that they pass on.
package uplink

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"

	"kestrelgrid.example/assay/internal/keeper/health"
	"kestrelgrid.example/assay/internal/keeper/latest"
	"kestrelgrid.example/assay/internal/keeper/notes"
	"kestrelgrid.example/assay/internal/keeper/polls"
	"kestrelgrid.example/assay/internal/keeper/posts"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/serve"
	"kestrelgrid.example/assay/internal/serve/admit"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/internal/wire/envelope"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
)

// Config is what a Service needs.
type Config struct {
	ID      uint64
	Network *pb.Network
	Signer  protocol.Signer
	// Relays is the list of the network file, and Data the folder that keeps a later one.
	Relays *pb.RelayList
	Data   disk.FS
	Latest *latest.Record
	Health *health.Monitor
	// Peers reaches the other keepers, whose questions ServePeer answers.
	Peers *http.Client
	// Now returns record time.
	Now    func() int64
	Logger *slog.Logger
	// View and HoldNotes are those of the core.
	View      func() *ledger.View
	HoldNotes func(now int64, claims []*pb.Claim) (checked int)

	// These answer the questions that relays pass on.
	Posts     *posts.Intake
	Polls     *polls.Service
	Record    api.RecordServiceHandler
	Proofs    api.ProofServiceHandler
	Operator  api.OperatorServiceHandler
	NextFacts func(context.Context, *pb.StreamFactsRequest) (*pb.StreamFactsResponse, error)
}

// Service is the UplinkService and the RelayService.
type Service struct {
	Config
	list atomic.Pointer[pb.RelayList]
	// current is set while the list is known to be as late as any that a majority of keepers has.
	current   atomic.Bool
	onCurrent wake.Signal
	// offered has, by keeper, the last list that each gave while the operator's key was frozen.
	offered sync.Map
	// storing guards what is on disk: the list's generation, and the highest that is reserved.
	// It is held through writes, and virtual time stands still while anything waits for a mutex.
	storing          chan struct{}
	stored, reserved uint64

	unseal  func([]byte) ([]byte, error)
	lookUps map[string]lookUpFunc
	marks   marksCache
	// These bound the questions that it carries to other keepers, and that they carry to it.
	carrying, answering *admit.Gate
	// takingNotes bounds the batches of notes that it takes from other keepers at once.
	takingNotes *admit.Gate
	sieve       notes.Sieve
	uploads     noteUploads
	witnessing  witnessing
}

// New returns a service that starts from the later of the given list of relays and the stored one.
func New(config Config) *Service {
	s := &Service{Config: config, unseal: envelope.Unsealer(config.Signer.Network, keys.CeremonyIdentity(config.Signer.Key))}
	s.carrying, s.answering = admit.NewGate(maxCarried), admit.NewGate(maxCarried)
	s.takingNotes = admit.NewGate(checkedBatches)
	s.sieve.Keeper = config.ID
	s.storing = make(chan struct{}, 1)
	s.lookUps = s.lookUpsByProcedure()
	s.list.Store(config.Relays)
	s.load()
	return s
}

// Register adds the service's routes to a server.
func (s *Service) Register(server *serve.Server) {
	options := server.Options(serve.RelayLimits())
	server.Handle(api.NewUplinkServiceHandler(s, options))
	server.Handle(api.NewRelayServiceHandler(s, options))
	server.HandleFramed(api.RelayServiceName, s)
}
