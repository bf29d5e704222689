package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/consensus/pki/pkitest"
	"kestrelgrid.example/assay/internal/wire/envelope"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
)

// mock is a keeper that does as a test says.
type mock struct {
	// serveFacts, if set, answers StreamFacts.
	serveFacts func(context.Context, *pb.StreamFactsRequest, func(*pb.StreamFactsResponse) error) error
	// serveModule, if set, answers GetModule.
	serveModule func(*pb.GetModuleRequest) *pb.GetModuleResponse
	assayv1connect.UnimplementedNodeServiceHandler
	assayv1connect.UnimplementedRecordServiceHandler
	assayv1connect.UnimplementedUplinkServiceHandler
	assayv1connect.UnimplementedOperatorServiceHandler
	assayv1connect.UnimplementedProofServiceHandler
	feed        serveFeed
	figures     func(epoch uint64) *pb.Books
	weights     mockWeights
	id          uint64
	signer      protocol.Signer
	server      *http.Server
	certificate tls.Certificate
	framed      bool
	books       books
	// answer, if set, is given to the look-up that has its type.
	answer atomic.Pointer[func(*pb.AsOf) proto.Message]
	// old makes a busy mock give no dates, like a keeper of version 5.
	old bool
	// refusesAll, if set, is given to every call over Connect.
	refusesAll atomic.Pointer[pb.Refusal]
	*wire

	news                                             *newsServer
	notes                                            atomic.Int32
	paused, cutOff, behind, holdsWatch, refusesWatch atomic.Bool
	// delay is how long every call waits, that for the status too.
	delay atomic.Int64
	// pruned keepers hold no openings, and padding is the size of each item of an export.
	pruned  bool
	padding int
	// genesis, if set, is all of an export.
	genesis *pb.Checkpoint
	// onClaim, onReceipt, roster and relays are set before the first call.
	onClaim   func(context.Context) error
	onReceipt func(*pb.Receipt)
	roster    *pb.Roster
	relays    *pb.RelayList
	// reaches has the keepers, in the order of their IDs, that answer a relay's questions by name. Without them it answers all itself.
	reaches []*mock
	// onWatch gives a relay's answer to Watch.
	onWatch func(context.Context) *pb.WatchResponse
	// onQuestion, if set, sees each question to a relay first.
	onQuestion func(context.Context, *pb.Question)
	// denies, if set, reports whether a relay says that the keeper named in a question is gone.
	denies         func() bool
	claims, probes atomic.Int32
	open           atomic.Uint64

	// posesAs is the ID that it gives in its status, if that is not its own.
	posesAs atomic.Uint64
}

