package relay

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"kestrelgrid.example/assay/internal/serve"
	"kestrelgrid.example/assay/internal/serve/admit"
	"kestrelgrid.example/assay/internal/support/retry"
	"kestrelgrid.example/assay/internal/wire/envelope"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// batchBytes is the size at which a batch is sent without waiting for more.
	batchBytes = 512 << 10
	// Up to fullWindows relays have whole windows. More share as much, so that keepers' queues stay short, down to one part in leastWindowParts.
	fullWindows, leastWindowParts = 16, 8
	// While keepers are slow, a batcher's gap grows to one part in gapParts of the time that its last batch took, up to longestGap.
	// Its questions would only wait at the keepers, for whom each batch is a call and a signature.
	gapParts, longestGap = 2, 100 * time.Millisecond
	// From the seal on, the gap of polls is at least gapAClaim for each claim. A crowd's keepers are then short of cores, though they answer polls at once.
	gapAClaim = 500 * time.Nanosecond
	// calmGap takes the gap's place while only calm questions wait: polls that bring no news, or ask a second keeper.
	calmGap = 100 * time.Millisecond
	// overloadPause is how long questions that a keeper had no room for keep their places, so that no others follow them.
	overloadPause = time.Second
)

// batcherLimits bounds the batchers of each kind.
var batcherLimits = [...]struct {
	// window is the most questions that a batcher has at the keepers. So it sends no faster than they finish.
	window int
	// gap is the least time between two batches that are not full. A question in quiet times waits for nothing.
	gap time.Duration
}{
	envelope.Poll:        {window: 4096, gap: 10 * time.Millisecond},
	envelope.Post:        {window: 2048, gap: 10 * time.Millisecond},
	envelope.Opening:     {window: 512, gap: 20 * time.Millisecond},
	envelope.Claim:       {window: 8192, gap: 10 * time.Millisecond},
	envelope.Order:       {window: 1},
	envelope.Instruction: {window: 512, gap: 10 * time.Millisecond},
	envelope.LookUp:      {window: 64, gap: time.Millisecond},
	envelope.Page:        {window: 16, gap: time.Millisecond},
	envelope.Fetch:       {window: 64, gap: time.Millisecond},
}

// batchers has two batchers for each kind. Known hosts' connections have their own, so that no flood can fill their window.
type batchers [len(batcherLimits)]struct{ known, strangers *batcher }

// newBatchers returns batchers whose batches go to the keeper that choose returns.
func (r *Relay) newBatchers(choose func() *uplink) *batchers {
	all := new(batchers)
	relays := min(max(len(r.config.Network.GetRelays().GetRelays()), fullWindows), fullWindows*leastWindowParts)
	for kind, limits := range batcherLimits {
		window := max(limits.window*fullWindows/relays, 1)
		newBatcher := func(known bool) *batcher {
			return &batcher{relay: r, kind: envelope.Kind(kind), known: known, choose: choose, window: admit.NewGate(window)}
		}
		all[kind].known, all[kind].strangers = newBatcher(true), newBatcher(false)
	}
	return all
}

// pass sends a question to a keeper. A look-up that turns out to need the bucket goes again
// in another window, so that a hung bucket holds no place that the others need.
func (b *batchers) pass(ctx context.Context, kind envelope.Kind, question *pb.Question, calm bool) outcome {
	result := b.of(ctx, kind).pass(ctx, question, calm)
	if kind.IsLookUp() && serve.NeededBucket(result.err) {
		return b.of(ctx, envelope.Fetch).pass(ctx, question, calm)
	}
	return result
}

// of returns the batcher for a call.
func (b *batchers) of(ctx context.Context, kind envelope.Kind) *batcher {
	if serve.IsKnown(ctx) {
		return b[kind].known
	}
	return b[kind].strangers
}

// batcher gathers questions into batches. Those that wait for its window take turns by address and
// connection. Nothing bounds them but the server's memory, which refuses a call before it is uploaded.
type batcher struct {
	relay  *Relay
	kind   envelope.Kind
	known  bool
	choose func() *uplink
	window *admit.Gate

	mu     sync.Mutex
	next   []queued
	bytes  int
	sentAt time.Time
	// timer sends the next batch at dueAt.
	timer *time.Timer
	dueAt time.Time
	// took is how long the last batch to finish took, in nanoseconds.
	took atomic.Int64
}

// queued is one question in a batch, and where its outcome goes.
type queued struct {
	question *pb.Question
	calm     bool
	done     chan outcome
}

type outcome struct {
	reply *pb.AskResponse
	// knownKey is the known host that signed a new post, if any.
	knownKey []byte
	err      error
}

// pass sends a question to a keeper once. It then waits for the outcome even if its caller
// has left, so that the caller's room is held and the answer is charged to it.
func (b *batcher) pass(ctx context.Context, question *pb.Question, calm bool) outcome {
	if err := b.window.Enter(ctx, serve.SourceOf(ctx)); err != nil {
		return outcome{err: err}
	}
	t := queued{question: question, calm: calm, done: make(chan outcome, 1)}
	b.add(t)
	return <-t.done
}

