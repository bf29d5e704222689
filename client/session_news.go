package client

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/shallow"
	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/internal/wire/agree"
	"kestrelgrid.example/assay/internal/wire/schedule"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// docs/bulletins.md states these values.
const (
	// catchUpWait is how long a keeper may take to reach a revision that two others have signed, and a stream to bring one.
	catchUpWait = 2 * time.Second
	// News are overdue this long after their time, and a host's share of its crowd's slack.
	overdueAfter = time.Second
	// firstWait is how long servers first hold a question for news that should be there. One that is frozen shows only after that.
	firstWait = 250 * time.Millisecond
)

// Watch answers a request that names no host from the bulletins, and sends nothing. While it cannot rely on them it polls, and the answer then
// has the host's standing. An answer of revision 0 has one server's word of a new challenge: check that, work on it, and ask again.
func (s *HostSession) Watch(ctx context.Context, r *pb.WatchRequest) (answer *pb.WatchResponse, err error) {
	if len(r.GetHost()) > 0 {
		answer, err = s.look(ctx, r)
	} else {
		answer, err = s.awaitNext(ctx, r)
	}
	return proto.CloneOf(answer), err
}

// awaitNext is await, but a caller that asks after an answer of revision 0 works on that challenge. So it gets no earlier epoch before its wait is over.
func (s *HostSession) awaitNext(ctx context.Context, r *pb.WatchRequest) (*pb.WatchResponse, error) {
	before := s.wordAfter.Load()
	if r.GetAfterRevision() != 0 || before == 0 {
		return s.await(ctx, r)
	}
	end, rest := time.Now().Add(heldFor(r.GetWaitMs())), proto.CloneOf(r)
	rest.AfterRevision = before
	for {
		answer, err := s.await(ctx, rest)
		rest.WaitMs = time.Until(end).Milliseconds()
		if err != nil || answer.GetEpoch().GetRevision() > before || rest.GetWaitMs() <= 0 {
			return answer, err
		}
	}
}

// await listens to the streams, and polls too while their silence shows nothing.
func (s *HostSession) await(ctx context.Context, r *pb.WatchRequest) (*pb.WatchResponse, error) {
	end, corrections := time.Now().Add(heldFor(r.GetWaitMs())), s.news.corrections.Load()
	isNews := func(b Bulletin) bool {
		e := b.News.GetEpoch()
		differs := e.GetRevision() > r.GetAfterRevision() || beginsWork(e, s.news.early.Load().GetEpoch()) || s.news.corrections.Load() != corrections
		return differs && !s.isBehind(b)
	}
	for ctx.Err() == nil {
		changed := s.news.onChange.Wait()
		b, alive := s.news.latest()
		switch trusted, left := s.silenceLeft(b, alive), time.Until(end); {
		case alive && (isNews(b) || trusted > 0 && left <= 0):
			return s.withEarlyNews(b), nil
		case trusted > 0 && left > 0:
			wake.Sleep(ctx, min(trusted, left), changed)
			continue
		}
		polling, stop := context.WithCancel(ctx)
		go func() {
			defer stop()
			s.news.awaitLife(polling, func(b Bulletin) bool { return isNews(b) || s.silenceLeft(b, true) > 0 })
		}()
		answer, err := s.poll(polling, r, end)
		isOvertaken := err != nil && polling.Err() != nil
		stop()
		if !isOvertaken {
			return answer, err
		}
	}
	return nil, ctx.Err()
}

// silenceLeft returns for how much longer silent streams mean that there are no news.
func (s *HostSession) silenceLeft(newest Bulletin, alive bool) time.Duration {
	if alive && s.isBehind(newest) || !alive && !s.news.isOpening() {
		return 0
	}
	if late, allLate := s.news.lateFor(); allLate {
		return min(s.spread()-late, s.untilOverdue())
	}
	return s.untilOverdue()
}

// isBehind reports whether two keepers have given a later revision than a bulletin's.
func (s *HostSession) isBehind(b Bulletin) bool {
	return b.News.GetEpoch().GetRevision() < s.known.Load().GetEpoch().GetRevision()
}

