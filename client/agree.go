package client

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/retry"
	"kestrelgrid.example/assay/internal/wire/hedge"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	// secondOpinion is how many keepers make an answer more than one faulty keeper's word.
	secondOpinion = 2
	// tiebreakWait is how long an answer whose moving numbers lag waits for a better one.
	tiebreakWait = 500 * time.Millisecond
	// loneWait is how long the other keepers have to answer before one counts as the only one that can.
	loneWait = 3 * time.Second
	// keptOpinions is how many of a keeper's answers to a look-up can be matched. Keepers that are unequally far never read at one moment.
	keptOpinions = 3
	// leastRounds is how often a keeper that answers is asked, however short the client's patience. That is for outages, and a busy record is none.
	leastRounds = 2 * keptOpinions
)

// agreement is a question to which several keepers must give the same answer. journal/payouts-on-four-keepers.md has the reasons.
type agreement[T any] struct {
	ask func(context.Context, *Client) (T, error)
	// gist returns the part of an answer that must be the same.
	gist func(T) string
	// split, if set, returns the gist in its place, with the moving numbers that it leaves out.
	split func(T) (string, []uint64)
	// needs returns how many of a roster's keepers must give an answer. The default is secondOpinion, which is also enough for any refusal.
	needs func(keepers int) int
	// lookUp is set if a keeper may answer otherwise later. Its answers must be messages.
	lookUp bool
	// lone, if set, reports whether to take the word of the only keeper that answers.
	lone func(ctx context.Context, keeper uint64, answer T) bool
}

// confirm makes a look-up until two keepers give answers with the same gist.
func confirm[R any, T proto.Message](ctx context.Context, c *Client, lookUp func(*Client, context.Context, R) (T, error), request R, gist func(T) string) (T, error) {
	ask := func(ctx context.Context, keeper *Client) (T, error) { return lookUp(keeper, ctx, request) }
	return agreement[T]{ask: ask, gist: gist, lookUp: true}.reach(ctx, c)
}

// opinion is what one keeper has said.
type opinion[T any] struct {
	keeper uint64
	answer T
	gist   string
	moving []uint64
	date   *pb.AsOf
	err    error
	// way is how the keeper was asked, and last is set if it is not asked again so.
	way  *Client
	last bool
}

func (o opinion[T]) counts() bool { return o.err == nil || isKeepersRefusal(o.err) }

func (o opinion[T]) isLike(other opinion[T]) bool {
	if !o.counts() || !other.counts() || (o.err == nil) != (other.err == nil) {
		return false
	}
	return o.gist == other.gist || o.err == nil && isStartOf(o.answer, other.answer)
}

func (o opinion[T]) hasNumbersOf(other opinion[T]) bool { return slices.Equal(o.moving, other.moving) }

// isKeepersRefusal reports whether a keeper has turned down the request itself.
func isKeepersRefusal(err error) bool {
	return pb.ReasonOf(err) != pb.Reason_REASON_UNSPECIFIED && !Retryable(err)
}

// namesKeeper reports whether the caller has chosen the keeper that is to answer.
func (c *Client) namesKeeper() bool { return c.only != 0 || c.named != 0 }

// isAlone reports whether only one keeper can answer the client.
func (c *Client) isAlone() bool { return c.namesKeeper() || len(c.witnesses()) == 1 }

// afterOne is reach after the same call to any one keeper. That finds servers which the network file lacks, and has a post logged only once.
func (a agreement[T]) afterOne(ctx context.Context, c *Client) (first, agreed opinion[T]) {
	if !c.fileOnly {
		c.leaveSilent(ctx)
		first.answer, first.err = a.ask(ctx, c)
		if c.isAlone() || !first.counts() {
			return first, first
		}
	}
	agreed.answer, agreed.err = a.canvass(ctx, c)
	return first, agreed
}

// reach asks every keeper, and returns the first answer or refusal that enough of them give.
func (a agreement[T]) reach(ctx context.Context, c *Client) (T, error) {
	if !c.isAlone() {
		return a.canvass(ctx, c)
	}
	_, agreed := a.afterOne(ctx, c) // the answer may show that the keeper is alone no longer
	return agreed.answer, agreed.err
}

// tally is an agreement under way.
type tally[T any] struct {
	agreement[T]
	patience time.Duration
	opinions chan opinion[T]
	// heard has the latest opinions of each keeper that is asked, newest first. Of those keepers, asking may still give another.
	heard      map[uint64][]opinion[T]
	asking     int
	askers     sync.WaitGroup
	hasCarrier bool
	// aligning has the pairs whose alignment is under way, and aligned those that gave the same answer.
	aligning   map[pair]bool
	alignments chan alignment[T]
	aligned    []alignment[T]
}

