package keeper

import (
	"context"
	"crypto/sha256"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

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

// uplinkService serves relays.
type uplinkService struct {
	*Keeper
	list atomic.Pointer[pb.RelayList]
	// storing orders changes of the list.
	storing sync.Mutex
	unseal  func([]byte) ([]byte, error)
	lookUps map[string]lookUpFunc
	marks   marksCache
}

// splitRelays returns a network as the record and its exports know it, and its list of relays apart.
func splitRelays(network *pb.Network) (*pb.Network, *pb.RelayList) {
	bare := proto.CloneOf(network)
	bare.Relays = nil
	return bare, network.GetRelays()
}

// serveRelays adds the services that relays need. It starts from the later of a given list and the stored one.
func (k *Keeper) serveRelays(given *pb.RelayList) {
	s := &uplinkService{Keeper: k, unseal: envelope.Unsealer(k.signer.Network, keys.CeremonyIdentity(k.identity.Signing))}
	k.uplink, s.lookUps = s, k.lookUpsByProcedure()
	stored, err := k.storedRelays()
	if err != nil {
		k.log.Warn("cannot read the stored list of relays; a relay or the operator will bring it again", "reason", err)
	}
	if stored.GetGeneration() > given.GetGeneration() {
		given = stored
	}
	s.list.Store(given)
	options := k.server.Options(serve.RelayLimits())
	k.server.Handle(api.NewUplinkServiceHandler(s, options))
	k.server.Handle(api.NewRelayServiceHandler(s, options))
	k.server.HandleFramed(api.RelayServiceName, s)
}

func (k *Keeper) storedRelays() (*pb.RelayList, error) {
	data, err := disk.ReadFile(k.config.Data, relaysFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	list := new(pb.RelayList)
	if err := errors.Join(err, proto.Unmarshal(data, list), protocol.CheckRelays(k.config.Network, list)); err != nil {
		return nil, err
	}
	return list, nil
}

func (s *uplinkService) OfferRelays(_ context.Context, r *pb.OfferRelaysRequest) (*pb.OfferRelaysResponse, error) {
	err := s.adopt(r.GetRelays())
	return &pb.OfferRelaysResponse{Relays: s.list.Load()}, err
}

// adopt stores a list and follows it, if it is later than this keeper's.
func (s *uplinkService) adopt(list *pb.RelayList) error {
	if list.GetGeneration() <= s.list.Load().GetGeneration() {
		return nil
	}
	if err := protocol.CheckRelays(s.config.Network, list); err != nil {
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
	if err := disk.WriteFile(s.config.Data, relaysFile, data); err != nil {
		return err
	}
	s.list.Store(list)
	s.log.Info("changed the relays", "generation", list.GetGeneration(), "relays", len(list.GetRelays()))
	return nil
}

// relaysAfter returns the list of relays if it is later than a generation.
func (s *uplinkService) relaysAfter(generation uint64) *pb.RelayList {
	if list := s.list.Load(); list.GetGeneration() > generation {
		return list
	}
	return nil
}

// recognize refuses a call unless it has the token of a listed relay.
func (s *uplinkService) recognize(ctx context.Context, token []byte) error {
	hash := sha256.Sum256(token)
	if !slices.ContainsFunc(s.list.Load().GetRelays(), func(r *pb.Relay) bool { return slices.Equal(r.GetTokenHash(), hash[:]) }) {
		return pb.Refuse(pb.Reason_REASON_BAD_SIGNATURE, "the operator does not list this relay")
	}
	serve.RecognizeRelay(ctx)
	return nil
}
