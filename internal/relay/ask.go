package relay

import (
	"context"
	"math"
	"time"

	"connectrpc.com/connect"

	"kestrelgrid.example/assay/internal/serve"
	"kestrelgrid.example/assay/internal/serve/admit"
	"kestrelgrid.example/assay/internal/support/bounded"
	"kestrelgrid.example/assay/internal/support/retry"
	"kestrelgrid.example/assay/internal/wire/envelope"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// The pause before a question is sent to the keepers again grows from firstPause to longestPause.
const (
	firstPause   = 50 * time.Millisecond
	longestPause = 500 * time.Millisecond
)

// everyList is the generation of the relays that a caller knows if it cannot be told of any.
const everyList = math.MaxUint64

// Ask passes a question to a keeper, and adds any roster or list of relays that the client lacks.
// A later list goes out even with no answer, since the client may have no other way to hear of it.
func (r *Relay) Ask(ctx context.Context, request *pb.AskRequest) (*pb.AskResponse, error) {
	reply, err := r.ask(ctx, request.GetQuestion(), request.GetKnownRelays())
	now := r.state.Load()
	if err != nil {
		if r.health() == nil && request.GetQuestion() != nil || now.relays.GetGeneration() <= request.GetKnownRelays() {
			return nil, err
		}
		reply = new(pb.AskResponse)
	}
	// The client's network file may list a roster that still waits, so the one in force can have the lower generation.
	if now.roster.GetGeneration() != request.GetKnownGeneration() {
		reply.Roster = now.roster
	}
	if now.relays.GetGeneration() > request.GetKnownRelays() {
		reply.Relays = now.relays
	}
	return reply, nil
}

// ask tries keepers until one answers. It waits out their overload itself, so the client uploads nothing twice.
func (r *Relay) ask(ctx context.Context, q *pb.Question, knownRelays uint64) (*pb.AskResponse, error) {
	kind, err := envelope.KindOf(q)
	if err != nil {
		return nil, err
	}
	if kind == envelope.Opening && q.GetKeeper() == 0 {
		return nil, envelope.ErrUnsealed
	}
	r.noteIfClosing(ctx, q)
	calm, err := r.hold(ctx, q, knownRelays)
	if err != nil {
		if kind.IsLookUp() && ctx.Err() == nil {
			if reply := r.askWithoutQuorum(ctx, kind, q); reply != nil {
				return reply, nil
			}
		}
		return nil, err
	}
	if err := serve.HoldAnswer(ctx, briefsSize(q)); err != nil {
		return nil, err
	}
	var giveUpAt time.Time
	for pauses := retry.Doubling(firstPause, longestPause); ; {
		batchers := r.batchers
		if q.GetKeeper() != 0 {
			u := r.uplinkTo(q.GetKeeper())
			if r.gone(u) || kind == envelope.Opening && r.passedOver(u) {
				return &pb.AskResponse{KeeperGone: true}, nil
			}
			batchers = u.batchers
		}
		result := batchers.pass(ctx, kind, q, calm)
		if len(result.knownKey) == len(admit.Key{}) {
			serve.Recognize(ctx, admit.Key(result.knownKey))
		}
		switch {
		case result.err == nil:
			return result.reply, nil
		case giveUpAt.IsZero() || connect.CodeOf(result.err) == connect.CodeResourceExhausted:
			giveUpAt = time.Now().Add(holdLimit)
		case time.Now().After(giveUpAt):
			return nil, unavailable(result.err)
		}
		if err := retry.Wait(ctx, pauses.NextBackOff(), nil); err != nil {
			return nil, err
		}
	}
}

// askWithoutQuorum passes a look-up on once while no keeper serves the relay, since one keeper
// can answer for what is settled. It returns nil if none does, so that the client tries another relay.
func (r *Relay) askWithoutQuorum(ctx context.Context, kind envelope.Kind, q *pb.Question) *pb.AskResponse {
	u := r.leastBusy()
	if q.GetKeeper() != 0 {
		u = r.uplinkTo(q.GetKeeper())
	}
	if u == nil || u.condition() == unreachable {
		if q.GetKeeper() != 0 && r.leastBusy().condition() != unreachable {
			return &pb.AskResponse{KeeperGone: true}
		}
		return nil
	}
	reply := u.batchers.pass(ctx, kind, q, false).reply
	if reply != nil && q.GetProcedure() == api.RecordServiceStreamFactsProcedure {
		// The relay cannot wait for the next fact, so its client would ask again without a pause.
		facts := new(pb.StreamFactsResponse)
		if envelope.Read(reply.GetAnswer(), reply.GetAttestation(), facts) == nil && len(facts.GetFacts()) == 0 {
			return nil
		}
	}
	return reply
}

// briefsSize returns the size of the briefs that a question asks for, which is many times its own.
func briefsSize(q *pb.Question) int {
	briefs := new(pb.GetBriefsRequest)
	if q.GetProcedure() != api.NodeServiceGetBriefsProcedure || bounded.Small.Unmarshal(q.GetRequest(), briefs) != nil {
		return 0
	}
	return min(len(briefs.GetClaims()), protocol.MaxVotes) * vote.BriefSize(briefs.GetRound())
}

// hold does a long poll's waiting, so that keepers hear of it only when there is news or its time is over.
// It reports whether the question is calm: a Watch that has waited in vain, or that only asks a second keeper.
func (r *Relay) hold(ctx context.Context, q *pb.Question, knownRelays uint64) (calm bool, err error) {
	// A request that cannot be decoded waits for nothing, and a keeper refuses it.
	switch q.GetProcedure() {
	case api.NodeServiceWatchProcedure:
		watch := new(pb.WatchRequest)
		_ = bounded.Small.Unmarshal(q.GetRequest(), watch)
		revised := func(s *state) bool {
			return watch.GetAfterRevision() == 0 || s.announced > watch.GetAfterRevision() || s.hasNewRelays(knownRelays)
		}
		now, err := r.await(ctx, &r.revised, serve.WaitOf(watch.GetWaitMs()), 0, revised)
		if watch.GetWaitMs() == 0 {
			return q.GetKeeper() != 0, err
		}
		return err == nil && !revised(now), err
	case api.RecordServiceStreamFactsProcedure:
		facts := new(pb.StreamFactsRequest)
		_ = bounded.Small.Unmarshal(q.GetRequest(), facts)
		grown := func(s *state) bool { return s.facts != facts.GetCursor() || s.hasNewRelays(knownRelays) }
		_, err = r.await(ctx, &r.facts, envelope.FactsWait, 0, grown)
	default:
		err = r.health()
	}
	return false, err
}
