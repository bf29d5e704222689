package host

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Sound keepers' readings of record time are within clockToleranceMs of each other.
const clockToleranceMs = 1000

// Watch fails with errMisled, once, if the host has acted on a false answer.
func (x *crossChecked) Watch(ctx context.Context, r *pb.WatchRequest) (*pb.WatchResponse, error) {
	for {
		answer, err := x.poll(ctx, r)
		if !errors.Is(err, errLookingAgain) {
			return answer, err
		}
	}
}

func (x *crossChecked) poll(ctx context.Context, r *pb.WatchRequest) (*pb.WatchResponse, error) {
	x.mu.Lock()
	misled, without := x.misled, x.newsNotFrom
	x.misled, x.newsNotFrom = false, nil
	if x.polls.Err() != nil {
		x.polls, x.interruptPolls = context.WithCancel(context.Background())
		r = proto.CloneOf(r)
		r.AfterRevision, r.WaitMs = 0, 0
	}
	polls := x.polls
	x.mu.Unlock()
	if misled {
		return nil, errMisled
	}
	polling, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(polls, cancel)()
	start := time.Now()
	answer, by, err := askTwiceIfRefused(polling, x, without, func(ctx context.Context, k Keeper) (*pb.WatchResponse, error) { return k.Watch(ctx, r) })
	switch {
	case polls.Err() != nil && ctx.Err() == nil:
		return nil, errLookingAgain
	case err == nil && len(r.GetHost()) > 0:
		x.noteNews(r.GetHost(), news{WatchResponse: proto.CloneOf(answer), madeAfter: earliestMaking(r, answer, start), heardAt: time.Now()}, by)
	}
	return answer, err
}

// news is an answer to Watch, with the moments between which it was made.
type news struct {
	*pb.WatchResponse
	madeAfter, heardAt time.Time
}

func (x *crossChecked) noteNews(host []byte, said news, by []uint64) {
	x.mu.Lock()
	defer x.mu.Unlock()
	was, e, expected := x.news.GetEpoch(), said.GetEpoch(), x.clock.now()
	x.clock = x.clock.set(said.GetNow(), said.madeAfter)
	moved := x.clock.now() - expected
	sealedEarly := e.GetPhase() > pb.Phase_PHASE_WORK && said.GetNow() < e.GetSealAt()
	surprises := !protocol.SameTerms(was, e) || sealedEarly || max(moved, -moved) > clockToleranceMs ||
		otherCheckpoint(x.news, said.WatchResponse) || !sameRole(x.news, said.WatchResponse) || contradictsItself(e) ||
		e.GetRevision() < was.GetRevision() || poorer(said.WatchResponse, x.news)
	x.host, x.news, x.newsBy = host, said.WatchResponse, by
	earlier := x.lookedUp
	s := statement{about: "the epoch", by: by, test: func(_ context.Context, other *second) (finding, error) {
		return x.testNews(said, earlier, other), nil
	}}
	if !protocol.SameWork(was, e) {
		tested := make(chan struct{})
		x.workTested, s.tried = tested, sync.OnceFunc(func() { close(tested) })
	}
	x.note(s, surprises)
}

// testNews compares an answer with a second keeper's later one, and with that of the test before, if there was one.
func (x *crossChecked) testNews(said, earlier news, other *second) finding {
	later := other.seen
	if falseEpoch(said.GetEpoch(), later.GetEpoch()) || falseStanding(said.WatchResponse, later) || otherCheckpoint(said.WatchResponse, later) {
		return misleading
	}
	earlierTime := earlier
	if earlier.WatchResponse == nil { // the answer came while the first test was under way
		x.mu.Lock()
		earlierTime = x.lookedUp
		x.mu.Unlock()
	}
	if falseTime(earlierTime, said, other.news()) {
		return untrue
	}
	isWorse := func(than *pb.WatchResponse) bool {
		return poorer(said.WatchResponse, than) || hidesAddress(said.WatchResponse, than)
	}
	if isWorse(earlier.WatchResponse) && isWorse(later) {
		return doubtful
	}
	x.mu.Lock()
	x.lookedUp = other.news()
	newest, by := x.news, x.newsBy
	x.mu.Unlock()
	// These may have changed a moment ago, so nobody is blamed.
	has, is := newest.GetEpoch(), later.GetEpoch()
	missesCall := has.GetNumber() == is.GetNumber() && has.GetCounts().GetCalled() == 0 && is.GetCounts().GetCalled() > 0
	if has.GetRevision() < is.GetRevision() || missesCall || poorer(newest, later) || hidesAddress(newest, later) {
		x.lookAgain(by)
	}
	return borneOut
}

func sameSigner(a, b *pb.WatchResponse) bool {
	return bytes.Equal(a.GetStanding().GetAccount().GetSigner(), b.GetStanding().GetAccount().GetSigner())
}

// sameRole reports whether two answers agree on whether the host is to work, in which class and under which key.
func sameRole(a, b *pb.WatchResponse) bool {
	x, y := a.GetStanding(), b.GetStanding()
	return sameSigner(a, b) && x.GetLeaving() == y.GetLeaving() && x.GetAccount().GetClass() == y.GetAccount().GetClass()
}

