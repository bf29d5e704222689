package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/wire/envelope"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

// relayedOperator asks the operator's look-ups as questions. Its other calls have no such form, and stay as they are.
type (
	relayedOperator struct {
		envelope.Caller
		plainOperator
	}
	plainOperator struct{ api.OperatorServiceClient }
)

// These bound what a relay can make a client read. The largest answers are a page of hosts, and the progress of a million claims.
const maxSignedAnswer, maxUnsignedAnswer = 32 << 20, 1 << 20

var (
	callForSigned = plainCaller(maxSignedAnswer)
	// relayCopy reads a relay's own copy of the open epoch.
	relayCopy = plainCaller(maxUnsignedAnswer)
)

func sendQuestion(ctx context.Context, request *pb.AskRequest) (*pb.AskResponse, error) {
	reply := new(pb.AskResponse)
	return reply, callForSigned(ctx, api.RelayServiceAskProcedure, request, reply)
}

// boundGuard is the key of a context's guard.
type boundGuard struct{}

func guardOf(ctx context.Context) *guard { return ctx.Value(boundGuard{}).(*guard) }

// askKeeper is the envelope.Caller of every attempt. It makes a call a question, and checks the answer.
func askKeeper(ctx context.Context, procedure string, request, response proto.Message) error {
	g := guardOf(ctx)
	question, err := envelope.NewQuestion(procedure, request)
	if err != nil {
		return err
	}
	if procedure == api.NodeServicePostOpeningProcedure {
		return g.askSealed(ctx, question, response)
	}
	question.Keeper = g.client.named
	return g.ask(ctx, question, g.wait, response)
}

var (
	errKeeperGone = pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "the relay cannot reach that keeper, or the keeper is not ready")
	errNoOpener   = errors.New("it reaches no keeper to which an opening can be sealed")
)

// Via is At for a caller that may not reach the keepers' ports: if the network has relays, its
// calls go through those. A keeper that is not ready then cannot be told from one that is down.
func (c *Client) Via(keeper uint64) *Client {
	if !c.cluster.members.Load().relayed() {
		return c.At(keeper)
	}
	via := *c
	via.named = keeper
	return &via
}

// askSealed seals a question to one keeper after another, in random order, until the relay reaches one.
func (g *guard) askSealed(ctx context.Context, question *pb.Question, response proto.Message) error {
	keepers := g.client.Keepers()
	for _, i := range rand.Perm(len(keepers)) {
		if !g.endpoint.relay && keepers[i].GetId() != g.endpoint.id {
			continue
		}
		sealed, err := envelope.Seal(g.client.cluster.networkID, question, keepers[i])
		if err != nil {
			continue // the network file gives this keeper no identity
		}
		err = g.ask(ctx, sealed, 0, response)
		if !errors.Is(err, errKeeperGone) {
			return err
		}
	}
	return errNoOpener
}

func (g *guard) ask(ctx context.Context, question *pb.Question, wait time.Duration, response proto.Message) error {
	c := g.client.cluster
	known := c.members.Load()
	request := &pb.AskRequest{Question: question, KnownGeneration: known.generation, KnownRelays: known.relays.GetGeneration()}
	start := time.Now()
	reply, err := callRelay(ctx, g, wait, sendQuestion, request)
	if err != nil {
		return err
	}
	c.learn(reply.GetRoster())
	c.learnRelays(reply.GetRelays())
	if reply.GetKeeperGone() && question.GetKeeper() != 0 {
		return errKeeperGone
	}
	if err := envelope.Check(c.networkID, g.client.Keepers(), question, reply); err != nil {
		return g.distrust(err)
	}
	now := g.client.witness.noteTime(reply.GetAttestation().GetNow(), start)
	err = envelope.Read(reply.GetAnswer(), reply.GetAttestation(), response)
	if watched, isWatch := response.(*pb.WatchResponse); isWatch && err == nil {
		g.judgeNews(watched, now, time.Since(start))
	}
	return err
}

// callRelay makes a call that a relay may hold for wait. Once that has taken a patience longer, the client looks for a
// faster relay, since nothing tells a dropped call from a slow one. No error that it returns is final, as none is signed.
func callRelay[Q, R any](ctx context.Context, g *guard, wait time.Duration, send func(context.Context, Q) (R, error), request Q) (none R, _ error) {
	// The time runs from the handshake on: if that is slow, a further one at another relay would only add to the cause.
	if _, err := g.endpoint.open(ctx); err != nil {
		return none, err
	}
	ctx, answered := context.WithCancel(ctx)
	defer answered()
	if g.endpoint.relay {
		defer time.AfterFunc(wait+g.patience, func() { g.leaveIfSlow(ctx) }).Stop()
	}
	response, err := send(ctx, request)
	if err == nil {
		return response, nil
	}
	refusal := refusalOf(err)
	if !Retryable(refusal) {
		refusal.Reason = pb.Reason_REASON_UNAVAILABLE
	}
	if isRefusal(err) {
		refusal.Message = fmt.Sprintf("the relay says %.300q", refusal.GetMessage())
	}
	refusal.RetryAfterMs = min(refusal.GetRetryAfterMs(), g.client.witness.patience().Milliseconds())
	return none, refusal
}

// leaveIfSlow gives the attempt up if a faster relay is found before ctx ends.
func (g *guard) leaveIfSlow(ctx context.Context) {
	route := g.client.route
	wasHome := route.current() == g.endpoint
	if !route.leaveIfSlow(ctx, g.endpoint, g.patience) {
		return
	}
	if wasHome {
		g.client.witness.noteMove()
	}
	route.demote(g.endpoint)
	g.cancel(errLate)
}

// distrust leaves a relay that has lied, and returns the reason. The relay becomes the client's last choice.
func (g *guard) distrust(reason error) error {
	if g.endpoint.relay {
		g.client.route.leave(g.endpoint)
		g.client.route.demote(g.endpoint)
	}
	return reason
}

// judgeNews leaves a relay that has sat on an answer to Watch, or on the question while there was news.
// The answer is true all the same. Its time becomes the client's own reading, so that a delay sets no host's clock back.
func (g *guard) judgeNews(watched *pb.WatchResponse, now int64, took time.Duration) {
	e, askedAt, newsAt := watched.GetEpoch(), now-took.Milliseconds(), watched.GetNow()
	if begun := max(e.GetWorkAt(), e.GetSeedAt()); begun > askedAt {
		newsAt = min(newsAt, begun)
	}
	watched.Now = now
	g.client.witness.noteEpoch(e)
	patience, route := g.client.witness.patience(), g.client.route
	if now-newsAt <= patience.Milliseconds() {
		return
	}
	// All hosts are busiest just after news, and the next news is a phase away. So the move waits for a random time.
	first := route.demote(g.endpoint)
	time.AfterFunc(rand.N(patience), func() {
		_ = route.moveIfPrompt(context.Background(), g.endpoint, first, patience/fasterFactor) // if not, route.current tries again
	})
}

// pollFacts hands take each answer to a question for the facts from a cursor on, which take must move.
func (c *Client) pollFacts(ctx context.Context, e *endpoint, cursor *uint64, take func(*pb.StreamFactsResponse) error) error {
	for {
		request := &pb.StreamFactsRequest{Cursor: *cursor}
		response, err := attempt(ctx, c, e, request, envelope.FactsWait, func(ctx context.Context, _ *endpoint) (*pb.StreamFactsResponse, error) {
			return envelope.Caller(askKeeper).NextFacts(ctx, request)
		})
		if err != nil {
			return err
		}
		c.route.noteAnswer(e)
		if err := take(response); err != nil {
			return err
		}
	}
}
