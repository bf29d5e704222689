package relay

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/serve"
	"kestrelgrid.example/assay/internal/serve/admit"
	"kestrelgrid.example/assay/internal/wire/envelope"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	// batchBytes is the size at which a batch is sent without waiting for more.
	batchBytes = 512 << 10
	// Up to fullWindows relays have whole windows. More share as much, so that keepers' queues stay short, down to one part in leastWindowParts.
	fullWindows, leastWindowParts = 16, 8
	// While keepers are slow, a lane's gap grows to one part in gapParts of the time that its last batch took, up to longestGap.
	// Its questions would only wait at the keepers, for whom each batch is a call and a signature.
	gapParts, longestGap = 4, 100 * time.Millisecond
	// overloadPause is how long questions that a keeper had no room for keep their places, so that no others follow them.
	overloadPause = time.Second
)

// laneLimits bounds the lanes of each kind. docs/relays.md states these values.
var laneLimits = [...]struct {
	// window is the most questions that a lane has at the keepers. So it sends no faster than they finish.
	window int
	// gap is the least time between two batches that are not full. A question in quiet times waits for nothing.
	gap time.Duration
}{
	envelope.Poll:    {window: 4096, gap: 10 * time.Millisecond},
	envelope.Post:    {window: 2048, gap: 10 * time.Millisecond},
	envelope.Opening: {window: 512, gap: 20 * time.Millisecond},
	envelope.Order:   {window: 1},
	envelope.LookUp:  {window: 64, gap: time.Millisecond},
}

// lanes has two lanes for each kind. Known hosts' connections have their own, so that no flood can fill their window.
type lanes [len(laneLimits)]struct{ known, strangers *lane }

// newLanes returns lanes whose batches go to the keeper that choose returns.
func (r *Relay) newLanes(choose func() *uplink) *lanes {
	all := new(lanes)
	relays := min(max(len(r.config.Network.GetRelays().GetRelays()), fullWindows), fullWindows*leastWindowParts)
	for kind, limits := range laneLimits {
		window := max(limits.window*fullWindows/relays, 1)
		newLane := func(known bool) *lane {
			return &lane{relay: r, kind: envelope.Kind(kind), known: known, choose: choose, window: admit.NewGate(window)}
		}
		all[kind].known, all[kind].strangers = newLane(true), newLane(false)
	}
	return all
}

// of returns the lane for a call.
func (l *lanes) of(ctx context.Context, kind envelope.Kind) *lane {
	if serve.IsKnown(ctx) {
		return l[kind].known
	}
	return l[kind].strangers
}

// lane gathers questions into batches. Those that wait for its window take turns by address and
// connection. Nothing bounds them but the server's memory, which refuses a call before it is uploaded.
type lane struct {
	relay  *Relay
	kind   envelope.Kind
	known  bool
	choose func() *uplink
	window *admit.Gate

	mu     sync.Mutex
	next   []ticket
	bytes  int
	sentAt time.Time
	// took is how long the last batch to finish took.
	took time.Duration
}

// ticket is one question in a batch, and where its outcome goes.
type ticket struct {
	question *pb.Question
	done     chan outcome
}

type outcome struct {
	reply *pb.AskResponse
	// knownKey is the known host that signed a new post, if any.
	knownKey []byte
	err      error
}

// pass sends a question to a keeper once.
func (l *lane) pass(ctx context.Context, question *pb.Question) outcome {
	if err := l.window.Enter(ctx, serve.SourceOf(ctx)); err != nil {
		return outcome{err: err}
	}
	t := ticket{question: question, done: make(chan outcome, 1)}
	l.add(t)
	select {
	case result := <-t.done:
		return result
	case <-ctx.Done():
		return outcome{err: ctx.Err()}
	}
}

func (l *lane) add(t ticket) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.next = append(l.next, t)
	l.bytes += len(t.question.GetRequest())
	switch {
	case len(l.next) == envelope.MaxBatch || l.bytes >= batchBytes:
		go l.send(l.takeLocked())
	case len(l.next) == 1:
		gap := max(laneLimits[l.kind].gap, min(l.took/gapParts, longestGap))
		time.AfterFunc(gap-time.Since(l.sentAt), func() { l.send(l.take()) })
	}
}

func (l *lane) noteTime(took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.took = took
}

func (l *lane) take() []ticket {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.takeLocked()
}

func (l *lane) takeLocked() []ticket {
	batch := l.next
	l.next, l.bytes, l.sentAt = nil, 0, time.Now()
	return batch
}

var (
	errUnanswered = errors.New("the keeper left a question unanswered")
	errStrayItem  = errors.New("the keeper's answers do not fit the batch")
)

// send gives every ticket of a batch its outcome. A ticket holds its place in the window until then, even if its client has left.
func (l *lane) send(batch []ticket) {
	if len(batch) == 0 {
		return
	}
	u := l.choose()
	u.underWay.Add(int64(len(batch)))
	finish := func(i uint32, result outcome) {
		if batch[i].done == nil {
			return
		}
		u.underWay.Add(-1)
		l.window.Leave()
		batch[i].done <- result
		batch[i].done = nil
	}
	request := &pb.ForwardRequest{
		Token: l.relay.identity.Token, Revision: l.relay.state.Load().epoch.GetRevision(), Questions: make([]*pb.Question, len(batch)),
	}
	for i, t := range batch {
		request.Questions[i] = t.question
	}
	start := time.Now()
	err := l.forward(u, request, finish)
	l.noteTime(time.Since(start))
	if err != nil && !connect.IsWireError(err) && !errors.Is(err, errOvertaken) {
		u.note(unreachable)
	}
	l.relay.metrics.noteBatch(l.kind, len(batch), err)
	if connect.CodeOf(err) == connect.CodeResourceExhausted {
		_ = client.Pause(*u.calls.Load(), overloadPause, nil) // it ends early if the keeper is lost
	}
	for i := range batch {
		finish(uint32(i), outcome{err: cmp.Or(err, errUnanswered)})
	}
}

func (l *lane) forward(u *uplink, request *pb.ForwardRequest, finish func(uint32, outcome)) error {
	// These waited for the window while their keeper was found slow.
	if l.kind == envelope.Opening && l.relay.passedOver(u) {
		return errOvertaken
	}
	ctx, answered, end := l.compare(u)
	defer end(nil)
	err := l.exchange(ctx, u, request, func(i uint32, result outcome) {
		answered()
		finish(i, result)
	})
	if err != nil && errors.Is(context.Cause(ctx), errOvertaken) {
		return errOvertaken
	}
	return err
}

func (l *lane) exchange(ctx context.Context, u *uplink, request *pb.ForwardRequest, finish func(uint32, outcome)) error {
	service := u.quick
	if l.kind == envelope.Opening || l.kind == envelope.Order {
		service = u.bulk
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
		u.heard.Add(1)
		items := stream.Msg().GetItems()
		if len(items) == 0 || slices.ContainsFunc(items, stray) {
			return errStrayItem
		}
		// Only answers tell a relay the record's time.
		l.relay.bursts.Expect(l.relay.state.Load().epoch.GetSealAt(), stream.Msg().GetAttestation().GetNow())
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
