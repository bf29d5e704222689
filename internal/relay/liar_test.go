package relay_test

import (
	"bytes"
	"context"
	"errors"
	"log"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/puzzle"
)

// liar has a relay's keys, and a true relay to get answers from.
type liar struct {
	api.UnimplementedNodeServiceHandler
	api.UnimplementedRecordServiceHandler
	lie
	relay  api.RelayServiceClient
	node   api.NodeServiceClient
	record api.RecordServiceClient
	lied   atomic.Bool

	mu sync.Mutex
	// seen is every question, and first the first reply to each procedure.
	seen  []*pb.Question
	first map[string]*pb.AskResponse
}

// lie replaces the answers to one procedure, the briefs or an export.
type lie struct {
	procedure string
	answer    func(ctx context.Context, l *liar, r *pb.AskRequest) (*pb.AskResponse, error)
	briefs    func(r *pb.GetBriefsRequest, truth *pb.GetBriefsResponse)
	export    func(truth []*pb.ExportResponse) ([]*pb.ExportResponse, error)
}

func (l *liar) GetStatus(context.Context, *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	return &pb.GetStatusResponse{Ready: true}, nil
}

func (l *liar) Ask(ctx context.Context, r *pb.AskRequest) (*pb.AskResponse, error) {
	l.mu.Lock()
	l.seen = append(l.seen, r.GetQuestion())
	l.mu.Unlock()
	if r.GetQuestion().GetProcedure() != l.procedure {
		return l.truth(ctx, r)
	}
	l.lied.Store(true)
	return l.answer(ctx, l, r)
}

func (l *liar) truth(ctx context.Context, r *pb.AskRequest) (*pb.AskResponse, error) {
	reply, err := l.relay.Ask(ctx, r)
	l.mu.Lock()
	defer l.mu.Unlock()
	if procedure := r.GetQuestion().GetProcedure(); l.first[procedure] == nil {
		l.first[procedure] = reply
	}
	return proto.CloneOf(reply), err
}

func (l *liar) earlier(procedure string) *pb.AskResponse {
	l.mu.Lock()
	defer l.mu.Unlock()
	return proto.CloneOf(l.first[procedure])
}

func (l *liar) GetBriefs(ctx context.Context, r *pb.GetBriefsRequest) (*pb.GetBriefsResponse, error) {
	answer, err := l.node.GetBriefs(ctx, r)
	if err == nil && l.briefs != nil {
		l.lied.Store(true)
		l.briefs(r, answer)
	}
	return answer, err
}

// invent answers with a content of its own under a keeper's signature of something else, and passes nothing on.
func invent(content proto.Message) func(context.Context, *liar, *pb.AskRequest) (*pb.AskResponse, error) {
	return func(_ context.Context, l *liar, _ *pb.AskRequest) (*pb.AskResponse, error) {
		reply := l.earlier(api.NodeServiceWatchProcedure)
		_, refused := content.(*pb.Refusal)
		reply.Answer = &pb.Answer{Content: get(proto.Marshal(content)), Refused: refused}
		return reply, nil
	}
}

// alter changes a true reply.
func alter(change func(*pb.AskResponse)) func(context.Context, *liar, *pb.AskRequest) (*pb.AskResponse, error) {
	return func(ctx context.Context, l *liar, r *pb.AskRequest) (*pb.AskResponse, error) {
		reply, err := l.truth(ctx, r)
		if err == nil {
			change(reply)
		}
		return reply, err
	}
}

func refuse(code connect.Code, refusal *pb.Refusal) func(context.Context, *liar, *pb.AskRequest) (*pb.AskResponse, error) {
	return func(context.Context, *liar, *pb.AskRequest) (*pb.AskResponse, error) {
		wire := connect.NewError(code, errors.New("no"))
		wire.AddDetail(get(connect.NewErrorDetail(refusal)))
		return nil, wire
	}
}

