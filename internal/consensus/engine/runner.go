package engine

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/pace"
	"kestrelgrid.example/assay/internal/support/halt"
	"kestrelgrid.example/assay/internal/support/uptime"
	"kestrelgrid.example/assay/internal/support/wake"
)

const (
	// frozenMs without a tick mean that the node itself hangs, as it does on a read of a hung disk.
	frozenMs = 5000
	// tasksAhead bounds the entries that are read and not yet applied. It is enough to keep
	// the cores busy, and few enough that they are read in nearly the state in which they are applied.
	tasksAhead = 16
)

// Runner drives a Node in a real process. Disk writes, the Machine and snapshot transfers each have
// a goroutine, so none delays a beat. All methods are safe for concurrent use. Apply may call
// those that do not wait for it, which leaves out Barrier and ChangeMembers.
type Runner struct {
	cfg   consensus.Config
	clock *uptime.Clock
	// takeLog comes before each write.
	takeLog func()

	mu     sync.Mutex // guards the node and the rounds
	node   *Node
	rounds consensus.Rounds
	// running ends with the reason why the node takes no more input.
	running context.Context
	stop    context.CancelCauseFunc

	// Clients reach the node only through the queues and what is published, so that
	// thousands of them never stand between it and a beat.
	inputs          *wake.Queue[func(*Node)]
	queuedBytes     atomic.Int64
	published       atomic.Pointer[published]
	commit, applied atomic.Uint64
	leaderChanged   wake.Signal

	writes    *wake.Queue[Write]
	tasks     *wake.Queue[Task]
	transfers *wake.Queue[*Transfer]
}

// published is the node's slowly changing state, for any goroutine.
type published struct {
	status   consensus.Status
	madeMs   int64 // by the monotonic clock
	offsetMs int64 // record time less the monotonic clock
}

// NewRunner reads the log's state. Nothing happens until Run.
func NewRunner(cfg consensus.Config) (*Runner, error) {
	return NewSuccessor(cfg, Predecessor{Clock: uptime.Start(), Stop: func() {}})
}

// Predecessor is Raft, while that keeps the record.
type Predecessor struct {
	Clock *uptime.Clock
	// Bequest is as in NodeConfig.
	Bequest func() consensus.Bequest
	// Stop returns once Raft no longer uses the log or the Machine. It is called many times.
	Stop func()
}

// NewSuccessor is NewRunner for a log that Raft still uses.
func NewSuccessor(cfg consensus.Config, raft Predecessor) (*Runner, error) {
	if cfg.Clock == nil {
		cfg.Clock = time.Now
	}
	r := &Runner{
		cfg: cfg, clock: raft.Clock, takeLog: raft.Stop, inputs: wake.NewQueue[func(*Node)](),
		writes: wake.NewQueue[Write](), tasks: wake.NewQueue[Task](), transfers: wake.NewQueue[*Transfer](),
	}
	nodeConfig := NodeConfig{
		ID: cfg.ID, Members: cfg.Members, Keys: cfg.Keys, Log: cfg.Log, Data: cfg.Data, Floor: cfg.Floor, Logger: cfg.Logger, Bequest: raft.Bequest,
		Busy: cfg.Busy, Thin: cfg.Thin, ProofsStalled: cfg.ProofsStalled, LaterVoters: cfg.LaterVoters, Forkers: cfg.Forkers, OnFork: cfg.OnFork,
		Clock: func() (int64, int64) { return cfg.Clock().UnixMilli(), r.monoMs() },
	}
	rand.Read(nodeConfig.Seed[:])
	var err error
	if r.node, err = NewNode(nodeConfig); err != nil {
		return nil, err
	}
	r.running, r.stop = context.WithCancelCause(context.Background())
	r.commit.Store(r.node.committed)
	r.publish()
	return r, nil
}

func (r *Runner) monoMs() int64 { return r.clock.Elapsed().Milliseconds() }

// Run keeps the log until ctx ends, and then returns nil. If the keeper must
// halt, as after a failed fsync, a full disk, damage or a fork, it returns the reason.
// With halt.ErrHung, the log may still be in use.
func (r *Runner) Run(parent context.Context) error { // guard: runner-run
	group, ctx := errgroup.WithContext(parent)
	ahead := make(chan Task, tasksAhead)
	group.Go(func() error { return r.watchTicks(ctx) })
	group.Go(func() error { return r.tick(ctx) })
	group.Go(func() error { return r.inputs.Serve(ctx, r.takeInputs) })
	group.Go(func() error { return r.writes.Serve(ctx, r.persist) })
	group.Go(func() error { return r.readAhead(ctx, ahead) })
	group.Go(func() error { return r.apply(ctx, ahead) })
	group.Go(func() error { return r.checkAhead(ctx) })
	group.Go(func() error {
		return r.transfers.Serve(ctx, func(transfers []*Transfer) error {
			for _, t := range transfers {
				err := t.Run(ctx, r.cfg.Machine)
				r.with(func(n *Node) { n.Transferred(t, err) })
			}
			return nil
		})
	})
	return halt.Wait(parent, ctx, group)
}