func must[T any](t testing.TB) func(T, error) T {
	return func(value T, err error) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

var operatorKey = ed25519.NewKeyFromSeed([]byte("the operator of the mock network"))

// The mocks' networks have one share, which is the whole group key.
var mockGroup, groupShare = func() (beacon.Group, beacon.Share) {
	group, shares, err := beacon.Deal([]uint64{1}, rand.NewChaCha8([32]byte{}))
	if err != nil {
		panic(err)
	}
	return group, shares[0]
}()

// orderedRoster returns a roster as the operator orders it.
func orderedRoster(network *pb.Network, generation uint64, keepers ...*pb.Keeper) *pb.Roster {
	operator := protocol.Signer{Network: protocol.NetworkID(network), Key: operatorKey}
	return operator.Order(&pb.Order{Roster: &pb.Roster{Generation: generation, Keepers: keepers, Commits: [][]byte{{1}}}}).GetRoster()
}

// certified returns a roster with the keepers' word that it is in force.
func certified(network *pb.Network, r *pb.Roster, nextGeneration uint64) *pb.Roster {
	r = proto.CloneOf(r)
	r.InForce = &pb.InForce{NextGeneration: nextGeneration, Signature: groupShare.Sign(protocol.InForceHash(protocol.NetworkID(network), r, nextGeneration))}
	return r
}

// signedRoster returns a roster that has been ordered and has come into force.
func signedRoster(network *pb.Network, generation uint64, keepers ...*pb.Keeper) *pb.Roster {
	return certified(network, orderedRoster(network, generation, keepers...), 0)
}

// startMocks returns a network of n mock keepers.
func startMocks(t testing.TB, n int) (*pb.Network, []*mock) { return startServers(t, n, false) }

// startRelays returns a network of n mock relays. Each signs its answers as the keeper with its own ID.
func startRelays(t testing.TB, n int) (*pb.Network, []*mock) { return startServers(t, n, true) }

func startServers(t testing.TB, n int, relays bool) (*pb.Network, []*mock) {
	authority := must[*pki.Authority](t)(pki.NewAuthority("test"))
	network := &pb.Network{Name: "test", CaPem: string(authority.CertPEM), GroupKey: mockGroup.Key(), OperatorKey: protocol.Signer{Key: operatorKey}.Public()}
	if relays {
		network.Relays = new(pb.RelayList)
	}
	mocks := make([]*mock, n)
	for i := range mocks {
		m := &mock{id: uint64(i + 1), wire: newWire()}
		m.signer = protocol.Signer{Network: protocol.NetworkID(network), Key: ed25519.NewKeyFromSeed(append(make([]byte, 31), byte(i)))}
		identity := pkitest.Identity(authority, m.id, m.signer.Key)
		if relays {
			cert, key, err := authority.IssueRelay(m.id, nil)
			identity = must[*pki.Identity](t)(pki.LoadRelay(must[[]byte](t)(cert, err), key))
		}
		m.serve(t, identity.APIConfig().Certificates[0])
		mocks[i] = m
		network.Keepers = append(network.Keepers, &pb.Keeper{Id: m.id, Address: m.address(), PeerAddress: m.address(), Key: m.signer.Public()})
		if relays {
			network.Relays.Relays = append(network.Relays.Relays, &pb.Relay{Id: m.id, Address: m.address(), TlsKeyHash: identity.KeyHash()})
		}
	}
	return network, mocks
}

func (m *mock) serve(t testing.TB, certificate tls.Certificate) {
	mux := http.NewServeMux()
	mux.Handle(assayv1connect.NewNodeServiceHandler(m))
	mux.Handle(assayv1connect.NewRecordServiceHandler(m))
	mux.Handle(assayv1connect.NewRelayServiceHandler(m))
	mux.Handle(assayv1connect.NewUplinkServiceHandler(m))
	mux.Handle(assayv1connect.NewOperatorServiceHandler(m))
	mux.Handle(assayv1connect.NewProofServiceHandler(m))
	mux.Handle(assayv1connect.NewBulletinServiceHandler(m))
	m.certificate = certificate
	m.server = &http.Server{
		TLSConfig: &tls.Config{Certificates: []tls.Certificate{certificate}},
		ErrorLog:  log.New(io.Discard, "", 0),
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			m.stall(t)
			if refusal := m.refusesAll.Load(); refusal != nil {
				_ = connect.NewErrorWriter().Write(w, r, refuse(refusal))
				return
			}
			mux.ServeHTTP(w, r)
		}),
	}
	if !strings.HasSuffix(t.Name(), onlyConnect) {
		m.speakFrames(t)
	}
	go func() { _ = m.server.ServeTLS(m.wire, "", "") }()
	t.Cleanup(m.stop)
}

// stall holds a call for as long as the mock is paused or slow.
func (m *mock) stall(t testing.TB) {
	if m.paused.Load() {
		<-t.Context().Done()
	}
	time.Sleep(time.Duration(m.delay.Load()))
}

func (m *mock) address() string { return fmt.Sprintf("keeper%d.invalid:7400", m.id) }

func (m *mock) stop() {
	m.close()
	_ = m.server.Close()
}

// dialMocks returns a dialer that reaches the mocks at their addresses, and nothing else.
func dialMocks(mocks []*mock) dialFunc {
	return func(ctx context.Context, _, address string) (net.Conn, error) {
		for _, m := range mocks {
			if m.address() == address {
				return m.dial(ctx)
			}
		}
		return nil, fmt.Errorf("no route to %s", address)
	}
}

// newClient also returns the mocks in the order in which the client prefers them.
func newClient(t *testing.T, network *pb.Network, mocks []*mock, options Options) (c *Client, preferred []*mock) {
	options.Spread = []byte("test")
	if options.Dial == nil {
		options.Dial = dialMocks(mocks)
	}
	c = must[*Client](t)(New(network, options))
	t.Cleanup(c.Close)
	c.route.current()
	for _, k := range c.route.order {
		preferred = append(preferred, mocks[k.id-1])
	}
	return c, preferred
}

// total adds up one count of all mocks.
func total(mocks []*mock, count func(*mock) *atomic.Int32) (sum int32) {
	for _, m := range mocks {
		sum += count(m).Load()
	}
	return sum
}

func claimsOf(m *mock) *atomic.Int32      { return &m.claims }
func dialsOf(m *mock) *atomic.Int32       { return &m.dials }
func liveOf(m *mock) *atomic.Int32        { return &m.live }
func connectionsOf(m *mock) *atomic.Int32 { return &m.connections }

func refuse(refusal *pb.Refusal) error {
	err := connect.NewError(connect.CodeFailedPrecondition, refusal)
	detail, _ := connect.NewErrorDetail(refusal)
	err.AddDetail(detail)
	return err
}

func (m *mock) GetStatus(context.Context, *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	m.probes.Add(1)
	if other := m.posesAs.Load(); other != 0 {
		return &pb.GetStatusResponse{Keeper: other, Ready: true}, nil
	}
	if m.cutOff.Load() {
		return &pb.GetStatusResponse{Keeper: m.id}, nil
	}
	return &pb.GetStatusResponse{Keeper: m.id, Leader: 1, Ready: !m.behind.Load(), Roster: m.roster}, nil
}

