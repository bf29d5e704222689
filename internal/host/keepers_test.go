package host

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/consensus/pki/pkitest"
	"kestrelgrid.example/assay/internal/support/merkle"
	"kestrelgrid.example/assay/internal/wire/envelope"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
)

// callTime is how long a call takes to reach a mock keeper.
const callTime = 10 * time.Millisecond

// fiveKeepers serve one record to a real client, over connections in memory. The first is the client's first choice.
type fiveKeepers struct {
	*record
	all    []*oneKeeper
	client *client.Client
	// polled has them sign no bulletins and acknowledge no posts, as under rules 6.
	polled bool
}

type oneKeeper struct {
	api.UnimplementedNodeServiceHandler
	api.UnimplementedRecordServiceHandler
	network *fiveKeepers
	id      uint64
	signer  protocol.Signer
	lie     lie
	calls   atomic.Int32
	pipes   *pipeListener
}

// certificates are the same in every test, since making them would take most of its time.
var certificates = sync.OnceValue(func() (all []tls.Certificate) {
	authority, err := pki.NewAuthority("test")
	if err != nil {
		panic(err)
	}
	for id := uint64(1); id <= 5; id++ {
		all = append(all, pkitest.Identity(authority, id, pkitest.SigningKey(id)).APIConfig().Certificates[0])
	}
	return all
})

// bothWays plays a test in virtual time, with keepers that push their news and with keepers that must be polled.
func bothWays(t *testing.T, play func(t *testing.T, polled bool)) {
	for name, polled := range map[string]bool{"pushed": false, "polled": true} {
		t.Run(name, func(t *testing.T) { synctest.Test(t, func(t *testing.T) { play(t, polled) }) })
	}
}

func newFiveKeepers(r *record, polled bool) *fiveKeepers {
	n, file := &fiveKeepers{record: r, polled: polled}, proto.CloneOf(r.net.Network)
	file.Keepers = nil
	byAddress := map[string]*oneKeeper{}
	for i, certificate := range certificates() {
		k := &oneKeeper{network: n, id: uint64(i + 1), pipes: newPipeListener()}
		k.signer = protocol.Signer{Network: r.net.Operator.Network, Key: pkitest.SigningKey(k.id)}
		address := fmt.Sprintf("keeper%d.invalid:7400", k.id)
		file.Keepers = append(file.Keepers, &pb.Keeper{Id: k.id, Address: address, PeerAddress: address, Key: k.signer.Key.Public().(ed25519.PublicKey)})
		n.all, byAddress[address] = append(n.all, k), k
		k.serve(certificate)
	}
	var first atomic.Uint64
	c, err := client.New(file, client.Options{
		Spread: []byte("test"), NoProxy: true, Observe: func(a client.Attempt) { first.CompareAndSwap(0, a.Keeper) },
		Dial: func(_ context.Context, _, address string) (net.Conn, error) { return byAddress[address].pipes.dial() },
	})
	if err == nil {
		_, err = c.GetStatus(r.tb.Context(), new(pb.GetStatusRequest))
	}
	if err != nil {
		r.tb.Fatal(err)
	}
	r.tb.Cleanup(c.Close)
	n.client, n.all = c, slices.Concat(n.all[first.Load()-1:], n.all[:first.Load()-1])
	return n
}

// second returns the keeper that the client asks for a second opinion.
func (n *fiveKeepers) second() *oneKeeper {
	_, _ = n.client.GetAccount(n.tb.Context(), new(pb.GetAccountRequest)) // only who is asked matters
	return n.all[1+slices.IndexFunc(n.all[1:], func(k *oneKeeper) bool { return k.calls.Load() > 0 })]
}

func (k *oneKeeper) GetAccount(context.Context, *pb.GetAccountRequest) (*pb.GetAccountResponse, error) {
	k.calls.Add(1)
	return new(pb.GetAccountResponse), nil
}

func (n *fiveKeepers) install(c *Config) {
	c.API = n.client.ForHost(n.tb.Context(), protocol.Signer{Network: c.Network, Key: c.Key})
}

func (k *oneKeeper) serve(certificate tls.Certificate) {
	mux := http.NewServeMux()
	mux.Handle(api.NewNodeServiceHandler(k))
	mux.Handle(api.NewRecordServiceHandler(k))
	mux.Handle(api.NewBulletinServiceHandler(k))
	server := &http.Server{
		Handler: mux, ErrorLog: log.New(io.Discard, "", 0), ReadHeaderTimeout: time.Minute,
		TLSConfig: &tls.Config{Certificates: []tls.Certificate{certificate}, SessionTicketsDisabled: true},
	}
	go func() { _ = server.ServeTLS(k.pipes, "", "") }()
	k.network.tb.Cleanup(func() {
		_ = server.Close()
		time.Sleep(time.Hour) // lets the client's dials run out
	})
}

// pipeListener accepts connections in memory.
type pipeListener struct {
	accepted chan net.Conn
	closed   context.Context
	close    context.CancelFunc
	// frozen has its server send nothing more.
	frozen atomic.Bool
}