// watchTicks fails once the node itself has hung for as long as a write may. It counts
// its own seconds, so that a process that was suspended is not taken for a hung one.
func (r *Runner) watchTicks(ctx context.Context) error {
	var frozen time.Duration
	for last := r.published.Load(); frozen <= pace.DeadDisk; frozen += time.Second {
		if !wake.Sleep(ctx, time.Second, nil) {
			return nil
		}
		if now := r.published.Load(); now != last {
			last, frozen = now, 0
		}
	}
	return fmt.Errorf("the log has not run for %v, as when a read of the disk hangs", pace.DeadDisk)
}

func (r *Runner) tick(ctx context.Context) error {
	ticker := time.NewTicker(consensus.TickInterval)
	defer ticker.Stop()
	for {
		r.with(func(n *Node) {
			n.Tick()
			r.publish()
		})
		select {
		case <-ctx.Done():
			r.with(func(*Node) { r.stop(consensus.ErrStopped) }) // under the lock, so that no input still reads the log
			return nil
		case <-r.running.Done():
			return context.Cause(r.running)
		case <-ticker.C:
		}
	}
}

func (r *Runner) takeInputs(inputs []func(*Node)) error {
	r.with(func(n *Node) {
		for _, input := range inputs {
			input(n)
		}
	})
	return nil
}

func (r *Runner) persist(writes []Write) error {
	r.takeLog()
	if err := Persist(r.cfg.Log, writes); err != nil {
		return err
	}
	r.with(func(n *Node) { n.Written(writes) })
	return nil
}

// readAhead passes the tasks on in their order, and starts to read each.
func (r *Runner) readAhead(ctx context.Context, ahead chan<- Task) error {
	var readers sync.WaitGroup
	defer readers.Wait()
	return r.tasks.Serve(ctx, func(tasks []Task) error {
		for _, t := range tasks {
			if entry := t.entry; len(entry.Data) > 0 && r.cfg.ReadAhead != nil {
				// If this goroutine has not started when the entry's turn comes, the applying one reads it.
				t.read = sync.OnceValue(func() any { return r.cfg.ReadAhead(entry) })
				readers.Go(func() { t.read() })
			}
			select {
			case ahead <- t:
			case <-ctx.Done():
				return nil
			}
		}
		return nil
	})
}

// checkAhead uses the time in which a leader is replaced, since the whole backlog is then committed at once.
func (r *Runner) checkAhead(ctx context.Context) error {
	for r.cfg.CheckAhead != nil && ctx.Err() == nil {
		var batches [][]byte
		r.with(func(n *Node) { batches = n.previews(tasksAhead) })
		if len(batches) == 0 {
			wake.Sleep(ctx, consensus.TickInterval, nil)
		}
		var checks sync.WaitGroup
		for _, data := range batches {
			checks.Go(func() { r.cfg.CheckAhead(data) })
		}
		checks.Wait()
	}
	return nil
}

func (r *Runner) apply(ctx context.Context, ahead <-chan Task) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case t := <-ahead:
			if err := t.Run(r.cfg.Machine); err != nil {
				return err
			}
			r.with(func(n *Node) { n.Applied(t) })
		}
	}
}

// with gives the node an input and hands out the work that results.
func (r *Runner) with(input func(*Node)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.running.Err() != nil {
		return
	}
	n := r.node
	input(n)
	out, err := n.Output()
	if err != nil {
		r.stop(err)
		return
	}
	r.commit.Store(n.committed)
	r.applied.Store(n.applying.applied)
	if s := &r.published.Load().status; s.Leader != n.Leader() || s.Term != n.term() || s.Recovering != n.isRecovering() || s.OverRation != n.isOverRation() {
		r.publish()
	}
	r.writes.Push(out.Writes...)
	r.tasks.Push(out.Tasks...)
	if out.Transfer != nil {
		r.transfers.Push(out.Transfer)
	}
	r.rounds.Finish(out.ReadsDone, out.ReadsFailed)
	var data []byte
	for i, m := range out.Messages {
		if i == 0 || m.Body != out.Messages[i-1].Body { // a broadcast is encoded once
			data = m.Encode()
		}
		r.cfg.Send(m.To, data, m.Urgent())
	}
}

