package host

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/support/stack"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// leastTestDelay lets the second keeper apply what the first has. Before longestTestDelay, any statement is tested.
	leastTestDelay, longestTestDelay = 250 * time.Millisecond, time.Minute
	// New terms are tested after one part in promptParts of the work phase, and at most longestPromptDelay, as work under false ones is lost.
	promptParts, longestPromptDelay = 32, 2 * time.Second
	// Claims are tested one part in claimParts of the work phase before the seal, and votes one part in voteParts of the window after they are cast.
	claimParts, voteParts = 6, 8
	// With mostPending statements the test begins at once. While no second keeper answers, older ones are dropped.
	mostPending = 128
)

// finding is what a second keeper shows of a statement.
type finding int

const (
	borneOut finding = iota
	// A doubtful statement may have been true for a moment. Its keeper is left, and not accused.
	doubtful
	// An untrue statement needs at most its post sent again. After a misleading one the host must start its term again.
	untrue
	misleading
)

// statement is something that some keepers have told the host.
type statement struct {
	about string
	by    []uint64
	// A later statement with the same topic, if it has one, takes this one's place.
	topic string
	test  func(context.Context, *second) (finding, error)
	// mend, if set, sends the post that may not have been logged.
	mend func(context.Context, Keeper) error
	// tried, if set, is called after each try at testing it.
	tried func()
}

// second is a keeper to which statements are put. One look-up serves them all.
type second struct {
	Keeper
	host []byte
	// seen is its answer to Watch, made between askedAt and heardAt.
	seen             *pb.WatchResponse
	askedAt, heardAt time.Time
}

// lookUp asks a keeper where the host stands. If current is set, the answer has all that a quorum had before.
func lookUp(ctx context.Context, k Keeper, host []byte, current bool) (_ *second, err error) {
	if current {
		if _, err := k.GetSettings(ctx, new(pb.GetSettingsRequest)); err != nil {
			return nil, err
		}
	}
	s := &second{Keeper: k, host: host, askedAt: time.Now()}
	// The generation leaves the roster out, unless the client lacks it.
	s.seen, err = k.Watch(ctx, &pb.WatchRequest{Host: host, Rules: protocol.Version, KnownGeneration: ^uint64(0)})
	s.heardAt = time.Now()
	return s, err
}

// testDelay returns how long a statement may wait to be tested, so that one look-up serves many, and comes after the busiest seconds.
// The caller holds the lock.
func (x *crossChecked) testDelay(prompt bool) time.Duration {
	e, now := x.news.GetEpoch(), x.clock.now()
	work, untilSeal := millis(e.GetParams().GetWorkMs()), millis(e.GetSealAt()-now)
	var delay time.Duration
	switch {
	case prompt:
		delay = min(work/promptParts, longestPromptDelay)
	case e.GetSeal() != nil:
		left := cmp.Or(max(e.GetDeadline()-now, 0), e.GetParams().GetEscalationMs()/2)
		delay = millis(min(e.GetParams().GetValidationMs()/voteParts, left/quarters))
	case protocol.MayBeginAnyMoment(e):
		delay = work / quarters
	case len(e.GetChallenge()) == 0:
		delay = millis(e.GetDueAt()-now) / 2
	case untilSeal < 2*leastTestDelay:
		delay = millis(e.GetParams().GetValidationMs() / voteParts) // it is too late to mend a claim
	default:
		delay = max(untilSeal-work/claimParts, untilSeal/quarters)
		return min(max(delay-rand.N(max(min(delay/2, work/promptParts), 1)), leastTestDelay), longestTestDelay)
	}
	delay = min(max(delay, leastTestDelay), longestTestDelay)
	return max(delay-rand.N(delay/2), leastTestDelay)
}

// note has a statement tested in time. The caller holds the lock.
func (x *crossChecked) note(s statement, prompt bool) {
	if len(s.by) == 0 || len(x.roster()) == 1 {
		s.finishTry()
		return
	}
	x.pending = slices.DeleteFunc(x.pending, func(old statement) bool { return s.topic != "" && old.topic == s.topic })
	x.pending = append(x.pending, s)
	x.testWithin(x.testDelay(prompt))
	if len(x.pending) == mostPending {
		x.testWithin(0)
	}
}

func (s statement) finishTry() {
	if s.tried != nil {
		s.tried()
	}
}

// testWithin brings the next test forward. The caller holds the lock.
func (x *crossChecked) testWithin(delay time.Duration) {
	at := time.Now().Add(delay)
	if !x.dueAt.IsZero() && !at.Before(x.dueAt) {
		return
	}
	x.dueAt = at
	if x.timer == nil {
		x.timer = time.AfterFunc(delay, x.testPending)
	} else {
		x.timer.Reset(delay)
	}
}

// testPending tests all statements so far. Those that no keeper could be asked about wait for the next to be noted.
func (x *crossChecked) testPending() {
	stack.Grow()
	x.testing <- struct{}{}
	defer func() { <-x.testing }()
	x.mu.Lock()
	all, p := x.pending, pass{crossChecked: x, host: x.host, seconds: map[uint64]*second{}}
	x.pending, x.dueAt = nil, time.Time{}
	x.mu.Unlock()
	var left []statement
	for _, s := range all {
		if len(left) > 0 || x.life.Err() != nil || p.settle(s) != nil {
			left = append(left, s)
		}
		s.finishTry()
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	x.pending = append(left[max(len(left)-mostPending, 0):], x.pending...)
}

// pass is one round of tests.
type pass struct {
	*crossChecked
	host    []byte
	seconds map[uint64]*second
}

// settle tests a statement, and acts if it is false. The first keeper to deny it may only lag, or lie itself, so two more have to.
func (p *pass) settle(s statement) error {
	f, _, err := p.putTo(s, nil, false)
	if err != nil || f == borneOut {
		return unlessNobodyToAsk(err)
	}
	f, denier, err := p.putTo(s, nil, true)
	if err != nil || f == borneOut {
		return unlessNobodyToAsk(err)
	}
	f, _, err = p.putTo(s, denier, true)
	if err == nil && f != borneOut { // guard: leave-liar
		p.leave(s, f)
	}
	if s.mend != nil && (err != nil || f != borneOut) {
		_, _, failure := ask(p.life, p.crossChecked, s.by, func(ctx context.Context, k Keeper) (any, error) { return nil, s.mend(ctx, k) })
		if !isRefusal(failure) {
			return failure
		}
	}
	return nil
}

func unlessNobodyToAsk(err error) error {
	if errors.Is(err, errNobodyToAsk) {
		return nil
	}
	return err
}

// putTo tests a statement with the first keeper that answers, other than its makers and some more. A keeper that refuses the look-up has not answered.
func (p *pass) putTo(s statement, without []uint64, current bool) (finding, []uint64, error) {
	choices := p.choices(slices.Concat(s.by, without))
	err := errNobodyToAsk
	for _, keeper := range choices {
		var f finding
		if f, err = p.putToKeeper(s, keeper, current); err == nil {
			return f, []uint64{keeper}, nil
		}
		p.putLast(keeper)
	}
	return borneOut, nil, err
}

func (p *pass) putToKeeper(s statement, keeper uint64, current bool) (finding, error) {
	if current || p.seconds[keeper] == nil {
		other, err := lookUp(p.life, p.via(keeper), p.host, current)
		if err != nil {
			return borneOut, err
		}
		p.seconds[keeper] = other
	}
	return s.test(p.life, p.seconds[keeper])
}