func newPipeListener() *pipeListener {
	l := &pipeListener{accepted: make(chan net.Conn)}
	l.closed, l.close = context.WithCancel(context.Background())
	return l
}

func (l *pipeListener) dial() (net.Conn, error) {
	near, far := net.Pipe()
	select {
	case l.accepted <- mutable{buffered(far), &l.frozen}:
		return buffered(near), nil
	case <-l.closed.Done():
		return nil, net.ErrClosed
	}
}

// mutable is a connection that drops its writes while it is muted.
type mutable struct {
	net.Conn
	muted *atomic.Bool
}

func (m mutable) Write(packet []byte) (int, error) {
	if m.muted.Load() {
		return len(packet), nil
	}
	return m.Conn.Write(packet)
}

// buffered returns a connection whose writes do not wait for its reader.
func buffered(conn net.Conn) net.Conn {
	b := bufferedConn{conn, make(chan []byte, 1024), make(chan struct{}), new(sync.Once)}
	go func() {
		defer conn.Close()
		for {
			select {
			case packet := <-b.packets:
				_, _ = conn.Write(packet) // its reader notices a closed end
			case <-b.closed:
				return
			}
		}
	}()
	return b
}

type bufferedConn struct {
	net.Conn
	packets chan []byte
	closed  chan struct{}
	closing *sync.Once
}

func (b bufferedConn) Write(packet []byte) (int, error) {
	select {
	case b.packets <- slices.Clone(packet):
		return len(packet), nil
	case <-b.closed:
		return 0, net.ErrClosed
	}
}