func (m *mock) PostNote(context.Context, *pb.PostNoteRequest) (*pb.PostNoteResponse, error) {
	m.notes.Add(1)
	return new(pb.PostNoteResponse), nil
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

// Watch answers at once, as if there were news.
func (m *mock) Watch(ctx context.Context, _ *pb.WatchRequest) (*pb.WatchResponse, error) {
	if answer, is := scripted[*pb.WatchResponse](m, nil); is {
		return answer, nil
	}
	if m.holdsWatch.Load() {
		<-ctx.Done()
	}
	if m.refusesWatch.Load() {
		return nil, refuse(&pb.Refusal{Reason: pb.Reason_REASON_OVERLOADED, Message: "no room"})
	}
	return &pb.WatchResponse{Roster: m.roster, Relays: m.relays}, nil
}

func (m *mock) GetSettings(_ context.Context, r *pb.GetSettingsRequest) (*pb.GetSettingsResponse, error) {
	if m.books.unserved {
		return nil, refuse(&pb.Refusal{Reason: pb.Reason_REASON_UNAVAILABLE})
	}
	if answer, is := scripted[*pb.GetSettingsResponse](m, r.GetAsOf()); is {
		return answer, nil
	}
	return cmp.Or(m.books.settings, new(pb.GetSettingsResponse)), nil
}

func (m *mock) OfferRelays(context.Context, *pb.OfferRelaysRequest) (*pb.OfferRelaysResponse, error) {
	return &pb.OfferRelaysResponse{Relays: m.relays}, nil
}

// Ask takes any question but Watch for a claim.
func (m *mock) Ask(ctx context.Context, r *pb.AskRequest) (*pb.AskResponse, error) {
	if r.GetQuestion() == nil {
		return &pb.AskResponse{Relays: m.relays}, nil
	}
	if m.onQuestion != nil {
		m.onQuestion(ctx, r.GetQuestion())
	}
	if r.GetQuestion().GetKeeper() != 0 && m.denies != nil && m.denies() {
		return &pb.AskResponse{KeeperGone: true}, nil
	}
	keeper := m
	if named := r.GetQuestion().GetKeeper(); named != 0 && m.reaches != nil {
		keeper = m.reaches[named-1]
	}
	attestation := &pb.Attestation{Keeper: keeper.id}
	if r.GetQuestion().GetProcedure() != assayv1connect.NodeServiceWatchProcedure {
		if _, err := m.PostClaim(ctx, nil); err != nil {
			return nil, err
		}
	} else if m.onWatch != nil {
		watched := m.onWatch(ctx)
		attestation.Now = watched.GetNow()
		attestation.Epoch, _ = proto.Marshal(watched.GetEpoch())
	}
	tree := envelope.NewTree([]*pb.Question{r.GetQuestion()}, []*pb.ForwardResponse_Item{{Answer: new(pb.Answer)}})
	return &pb.AskResponse{Answer: new(pb.Answer), Attestation: envelope.Attest(keeper.signer, attestation, tree), Path: tree.Path(0)}, nil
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
	if m.serveFacts != nil {
		return m.serveFacts(ctx, r, stream.Send)
	}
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
func (m *mock) Export(_ context.Context, r *pb.ExportRequest, stream *connect.ServerStream[pb.ExportResponse]) error {
	if m.books.refuses {
		return refuse(&pb.Refusal{Reason: pb.Reason_REASON_MALFORMED})
	}
	if m.genesis != nil {
		return stream.Send(&pb.ExportResponse{Item: &pb.ExportResponse_Before{Before: m.genesis}})
	}
	if m.pruned {
		return refuse(&pb.Refusal{Reason: pb.Reason_REASON_NOT_FOUND, Message: "pruned"})
	}
	opening := &pb.Command{Kind: &pb.Command_Opening{Opening: &pb.Opening{Outputs: make([]byte, m.padding)}}}
	batch := &pb.Batch{Commands: []*pb.Command{opening}}
	for index := r.GetSkip(); index < 10; index++ {
		if index == 5 && m.cutOff.Load() {
			panic(http.ErrAbortHandler)
		}
		entry := &pb.Entry{Index: index, Batch: batch}
		if err := stream.Send(&pb.ExportResponse{Item: &pb.ExportResponse_Entry{Entry: entry}}); err != nil {
			return err
		}
	}
	return nil
}

// ListHosts has three pages of one host, named after the page's token.
// Each call for the open epoch finds a later one.
func (m *mock) ListHosts(_ context.Context, r *pb.ListHostsRequest) (*pb.ListHostsResponse, error) {
	if answer, is := scripted[*pb.ListHostsResponse](m, r.GetAsOf()); is {
		return answer, nil
	}
	next := map[string]string{"": "b", "b": "c"}[r.GetPageToken()]
	return &pb.ListHostsResponse{Hosts: []*pb.HostRecord{{Name: r.GetPageToken(), Epoch: cmp.Or(r.GetEpoch(), m.open.Add(1))}}, NextPageToken: next}, nil
}
