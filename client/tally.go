package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/retry"
	"kestrelgrid.example/assay/internal/wire/agree"
	"kestrelgrid.example/assay/internal/wire/schedule"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	// keptOpinions is how many of a keeper's answers to a look-up can be matched. Keepers that are unequally far never read at one moment.
	keptOpinions = 3
	// leastRounds is how often a keeper that answers is asked, however short the client's patience. That is for outages, and a busy record is none.
	leastRounds = 2 * keptOpinions
	// The pause before a keeper is asked again doubles from firstRound to longestRound.
	firstRound, longestRound = 250 * time.Millisecond, time.Second
)

// tally is one call of confirm that goes on to further keepers.
type tally[T proto.Message] struct {
	need
	waiver[T]
	client *Client
	ask    question[T]

	// heard has the latest opinions of each keeper, newest first. Of the askers, asking may still give another.
	heard    map[uint64][]opinion[T]
	opinions chan opinion[T]
	askers   sync.WaitGroup
	asking   int
	// turns counts the opinions of keepers that were not named. named has the keepers that are, and is nil until all are asked.
	turns      int
	named      map[uint64]bool
	hasCarrier bool
	// fetching has the keepers that are asked for a witness. They are from witnessDue on, which sets wantsWitness.
	fetching     map[uint64]bool
	witnessDue   <-chan time.Time
	wantsWitness bool
	// The timer first ends the turns, which sets isLate, and then each wait for all, which sets isOver for a moment. slack is added to both.
	timer          <-chan time.Time
	slack          time.Duration
	isLate, isOver bool
	// allHeard is set once each keeper has spoken, or has failed when it was asked by name.
	allHeard bool
	// failure is that of the call which any keeper could have answered.
	failure error
	// aligning has the pairs whose alignment is under way, and aligned the words of those that have read the same entry.
	aligning   map[pair]bool
	alignments chan alignment[T]
	aligned    [][]*agree.Word[T]
}