// otherCheckpoint reports whether two answers of one work phase differ on what its challenge signs.
func otherCheckpoint(a, b *pb.WatchResponse) bool {
	x, y := a.GetEpoch(), b.GetEpoch()
	return protocol.SameAttempt(x, y) && x.GetPhase() == pb.Phase_PHASE_WORK && y.GetPhase() == pb.Phase_PHASE_WORK &&
		protocol.RulesOf(y) >= protocol.Version5 && !bytes.Equal(a.GetCheckpointHash(), b.GetCheckpointHash())
}

// contradictsItself reports whether a summary has a challenge or a seed that its phase cannot have yet.
func contradictsItself(e *pb.Epoch) bool {
	return len(e.GetChallenge()) > 0 && e.GetPhase() < pb.Phase_PHASE_WORK || e.GetSeal() != nil && e.GetPhase() < pb.Phase_PHASE_VALIDATION
}

// falseEpoch reports whether no passing of time leads from one summary to the other.
func falseEpoch(said, later *pb.Epoch) bool {
	switch {
	case said.GetRevision() > later.GetRevision() || said.GetNumber() > later.GetNumber() || contradictsItself(said):
		return true
	case said.GetRevision() == later.GetRevision():
		if !protocol.FitOneRevision(said, later) {
			return true
		}
	case !protocol.SameAttempt(said, later):
		return said.GetNumber() == later.GetNumber() && said.GetAttempt() > later.GetAttempt()
	}
	falseWork := len(said.GetChallenge()) > 0 && (!protocol.SameWork(said, later) || protocol.ChallengeAt(said) != protocol.ChallengeAt(later) || said.GetWorkAt() > later.GetWorkAt() || said.GetSealAt() > later.GetSealAt())
	falseLayout := protocol.RulesOf(said) == protocol.RulesOf(later) && said.GetWideOpenings() != later.GetWideOpenings()
	return falseWork || falseLayout || said.GetPhase() > later.GetPhase() || said.GetSeal() != nil && !proto.Equal(said.GetSeal(), later.GetSeal())
}

// falseStanding is falseEpoch for the host's own place.
func falseStanding(said, later *pb.WatchResponse) bool {
	a, b := said.GetStanding(), later.GetStanding()
	switch {
	case !protocol.SameAttempt(said.GetEpoch(), later.GetEpoch()):
		return false
	case !sameSigner(said, later):
		return len(b.GetAccount().GetOwner()) == 0 // only an owner replaces a key, which drops the claim
	case falseClass(a, b, len(later.GetEpoch().GetClasses()) > 0), a.GetLeaving() && !b.GetLeaving():
		return true
	case said.GetEpoch().GetSeal() != nil:
		return a.GetScore() != b.GetScore() || !bytes.Equal(a.GetRoot(), b.GetRoot()) || !proto.Equal(a.GetSeat(), b.GetSeat()) || a.GetOpened() && !b.GetOpened()
	}
	return later.GetEpoch().GetPhase() == pb.Phase_PHASE_WORK && (a.GetScore() > b.GetScore() || a.GetPace() > a.GetScore())
}

// falseClass reports whether a standing could put the host in another class than a later one of the same attempt allows.
func falseClass(said, later *pb.Standing, hasClasses bool) bool {
	a, b := said.GetAccount(), later.GetAccount()
	otherClass := a.GetClass() != b.GetClass() && (said.GetScore() > 0) == (later.GetScore() > 0)
	return otherClass || hasClasses && a.GetWeight() != b.GetWeight()
}

func (s *second) news() news { return news{s.seen, s.askedAt, s.heardAt} }

// falseTime reports whether a keeper's time fits neither of two second opinions, which fit each other. So a jump
// of the host's own clock, as when its machine sleeps, or of record time, accuses nobody. At the start there is only the later one.
func falseTime(earlier, said, later news) bool {
	return !timesFit(said, later) && (earlier.WatchResponse == nil || timesFit(earlier, later) && !timesFit(earlier, said))
}

// timesFit reports whether as much time has passed between two answers as the host has counted.
func timesFit(first, next news) bool {
	passed := next.GetNow() - first.GetNow()
	return passed <= next.heardAt.Sub(first.madeAfter).Milliseconds()+clockToleranceMs && passed >= next.madeAfter.Sub(first.heardAt).Milliseconds()-clockToleranceMs
}

// poorer reports whether one answer leaves the host less to stake than another of the same epoch, or has a lease that the other lacks.
func poorer(said, other *pb.WatchResponse) bool {
	e := other.GetEpoch()
	capital := func(r *pb.WatchResponse) uint64 { return protocol.Capital(e.GetParams(), r.GetStanding().GetAccount()) }
	leased := func(r *pb.WatchResponse) bool {
		return protocol.Leased(r.GetStanding().GetAccount().GetAbsence(), e.GetNumber())
	}
	return e.GetPhase() == pb.Phase_PHASE_WORK && said.GetEpoch().GetNumber() == e.GetNumber() &&
		(capital(said) < capital(other) || leased(said) && !leased(other))
}

// hidesAddress reports whether one answer lacks a new payout address that waits in another.
func hidesAddress(said, other *pb.WatchResponse) bool {
	next := func(r *pb.WatchResponse) string { return r.GetStanding().GetAccount().GetPayee().GetNextAddress() }
	return next(other) != "" && next(said) != next(other)
}