// untilOverdue returns the time until the next revision is overdue, or more than any wait if nothing says when that comes.
func (s *HostSession) untilOverdue() time.Duration {
	left, isSet := s.signed.untilNews()
	if !isSet {
		return schedule.Limit
	}
	return left + overdueAfter + s.spread()
}

// spread returns how long the host leaves to others of its crowd. In an outage all have cause to ask at the same moment.
func (s *HostSession) spread() time.Duration { return time.Duration(s.place * float64(s.crowdSlack())) }

// withEarlyNews returns a bulletin as an answer, with any challenge that a keeper has told of. It gives each such word once.
func (s *HostSession) withEarlyNews(b Bulletin) *pb.WatchResponse {
	early := s.news.early.Load()
	if !beginsWork(b.News.GetEpoch(), early.GetEpoch()) {
		return s.asWatched(b)
	}
	s.news.early.CompareAndSwap(early, nil)
	s.wordAfter.Store(b.News.GetEpoch().GetRevision())
	return withChallenge(s.asWatched(b), early.GetEpoch().GetChallenge(), early.GetCheckpointHash())
}

// poll waits for any keeper's word of news, by both paths, and then has two keepers give them.
// It ends when they are overdue, and from then on each wait is as long as all before.
func (s *HostSession) poll(ctx context.Context, after *pb.WatchRequest, end time.Time) (*pb.WatchResponse, error) {
	wait := s.untilOverdue()
	if wait <= 0 {
		wait = max(-wait, firstWait, s.crowdSlack())
	}
	r := proto.CloneOf(after)
	r.Host, r.WaitMs = s.host, max(min(wait+time.Millisecond, time.Until(end)), 0).Milliseconds()
	end = time.Now().Add(heldFor(r.GetWaitMs()))
	told, err := confirmUnless(ctx, s.Client, s.watching(r), need{held: heldFor(r.GetWaitMs()), twoAtOnce: true}, anyAnswer[*pb.WatchResponse]())
	if err != nil {
		return nil, err
	}
	known := s.lastConfirmed()
	e := known.GetEpoch()
	if e.GetRevision() >= r.GetAfterRevision() && e.GetRevision() != s.toldAfter.Load() && beginsWork(e, told.GetEpoch()) {
		s.toldAfter.Store(e.GetRevision())
		s.wordAfter.Store(e.GetRevision())
		return withChallenge(known, told.GetEpoch().GetChallenge(), told.GetCheckpointHash()), nil
	}
	// Neither path has had news for the whole wait. Only the last raises need the time anew.
	if known != nil && !time.Now().Before(end) && told.GetEpoch().GetRevision() == e.GetRevision() && e.GetPhase() != pb.Phase_PHASE_WORK {
		return known, nil
	}
	// The word may have been false, so the waits grow until the poll's is over.
	for wait = firstWait + s.crowdSlack(); ; wait *= 2 {
		r.WaitMs = max(min(wait, time.Until(end)), 0).Milliseconds()
		answer, err := s.lookAtAll(ctx, r)
		if err != nil || answer.GetEpoch().GetRevision() > r.GetAfterRevision() || r.GetWaitMs() < wait.Milliseconds() {
			return answer, err
		}
	}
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
	if _, allLate := s.news.lateFor(); allLate || alive && s.isBehind(newest) || !alive && !s.news.isOpening() {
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
	s.news.idle.Store(protocol.RulesOf(agreed.GetEpoch()) < protocol.Version7)
	s.news.retryNow.Fire()
	s.news.onChange.Fire()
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

// awaitLife returns once a stream is alive, and the newest bulletin is the wanted one.
func (s *subscription) awaitLife(ctx context.Context, wanted func(Bulletin) bool) {
	for changed := s.onChange.Wait(); ctx.Err() == nil; changed = s.onChange.Wait() {
		if b, alive := s.latest(); alive && wanted(b) {
			return
		}
		wake.Sleep(ctx, clocksLife, changed)
	}
}
