// Package uplink serves relays: the operator's list of them, the feed of the open
// epoch that they follow, and the batches of questions that they pass on.
package uplink

import (
	"context"
	"crypto/sha256"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/keeper/health"
	"kestrelgrid.example/assay/internal/keeper/latest"
	"kestrelgrid.example/assay/internal/keeper/polls"
	"kestrelgrid.example/assay/internal/keeper/posts"
	"kestrelgrid.example/assay/internal/serve"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/wire/envelope"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
)

// relaysFile holds the latest list of relays. Losing it loses nothing, since every relay brings the list.
const relaysFile = "relays.bin"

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
	// Now returns record time.
	Now    func() int64
	Logger *slog.Logger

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
	// storing orders changes of the list.
	storing sync.Mutex
	unseal  func([]byte) ([]byte, error)
	lookUps map[string]lookUpFunc
	marks   marksCache
}

// New returns a service that starts from the later of the given list of relays and the stored one.
func New(config Config) *Service {
	s := &Service{Config: config, unseal: envelope.Unsealer(config.Signer.Network, keys.CeremonyIdentity(config.Signer.Key))}
	s.lookUps = s.lookUpsByProcedure()
	s.list.Store(config.Relays)
	stored, err := s.storedRelays()
	if err != nil {
		s.Logger.Warn("cannot read the stored list of relays; a relay or the operator will bring it again", "reason", err)
	}
	if stored.GetGeneration() > config.Relays.GetGeneration() {
		s.list.Store(stored)
	}
	return s
}

// Register adds the service's routes to a server.
func (s *Service) Register(server *serve.Server) {
	options := server.Options(serve.RelayLimits())
	server.Handle(api.NewUplinkServiceHandler(s, options))
	server.Handle(api.NewRelayServiceHandler(s, options))
	server.HandleFramed(api.RelayServiceName, s)
}

func (s *Service) storedRelays() (*pb.RelayList, error) {
	data, err := disk.ReadFile(s.Data, relaysFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	list := new(pb.RelayList)
	if err := errors.Join(err, proto.Unmarshal(data, list), protocol.CheckRelays(s.Network, list)); err != nil {
		return nil, err
	}
	return list, nil
}

func (s *Service) OfferRelays(ctx context.Context, r *pb.OfferRelaysRequest) (*pb.OfferRelaysResponse, error) {
	err := s.adopt(ctx, r.GetRelays())
	return &pb.OfferRelaysResponse{Relays: s.list.Load()}, err
}

// adopt stores a list and follows it, if it is later than this keeper's.
func (s *Service) adopt(ctx context.Context, list *pb.RelayList) error {
	if list.GetGeneration() <= s.list.Load().GetGeneration() {
		return nil
	}
	if err := s.checkRelays(ctx, list); err != nil {
		return err
	}
	data, err := proto.Marshal(list)
	if err != nil {
		return err
	}
	s.storing.Lock()
	defer s.storing.Unlock()
	if list.GetGeneration() <= s.list.Load().GetGeneration() {
		return nil
	}
	if err := disk.WriteFile(s.Data, relaysFile, data); err != nil {
		return err
	}
	s.list.Store(list)
	s.Logger.Info("changed the relays", "generation", list.GetGeneration(), "relays", len(list.GetRelays()))
	return nil
}

// checkRelays refuses a list that the operator's key in force has not signed. It asks a quorum
// which key that is: a replaced key can sign successions of its own, and a keeper that lags would believe them.
func (s *Service) checkRelays(ctx context.Context, list *pb.RelayList) error {
	if err := protocol.CheckRelays(s.Network, list); err != nil {
		return err
	}
	view, err := s.Health.ConfirmedView(ctx)
	if err != nil {
		return err
	}
	offered, inForce := list.GetSuccessions(), view.Roster().GetSuccessions()
	if len(offered) != len(inForce) || !protocol.Extends(offered, inForce) {
		return pb.Refuse(pb.Reason_REASON_WRONG_KEY, "the list of relays is not signed by the operator's key in force")
	}
	return nil
}

// RelaysAfter returns the list of relays if it is later than a generation.
func (s *Service) RelaysAfter(generation uint64) *pb.RelayList {
	if list := s.list.Load(); list.GetGeneration() > generation {
		return list
	}
	return nil
}

// recognize refuses a call unless it has the token of a listed relay.
func (s *Service) recognize(ctx context.Context, token []byte) error {
	hash := sha256.Sum256(token)
	if !slices.ContainsFunc(s.list.Load().GetRelays(), func(r *pb.Relay) bool { return slices.Equal(r.GetTokenHash(), hash[:]) }) {
		return pb.Refuse(pb.Reason_REASON_BAD_SIGNATURE, "the operator does not list this relay")
	}
	serve.RecognizeRelay(ctx)
	return nil
}
