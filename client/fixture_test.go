package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"kestrelgrid.example/assay/internal/pki"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
)

// mock is a keeper that does as a test says.
type mock struct {
	assayv1connect.UnimplementedNodeServiceHandler
	assayv1connect.UnimplementedRecordServiceHandler
	id     uint64
	signer protocol.Signer
	server *httptest.Server

	paused, cutOff, behind atomic.Bool
	// onClaim, onReceipt and roster are set before the first call.
	onClaim   func(context.Context) error
	onReceipt func(*pb.Receipt)
	roster    *pb.Roster
	claims    atomic.Int32
	open      atomic.Uint64
}

func must[T any](t *testing.T) func(T, error) T {
	return func(value T, err error) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

// startMocks returns a network of n mock keepers on loopback.
func startMocks(t *testing.T, n int) (*pb.Network, []*mock) {
	t.Parallel()
	authority := must[*pki.Authority](t)(pki.NewAuthority("test"))
	network := &pb.Network{Name: "test", CaPem: string(authority.CertPEM)}
	mocks := make([]*mock, n)
	for i := range mocks {
		m := &mock{id: uint64(i + 1)}
		m.signer = protocol.Signer{Network: protocol.NetworkID(network), Key: ed25519.NewKeyFromSeed(append(make([]byte, 31), byte(i)))}
		cert, key, err := authority.Issue(m.id, []string{"127.0.0.1"})
		if err != nil {
			t.Fatal(err)
		}
		mux := http.NewServeMux()
		mux.Handle(assayv1connect.NewNodeServiceHandler(m))
		mux.Handle(assayv1connect.NewRecordServiceHandler(m))
		m.server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if m.paused.Load() {
				<-t.Context().Done()
			}
			mux.ServeHTTP(w, r)
		}))
		m.server.EnableHTTP2, m.server.TLS = true, must[*pki.Identity](t)(pki.LoadIdentity(authority.CertPEM, cert, key)).APIConfig()
		m.server.StartTLS()
		t.Cleanup(m.server.Close)
		address := m.server.Listener.Addr().String()
		mocks[i] = m
		network.Keepers = append(network.Keepers, &pb.Keeper{Id: m.id, Address: address, PeerAddress: address, Key: m.signer.Public()})
	}
	return network, mocks
}

// newClient also returns the mocks in the order in which the client prefers them.
func newClient(t *testing.T, network *pb.Network, mocks []*mock, options Options) (c *Client, preferred []*mock) {
	options.Spread = []byte("test")
	c = must[*Client](t)(New(network, options))
	t.Cleanup(c.Close)
	for _, e := range c.cluster.members.Load().route(options.Spread, false) {
		preferred = append(preferred, mocks[e.id-1])
	}
	return c, preferred
}

func refuse(refusal *pb.Refusal) error {
	err := connect.NewError(connect.CodeFailedPrecondition, refusal)
	detail, _ := connect.NewErrorDetail(refusal)
	err.AddDetail(detail)
	return err
}

func (m *mock) GetStatus(context.Context, *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	if m.cutOff.Load() {
		return &pb.GetStatusResponse{Keeper: m.id}, nil
	}
	return &pb.GetStatusResponse{Keeper: m.id, Leader: 1, Ready: !m.behind.Load(), Roster: m.roster}, nil
}

func (m *mock) PostClaim(ctx context.Context, _ *pb.PostClaimRequest) (*pb.PostClaimResponse, error) {
	m.claims.Add(1)
	switch {
	case m.onClaim != nil:
		return new(pb.PostClaimResponse), m.onClaim(ctx)
	case m.cutOff.Load():
		return nil, refuse(&pb.Refusal{Reason: pb.Reason_REASON_UNAVAILABLE, Message: "no quorum"})
	}
	return new(pb.PostClaimResponse), nil
}

func (m *mock) PostBallot(_ context.Context, r *pb.PostBallotRequest) (*pb.PostBallotResponse, error) {
	receipt := &pb.Receipt{BallotHash: protocol.BallotHash(m.signer.Network, r.GetBallot()), Fates: []pb.Fate{pb.Fate_FATE_COUNTED}}
	if m.signer.Receipt(m.id, receipt); m.onReceipt != nil {
		m.onReceipt(receipt)
	}
	return &pb.PostBallotResponse{Receipt: receipt}, nil
}

const mockFacts = 14_000

// StreamFacts breaks off after 5,000 facts, or if the keeper is cut off, skips one.
func (m *mock) StreamFacts(ctx context.Context, r *pb.StreamFactsRequest, stream *connect.ServerStream[pb.StreamFactsResponse]) error {
	next := r.GetCursor()
	for range 50 {
		batch := new(pb.StreamFactsResponse)
		for ; len(batch.Facts) < 100 && next < mockFacts; next++ {
			if !m.cutOff.Load() || next != r.GetCursor()+50 {
				batch.Facts = append(batch.Facts, &pb.Fact{Seq: next})
			}
		}
		if err := stream.Send(batch); err != nil {
			return err
		}
	}
	if next == mockFacts {
		<-ctx.Done()
	}
	panic(http.ErrAbortHandler)
}

// Export sends entries 0 to 9, or if the keeper is cut off, fails halfway.
func (m *mock) Export(_ context.Context, _ *pb.ExportRequest, stream *connect.ServerStream[pb.ExportResponse]) error {
	for index := range uint64(10) {
		if index == 5 && m.cutOff.Load() {
			panic(http.ErrAbortHandler)
		}
		if err := stream.Send(&pb.ExportResponse{Item: &pb.ExportResponse_Entry{Entry: &pb.Entry{Index: index}}}); err != nil {
			return err
		}
	}
	return nil
}

// ListHosts has three pages of one host, named after the page's token.
// Each call for the open epoch finds a later one.
func (m *mock) ListHosts(_ context.Context, r *pb.ListHostsRequest) (*pb.ListHostsResponse, error) {
	next := map[string]string{"": "b", "b": "c"}[r.GetPageToken()]
	return &pb.ListHostsResponse{Hosts: []*pb.HostRecord{{Name: r.GetPageToken(), Epoch: cmp.Or(r.GetEpoch(), m.open.Add(1))}}, NextPageToken: next}, nil
}
