package serve

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/consensus/pki/pkitest"
	"kestrelgrid.example/assay/internal/serve/admit"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

// node takes every claim for a known host's, and keeps every Watch waiting.
type node struct {
	api.UnimplementedNodeServiceHandler
}

func (node) PostClaim(ctx context.Context, _ *pb.PostClaimRequest) (*pb.PostClaimResponse, error) {
	Recognize(ctx, admit.Key{1})
	return new(pb.PostClaimResponse), nil
}

func (node) PostOpening(context.Context, *pb.PostOpeningRequest) (*pb.PostOpeningResponse, error) {
	return new(pb.PostOpeningResponse), nil
}

func (node) Watch(ctx context.Context, _ *pb.WatchRequest) (*pb.WatchResponse, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func get[T any](answer T, err error) T {
	if err != nil {
		panic(err)
	}
	return answer
}

// fixture is a running server with little memory.
type fixture struct {
	*Server
	t   testing.TB
	url string
	ca  []byte
	// calls are ended and waited for when the test ends.
	calls sync.WaitGroup
}

func newFixture(t *testing.T) *fixture {
	return newFixtureOf(t, 64*mib, api.UnimplementedRecordServiceHandler{})
}

func newFixtureOf(t testing.TB, memory int64, record api.RecordServiceHandler, services ...func(*Server)) *fixture {
	authority := get(pki.NewAuthority("test"))
	identity, registry := pkitest.Identity(authority, 1, pkitest.SigningKey(1), "127.0.0.1"), prometheus.NewRegistry()
	plain := get(net.Listen("tcp", "127.0.0.1:0"))
	f := &fixture{t: t, url: "https://" + plain.Addr().String(), ca: authority.CertPEM, Server: New(Config{
		TLS: identity.APIConfig(), Memory: memory, Node: node{}, Record: record,
		Metrics: registry, Gatherer: registry, Logger: slog.New(slog.DiscardHandler),
	})}
	for _, register := range services {
		register(f.Server)
	}
	f.calls.Go(func() { get(0, f.Run(t.Context(), plain)) })
	t.Cleanup(f.calls.Wait)
	return f
}

// connect returns a client that has one connection, with the given window for each answer.
func (f *fixture) connect(window int) *http.Client {
	web := &http.Client{Transport: &http.Transport{
		TLSClientConfig: get(pki.ClientConfig(f.ca)), ForceAttemptHTTP2: true,
		HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: window},
	}}
	get(0, get(web.Head(f.url+livePath)).Body.Close()) //nolint:bodyclose // it is closed here
	return web
}