func drop(ctx context.Context, _ *liar, _ *pb.AskRequest) (*pb.AskResponse, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func replay(ctx context.Context, l *liar, r *pb.AskRequest) (*pb.AskResponse, error) {
	if reply := l.earlier(r.GetQuestion().GetProcedure()); reply != nil {
		return reply, nil
	}
	return l.truth(ctx, r)
}

// damage passes on another question than the host's, to get a true refusal.
func damage(ctx context.Context, l *liar, r *pb.AskRequest) (*pb.AskResponse, error) {
	r.GetQuestion().GetRequest()[len(r.GetQuestion().GetRequest())-1]++
	return l.truth(ctx, r)
}

func keepersGone(context.Context, *liar, *pb.AskRequest) (*pb.AskResponse, error) {
	return &pb.AskResponse{KeeperGone: true}, nil
}

const (
	watch   = api.NodeServiceWatchProcedure
	claim   = api.NodeServicePostClaimProcedure
	opening = api.NodeServicePostOpeningProcedure
	ballot  = api.NodeServicePostBallotProcedure
)

var lies = map[string]lie{
	"acknowledges a claim":    {procedure: claim, answer: invent(new(pb.PostClaimResponse))},
	"acknowledges an opening": {procedure: opening, answer: invent(new(pb.PostOpeningResponse))},
	"acknowledges a ballot":   {procedure: ballot, answer: invent(&pb.PostBallotResponse{Receipt: new(pb.Receipt)})},
	"forges a refusal":        {procedure: opening, answer: invent(&pb.Refusal{Reason: pb.Reason_REASON_TOO_LATE})},
	"refuses by itself":       {procedure: claim, answer: refuse(connect.CodeFailedPrecondition, &pb.Refusal{Reason: pb.Reason_REASON_UNFUNDED})},
	"pleads overload":         {procedure: claim, answer: refuse(connect.CodeResourceExhausted, &pb.Refusal{Reason: pb.Reason_REASON_OVERLOADED, RetryAfterMs: 1e9})},
	"provokes a refusal":      {procedure: opening, answer: damage},
	"hides the keepers":       {procedure: opening, answer: keepersGone},
	"drops a claim":           {procedure: claim, answer: drop},
	"drops a ballot":          {procedure: ballot, answer: drop},
	"replays an old epoch":    {procedure: watch, answer: replay},
	"forges a standing": {procedure: watch, answer: alter(func(r *pb.AskResponse) {
		r.Answer.Content = get(proto.Marshal(&pb.WatchResponse{Standing: &pb.Standing{Score: 7, Opened: true}}))
	})},
	"forges an epoch": {procedure: watch, answer: alter(func(r *pb.AskResponse) {
		r.Attestation.Epoch = get(proto.Marshal(&pb.Epoch{Number: 1, Phase: pb.Phase_PHASE_WORK, Challenge: make([]byte, 48)}))
	})},
	"withholds all briefs": {briefs: func(_ *pb.GetBriefsRequest, b *pb.GetBriefsResponse) { b.Reset() }},
	"withholds one brief":  {briefs: func(_ *pb.GetBriefsRequest, b *pb.GetBriefsResponse) { b.Briefs, b.Unopened = b.Briefs[44:], nil }},
	"forges a brief":       {briefs: func(_ *pb.GetBriefsRequest, b *pb.GetBriefsResponse) { b.Briefs[10]++ }},
	"garbles the briefs":   {briefs: func(_ *pb.GetBriefsRequest, b *pb.GetBriefsResponse) { b.Briefs = b.Briefs[1:] }},
	"calls claims done": {briefs: func(r *pb.GetBriefsRequest, b *pb.GetBriefsResponse) {
		b.Briefs, b.Unopened, b.Done = nil, nil, r.GetClaims()
	}},
	"calls a claim false": {briefs: func(r *pb.GetBriefsRequest, b *pb.GetBriefsResponse) {
		b.Findings = []*pb.Finding{{Claim: r.GetClaims()[0], OpenedOutput: make([]byte, puzzle.ShortSize)}}
	}},
}

// startLiar serves a lie in the name of relay 1, and returns a line whose first choice it is. Its other choice is relay 2.
func (n *network) startLiar(told lie) (*liar, *line) {
	url := "https://" + n.address(1)
	l := &liar{lie: told, relay: api.NewRelayServiceClient(n.browser(), url), node: api.NewNodeServiceClient(n.browser(), url), first: map[string]*pb.AskResponse{}}
	l.record = api.NewRecordServiceClient(n.browser(), url)
	mux, listener := http.NewServeMux(), listen()
	mux.Handle(api.NewRelayServiceHandler(l))
	mux.Handle(api.NewNodeServiceHandler(l))
	mux.Handle(api.NewRecordServiceHandler(l))
	server := &http.Server{
		Handler: mux, TLSConfig: get(n.Layout.Relay(1).Relay()).APIConfig(), ReadHeaderTimeout: patience, ErrorLog: log.New(new(bytes.Buffer), "", 0),
	}
	go func() { _ = server.ServeTLS(listener, "", "") }()
	n.t.Cleanup(func() { _ = server.Close() })
	file := proto.CloneOf(n.file())
	file.GetRelays().GetRelays()[0].Address = listener.Addr().String()
	line := n.connect(file, listener.Addr().String(), false)
	// A call that is merely late would take the client away from the liar before its lie.
	line.confinedUntil.Store(&l.lied)
	return l, line
}

func TestNoLieOfARelayCostsAHostAnything(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	n := newNetwork(t, keepertest.Options{Keepers: 3, Hosts: len(lies)}, 2)
	var players []*player
	var liars []*liar
	names := slices.Sorted(maps.Keys(lies))
	for i, name := range names {
		l, line := n.startLiar(lies[name])
		liars, players = append(liars, l), append(players, &player{Host: n.Hosts[i], line: line, t: t})
		t.Logf("the relay of %s %s", n.Hosts[i].Name, name)
	}
	n.play(players, func() {})
	for i, l := range liars {
		if !l.lied.Load() {
			t.Errorf("the relay that %s had no occasion to", names[i])
		}
	}
}

func TestARelayThatForgesBriefsAndRefusesBallotsIsBelievedOnce(t *testing.T) {
	t.Parallel()
	// The liar relents after this many forgeries, so that the test ends.
	const enough = 5
	n := newNetwork(t, keepertest.Options{}, 2)
	var forged atomic.Int32
	_, line := n.startLiar(lie{
		procedure: ballot,
		answer:    refuse(connect.CodeUnavailable, &pb.Refusal{Reason: pb.Reason_REASON_UNAVAILABLE}),
		briefs: func(_ *pb.GetBriefsRequest, b *pb.GetBriefsResponse) {
			if forged.Add(1) <= enough {
				b.Briefs[10]++
			}
		},
	})
	p := &player{Host: n.Hosts[0], line: line, t: t}
	e := n.Seal(n.Hosts...)
	n.Open(e, n.Hosts...)
	get(p.await(pb.Phase_PHASE_VALIDATION))
	if err := p.vote(e); err != nil || forged.Load() >= enough {
		t.Errorf("the host asked the liar for briefs %d times, and its vote gives: %v", forged.Load(), err)
	}
}

func TestARelayNeverSeesOutputs(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{}, 2)
	spy, line := n.startLiar(lie{})
	request := n.Hosts[0].Opening(n.Seal(n.Hosts[0]))
	get(line.PostOpening(t.Context(), request))
	spy.mu.Lock()
	defer spy.mu.Unlock()
	i := slices.IndexFunc(spy.seen, func(q *pb.Question) bool { return q.GetProcedure() == opening })
	if i < 0 {
		t.Fatal("the opening did not pass the relay")
	}
	// Two outputs in a row are too long to appear by chance. The proof holds outputs too.
	for pair := range slices.Chunk(slices.Concat(request.GetOpening().GetOutputs(), request.GetOpening().GetProof()[:64]), 2*puzzle.ShortSize) {
		if bytes.Contains(spy.seen[i].GetRequest(), pair) {
			t.Fatalf("the relay saw %x", pair)
		}
	}
}

func TestARelayCannotTellAReaderAFalseVerdict(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{}, 2)
	n.Play()
	failed := &pb.Fact{Epoch: 1, Outcome: pb.Outcome_OUTCOME_FAILED}
	forge := func(procedure string, content proto.Message) *line {
		_, line := n.startLiar(lie{procedure: procedure, answer: alter(func(r *pb.AskResponse) { r.Answer.Content = get(proto.Marshal(content)) })})
		return line
	}
	asker := forge(api.RecordServiceGetVerdictProcedure, &pb.GetVerdictResponse{Verdict: failed})
	if got := get(asker.GetVerdict(t.Context(), &pb.GetVerdictRequest{Epoch: 1, Host: "host-0"})); got.GetVerdict().GetOutcome() != pb.Outcome_OUTCOME_PASSED {
		t.Errorf("a look-up gave %v", got)
	}
	subscriber := forge(api.RecordServiceStreamFactsProcedure, &pb.StreamFactsResponse{Facts: []*pb.Fact{failed}})
	for fact, err := range subscriber.Facts(t.Context(), 0) {
		if get(fact, err).GetOutcome() == failed.GetOutcome() {
			t.Errorf("the stream gave %v", fact)
		}
		break
	}
}
