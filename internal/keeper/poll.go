package keeper

import (
	"cmp"
	"context"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A validator whose claims are all unopened looks again when any claim is
// opened, but ever more rarely, so that the work does not grow with waiters
// times entries.
const (
	firstRecheck = 10 * time.Millisecond
	lastRecheck  = 250 * time.Millisecond
)

func waitOf(ms int64) time.Duration {
	return time.Duration(min(max(ms, 0), maxWait.Milliseconds())) * time.Millisecond
}

func (s nodeService) Watch(ctx context.Context, r *pb.WatchRequest) (*pb.WatchResponse, error) {
	if n := len(r.GetHost()); n != 0 && n != len(protocol.Key{}) {
		return nil, pb.Refuse(pb.Reason_REASON_MALFORMED, "a host's key has %d bytes, not %d", len(protocol.Key{}), n)
	}
	if len(r.GetHost()) > 0 && r.GetRules() < protocol.Version {
		return nil, protocol.ErrOutdatedHost
	}
	if s.presence.current().Err() != nil {
		return nil, s.unavailable()
	}
	timeout := time.After(waitOf(r.GetWaitMs()))
	for waiting := r.GetAfterRevision() > 0; waiting; {
		revised := s.events.revised.wait()
		if s.announced.Load().epoch.GetRevision() > r.GetAfterRevision() {
			break
		}
		var err error
		if waiting, err = s.await(ctx, revised, timeout); err != nil {
			return nil, err
		}
	}
	var answer *pb.WatchResponse
	err := s.readLedger(ctx, func(l *ledger.Ledger) {
		answer = &pb.WatchResponse{Epoch: l.Open().Summary(), Now: s.replica.Now(), Standing: l.Standing(r.GetHost())}
		if l.Roster().GetGeneration() != r.GetKnownGeneration() {
			answer.Roster = l.Roster()
		}
	})
	return answer, err
}

// inOpenEpoch reads the epoch that a host names, which must be the open one.
func inOpenEpoch[T any](ctx context.Context, k *Keeper, number uint64, read func(*ledger.Epoch) (T, error)) (T, error) {
	return confirmed(ctx, k, func() (answer T, err error) {
		left := k.readLedger(ctx, func(l *ledger.Ledger) {
			switch open := l.Open().Number(); {
			case number == 0 || number == open:
				answer, err = read(l.Open())
			case number < open:
				err = pb.Refuse(pb.Reason_REASON_TOO_LATE, "epoch %d is settled, so it needs no votes", number)
			default:
				err = pb.Refuse(pb.Reason_REASON_TOO_EARLY, "epoch %d is after the open one, which is %d", number, open)
			}
		})
		return answer, cmp.Or(left, err)
	})
}

func (s nodeService) GetBriefs(ctx context.Context, r *pb.GetBriefsRequest) (*pb.GetBriefsResponse, error) {
	if n := len(r.GetClaims()); n > protocol.MaxVotes {
		return nil, pb.Refuse(pb.Reason_REASON_LIMIT, "a call may ask for %d briefs, not %d; split it", protocol.MaxVotes, n)
	}
	wait := waitOf(r.GetWaitMs())
	end := time.Now().Add(wait)
	allOpened, leave := s.lobbyFor(r).join(len(r.GetClaims()))
	defer leave()
	answer, complete, err := s.briefs(ctx, r)
	if err != nil || complete || wait == 0 {
		return answer, err
	}
	// The first answer is not kept: many validators wait at once.
	if _, err := s.await(ctx, allOpened, time.After(min(waitOf(r.GetLingerMs()), wait))); err != nil {
		return nil, err
	}
	for gap := firstRecheck; ; gap = min(2*gap, lastRecheck) {
		briefed, lookedAt := s.events.briefed.wait(), time.Now()
		answer, complete, err := s.briefs(ctx, r)
		if err != nil || complete || len(answer.GetBriefs())+len(answer.GetDone()) > 0 || !lookedAt.Before(end) {
			return answer, err
		}
		if _, err := s.await(ctx, briefed, time.After(time.Until(end))); err != nil {
			return nil, err
		}
		if _, err := s.await(ctx, nil, time.After(min(time.Until(lookedAt.Add(gap)), time.Until(end)))); err != nil {
			return nil, err
		}
	}
}

// lobbyFor keeps a request for known hosts' briefs from waiting for newcomers.
func (s nodeService) lobbyFor(r *pb.GetBriefsRequest) *lobby {
	known := s.announced.Load().epoch.GetSeal().GetKnownClaims()
	if slices.ContainsFunc(r.GetClaims(), func(claim uint32) bool { return claim >= known }) {
		return &s.events.allOpened
	}
	return &s.events.knownOpened
}

// briefs answers what it can now, and reports whether that is every claim.
func (s nodeService) briefs(ctx context.Context, r *pb.GetBriefsRequest) (answer *pb.GetBriefsResponse, complete bool, err error) {
	answer, err = inOpenEpoch(ctx, s.Keeper, r.GetEpoch(), func(e *ledger.Epoch) (*pb.GetBriefsResponse, error) {
		briefs, done, missing, err := e.Briefs(r.GetRound(), r.GetValidator(), r.GetClaims())
		complete = missing == 0
		return &pb.GetBriefsResponse{Briefs: briefs, Done: done}, err
	})
	return answer, complete, err
}

func (s nodeService) GetOutputs(ctx context.Context, r *pb.GetOutputsRequest) (*pb.GetOutputsResponse, error) {
	return inOpenEpoch(ctx, s.Keeper, r.GetEpoch(), func(e *ledger.Epoch) (*pb.GetOutputsResponse, error) {
		outputs, err := e.Outputs(r.GetClaim())
		return &pb.GetOutputsResponse{Outputs: outputs}, err
	})
}

// GetProgress starts with a quorum read, because a host asks once for each
// revision and may have seen that revision on another keeper.
func (s nodeService) GetProgress(ctx context.Context, r *pb.GetProgressRequest) (*pb.GetProgressResponse, error) {
	if err := s.barrier(ctx); err != nil {
		return nil, err
	}
	return inOpenEpoch(ctx, s.Keeper, r.GetEpoch(), func(e *ledger.Epoch) (*pb.GetProgressResponse, error) {
		return s.progress.of(e), nil
	})
}
