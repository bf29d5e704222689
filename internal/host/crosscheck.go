package host

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/wire/speakers"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// A host acts on one keeper's answer at once, and puts it to a second keeper in the background, in time
// to mend the harm. If two others contradict it, the host leaves that keeper. journal/second-opinions.md has the reasons.

// Keeper is the calls that a host may put to one chosen keeper.
type Keeper interface {
	API
	GetSettings(context.Context, *pb.GetSettingsRequest) (*pb.GetSettingsResponse, error)
}

// Network is a client that notes who answers it, as package speakers says. *client.Client implements it.
type Network[K Keeper] interface {
	Keeper
	Keepers() []*pb.Keeper
	Preferred() []uint64
	Via(keeper uint64) K
	Shun(keepers []uint64)
}

// CrossCheck returns an API for one host, on which no one keeper's word stands. Its checks end with life.
func CrossCheck[K Keeper](life context.Context, network Network[K], log *slog.Logger) API { // guard: cross-check
	x := &crossChecked{API: network, life: life, log: log, usual: network, roster: network.Keepers, preferred: network.Preferred, shun: network.Shun}
	x.testing = make(chan struct{}, 1)
	x.via = func(keeper uint64) Keeper { return network.Via(keeper) }
	x.polls, x.interruptPolls = context.WithCancel(context.Background())
	return x
}

type crossChecked struct {
	API
	life      context.Context
	log       *slog.Logger
	usual     Keeper
	via       func(uint64) Keeper
	roster    func() []*pb.Keeper
	preferred func() []uint64
	shun      func([]uint64)

	mu sync.Mutex
	// order has the keepers to ask by name, with those that have failed last. It lacks those that are caught.
	order, caught []uint64
	// shunned are those of the caught that the client has been told of.
	shunned []uint64
	// pending are tested when the timer fires, at dueAt. That is zero while there is no timer.
	pending []statement
	timer   *time.Timer
	dueAt   time.Time
	// testing admits one pass at a time. It is no mutex, since virtual time stands still behind one.
	testing chan struct{}

	// news is the last answer to Watch, by some keepers for the given host, and clock the time by those answers.
	news   *pb.WatchResponse
	newsBy []uint64
	host   []byte
	clock  clock
	// lookedUp is the last answer that a second keeper gave.
	lookedUp news
	// workTested is closed once the challenge and settings in news have been put to a second keeper.
	workTested chan struct{}
	// polls ends when the host should look again at once, without the keepers in newsNotFrom.
	polls          context.Context
	interruptPolls context.CancelFunc
	newsNotFrom    []uint64
	// misled is set until the host has been told to start its term again.
	misled bool
	// briefsFrom gave the last briefs. The next come from another keeper if otherBriefs is set.
	briefsFrom  []uint64
	otherBriefs bool
}

var (
	errMisled       = errors.New("a keeper has misled the host")
	errNobodyToAsk  = errors.New("there is no other keeper to ask")
	errLookingAgain = errors.New("the poll was ended to ask another keeper")
)

// ask makes a call without some keepers, and returns who has answered.
func ask[R any](ctx context.Context, x *crossChecked, without []uint64, call func(context.Context, Keeper) (R, error)) (answer R, by []uint64, err error) {
	if len(without) == 0 {
		ctx, heard := speakers.With(ctx)
		answer, err = call(ctx, x.usual)
		return answer, heard.Keepers(), err
	}
	err = errNobodyToAsk
	for _, keeper := range x.choices(without) {
		answer, err = call(ctx, x.via(keeper))
		if !client.Retryable(err) {
			return answer, []uint64{keeper}, err
		}
		x.putLast(keeper)
	}
	return answer, nil, err
}

// askTwiceIfRefused is ask, but returns a refusal only if two keepers give it, or a third that settles their difference.
func askTwiceIfRefused[R any](ctx context.Context, x *crossChecked, without []uint64, call func(context.Context, Keeper) (R, error)) (R, []uint64, error) {
	answer, by, err := ask(ctx, x, without, call)
	if errors.Is(err, errNobodyToAsk) {
		answer, by, err = ask(ctx, x, nil, call)
	}
	const mostFurtherKeepers = 2
	heard := by
	for range mostFurtherKeepers {
		if len(by) == 0 || !isRefusal(err) { // guard: second-refusal
			break
		}
		next, nextBy, nextErr := ask(ctx, x, heard, call)
		if errors.Is(nextErr, errNobodyToAsk) || pb.ReasonOf(nextErr) == pb.ReasonOf(err) {
			break
		}
		answer, by, err, heard = next, nextBy, nextErr, slices.Concat(heard, nextBy)
	}
	return answer, by, err
}

// isRefusal reports whether a keeper has turned down the request itself.
func isRefusal(err error) bool {
	return pb.ReasonOf(err) != pb.Reason_REASON_UNSPECIFIED && !client.Retryable(err)
}

// choices returns the keepers to ask by name, in turn.
func (x *crossChecked) choices(without []uint64) []uint64 {
	x.mu.Lock()
	defer x.mu.Unlock()
	listed := x.listed()
	x.order = slices.DeleteFunc(x.order, func(id uint64) bool { return !slices.Contains(listed, id) || slices.Contains(x.caught, id) })
	// The client's next choice is also its standby, so one more connection serves for both.
	for _, id := range listed {
		if !slices.Contains(x.order, id) && !slices.Contains(x.caught, id) {
			x.order = append(x.order, id)
		}
	}
	return slices.DeleteFunc(slices.Clone(x.order), func(id uint64) bool { return slices.Contains(without, id) })
}

// listed returns the roster's keepers, and shuns no more of them than leaves one in every majority. The caller holds the lock.
func (x *crossChecked) listed() []uint64 {
	ids := x.preferred()
	caught := slices.DeleteFunc(slices.Clone(x.caught), func(id uint64) bool { return !slices.Contains(ids, id) })
	caught = caught[max(len(caught)-(len(ids)-1)/2, 0):]
	if !slices.Equal(caught, x.shunned) {
		x.shun(caught)
	}
	x.caught, x.shunned = caught, caught
	return ids
}

func (x *crossChecked) putLast(keeper uint64) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if at := slices.Index(x.order, keeper); at >= 0 {
		x.order = append(slices.Delete(x.order, at, at+1), keeper)
	}
}

// leave stops calling the keepers behind a false statement, for as long as the process runs.
func (x *crossChecked) leave(s statement, f finding) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, keeper := range s.by {
		if slices.Contains(x.caught, keeper) {
			continue
		}
		x.caught = append(slices.Clip(x.caught), keeper)
		if f != doubtful {
			x.log.Warn("two keepers contradict a third, which this host now leaves", "keeper", keeper, "about", s.about,
				"advice", "Tell the market's operator.")
		}
	}
	x.listed()
	x.misled = x.misled || f == misleading
	x.interruptPolls()
}

// untilLookingAgain returns a context that also ends when an API's checks want the host to look again at once.
func untilLookingAgain(ctx context.Context, api API) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	x, checked := api.(*crossChecked)
	if !checked {
		return ctx, cancel
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	stop := context.AfterFunc(x.polls, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

// lookAgain has the host's next news come at once, and from other keepers.
func (x *crossChecked) lookAgain(without []uint64) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.newsNotFrom = without
	x.interruptPolls()
}
