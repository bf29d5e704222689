package enrol

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"

	"connectrpc.com/connect"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/listen"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
)

const (
	// maxRequest holds the genesis of the most hosts that a network may have.
	maxRequest = 256 << 20
	// maxConnections leaves the operator time for its handshake, among hosts that still call this address.
	maxConnections = 4096
)

// Candidate is a keeper that has made its keys and waits for the operator.
type Candidate struct {
	Invitation Invitation

	home   Home
	tlsKey []byte
	// former is the network that this folder was set up for before, if any.
	former *pb.Network

	mu    sync.Mutex
	entry *pb.Keeper
	// installed is closed once the keeper has its files.
	installed chan struct{}
}

// NewCandidate makes a keeper's keys, unless its folder has them.
func NewCandidate(home Home, at setup.Addresses) (*Candidate, error) {
	former, err := client.ReadNetwork(home.Public.Network())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	empty, err := disk.IsEmpty(home.Data)
	if err != nil {
		return nil, err
	}
	if former == nil && !empty {
		return nil, fmt.Errorf("the data folder %s is not empty, and a new keeper starts with none", home.Data)
	}
	entry, tlsKey, err := home.Keys().Generate()
	if err != nil {
		return nil, err
	}
	entry.Id, entry.Address, entry.PeerAddress = IDOf(former.GetKeepers(), entry), at.API, at.Peer
	if former != nil && entry.GetId() == 0 {
		return nil, fmt.Errorf("%s lists no keeper with the keys in %s: a new keeper needs an empty folder", home.Public.Network(), home.Keys())
	}
	return &Candidate{
		Invitation: Invitation{Code: rand.Text(), Address: at.API},
		home:       home, tlsKey: tlsKey, former: former, entry: entry, installed: make(chan struct{}),
	}, nil
}

// IDOf returns the ID under which a list has a keeper's keys, or 0.
func IDOf(keepers []*pb.Keeper, keeper *pb.Keeper) uint64 {
	i := slices.IndexFunc(keepers, func(k *pb.Keeper) bool {
		return bytes.Equal(k.GetKey(), keeper.GetKey()) && bytes.Equal(k.GetIdentity(), keeper.GetIdentity())
	})
	if i < 0 {
		return 0
	}
	return keepers[i].GetId()
}

// Wait serves the invitation on a plain TCP listener, which it closes, and
// returns the keeper's ID once the operator has set it up.
func (c *Candidate) Wait(ctx context.Context, listener net.Listener) (uint64, error) {
	defer listener.Close()
	secure, err := pki.SharedConfig(c.Invitation.Code)
	if err != nil {
		return 0, err
	}
	_, handler := assayv1connect.NewEnrolServiceHandler(service{c}, connect.WithReadMaxBytes(maxRequest))
	server := &http.Server{
		Handler: handler, TLSConfig: secure, ReadHeaderTimeout: dialTimeout,
		ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug), // hosts may already be calling this port
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	failed := make(chan error, 1)
	go func() { failed <- listen.Serve(ctx, server, listener, listen.Limit(maxConnections)) }()
	select {
	case err := <-failed:
		return 0, cmp.Or(err, ctx.Err())
	case <-c.installed:
		// Shutdown lets the operator have its answer.
		return c.entry.GetId(), server.Shutdown(ctx)
	}
}

// service is the candidate as the operator calls it.
type service struct{ *Candidate }

func (s service) Introduce(context.Context, *pb.IntroduceRequest) (*pb.IntroduceResponse, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return &pb.IntroduceResponse{Keeper: s.entry, TlsKeyPem: string(s.tlsKey)}, nil
}

func (s service) Generate(_ context.Context, r *pb.GenerateRequest) (*pb.GenerateResponse, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	signing, err := keys.Load(s.home.Keys().Path(keys.SigningFile))
	if err != nil {
		return nil, err
	}
	id := IDOf(r.GetRoster().GetKeepers(), s.entry)
	deal, err := keys.Ceremony(r.GetRoster(), nil).Generate(id, keys.CeremonyIdentity(signing), rand.Reader)
	return &pb.GenerateResponse{Deal: deal}, err
}

func (s service) Install(_ context.Context, r *pb.InstallRequest) (*pb.InstallResponse, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	select {
	case <-s.installed:
		return nil, errors.New("this invitation has been used")
	default:
	}
	id, err := s.check(r)
	if err != nil {
		return nil, err
	}
	if err := s.install(r, id); err != nil {
		return nil, err
	}
	s.entry = protocol.FindKeeper(r.GetNetwork().GetKeepers(), id)
	close(s.installed)
	return new(pb.InstallResponse), nil
}

// check returns the keeper's ID, if the files fit it and each other.
func (c *Candidate) check(r *pb.InstallRequest) (uint64, error) {
	network := r.GetNetwork()
	id := IDOf(network.GetKeepers(), c.entry)
	switch {
	case id == 0:
		return 0, errors.New("the network file does not list this keeper")
	case !setup.IsGenesisOf(network, r.GetGenesis()):
		return 0, errors.New("the genesis is not that of the network file")
	case len(r.GetHandover().GetOldCommits()) > 0:
		// Whoever made the old key would know the new network's.
		return 0, errors.New("a new network's group key must be generated by its keepers, not shared anew")
	case c.former != nil && (r.GetHandover() != nil || id != c.entry.GetId() || !bytes.Equal(protocol.NetworkID(c.former), protocol.NetworkID(network))):
		// To found a keeper again would have it forget its votes.
		return 0, fmt.Errorf("%s already belongs to keeper %d of network %q", c.home.Dir, c.entry.GetId(), c.former.GetName())
	}
	tlsSecret, err := os.ReadFile(c.home.Keys().Path(keys.TLSKeyFile))
	if err != nil {
		return 0, err
	}
	_, err = tls.X509KeyPair([]byte(r.GetCertificatePem()), tlsSecret)
	return id, err
}

// install writes the network file last, so a folder that has one is complete.
func (c *Candidate) install(r *pb.InstallRequest, id uint64) error {
	if err := c.home.Keys().SaveCertificate([]byte(r.GetCertificatePem())); err != nil {
		return err
	}
	if r.GetHandover() != nil {
		if err := c.found(r, id); err != nil {
			return err
		}
	}
	if err := c.home.WriteConfig(); err != nil {
		return err
	}
	return c.home.Public.Publish(r.GetNetwork(), r.GetGenesis())
}

// found gives one of a network's first keepers its share and its data folder.
func (c *Candidate) found(r *pb.InstallRequest, id uint64) error {
	identity, err := c.home.Keys().Identity()
	if err != nil {
		return err
	}
	share, err := identity.Open(r.GetHandover())
	if err != nil {
		return err
	}
	if err := errors.Join(c.home.Keys().SaveHandover(r.GetHandover()), c.home.Keys().SaveShare(setup.FirstGeneration, share)); err != nil {
		return err
	}
	return setup.Found(c.home.Data, r.GetNetwork(), r.GetGenesis(), id)
}