// decide goes on from the first opinion, if there is one.
func (t *tally[T]) decide(ctx context.Context, news opinion[T]) opinion[T] {
	c := t.client
	if err := c.confirmRoster(ctx); err != nil {
		return opinion[T]{err: err}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer t.askers.Wait() // the caller may then change its request
	defer cancel()
	t.heard, t.opinions = map[uint64][]opinion[T]{}, make(chan opinion[T])
	t.fetching = map[uint64]bool{}
	t.aligning, t.alignments = map[pair]bool{}, make(chan alignment[T])
	if t.twoAtOnce {
		t.askOneBut(ctx, []uint64{c.route.current().keeper()})
		t.begin(ctx, func() opinion[T] { return t.hear(ctx, c) })
	}
	t.slack, t.isLate = c.crowdSlack(), c.fileOnly
	for ctx.Err() == nil {
		changed, listed := c.cluster.onChange.Wait(), c.witnesses()
		t.note(news)
		if verdict, reached := t.conclude(ctx, news, listed); reached {
			return verdict
		}
		t.askMore(ctx, news, listed)
		news = t.await(ctx, changed)
	}
	return opinion[T]{err: ctx.Err()}
}

func (t *tally[T]) isIdle() bool { return t.asking == 0 && len(t.aligning) == 0 }

// conclude returns the call's result, if an opinion that has just come or a wait that is over has settled that.
func (t *tally[T]) conclude(ctx context.Context, news opinion[T], listed []*pb.Keeper) (_ opinion[T], reached bool) {
	if t.isProven(news) {
		return news, true
	}
	agreed, found, firm := t.outcome(listed)
	hadHeardAll := t.allHeard
	t.allHeard = !slices.ContainsFunc(listed, func(k *pb.Keeper) bool { return len(t.heard[k.GetId()]) == 0 })
	hasNoThird := t.allHeard && len(t.speakers()) <= secondOpinion
	if found && (firm || t.isOver || hasNoThird) {
		return agreed, true
	}
	t.align(ctx, news)
	// This is the one place that takes a lone word. Keepers that were asked in turn say nothing of those that were not.
	if t.named != nil && (t.isOver || t.isIdle() || t.allHeard && !hadHeardAll) {
		if only, taken := t.loneWord(ctx); taken {
			return only, true
		}
	}
	switch {
	case !t.isIdle() || ctx.Err() != nil:
		return agreed, false
	case t.named == nil:
		return opinion[T]{err: t.failure}, len(t.heard) == 0 && t.failure != nil
	case found:
		return agreed, true
	}
	return opinion[T]{err: t.client.explainWitnesses(t.tooFew(len(listed)))}, true
}

// outcome returns what enough of some keepers have said alike. It is firm unless its moving numbers lag.
func (t *tally[T]) outcome(keepers []*pb.Keeper) (_ opinion[T], found, firm bool) {
	for _, pair := range t.aligned {
		if agreed, found, _ := agree.Among(pair, keepers, secondOpinion); found {
			return sharedAs(agreed), true, true
		}
	}
	var words []*agree.Word[T]
	for _, k := range keepers {
		for _, o := range t.heard[k.GetId()] {
			if o.counts() {
				words = append(words, o.word)
			}
		}
	}
	agreed, found, firm := agree.Among(words, keepers, t.needed(len(keepers)))
	return sharedAs(agreed), found, firm
}

// needed returns how many of a roster's keepers must give an answer.
func (t *tally[T]) needed(keepers int) int {
	if t.keepers == nil {
		return min(secondOpinion, keepers)
	}
	return min(t.keepers(keepers), keepers)
}

// askMore turns to the next keeper, to all, or to a carrier, as each becomes due.
func (t *tally[T]) askMore(ctx context.Context, news opinion[T], listed []*pb.Keeper) {
	switch {
	case t.named != nil:
		if t.isOver || t.isShort(listed) {
			t.askThroughCarrier(ctx, listed)
			t.wantsWitness = true
		}
	case t.isIdle() && !t.isLate && t.keepers == nil && news.counts() && t.turns < min(mostInTurn, len(listed)):
		t.askOneBut(ctx, slices.Collect(maps.Keys(t.heard)))
	case t.isIdle() || t.isLate:
		t.named, t.timer = map[uint64]bool{}, time.After(loneWait+t.slack+t.held)
		go t.client.seekRosterInForce(ctx)
		// The home relay carries all those questions, and could hold them until a lone word is taken.
		if t.alone != nil && t.client.route.current().relay {
			t.askBy(ctx, t.client.bySecondPath, slices.Collect(maps.Keys(t.heard)))
		}
	}
	t.askAll(ctx, listed)
	t.askForWitnesses(ctx, listed)
}

// await returns the next opinion, or none if something else has happened.
func (t *tally[T]) await(ctx context.Context, changed <-chan struct{}) (news opinion[T]) {
	t.isOver = false
	if t.isIdle() {
		return news
	}
	select {
	case news = <-t.opinions:
		if news.last {
			t.asking--
		}
	case outcome := <-t.alignments:
		t.noteAlignment(outcome)
	case <-t.timer:
		t.isLate, t.isOver, t.timer = true, t.named != nil, time.After(loneWait)
	case <-t.witnessDue:
		t.wantsWitness = true
	case <-changed:
	case <-ctx.Done():
	}
	return news
}

// hear asks once.
func (t *tally[T]) hear(ctx context.Context, way *Client) opinion[T] {
	start := time.Now()
	answer, keeper, err := whoAnswers(ctx, way, t.ask)
	if keeper == 0 && !way.isCarried() {
		keeper = cmp.Or(way.named, way.only)
	}
	o := opinion[T]{keeper: keeper, way: way, err: err, took: time.Since(start), last: true}
	o.answer, o.date = agree.Undated(answer)
	if o.counts() {
		o.word = agree.Said(keeper, answer, err)
	}
	return o
}

func (t *tally[T]) isProven(o opinion[T]) bool {
	return o.way != nil && o.err == nil && t.proven != nil && t.proven(o.answer)
}

// begin starts an asker, which gives the opinions of next until one is its last.
func (t *tally[T]) begin(ctx context.Context, next func() opinion[T]) {
	t.asking++
	t.askers.Go(func() {
		for o := next(); ; o = next() {
			select {
			case t.opinions <- o:
			case <-ctx.Done():
				return
			}
			if o.last {
				return
			}
		}
	})
}

// askOneBut asks whichever keeper can be reached, other than some.
func (t *tally[T]) askOneBut(ctx context.Context, keepers []uint64) {
	without := t.client.without
	if t.proven == nil { // no answer will do alone, so a second path would only be another that may hang
		without = t.client.besideHome
	}
	t.askBy(ctx, without, keepers)
}

func (t *tally[T]) askBy(ctx context.Context, without func([]uint64) (*Client, func()), keepers []uint64) {
	t.begin(ctx, func() opinion[T] {
		others, done := without(keepers)
		defer done()
		return t.hear(ctx, others)
	})
}

// askAll begins to ask by name those of some keepers that are not asked so yet, once it is time to.
func (t *tally[T]) askAll(ctx context.Context, keepers []*pb.Keeper) {
	for _, k := range keepers {
		if t.named == nil || t.named[k.GetId()] {
			continue
		}
		t.named[k.GetId()] = true
		if !t.hasTaken(k.GetId()) {
			t.keepAsking(ctx, func() *Client { return t.client.witness(k) })
		}
	}
}

// hasTaken reports whether a keeper has accepted a post, which is its last word.
func (t *tally[T]) hasTaken(keeper uint64) bool {
	return t.isPost && len(t.heard[keeper]) > 0 && t.heard[keeper][0].err == nil
}

// keepAsking asks one keeper until ctx ends, or the client's patience does.
func (t *tally[T]) keepAsking(ctx context.Context, way func() *Client) {
	patience := t.client.options.Patience
	if t.alone != nil {
		patience = max(patience, loneWait)
	}
	giveUpAt, pauses, round := time.Now().Add(patience), retry.Doubling(firstRound, longestRound), 0
	var o opinion[T]
	t.begin(ctx, func() opinion[T] {
		if round++; round > 1 {
			_ = retry.Wait(ctx, pauses.NextBackOff(), boundedPause(o.err, patience)) // if ctx ends, so does the next try
		}
		o = t.hear(ctx, way())
		o.last = o.err == nil && t.isPost || time.Now().After(giveUpAt) && (o.err != nil || round >= leastRounds)
		return o
	})
}

// boundedPause returns a refusal that asks for no longer a pause than the client's patience, or one keeper could hold a call for ever.
func boundedPause(err error, patience time.Duration) error {
	if err == nil {
		return nil
	}
	return &pb.Refusal{RetryAfterMs: min(refusalOf(err).GetRetryAfterMs(), patience.Milliseconds())}
}

// note files an opinion, and starts the timer at the first. It leaves out failures that say nothing of one keeper, such as a carrier's.
func (t *tally[T]) note(o opinion[T]) {
	if o.way != nil && !o.way.namesKeeper() {
		t.turns++
	}
	if t.timer == nil && o.way != nil && o.counts() {
		if !t.awaitsNews {
			t.slack += max(o.took-t.held, 0)
		}
		t.timer = t.endOfTurns()
		// In a crowd's queue, a witness's answer would be as late as the second keeper's own.
		t.witnessDue = time.After(secondWait + t.slack + min(schedule.AllDials(t.client.signed.hosts()), schedule.Limit/2))
	}
	if o.way == t.client && !o.counts() {
		t.failure = o.err
	}
	if o.keeper == 0 || t.hasTaken(o.keeper) || !o.counts() && !o.way.namesKeeper() {
		return
	}
	earlier := t.heard[o.keeper]
	if t.isPost {
		earlier = nil
	}
	t.heard[o.keeper] = append([]opinion[T]{o}, earlier[:min(len(earlier), keptOpinions-1)]...)
}

// endOfTurns returns when to ask all keepers, since one is late. A host never does: its scheduler
// sends a late question to one further keeper, and in a crowd that is late, all hosts' questions are.
func (t *tally[T]) endOfTurns() <-chan time.Time {
	if t.client.route.streamed.Load() {
		return make(chan time.Time)
	}
	return time.After(secondWait + t.slack)
}

// speakers returns the latest opinion of each keeper that has given one.
func (t *tally[T]) speakers() (spoken []opinion[T]) {
	for _, opinions := range t.heard {
		if at := slices.IndexFunc(opinions, opinion[T].counts); at >= 0 {
			spoken = append(spoken, opinions[at])
		}
	}
	return spoken
}

// loneWord returns the opinion of the only keeper that has one, if the need allows that.
func (t *tally[T]) loneWord(ctx context.Context) (only opinion[T], taken bool) {
	if spoken := t.speakers(); t.alone != nil && len(spoken) == 1 && ctx.Err() == nil {
		return spoken[0], t.alone(ctx, spoken[0])
	}
	return only, false
}

// tooFew says what each keeper has said.
func (t *tally[T]) tooFew(keepers int) error {
	var text strings.Builder
	fmt.Fprintf(&text, "%d keepers must give the same answer", t.needed(keepers))
	var digests []string
	for _, keeper := range slices.Sorted(maps.Keys(t.heard)) {
		o := t.heard[keeper][0]
		if o.err != nil {
			fmt.Fprintf(&text, "\nkeeper %d: %v", keeper, o.err)
			continue
		}
		if !slices.Contains(digests, o.word.Digest()) {
			digests = append(digests, o.word.Digest())
		}
		fmt.Fprintf(&text, "\nkeeper %d gives answer %d", keeper, slices.Index(digests, o.word.Digest())+1)
	}
	return &pb.Refusal{Reason: pb.Reason_REASON_UNAVAILABLE, Message: text.String()}
}