func (f *fixture) until(what string, holds func() bool) {
	f.t.Helper()
	for giveUp := time.Now().Add(time.Minute); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(giveUp) {
			f.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func TestACallCountsUntilItsAnswerIsRead(t *testing.T) {
	t.Parallel()
	const calls = 20
	f := newFixture(t)
	deaf := f.connect(1)
	var unread []*http.Response
	for range calls {
		unread = append(unread, get(deaf.Get(f.url+livePath))) //nolint:bodyclose // below
	}
	f.until("just the unread answers count", func() bool { return f.memory.Used() == calls*callBytes })
	for _, response := range unread {
		get(io.ReadAll(response.Body))
		get(0, response.Body.Close())
	}
	f.until("nothing counts", func() bool { return f.memory.Used() == 0 })
}

func TestAClientThatReadsNotEvenItsRefusalsIsCutOff(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	deaf := f.connect(1)
	for range maxStreams {
		if _, err := deaf.Get(f.url + livePath); err != nil { //nolint:bodyclose // it is never read
			f.until("nothing counts", func() bool { return f.memory.Used() == 0 })
			return
		}
	}
	t.Errorf("it was not cut off, and holds %d bytes", f.memory.Used())
}

func TestAFullPoolRefusesTheNewestWithATimeAndSparesOtherConnections(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	known, greedy := api.NewNodeServiceClient(f.connect(0), f.url), api.NewNodeServiceClient(f.connect(0), f.url)
	get(known.PostClaim(t.Context(), new(pb.PostClaimRequest)))
	ended := make(chan error, maxStreams)
	// One at a time, since a client that piles up refusals is cut off.
	for polls := int64(1); len(ended) == 0; polls++ {
		f.calls.Go(func() {
			_, err := greedy.Watch(t.Context(), new(pb.WatchRequest))
			ended <- err
		})
		f.until("the poll waits or is refused", func() bool {
			return len(ended) > 0 || f.memory.Used() >= polls*callBytes && f.memory.Fullness(admit.Refusals) == 0
		})
	}
	wire := (<-ended).(*connect.Error) //nolint:errorlint // the client does not wrap it
	refusal := get(wire.Details()[0].Value()).(*pb.Refusal)
	if refusal.GetReason() != pb.Reason_REASON_OVERLOADED || refusal.GetRetryAfterMs() <= 0 || wire.Meta().Get("Retry-After") == "" {
		t.Errorf("the refusal is %v", refusal)
	}
	get(api.NewNodeServiceClient(f.connect(0), f.url).PostOpening(t.Context(), new(pb.PostOpeningRequest)))
	get(known.PostOpening(t.Context(), &pb.PostOpeningRequest{Opening: &pb.Opening{Proof: make([]byte, 100*kib)}}))
}

// upload declares a large body, and sends a step of it at each tick. It returns how the call ended.
func (f *fixture) upload(web *http.Client, ticks <-chan time.Time) error {
	const size = 24 * uploadStep
	body, sender := io.Pipe()
	defer body.Close()
	defer context.AfterFunc(f.t.Context(), func() { _ = sender.Close() })()
	f.calls.Go(func() {
		// Each two of these bytes are a field that the request does not have, and its value.
		for sent := 0; sent < size && ticks != nil; sent += uploadStep {
			<-ticks
			_, _ = sender.Write(bytes.Repeat([]byte{8 << 3}, uploadStep))
		}
		if ticks != nil {
			_ = sender.Close()
		}
	})
	request := get(http.NewRequestWithContext(f.t.Context(), http.MethodPost, f.url+api.NodeServicePostOpeningProcedure, body))
	request.ContentLength = size
	request.Header.Set("Content-Type", "application/proto")
	response, err := web.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return pb.Refuse(pb.Reason_REASON_OVERLOADED, "%s", response.Status)
	}
	return nil
}

func TestWhenRoomIsShortAStalledUploadIsEvictedAndASlowOneIsNot(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	slow, stalled := make(chan error, 1), make(chan error, 1)
	f.calls.Go(func() { slow <- f.upload(f.connect(0), time.Tick(admit.StallTime/16)) })
	f.calls.Go(func() { stalled <- f.upload(f.connect(0), nil) })
	f.until("both hold room", func() bool { return f.memory.Used() > 2*4*24*uploadStep })
	// Other addresses keep the pool full.
	for address := 0; len(stalled) == 0; address++ {
		f.memory.Connect(string(rune(address)), nil).NewHold().Grow(mib)
		time.Sleep(10 * time.Millisecond)
	}
	if err := <-stalled; err == nil || pb.ReasonOf(err) == pb.Reason_REASON_OVERLOADED {
		t.Errorf("the stalled upload ended with %v", err)
	}
	if err := <-slow; err != nil {
		t.Errorf("the slow upload ended with %v", err)
	}
}

func TestCallsGetTheMemoryThatTheRecordLeaves(t *testing.T) {
	t.Parallel()
	s := &Server{config: Config{Memory: 1000 * mib}, memory: admit.NewMemory(0)}
	fits := func(record int64) bool {
		s.fitCalls(record)
		hold := s.memory.Connect("a", nil).NewHold()
		defer hold.Release()
		return hold.Grow(100 * mib)
	}
	if !fits(100*mib) || fits(500*mib) {
		t.Error("a large call must fit beside a small record, and not beside a large one")
	}
}
