// Package polls answers hosts' questions about the open epoch, and keeps them waiting until there is news.
package polls

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/keeper/health"
	"kestrelgrid.example/assay/internal/keeper/latest"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/serve"
	"kestrelgrid.example/assay/internal/support/retry"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// A validator whose claims are not ready looks again when any claim may have become
	// so, but ever more rarely, so that the work does not grow with waiters times entries.
	firstRecheck = 10 * time.Millisecond
	lastRecheck  = 250 * time.Millisecond
	// Each look is charged lookWork, claimWork for each claim, and seatWork more if it must search a validator's slots.
	lookWork  = 5 * time.Microsecond
	claimWork = 50 * time.Nanosecond
	seatWork  = time.Microsecond
)

// Service answers Watch, GetBriefs and GetProgress.
type Service struct {
	Core   *core.Core
	Latest *latest.Record
	Health *health.Monitor
	// Now returns record time.
	Now func() int64
	// Followed returns the roster that clients should follow.
	Followed func() *pb.Roster
	// RelaysAfter returns the list of relays if it is later than a generation.
	RelaysAfter func(generation uint64) *pb.RelayList
	// Witness returns another keeper's signed answer, or nil.
	Witness func(context.Context, *pb.WatchRequest) (*pb.AskResponse, error)

	progress progressCache
}

// CheckWatch refuses a malformed request, and one from a host that follows older rules.
func CheckWatch(r *pb.WatchRequest) error {
	if n := len(r.GetHost()); n != 0 && n != len(protocol.Key{}) {
		return pb.Refuse(pb.Reason_REASON_MALFORMED, "a host's key has %d bytes, not %d", len(protocol.Key{}), n)
	}
	if len(r.GetHost()) > 0 && r.GetRules() < protocol.HostRules {
		return protocol.ErrOutdatedHost
	}
	return nil
}

// CheckHostSuits refuses a host whose program is too old for the open epoch's rules or settings.
func CheckHostSuits(view *ledger.View, r *pb.WatchRequest) error {
	if rules := protocol.HostRulesOf(view.Summary()); len(r.GetHost()) > 0 && r.GetRules() < rules {
		return protocol.OutdatedHost(rules)
	}
	if rules, need := protocol.NeededRules(view.Summary().GetParams()); len(r.GetHost()) > 0 && r.GetRules() < rules {
		return pb.Refuse(pb.Reason_REASON_OUTDATED,
			"this network's %s needs a host of rules %d: upgrade assay, and start it again on the same folder", need, rules)
	}
	return nil
}

// NeverWaits reports whether a keeper answers a request at once, from memory.
func NeverWaits(request proto.Message) bool {
	switch r := request.(type) {
	case *pb.GetStatusRequest, *pb.PostNoteRequest:
		return true
	case *pb.WatchRequest:
		return r.GetAfterRevision() == 0 && len(r.GetWitnessNonce()) == 0
	}
	return false
}

func (s *Service) Watch(ctx context.Context, r *pb.WatchRequest) (*pb.WatchResponse, error) {
	if err := CheckWatch(r); err != nil {
		return nil, err
	}
	if err := s.awaitNews(ctx, r.GetAfterRevision(), serve.WaitOf(r.GetWaitMs())); err != nil {
		return nil, err
	}
	view, err := s.Health.ViewInService()
	if err != nil {
		return nil, err
	}
	if err := CheckHostSuits(view, r); err != nil {
		return nil, err
	}
	answer := s.Watched(view, r)
	if len(r.GetWitnessNonce()) > 0 {
		if answer.Witness, err = s.Witness(ctx, r); err != nil {
			return nil, err
		}
	}
	answer.Epoch, answer.Now = view.Summary(), s.Now()
	return answer, nil
}

// Watched returns the part of an answer to Watch that depends on who asks.
func (s *Service) Watched(view *ledger.View, r *pb.WatchRequest) *pb.WatchResponse {
	answer := s.Standing(view, r.GetHost())
	answer.Relays = s.RelaysAfter(r.GetKnownRelays())
	if r.GetWithCheckpointHash() {
		answer.CheckpointHash = view.CheckpointHash()
	}
	if roster := s.Followed(); roster.GetGeneration() != r.GetKnownGeneration() {
		answer.Roster = roster
	}
	return answer
}

