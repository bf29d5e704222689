package checkers

import (
	"context"
	"crypto/sha256"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/internal/keeper/checks"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/vote"
)

var (
	errDismissed = errors.New("the checker has been found wrong")
	errNoResult  = errors.New("the checker has no result for a sample")
)

// member is a keeper's end of the link to one checker. It is a [checks.Remote].
type member struct {
	*link
	pool    *Pool
	log     *slog.Logger
	crew    checks.Crew
	machine []byte

	decoys    decoys
	dismissed atomic.Bool
	lastJob   atomic.Uint64
	// awaited has a channel for the result of each job, by its ID.
	awaited sync.Map
	// sawBug has the puzzles on which one of its engines has been outvoted.
	sawBug sync.Map
}

func newMember(p *Pool, l *link, hello *pb.CheckerHello) *member {
	m := &member{link: l, pool: p, log: p.log.With("checker", hello.GetName(), "from", l.conn.RemoteAddr())}
	m.crew.Checker, m.crew.Cores, m.crew.Memory = m, int(min(max(hello.GetCores(), 1), mostCores)), max(hello.GetMemory(), 1)
	if len(hello.GetMachine()) == sha256.Size {
		m.machine = hello.GetMachine()
	}
	return m
}

// takeResults returns once the link has ended.
func (m *member) takeResults() {
	for message := m.receive(mostResultBytes); message != nil; message = m.receive(mostResultBytes) {
		learnMissed(m.pool.missed, message)
		if waiter, found := m.awaited.LoadAndDelete(message.GetResult().GetId()); found {
			waiter.(chan *pb.SampleResult) <- message.GetResult()
		}
	}
}

func (m *member) Run(ctx context.Context, sealed *pb.Epoch, checks []vote.Check) (time.Duration, error) {
	job := &pb.SampleJob{Id: m.lastJob.Add(1), Network: m.pool.signer.Network, Epoch: sealed}
	shown := make([]openingShown, len(checks))
	for i, c := range checks {
		shown[i] = m.decoys.show(c)
		job.Claims = append(job.Claims, &pb.ClaimSamples{
			Host: c.Host[:], Score: c.Score, Samples: c.Samples.Append(nil), Doubted: c.Doubted.Append(nil), InModule: c.InModule.Append(nil),
			Opened: packOutputs(shown[i].outputs, c.Samples),
		})
	}
	result, err := m.ask(ctx, job)
	if err != nil {
		return 0, err
	}
	if result.GetSeenBug() {
		m.sawBug.Store(sealed.GetParams().GetPuzzle(), nil)
	}
	for i := range checks {
		c := &checks[i]
		if len(result.GetOutputs()) != len(checks) || !unpackOutputs(c.Into, c.Samples, result.GetOutputs()[i]) {
			c.Err = errNoResult
			continue
		}
		if shown[i].isPassedBy(c.Into) {
			m.Dismiss(errors.New("it has passed an output that the keeper made up"))
			return 0, errDismissed
		}
		m.decoys.noteFound(shown[i])
		m.pool.samples.Add(uint64(c.Samples.Len()))
	}
	return min(max(time.Duration(result.GetTookNs()), 0), time.Hour), nil
}

// ask waits for the result even of a job that it has cancelled, so that a checker which has frozen is given no other.
func (m *member) ask(ctx context.Context, job *pb.SampleJob) (*pb.SampleResult, error) {
	if err := m.trouble(ctx); err != nil {
		return nil, err
	}
	waiter := make(chan *pb.SampleResult, 1)
	m.awaited.Store(job.GetId(), waiter)
	defer m.awaited.Delete(job.GetId())
	answered, noteAnswer := context.WithCancel(m.ctx)
	defer noteAnswer()
	m.send(&pb.CheckerMessage{Job: job})
	defer context.AfterFunc(ctx, func() { m.cancel(answered, job.GetId()) })()
	select {
	case result := <-waiter:
		return result, m.trouble(ctx)
	case <-m.ctx.Done():
		return nil, m.trouble(ctx)
	}
}

// cancel hangs up on a checker that still has a pulse, but does not get rid of a job.
func (m *member) cancel(answered context.Context, job uint64) {
	m.send(&pb.CheckerMessage{CancelledJob: job})
	select {
	case <-answered.Done():
	case <-time.After(silence):
		m.hangUp(errors.New("it does not end a job that has been cancelled"))
	}
}

// trouble says why a result would be of no use.
func (m *member) trouble(ctx context.Context) error {
	if m.dismissed.Load() {
		return errDismissed
	}
	return errors.Join(ctx.Err(), m.ctx.Err())
}

func (m *member) HasSeenBug(puzzle string) bool {
	_, saw := m.sawBug.Load(puzzle)
	return saw
}

// Dismiss keeps the link, since the checker would otherwise connect again as a new one.
func (m *member) Dismiss(why error) {
	if m.dismissed.Swap(true) {
		return
	}
	m.pool.change(func() {})
	m.log.Error("a checker is wrong, and gets no more work until it connects again; replace its machine", "reason", why)
	m.send(&pb.CheckerMessage{Refusal: why.Error()})
}
