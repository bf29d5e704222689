package client

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/shallow"
	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/internal/wire/agree"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// catchUpWait is how long a keeper may take to reach a revision that two others have signed, and a stream to bring one.
const catchUpWait = 2 * time.Second

// Watch answers a request that names no host from the bulletins, and sends nothing. Without them it polls, and the answer then
// has the host's standing. An answer of revision 0 has one server's word of a new challenge: check that, work on it, and ask again.
func (s *HostSession) Watch(ctx context.Context, r *pb.WatchRequest) (answer *pb.WatchResponse, err error) {
	if len(r.GetHost()) > 0 {
		answer, err = s.look(ctx, r)
	} else {
		answer, err = s.await(ctx, r)
	}
	return proto.CloneOf(answer), err
}

// await polls only while no stream is alive.
func (s *HostSession) await(ctx context.Context, r *pb.WatchRequest) (*pb.WatchResponse, error) {
	end := time.Now().Add(heldFor(r.GetWaitMs()))
	var early *pb.News
	corrections := s.news.corrections.Load()
	isNews := func(b Bulletin) bool {
		early = s.news.earlyBeside(b)
		if !beginsWork(b.News.GetEpoch(), early.GetEpoch()) {
			early = nil
		}
		return early != nil || b.News.GetEpoch().GetRevision() > r.GetAfterRevision() || s.news.corrections.Load() != corrections
	}
	if s.unconfirmed.Load() {
		isNews = func(b Bulletin) bool { return b.News.GetEpoch().GetPhase() == pb.Phase_PHASE_WORK }
		// A host that has verified the challenge asks after revision 0. Any other answer would end its work.
		if r.GetAfterRevision() != 0 {
			end = time.Now().Add(catchUpWait)
		}
	}
	if b, alive := s.news.await(ctx, time.Until(end), isNews); alive {
		s.unconfirmed.Store(early != nil)
		if early != nil {
			return withChallenge(s.asWatched(b), early.GetEpoch().GetChallenge(), early.GetCheckpointHash()), ctx.Err()
		}
		return s.asWatched(b), ctx.Err()
	}
	polling, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		s.news.awaitLife(polling)
		stop()
	}()
	rest := proto.CloneOf(r)
	rest.WaitMs = max(time.Until(end).Milliseconds(), 0)
	answer, err := s.poll(polling, rest)
	if err != nil && polling.Err() != nil && ctx.Err() == nil {
		return s.await(ctx, rest)
	}
	return answer, err
}

// poll waits for any keeper's word of news, by both paths, and then has two keepers give them.
func (s *HostSession) poll(ctx context.Context, r *pb.WatchRequest) (*pb.WatchResponse, error) {
	r.Host = s.host
	start := time.Now()
	if !s.unconfirmed.Load() {
		told, err := confirmUnless(ctx, s.Client, s.watching(r), need{held: heldFor(r.GetWaitMs()), twoAtOnce: true}, anyAnswer[*pb.WatchResponse]())
		if err != nil {
			return nil, err
		}
		known, waited := s.lastConfirmed(), time.Since(start) >= heldFor(r.GetWaitMs())
		e := known.GetEpoch()
		if e.GetRevision() >= r.GetAfterRevision() && beginsWork(e, told.GetEpoch()) {
			s.unconfirmed.Store(true)
			return withChallenge(known, told.GetEpoch().GetChallenge(), told.GetCheckpointHash()), nil
		}
		// Neither path has had news for the whole wait. Only the last raises need the time anew.
		if known != nil && waited && told.GetEpoch().GetRevision() == e.GetRevision() && e.GetPhase() != pb.Phase_PHASE_WORK {
			return known, nil
		}
	}
	// If the word was false, the keepers hold the request for the rest of its wait.
	r.WaitMs = max(r.GetWaitMs()-time.Since(start).Milliseconds(), 0)
	return s.lookAtAll(ctx, r)
}

// beginsWork reports whether one server's word brings the challenge that a confirmed epoch awaits. Before rules 5 a host cannot check one.
func beginsWork(confirmed, word *pb.Epoch) bool {
	awaits := confirmed != nil && len(confirmed.GetChallenge()) == 0 && protocol.RulesOf(confirmed) >= protocol.Version5
	return awaits && protocol.SameAttempt(confirmed, word) && len(word.GetChallenge()) > 0
}

// withChallenge returns a confirmed answer as if its work had just begun. Of one server's word
// it takes only the challenge and what that signs, which the host checks.
func withChallenge(confirmed *pb.WatchResponse, challenge, checkpointHash []byte) *pb.WatchResponse {
	e := proto.CloneOf(confirmed.GetEpoch())
	e.Revision, e.Phase, e.Challenge = 0, pb.Phase_PHASE_WORK, challenge
	e.WorkAt, e.SealAt = confirmed.GetNow(), confirmed.GetNow()+e.GetParams().GetWorkMs()
	return &pb.WatchResponse{Epoch: e, Now: confirmed.GetNow(), Hosts: confirmed.GetHosts(), CheckpointHash: checkpointHash}
}

// lastConfirmed returns the last answer that two keepers have given, with the time now. It is nil if that had no time.
func (s *HostSession) lastConfirmed() *pb.WatchResponse {
	known := s.known.Load()
	if known.GetNow() == 0 {
		return nil
	}
	return &pb.WatchResponse{Epoch: known.GetEpoch(), Hosts: known.GetHosts(), Now: known.GetNow() + time.Since(*s.knownAt.Load()).Milliseconds()}
}

