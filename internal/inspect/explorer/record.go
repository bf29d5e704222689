package explorer

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// docs/explorer.md states these limits.
const (
	// patience outlasts most elections.
	patience      = 1500 * time.Millisecond
	headTimeout   = 5 * time.Second
	surveyTimeout = time.Second

	studiesAtOnce = 4
	keptSummaries = 4096
	keptAnswers   = 4096
	// keptEpochs bounds the epochs whose facts and census are in memory.
	keptEpochs = 6
	// keptMoments lets the live page and one other epoch both be served without going through their hosts again.
	keptMoments = 2
)

// record is all that the explorer asks of the keepers.
type record struct {
	*reads
	// held is set for the record that pages fall back on without a quorum. See held.go.
	held bool
}

// reads is how the explorer reads, and what it has read.
type reads struct {
	ctx    context.Context
	client *client.Client

	// source is where calls go, and unserved is set if the last survey found no keeper with a quorum.
	source   atomic.Pointer[source]
	unserved atomic.Bool
	// loneAt is when the client last took one keeper's word, since it could reach no other.
	loneAt atomic.Pointer[time.Time]

	// Heads and surveys are outside the budget, as rounds bound them.
	budget
	// scanning lets one census be taken at a time, and studying a few pages go through a whole epoch.
	scanning, studying *semaphore.Weighted

	heads   rounds[head]
	surveys rounds[*pb.NetworkStatus]
	// settled is the last epoch that is settled. One keeper's status counts only until a quorum answers.
	settled atomic.Uint64
	// heldHead has the open epoch at the furthest that it was seen.
	heldHead atomic.Pointer[head]
	// answers has what pages about single hosts last showed, and names their keys.
	answers *lru.Cache[question, any]
	names   *lru.Cache[string, []byte]

	summaries *lru.Cache[uint64, *pb.Epoch]
	figures   *lru.Cache[uint64, *pb.Figures]
	details   details
	studied   *lru.Cache[moment, *sealed]
	directory directory
}

func newRecord(ctx context.Context, c *client.Client) *record {
	r := &reads{
		ctx: ctx, budget: newBudget(), scanning: semaphore.NewWeighted(1), studying: semaphore.NewWeighted(studiesAtOnce),
	}
	r.client = c.Share(client.Options{Patience: patience, Unconfirmed: func(uint64) { r.loneAt.Store(new(time.Now())) }})
	r.heads.gap = headGap
	r.source.Store(newSource(0, nil, nil))
	r.heldHead.Store(&head{err: errNoQuorum})
	r.directory.places = map[protocol.Key]int{}
	// These fail only for a size below 1.
	r.summaries, _ = lru.New[uint64, *pb.Epoch](keptSummaries)
	r.figures, _ = lru.New[uint64, *pb.Figures](keptSummaries)
	r.details.older, _ = lru.New[uint64, *detail](keptEpochs - 1)
	r.studied, _ = lru.New[moment, *sealed](keptMoments)
	r.answers, _ = lru.New[question, any](keptAnswers)
	r.names, _ = lru.New[string, []byte](keptAnswers)
	return &record{reads: r}
}

// restsOnOne reports whether a page that has just been read may show a lone keeper's word.
func (r *record) restsOnOne() bool {
	at := r.loneAt.Load()
	return at != nil && time.Since(*at) < pageTimeout
}

// head is the newest state of the record.
type head struct {
	// open is the open epoch as a quorum has it or as it is held, unless err says why not.
	open *pb.Epoch
	err  error
	// status is one keeper's own view, which needs no quorum. It is nil if none answered.
	status *pb.GetStatusResponse
}

// head returns a head that shows all that was committed before the call, unless the record is the held one.
func (r *record) head() head {
	if r.held {
		return *r.heldHead.Load()
	}
	latest, err := r.heads.join("", r.readHead)
	if err != nil {
		return head{err: err}
	}
	return latest
}

func (r *record) readHead() (h head) {
	ctx, cancel := context.WithTimeout(r.ctx, headTimeout)
	defer cancel()
	if s := r.source.Load(); s.lone != 0 {
		r.reconsider(ctx, s)
	}
	h.err = r.fromSource(ctx, func(ctx context.Context, c *client.Client) (err error) {
		if h.status, err = c.GetStatus(ctx, new(pb.GetStatusRequest)); err != nil || r.source.Load().lone != 0 {
			return err
		}
		answer, err := c.GetEpoch(ctx, new(pb.GetEpochRequest))
		h.open = answer.GetEpoch()
		return err
	})
	reached := h.open.GetNumber()
	if h.open != nil {
		r.unserved.Store(false)
	} else {
		h.err = cmp.Or(h.err, errNoQuorum)
		if h.status != nil {
			h.status.Epoch, reached = backed(r.openEpochs(ctx, h.status.GetEpoch()))
		}
		reached = max(reached, r.settled.Load()+1)
	}
	r.settled.Store(reached - 1)
	r.hold(h)
	return h
}

// epoch returns an epoch's summary, with the head that it is from if it is the
// open one. A settled epoch needs no quorum.
func (r *record) epoch(ctx context.Context, number uint64) (*pb.Epoch, head, error) {
	if number > r.settled.Load() {
		switch h := r.head(); {
		case number == h.open.GetNumber():
			return h.open, h, nil
		case number <= r.settled.Load():
		case h.err != nil:
			return nil, h, h.err
		default:
			return nil, h, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "epoch %d has not begun; the open epoch is %d", number, h.open.GetNumber())
		}
	}
	e, err := r.settledEpoch(ctx, number)
	return e, head{}, err
}

func (r *record) settledEpoch(ctx context.Context, number uint64) (*pb.Epoch, error) {
	if e, kept := r.summaries.Get(number); kept {
		return e, nil
	}
	answer, err := call(ctx, r, (*client.Client).GetEpoch, &pb.GetEpochRequest{Epoch: number})
	if isSettled(answer.GetEpoch()) {
		r.summaries.Add(number, answer.GetEpoch())
	}
	return answer.GetEpoch(), err
}

// lastSealed returns the newest epoch that has a seal, as of a head.
func (r *record) lastSealed(ctx context.Context, h head) (*pb.Epoch, error) {
	switch {
	case h.err != nil || h.open.GetSeal() != nil:
		return h.open, h.err
	case h.open.GetNumber() == 1:
		return nil, pb.Refuse(pb.Reason_REASON_NOT_SEALED, "the first epoch is not sealed yet")
	}
	return r.settledEpoch(ctx, h.open.GetNumber()-1)
}

func (r *record) survey() (*pb.NetworkStatus, error) {
	return r.surveys.join("", func() *pb.NetworkStatus { return r.client.Survey(r.ctx, surveyTimeout) })
}

func isSettled(e *pb.Epoch) bool { return e.GetPhase() == pb.Phase_PHASE_SETTLED }