// Standing returns the part of that which comes from the ledger.
func (s *Service) Standing(view *ledger.View, host []byte) *pb.WatchResponse {
	answer := &pb.WatchResponse{Standing: view.Standing(host), Hosts: uint32(view.Table().Len())}
	if summary := view.Summary(); len(summary.GetChallenge()) > 0 && summary.GetSeal() == nil {
		answer.CheckpointHash = view.CheckpointHash()
	}
	class := answer.GetStanding().GetAccount().GetClass()
	if next := view.NextParamsOf(class).GetPuzzle(); next != protocol.ClassParams(view.Summary(), class).GetPuzzle() {
		answer.NextPuzzle = next
	}
	return answer
}

// inOpenEpoch reads the epoch that a host names, which must be the open one.
func inOpenEpoch[T any](ctx context.Context, s *Service, number uint64, read func(*ledger.View) (T, error)) (T, error) {
	return health.Confirmed(ctx, s.Health, func() (none T, err error) {
		view, err := s.Health.ViewInService()
		if err != nil {
			return none, err
		}
		switch open := view.Number(); {
		case number == 0 || number == open:
			return read(view)
		case number < open:
			return none, pb.Refuse(pb.Reason_REASON_TOO_LATE, "epoch %d is settled, so it needs no votes", number)
		default:
			return none, pb.Refuse(pb.Reason_REASON_TOO_EARLY, "epoch %d is after the open one, which is %d", number, open)
		}
	})
}

// GetBriefs waits until it has a brief, or all claims are done. Claims become done one by one,
// and to return for each would cost a validator that awaits a second committee hundreds of calls.
func (s *Service) GetBriefs(ctx context.Context, r *pb.GetBriefsRequest) (*pb.GetBriefsResponse, error) {
	if err := serve.CheckBriefs(r); err != nil {
		return nil, err
	}
	claims := len(r.GetClaims())
	changes := &s.Latest.OnEntry
	if r.GetRound() == protocol.SecondRound {
		changes = &s.Latest.OnCall
	}
	end := time.Now().Add(serve.WaitOf(r.GetWaitMs()))
	for gaps := retry.Doubling(firstRecheck, lastRecheck); ; {
		changed, lookedAt := changes.Wait(), time.Now()
		answer, err := s.briefs(ctx, r)
		if err != nil || len(answer.GetBriefs()) > 0 || len(answer.GetDone()) == claims || !lookedAt.Before(end) {
			return answer, err
		}
		if _, err := s.Health.Await(ctx, changed, time.After(time.Until(end))); err != nil {
			return nil, err
		}
		if _, err := s.Health.Await(ctx, nil, time.After(min(time.Until(lookedAt.Add(gaps.NextBackOff())), time.Until(end)))); err != nil {
			return nil, err
		}
	}
}

// briefs answers what it can now.
func (s *Service) briefs(ctx context.Context, r *pb.GetBriefsRequest) (*pb.GetBriefsResponse, error) {
	// The charge comes first, so that no answer is held while its client waits for its share.
	work := claimWork
	if len(r.GetValidator()) > 0 {
		work += seatWork
	}
	if err := serve.Spend(ctx, lookWork+time.Duration(len(r.GetClaims()))*work); err != nil {
		return nil, err
	}
	return inOpenEpoch(ctx, s, r.GetEpoch(), func(view *ledger.View) (*pb.GetBriefsResponse, error) {
		return view.Briefs(r) // guard: serve-briefs
	})
}

// GetProgress starts with a quorum read, because a host asks once for each
// revision and may have seen that revision on another keeper.
func (s *Service) GetProgress(ctx context.Context, r *pb.GetProgressRequest) (*pb.GetProgressResponse, error) {
	if err := s.Health.Barrier(ctx); err != nil {
		return nil, err
	}
	return inOpenEpoch(ctx, s, r.GetEpoch(), func(view *ledger.View) (*pb.GetProgressResponse, error) {
		return s.progress.of(view, s.Core.View)
	})
}