// look has two keepers give the host's standing, and takes the rest from a bulletin that fits it.
func (s *HostSession) look(ctx context.Context, r *pb.WatchRequest) (*pb.WatchResponse, error) {
	newest, alive := s.news.await(ctx, 0, nil)
	// At the start the streams are opened beside the first look.
	if !alive && !s.news.isOpening() {
		return s.lookAtAll(ctx, r)
	}
	if revision := newest.News.GetEpoch().GetRevision(); r.GetAfterRevision() < revision {
		r = proto.CloneOf(r)
		r.AfterRevision, r.WaitMs = revision-1, catchUpWait.Milliseconds()
	}
	confirmed, err := s.confirmWatch(ctx, r, standingIn)
	if err != nil {
		return nil, err
	}
	agreed := confirmed.Answer()
	fits := func(b Bulletin) bool { return stageOf(b.News.GetEpoch()) == stageOf(agreed.GetEpoch()) }
	b, alive := s.news.await(ctx, catchUpWait, fits)
	if !alive || !fits(b) {
		return s.lookAtAll(ctx, r)
	}
	s.known.Store(&pb.WatchResponse{Epoch: b.News.GetEpoch(), Standing: agreed.GetStanding()})
	s.unconfirmed.Store(false)
	answer := s.asWatched(b)
	answer.Standing = agreed.GetStanding()
	return answer, nil
}

// standingIn returns an answer's standing, and what tells its stage.
func standingIn(a *pb.WatchResponse) *pb.WatchResponse {
	of := &pb.Epoch{Number: a.GetEpoch().GetNumber(), Attempt: a.GetEpoch().GetAttempt()}
	if a.GetEpoch().GetSeal() != nil {
		of.Seal = new(pb.Seal)
	}
	return &pb.WatchResponse{Standing: a.GetStanding(), Epoch: of}
}

// withoutLists returns an answer without the roster and the relays, which the client has followed if they are signed.
func withoutLists(a *pb.WatchResponse) *pb.WatchResponse {
	a = shallow.Copy(a)
	a.Roster, a.Relays = nil, nil
	return a
}

// stage is the part of an epoch that a standing is of.
type stage struct {
	epoch   uint64
	attempt uint32
	sealed  bool
}

func stageOf(e *pb.Epoch) stage { return stage{e.GetNumber(), e.GetAttempt(), e.GetSeal() != nil} }

// lookAtAll has two keepers give the whole answer.
func (s *HostSession) lookAtAll(ctx context.Context, r *pb.WatchRequest) (*pb.WatchResponse, error) {
	askedAt := time.Now()
	confirmed, err := s.confirmWatch(ctx, r, withoutLists)
	if err != nil {
		return nil, err
	}
	s.noteWatched(confirmed, askedAt)
	agreed := confirmed.Answer()
	s.knownAt.Store(new(time.Now()))
	s.known.Store(agreed)
	s.unconfirmed.Store(false)
	s.news.idle.Store(protocol.RulesOf(agreed.GetEpoch()) < protocol.Version7)
	s.news.onServed.Fire()
	return agreed, nil
}

// confirmWatch returns a part of the answer to Watch. A faulty keeper can stall the record and so be the only one to answer, so one's word never does.
func (s *HostSession) confirmWatch(ctx context.Context, r *pb.WatchRequest, part func(*pb.WatchResponse) *pb.WatchResponse) (agree.Confirmed[*pb.WatchResponse], error) {
	return confirm(ctx, s.Client, keeping(s.watching(r), part), need{held: heldFor(r.GetWaitMs()), twoAtOnce: true, witnessed: true}) // guard: second-look
}

// asWatched returns a bulletin in the form of an answer to Watch.
func (s *HostSession) asWatched(b Bulletin) *pb.WatchResponse {
	e, class := b.News.GetEpoch(), s.known.Load().GetStanding().GetAccount().GetClass()
	answer := &pb.WatchResponse{Epoch: e, Now: b.Now, Hosts: b.News.GetHosts(), CheckpointHash: b.News.GetCheckpointHash()}
	at, next := slices.Index(protocol.Classes(e), class), b.News.GetNextPuzzles()
	if at >= 0 && at < len(next) && next[at] != protocol.ClassParams(e, class).GetPuzzle() {
		answer.NextPuzzle = next[at]
	}
	return answer
}

// await returns the newest bulletin once it is the wanted one, or after a wait. It returns at once if no stream is alive, or on its first try.
func (s *subscription) await(ctx context.Context, wait time.Duration, wanted func(Bulletin) bool) (_ Bulletin, alive bool) {
	for end := time.Now().Add(wait); ; {
		changed := s.onChange.Wait()
		b, alive := s.latest()
		if !alive && !s.isOpening() || !time.Now().Before(end) || alive && wanted(b) || !wake.Sleep(ctx, time.Until(end), changed) {
			return b, alive
		}
	}
}

// isOpening reports whether one of the first two streams may be on its first try.
func (s *subscription) isOpening() bool {
	return s.setbacks.Load() < min(2, int64(len(s.client.cluster.members.Load().endpoints))) && !s.idle.Load()
}

// awaitLife returns once a stream is alive.
func (s *subscription) awaitLife(ctx context.Context) {
	for changed := s.onChange.Wait(); ctx.Err() == nil; changed = s.onChange.Wait() {
		if _, alive := s.latest(); alive {
			return
		}
		wake.Sleep(ctx, clocksLife, changed)
	}
}
