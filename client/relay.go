package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/wire/envelope"
	"kestrelgrid.example/assay/internal/wire/schedule"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

// These bound what a server can make a client read. The largest answers are a page of hosts, and the progress of a million claims.
const maxSignedAnswer, maxUnsignedAnswer = 32 << 20, 1 << 20

var (
	callForSigned = plainCaller(maxSignedAnswer)
	// callForUnsigned reads a proof, or a relay's own copy of the open epoch.
	callForUnsigned = plainCaller(maxUnsignedAnswer)
)

func sendQuestion(ctx context.Context, request *pb.AskRequest) (*pb.AskResponse, error) {
	reply := new(pb.AskResponse)
	return reply, callForSigned(ctx, api.RelayServiceAskProcedure, request, reply)
}

// askKeeper is the envelope.Caller of every attempt. It makes a call a question, and checks the answer.
func askKeeper(ctx context.Context, procedure string, request, response proto.Message) error {
	a := attemptOf(ctx)
	question, err := envelope.NewQuestion(procedure, request)
	if err != nil {
		return err
	}
	if procedure == api.NodeServicePostOpeningProcedure {
		return a.askSealed(ctx, question, response)
	}
	return a.ask(ctx, question, response)
}

var (
	errKeeperGone = pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "the relay cannot reach that keeper, or the keeper is not ready")
	errNoAnswerer = errors.New("it reaches no keeper that may answer")
)

// askSealed seals a question to one keeper after another, until the relay reaches one. It begins with the one that was
// drawn for the host's standing a moment ago. So a crowd spreads evenly, and uploads nothing for a keeper that was gone by then.
func (a *attempt) askSealed(ctx context.Context, question *pb.Question, response proto.Message) error {
	return a.askInTurn(ctx, a.client.signed.drawn.Swap(0), response, func(k *pb.Keeper) (*pb.Question, error) {
		return envelope.Seal(a.client.cluster.networkID, question, k)
	})
}

// ask leaves the choice of a keeper to the relay, unless the client names one or shuns some.
func (a *attempt) ask(ctx context.Context, question *pb.Question, response proto.Message) error {
	if a.client.named != 0 || len(a.client.route.shunnedKeepers()) == 0 {
		question.Keeper = a.client.named
		return a.send(ctx, question, response)
	}
	err := a.askInTurn(ctx, 0, response, func(k *pb.Keeper) (*pb.Question, error) {
		question.Keeper = k.GetId()
		return question, nil
	})
	if err == nil {
		a.client.signed.drawn.Store(question.GetKeeper())
	}
	return err
}

func (a *attempt) askInTurn(ctx context.Context, first uint64, response proto.Message, questionFor func(*pb.Keeper) (*pb.Question, error)) error {
	for k := range a.answerers(first) {
		question, err := questionFor(k)
		if err != nil {
			continue // the network file gives this keeper no identity
		}
		err = a.send(ctx, question, response)
		if a.client.named != 0 || !errors.Is(err, errKeeperGone) {
			return err
		}
	}
	return errNoAnswerer
}

func (a *attempt) send(ctx context.Context, question *pb.Question, response proto.Message) error {
	c := a.client.cluster
	request := &pb.AskRequest{Question: question, KnownGeneration: c.knownGeneration(), KnownRelays: a.client.Relays().GetGeneration()}
	start := time.Now()
	reply, err := callRelay(ctx, sendQuestion, request)
	if err != nil {
		return err
	}
	c.followAll(&pb.Followed{Roster: reply.GetRoster(), Relays: reply.GetRelays()})
	if reply.GetKeeperGone() && question.GetKeeper() != 0 {
		return errKeeperGone
	}
	if err := envelope.Check(c.networkID, a.client.Keepers(), question, reply); err != nil {
		return a.rejectServer(err)
	}
	err = envelope.Read(reply.GetAnswer(), reply.GetAttestation(), response)
	a.signer = reply.GetAttestation().GetKeeper()
	if watched, isWatch := response.(*pb.WatchResponse); isWatch && err == nil {
		a.checkNewsDelay(watched, a.client.signed.timeBy(watched.GetNow(), start), time.Since(start))
	}
	return err
}

// callRelay makes a call to a relay. No error that it returns is final, as none is signed.
func callRelay[Q, R any](ctx context.Context, send func(context.Context, Q) (R, error), request Q) (none R, _ error) {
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
	refusal.RetryAfterMs = min(refusal.GetRetryAfterMs(), attemptOf(ctx).client.signed.patience().Milliseconds())
	return none, refusal
}

// rejectServer leaves a relay or keeper that has lied, and returns the reason. It becomes the client's last choice.
func (a *attempt) rejectServer(reason error) error {
	a.client.reject(a.endpoint)
	return reason
}

func (c *Client) reject(e *endpoint) {
	c.route.fault(e)
	c.route.demote(e)
}

// checkNewsDelay leaves a relay that has sat on an answer to Watch, or on the question while there was news.
// The answer is true all the same. Its time becomes the client's own reading, so that a delay sets no host's clock back.
func (a *attempt) checkNewsDelay(watched *pb.WatchResponse, now int64, took time.Duration) {
	e, askedAt, newsAt := watched.GetEpoch(), now-took.Milliseconds(), watched.GetNow()
	if begun := max(e.GetWorkAt(), e.GetSeedAt()); begun > askedAt {
		newsAt = min(newsAt, begun)
	}
	watched.Now = now
	patience, route := a.client.signed.patience(), a.client.route
	if time.Duration(now-newsAt)*time.Millisecond <= patience {
		return
	}
	// All hosts are busiest just after news, and the next news is a phase away. So the move waits for a random time.
	first := route.demote(a.endpoint)
	due := time.Now().Add(rand.N(patience))
	time.AfterFunc(time.Until(due), func() { route.moveIfOnTime(a.endpoint, first, patience/schedule.SlowFactor, due) })
}

// moveIfOnTime is moveIfPrompt, unless the process runs late. No relay would then seem prompt, and the dial would make it later.
func (r *route) moveIfOnTime(from, to *endpoint, limit time.Duration, due time.Time) {
	if runsOnTime(due) {
		r.moveIfPrompt(from, to, limit)
	}
}