func (r *Runner) publish() {
	mono := r.monoMs()
	next := &published{status: r.node.Status(), madeMs: mono, offsetMs: r.node.Now() - mono}
	if old := r.published.Swap(next); old != nil && old.status.Leader != next.status.Leader {
		r.leaderChanged.Fire()
	}
}

// Deliver takes a message that another keeper's Send produced. It may keep data, which must not be modified afterwards.
func (r *Runner) Deliver(from uint64, data []byte) { // guard: runner-deliver
	m, err := DecodeMessage(from, r.cfg.ID, data)
	for _, item := range m.Items() {
		if err == nil && item.Kind == Batch && r.cfg.CheckProposal != nil {
			err = r.cfg.CheckProposal(item.Data)
		}
	}
	if err != nil {
		r.with(func(n *Node) { n.warnOf(n.link(from), "dropped a message", "reason", err) })
		return
	}
	r.with(func(n *Node) { n.Step(m) })
}

// Arriving is told that part of a long message from a keeper has come.
func (r *Runner) Arriving(from uint64) { r.with(func(n *Node) { n.Arriving(from) }) }

// Propose copies data and offers it for the log, without waiting. Success
// promises nothing: the caller sees its data applied, or proposes it again.
func (r *Runner) Propose(data []byte) error {
	if r.running.Err() != nil {
		return consensus.ErrStopped
	}
	if r.published.Load().status.Leader == 0 {
		return consensus.ErrNoLeader
	}
	item, err := newBatch(data)
	if err != nil {
		return err
	}
	size := int64(len(data))
	if r.queuedBytes.Add(size) > maxPendingBytes {
		r.queuedBytes.Add(-size)
		return consensus.ErrOverloaded
	}
	r.inputs.Push(func(n *Node) {
		r.queuedBytes.Add(-size)
		_ = n.submit(item) // a full pool or a spent ration is like a lost message
	})
	return nil
}

// Barrier is a quorum read: it returns once all that was committed before the call is applied here. It fails
// at once on a keeper that is catching up or knows no leader, and within about two seconds without a quorum.
func (r *Runner) Barrier(ctx context.Context) error {
	return r.rounds.Wait(ctx, r.running.Done(), func() { r.inputs.Push(func(n *Node) { r.rounds.Start(n.Read) }) })
}

// Compact replaces the entries up to index, which Apply has been given, with
// the Machine's state after that entry. It owns snapshot and does not wait.
func (r *Runner) Compact(index uint64, snapshot []byte) error {
	if index > r.commit.Load() {
		return errors.New("cannot compact entries that are not committed")
	}
	r.with(func(n *Node) { n.Compact(index, snapshot) })
	return nil
}

// Entries yields applied entries from one index to another, inclusive.
func (r *Runner) Entries(from, to uint64) iter.Seq2[consensus.Entry, error] {
	return Entries(r.cfg.Log, from, to)
}

// Now is the best estimate of record time, in Unix milliseconds.
func (r *Runner) Now() int64 { return r.published.Load().offsetMs + r.monoMs() } // guard: runner-now

// Status is cheap. Its lists may be a tick old, and must not be modified.
func (r *Runner) Status() consensus.Status {
	last := r.published.Load()
	s := last.status
	if r.monoMs()-last.madeMs > frozenMs {
		s.Lagging, s.Waiting = true, "this keeper's log has stopped running: its disk hangs, or it is overloaded"
	}
	s.Applied = r.applied.Load()
	s.Commit = r.commit.Load()
	return s
}

// LeaderChanged returns a channel that is closed when the leader next changes, is lost or is found.
func (r *Runner) LeaderChanged() <-chan struct{} { return r.leaderChanged.Wait() }

// Vouch passes on an operator's word that this keeper's disk is the one it last wrote to. If that is false,
// acknowledged entries can be lost. It ignores the hash of a snapshot, since each has two seals.
func (r *Runner) Vouch(ctx context.Context, _ []byte) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	err := consensus.ErrStopped
	r.with(func(n *Node) { err = n.Vouch() })
	return err
}

// ChangeMembers returns once exactly the given keepers keep the record; see Node.ChangeMembers. It may be interrupted and called again.
func (r *Runner) ChangeMembers(ctx context.Context, wanted consensus.Members) error {
	for {
		reached, err := false, consensus.ErrStopped
		r.with(func(n *Node) {
			reached, err = n.ChangeMembers(wanted)
			r.publish()
		})
		if reached || err != nil {
			return err
		}
		if !wake.Sleep(ctx, 2*consensus.TickInterval, nil) {
			return ctx.Err()
		}
	}
}