func (a agreement[T]) canvass(ctx context.Context, c *Client) (none T, _ error) {
	if err := c.confirmRoster(ctx); err != nil {
		return none, err
	}
	ctx, cancel := context.WithCancel(ctx)
	t := &tally[T]{
		agreement: a, patience: c.options.Patience, opinions: make(chan opinion[T]), heard: map[uint64][]opinion[T]{},
		aligning: map[pair]bool{}, alignments: make(chan alignment[T]),
	}
	defer t.askers.Wait() // the caller may then change its request
	defer cancel()
	go c.seekRosterInForce(ctx)
	lonely := time.Tick(loneWait)
	var tiebreakOver <-chan time.Time
	var news opinion[T]
	for {
		changed, listed := c.cluster.onChange.Wait(), c.witnesses()
		t.askAll(ctx, listed, c.witness)
		agreed, found, firm := t.outcome(listed)
		if !firm && news.isDated() {
			t.align(ctx, news)
		}
		news = opinion[T]{}
		switch {
		case found && (firm || t.hasNoThird()):
			return agreed.answer, agreed.err
		case found && tiebreakOver == nil:
			tiebreakOver = time.After(tiebreakWait)
		case t.asking == 0 && len(t.aligning) == 0 && ctx.Err() == nil:
			return none, c.explainWitnesses(t.tooFew(len(listed)))
		case !found && t.isShort(listed):
			t.askThroughCarrier(ctx, c, listed)
		}
		select {
		case news = <-t.opinions:
			t.note(news)
		case outcome := <-t.alignments:
			t.noteAlignment(outcome)
		case <-changed:
		case <-tiebreakOver:
			if found {
				return agreed.answer, agreed.err
			}
			tiebreakOver = nil
		case <-lonely:
			if o, taken := t.loneWord(ctx); taken {
				return o.answer, o.err
			}
			t.askThroughCarrier(ctx, c, listed)
		case <-ctx.Done():
			return none, ctx.Err()
		}
	}
}

// askAll begins to ask those of some keepers that are not asked yet.
func (t *tally[T]) askAll(ctx context.Context, keepers []*pb.Keeper, reach func(*pb.Keeper) *Client) {
	for _, k := range keepers {
		if _, asked := t.heard[k.GetId()]; !asked {
			t.heard[k.GetId()] = nil
			t.begin(ctx, k, reach)
		}
	}
}

func (t *tally[T]) begin(ctx context.Context, keeper *pb.Keeper, reach func(*pb.Keeper) *Client) {
	t.asking++
	t.askers.Go(func() { t.keepAsking(ctx, keeper, reach) })
}

// keepAsking asks one keeper until ctx ends, or the client's patience does.
func (t *tally[T]) keepAsking(ctx context.Context, keeper *pb.Keeper, reach func(*pb.Keeper) *Client) {
	if t.lookUp {
		ctx = asOf(ctx, latestEntry)
	}
	giveUpAt := time.Now().Add(t.patience)
	for pauses, round := retry.Doubling(hedge.LeastDelay, time.Second), 1; ; round++ {
		o := t.hear(ctx, keeper.GetId(), reach(keeper))
		o.last = o.err == nil && !t.lookUp || time.Now().After(giveUpAt) && (o.err != nil || round >= leastRounds)
		select {
		case t.opinions <- o:
		case <-ctx.Done():
			return
		}
		if o.last || retry.Wait(ctx, pauses.NextBackOff(), boundedPause(o.err, t.patience)) != nil {
			return
		}
	}
}

// hear asks one keeper once.
func (a agreement[T]) hear(ctx context.Context, keeper uint64, way *Client) opinion[T] {
	answer, err := a.ask(ctx, way)
	o := opinion[T]{keeper: keeper, way: way, err: err}
	o.answer, o.date = undated(answer)
	switch {
	case err != nil:
		o.gist = pb.ReasonOf(err).String()
	case a.split != nil:
		o.gist, o.moving = a.split(o.answer)
	default:
		o.gist = a.gist(o.answer)
	}
	return o
}

// boundedPause returns a refusal that asks for no longer a pause than the client's patience, or one keeper could hold a call for ever.
func boundedPause(err error, patience time.Duration) error {
	if err == nil {
		return nil
	}
	return &pb.Refusal{RetryAfterMs: min(refusalOf(err).GetRetryAfterMs(), patience.Milliseconds())}
}

// note leaves out a carrier's failure, which says nothing of the keeper, and whatever follows a post's acknowledgement.
func (t *tally[T]) note(o opinion[T]) {
	if o.last {
		t.asking--
	}
	earlier := t.heard[o.keeper]
	switch {
	case o.way.isCarried() && !o.counts():
	case t.lookUp:
		t.heard[o.keeper] = append([]opinion[T]{o}, earlier[:min(len(earlier), keptOpinions-1)]...)
	case len(earlier) == 0 || earlier[0].err != nil:
		t.heard[o.keeper] = []opinion[T]{o}
	}
}

func (t *tally[T]) needed(keepers int, refusal error) int {
	if t.needs == nil || refusal != nil {
		return min(secondOpinion, keepers)
	}
	return min(t.needs(keepers), keepers)
}

// loneWord returns the opinion of the only keeper that has one, if the question allows that.
func (t *tally[T]) loneWord(ctx context.Context) (only opinion[T], taken bool) {
	speakers := 0
	for _, opinions := range t.heard {
		if at := slices.IndexFunc(opinions, opinion[T].counts); at >= 0 {
			only = opinions[at]
			speakers++
		}
	}
	return only, t.lone != nil && speakers == 1 && only.err == nil && t.lone(ctx, only.keeper, only.answer)
}

// tooFew says what each keeper has said.
func (t *tally[T]) tooFew(keepers int) error {
	var text strings.Builder
	fmt.Fprintf(&text, "%d keepers must give the same answer", t.needed(keepers, nil))
	var gists []string
	for _, keeper := range slices.Sorted(maps.Keys(t.heard)) {
		o := t.heard[keeper][0]
		if o.err != nil {
			fmt.Fprintf(&text, "\nkeeper %d: %v", keeper, o.err)
			continue
		}
		if !slices.Contains(gists, o.gist) {
			gists = append(gists, o.gist)
		}
		fmt.Fprintf(&text, "\nkeeper %d gives answer %d", keeper, slices.Index(gists, o.gist)+1)
	}
	return &pb.Refusal{Reason: pb.Reason_REASON_UNAVAILABLE, Message: text.String()}
}