func (b *batcher) add(t queued) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.next = append(b.next, t)
	b.bytes += len(t.question.GetRequest())
	switch dueAt := b.sentAt.Add(b.gap(t.calm)); {
	case len(b.next) == envelope.MaxBatch || b.bytes >= batchBytes:
		go b.send(b.takeLocked())
	case len(b.next) == 1 || dueAt.Before(b.dueAt):
		if b.timer != nil {
			b.timer.Stop()
		}
		b.dueAt, b.timer = dueAt, time.AfterFunc(time.Until(dueAt), func() { b.send(b.take()) })
	}
}

// gap returns how long after the last batch a question may be sent.
func (b *batcher) gap(calm bool) time.Duration {
	if calm {
		return calmGap
	}
	if b.kind == envelope.Claim { // it is in time while it waits at a keeper, but not while it waits here
		return batcherLimits[b.kind].gap
	}
	gap := time.Duration(b.took.Load()) / gapParts
	if b.kind == envelope.Poll {
		gap = max(gap, time.Duration(protocol.SealedClaims(b.relay.state.Load().epoch.GetSeal()))*gapAClaim)
	}
	return max(batcherLimits[b.kind].gap, min(gap, longestGap))
}

func (b *batcher) take() []queued {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.takeLocked()
}

func (b *batcher) takeLocked() []queued {
	batch := b.next
	if len(batch) > 0 {
		b.next, b.bytes, b.sentAt = nil, 0, time.Now()
	}
	return batch
}

var (
	errUnanswered = errors.New("the keeper left a question unanswered")
	errStrayItem  = errors.New("the keeper's answers do not fit the batch")
)

// send gives every question of a batch its outcome. A question holds its place in the window until then, even if its client has left.
func (b *batcher) send(batch []queued) {
	if len(batch) == 0 {
		return
	}
	u := b.choose()
	u.underWay.Add(int64(len(batch)))
	finish := func(i uint32, result outcome) {
		if batch[i].done == nil {
			return
		}
		u.underWay.Add(-1)
		b.window.Leave()
		batch[i].done <- result
		batch[i].done = nil
	}
	request := &pb.ForwardRequest{
		Token: b.relay.identity.Token, Revision: b.relay.state.Load().epoch.GetRevision(), Questions: make([]*pb.Question, len(batch)),
	}
	for i, t := range batch {
		request.Questions[i] = t.question
	}
	start := time.Now()
	u.usedAt.Store(&start)
	err := b.forward(u, request, finish)
	b.took.Store(int64(time.Since(start)))
	if err != nil && !connect.IsWireError(err) && !errors.Is(err, errOvertaken) {
		u.note(unreachable)
	}
	b.relay.metrics.noteBatch(b.kind, len(batch), err)
	if connect.CodeOf(err) == connect.CodeResourceExhausted {
		_ = retry.Wait(u.calls.Load(), overloadPause, nil) // it ends early if the keeper is lost
	}
	for i := range batch {
		finish(uint32(i), outcome{err: cmp.Or(err, errUnanswered)})
	}
}

func (b *batcher) forward(u *uplink, request *pb.ForwardRequest, finish func(uint32, outcome)) error {
	// These waited for the window while their keeper was found slow.
	if b.kind == envelope.Opening && b.relay.passedOver(u) {
		return errOvertaken
	}
	ctx, answered, end := b.compare(u)
	defer end(nil)
	err := b.exchange(ctx, u, request, func(i uint32, result outcome) {
		answered()
		finish(i, result)
	})
	if err != nil && errors.Is(context.Cause(ctx), errOvertaken) {
		return errOvertaken
	}
	return err
}

func (b *batcher) exchange(ctx context.Context, u *uplink, request *pb.ForwardRequest, finish func(uint32, outcome)) error {
	service := u.quick
	switch b.kind {
	case envelope.Opening, envelope.Order:
		service = u.bulk
	case envelope.Page, envelope.Fetch:
		service = u.pages
	}
	ctx, call := connect.NewClientContext(ctx)
	if b.kind == envelope.LookUp || b.kind == envelope.Page {
		call.RequestHeader().Set(serve.NoBucketHeader, "1")
	}
	if !b.known {
		call.RequestHeader().Set(serve.StrangersHeader, "1")
	}
	stream, err := service.Forward(ctx, request)
	if err != nil {
		return err
	}
	defer stream.Close()
	stray := func(item *pb.ForwardResponse_Item) bool {
		return int(item.GetQuestion()) >= len(request.GetQuestions())
	}
	for stream.Receive() {
		items := stream.Msg().GetItems()
		if len(items) == 0 || slices.ContainsFunc(items, stray) {
			return errStrayItem
		}
		// Only answers tell a relay the record's time.
		b.relay.bursts.Expect(b.relay.state.Load().epoch.GetSealAt(), stream.Msg().GetAttestation().GetNow())
		tree := envelope.NewTree(request.GetQuestions(), items)
		for position, item := range items {
			reply := &pb.AskResponse{
				Answer: item.GetAnswer(), Attestation: stream.Msg().GetAttestation(), Position: uint32(position), Path: tree.Path(position),
			}
			finish(item.GetQuestion(), outcome{reply: reply, knownKey: item.GetKnownKey()})
		}
	}
	return stream.Err()
}