func (b bufferedConn) Close() error {
	b.closing.Do(func() { close(b.closed) })
	return b.Conn.Close()
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.accepted:
		return conn, nil
	case <-l.closed.Done():
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error {
	l.close()
	return nil
}

func (l *pipeListener) Addr() net.Addr { return new(net.TCPAddr) }

// answerAs gives a keeper's answer to a request, which may be a lie.
func answerAs[Q, R proto.Message](ctx context.Context, k *oneKeeper, request Q, truth func(context.Context, Q) (R, error)) (R, error) {
	k.calls.Add(1)
	time.Sleep(callTime)
	return tell(k, request, func() (R, error) { return truth(ctx, request) })
}

func tell[R proto.Message](k *oneKeeper, request proto.Message, truth func() (R, error)) (answer R, err error) {
	if k.lie == nil {
		answer, err = truth()
	} else {
		var told proto.Message
		told, err = k.lie(request, func() (proto.Message, error) { return truth() })
		answer, _ = told.(R)
	}
	if reason := pb.ReasonOf(err); reason != pb.Reason_REASON_UNSPECIFIED {
		refusal := connect.NewError(connect.CodeFailedPrecondition, err)
		detail, _ := connect.NewErrorDetail(&pb.Refusal{Reason: reason, Message: err.Error()})
		refusal.AddDetail(detail)
		return answer, refusal
	}
	return answer, err
}

func (k *oneKeeper) GetStatus(context.Context, *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	return &pb.GetStatusResponse{Keeper: k.id, Leader: 1, Ready: true}, nil
}

func (k *oneKeeper) Watch(ctx context.Context, r *pb.WatchRequest) (*pb.WatchResponse, error) {
	return answerAs(ctx, k, r, func(ctx context.Context, r *pb.WatchRequest) (*pb.WatchResponse, error) {
		answer, err := k.network.Watch(ctx, r)
		if err != nil || len(r.GetWitnessNonce()) == 0 {
			return answer, err
		}
		answer = proto.CloneOf(answer)
		answer.Witness = k.network.all[4].witness(r, answer)
		return answer, nil
	})
}

// witness signs an answer, as a keeper does that follows the log, whether it serves or not.
func (k *oneKeeper) witness(r *pb.WatchRequest, answer *pb.WatchResponse) *pb.AskResponse {
	epoch, _ := proto.Marshal(answer.GetEpoch())
	signed := envelope.NewAnswer(answer, nil)
	tree := envelope.NewTree([]*pb.Question{envelope.WitnessQuestion(r)}, []*pb.ForwardResponse_Item{{Answer: signed}})
	return &pb.AskResponse{Answer: signed, Attestation: envelope.Attest(k.signer, &pb.Attestation{Keeper: k.id, Now: answer.GetNow(), Epoch: epoch}, tree)}
}

func (k *oneKeeper) GetBriefs(ctx context.Context, r *pb.GetBriefsRequest) (*pb.GetBriefsResponse, error) {
	return answerAs(ctx, k, r, k.network.GetBriefs)
}

func (k *oneKeeper) GetProgress(ctx context.Context, r *pb.GetProgressRequest) (*pb.GetProgressResponse, error) {
	return answerAs(ctx, k, r, k.network.GetProgress)
}

func (k *oneKeeper) PostNote(ctx context.Context, r *pb.PostNoteRequest) (*pb.PostNoteResponse, error) {
	return answerAs(ctx, k, r, k.network.PostNote)
}

func (k *oneKeeper) PostClaim(ctx context.Context, r *pb.PostClaimRequest) (*pb.PostClaimResponse, error) {
	return answerAs(ctx, k, r, func(ctx context.Context, r *pb.PostClaimRequest) (*pb.PostClaimResponse, error) {
		_, err := k.network.PostClaim(ctx, r)
		post := &pb.Command{Kind: &pb.Command_Claim{Claim: r.GetClaim()}}
		return &pb.PostClaimResponse{ReceivedAt: k.network.clock.now(), Acknowledgement: k.acknowledge(post, nil)}, err
	})
}

func (k *oneKeeper) PostOpening(ctx context.Context, r *pb.PostOpeningRequest) (*pb.PostOpeningResponse, error) {
	return answerAs(ctx, k, r, func(ctx context.Context, r *pb.PostOpeningRequest) (*pb.PostOpeningResponse, error) {
		_, err := k.network.PostOpening(ctx, r)
		return &pb.PostOpeningResponse{Acknowledgement: k.acknowledge(&pb.Command{Kind: &pb.Command_Opening{Opening: r.GetOpening()}}, nil)}, err
	})
}

// PostBallot signs whatever receipt the keeper gives, a false one too.
func (k *oneKeeper) PostBallot(ctx context.Context, r *pb.PostBallotRequest) (*pb.PostBallotResponse, error) {
	answer, err := answerAs(ctx, k, r, func(ctx context.Context, r *pb.PostBallotRequest) (*pb.PostBallotResponse, error) {
		answer, err := k.network.PostBallot(ctx, r)
		if err == nil {
			answer.Acknowledgement = k.acknowledge(&pb.Command{Kind: &pb.Command_Ballot{Ballot: r.GetBallot()}}, answer.GetReceipt())
		}
		return answer, err
	})
	if answer = proto.CloneOf(answer); answer.GetReceipt() != nil {
		answer.Receipt.BallotHash = protocol.BallotHash(k.signer.Network, r.GetBallot())
		k.signer.Receipt(k.id, answer.GetReceipt())
	}
	return answer, err
}

func (k *oneKeeper) acknowledge(post *pb.Command, receipt *pb.Receipt) *pb.Acknowledgement {
	if k.network.polled {
		return nil
	}
	return &pb.Acknowledgement{Bulletin: k.network.sign(&pb.Bulletin{PostsRoot: protocol.AcceptedHash(k.signer.Network, post, receipt)})}
}

// sign has the last two keepers sign a bulletin.
func (n *fiveKeepers) sign(b *pb.Bulletin) *pb.Bulletin {
	for _, k := range n.all[3:] {
		b.Signatures = append(b.Signatures, &pb.KeeperSignature{Keeper: k.id, Signature: k.signer.Sign(protocol.BulletinHash(k.signer.Network, b))})
	}
	return b
}

var errNoBulletins = connect.NewError(connect.CodeUnimplemented, io.EOF)

func (k *oneKeeper) ReadClocks(ctx context.Context, r *pb.ReadClocksRequest) (*pb.ReadClocksResponse, error) {
	n := k.network
	if n.polled {
		return nil, errNoBulletins
	}
	return answerAs(ctx, k, r, func(ctx context.Context, r *pb.ReadClocksRequest) (*pb.ReadClocksResponse, error) {
		now, err := n.Watch(ctx, new(pb.WatchRequest))
		answer, root := new(pb.ReadClocksResponse), merkle.Hash(protocol.NonceHash(r.GetNonce()))
		for _, signer := range n.all[2:] {
			reading := &pb.ClockReading{Keeper: signer.id, Now: now.GetNow(), Revision: now.GetEpoch().GetRevision()}
			reading.Signature = signer.signer.Sign(protocol.ClockHash(k.signer.Network, root[:], reading))
			answer.Readings = append(answer.Readings, reading)
		}
		return answer, err
	})
}

func (k *oneKeeper) StreamBulletins(ctx context.Context, r *pb.StreamBulletinsRequest, stream *connect.ServerStream[pb.StreamBulletinsResponse]) error {
	n := k.network
	for revision := uint64(0); ; {
		now, err := n.Watch(ctx, &pb.WatchRequest{AfterRevision: revision, WaitMs: r.GetBeatMs()})
		if err != nil {
			return err
		}
		revision = now.GetEpoch().GetRevision()
		message, err := tell(k, r, func() (*pb.StreamBulletinsResponse, error) {
			news, err := proto.Marshal(&pb.News{Epoch: now.GetEpoch(), Hosts: uint32(len(n.net.Hosts)), CheckpointHash: now.GetCheckpointHash()})
			hash := sha256.Sum256(news)
			b := &pb.Bulletin{Index: uint64(now.GetNow()) + revision, Stamp: now.GetNow(), NewsHash: hash[:]}
			return &pb.StreamBulletinsResponse{Bulletin: n.sign(b), News: news}, err
		})
		if err == nil {
			err = stream.Send(message)
		}
		if err != nil {
			return err
		}
	}
}
