package replica

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/halt"
	"kestrelgrid.example/assay/internal/support/uptime"
	"kestrelgrid.example/assay/internal/support/wake"
)

const (
	// maxQueuedBytes bounds the proposals that wait to enter the node.
	maxQueuedBytes = 128 << 20
	// frozenMs without a tick mean that the node itself hangs, as it does on a read of a hung disk.
	frozenMs = 5000
)

// AttestationsFile is in the data folder.
const AttestationsFile = "attestations"

// Runner drives a Node in a real process. Disk writes, the Machine and
// snapshot transfers each have a goroutine, so none delays a heartbeat.
// All methods are safe for concurrent use. Apply may call those that do not
// wait for it, which leaves out Barrier and ChangeMembers.
type Runner struct {
	cfg   consensus.Config
	clock *uptime.Clock

	mu       sync.Mutex // guards the node and the rounds
	node     *Node
	rounds   consensus.Rounds
	stopped  bool
	halt     chan error
	finished chan struct{}

	// Clients reach the node only through queues and the view, so that
	// thousands of them never stand between it and a heartbeat.
	proposals   *wake.Queue[*pb.Entry]
	queuedBytes atomic.Int64
	reads       *wake.Queue[struct{}]
	view        atomic.Pointer[view]
	commit      atomic.Uint64
	applied     atomic.Uint64

	writes    *wake.Queue[Write]
	batches   *wake.Queue[Batch]
	transfers *wake.Queue[*Transfer]
	attested  wake.Nudge
}

// view is the node's slowly changing state, published for any goroutine.
type view struct {
	status        consensus.Status
	bequest       consensus.Bequest
	madeMs        int64 // by the monotonic clock
	offsetMs      int64 // record time less the monotonic clock
	leaderChanged chan struct{}
}

// NewRunner reads the log's state. Nothing happens until Run.
func NewRunner(cfg consensus.Config) (*Runner, error) {
	if cfg.Clock == nil {
		cfg.Clock = time.Now
	}
	r := &Runner{
		cfg: cfg, clock: uptime.Start(), halt: make(chan error, 1), finished: make(chan struct{}),
		proposals: wake.NewQueue[*pb.Entry](), reads: wake.NewQueue[struct{}](),
		writes: wake.NewQueue[Write](), batches: wake.NewQueue[Batch](), transfers: wake.NewQueue[*Transfer](), attested: make(wake.Nudge, 1),
	}
	nodeConfig := NodeConfig{ID: cfg.ID, Members: cfg.Members, Keys: cfg.Keys, Log: cfg.Log, ProofsStalled: cfg.ProofsStalled, Ended: cfg.RaftHasEnded, Logger: cfg.Logger}
	nodeConfig.Forkers, nodeConfig.OnFork, nodeConfig.LaterVoters = cfg.Forkers, cfg.OnFork, cfg.LaterVoters
	nodeConfig.Clock = func() (int64, int64) { return cfg.Clock().UnixMilli(), r.monoMs() }
	rand.Read(nodeConfig.Seed[:])
	var unread, err error
	if nodeConfig.Attestations, unread = disk.ReadFile(cfg.Data, AttestationsFile); unread != nil {
		nodeConfig.Attestations = nil
	}
	if r.node, err = NewNode(nodeConfig); err != nil {
		return nil, err
	}
	if unread != nil && !errors.Is(unread, fs.ErrNotExist) {
		r.node.cfg.Logger.Warn("cannot read who votes, so the other keepers must attest that again", "reason", unread)
	}
	r.commit.Store(r.node.hard.GetCommit())
	r.view.Store(&view{leaderChanged: make(chan struct{})})
	r.publish()
	return r, nil
}

func (r *Runner) monoMs() int64 { return r.clock.Elapsed().Milliseconds() }

// Run keeps the log until ctx ends, and then returns nil. If the keeper must
// halt, as after a failed fsync, a full disk or damage, it returns the reason.
// With halt.ErrHung, the log may still be in use.
func (r *Runner) Run(parent context.Context) error {
	group, ctx := errgroup.WithContext(parent)
	group.Go(func() error { return r.watchTicks(ctx) })
	group.Go(func() error { return r.tick(ctx) })
	group.Go(func() error { return r.proposals.Serve(ctx, r.forward) })
	group.Go(func() error { return r.reads.Serve(ctx, r.startRounds) })
	group.Go(func() error { return r.writes.Serve(ctx, r.persist) })
	group.Go(func() error { return r.storeAttestations(ctx) })
	ahead := make(chan Batch, batchesAhead)
	group.Go(func() error { return r.readAhead(ctx, ahead) })
	group.Go(func() error { return r.apply(ctx, ahead) })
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
	var frozenSeconds int64
	for last := r.view.Load(); wake.Sleep(ctx, time.Second, nil); {
		frozenSeconds++
		if now := r.view.Load(); now != last {
			last, frozenSeconds = now, 0
		}
		if frozenSeconds*ticksASecond > deadDiskTicks {
			return fmt.Errorf("the log has not run for %v, as when a read of the disk hangs", deadDiskTicks*consensus.TickInterval)
		}
	}
	return nil
}

func (r *Runner) tick(ctx context.Context) error {
	defer func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.stopped = true
		close(r.finished)
	}()
	ticker := time.NewTicker(consensus.TickInterval)
	defer ticker.Stop()
	for {
		r.with(func(n *Node) {
			n.Tick()
			r.publish()
		})
		select {
		case <-ctx.Done():
			return nil
		case err := <-r.halt:
			return err
		case <-ticker.C:
		}
	}
}

func (r *Runner) persist(writes []Write) error {
	if err := Persist(r.cfg.Log, writes); err != nil {
		return err
	}
	r.with(func(n *Node) { n.Written(writes) })
	return nil
}

// storeAttestations runs beside the log's writes, so that a keeper that attests without end delays none of them.
func (r *Runner) storeAttestations(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-r.attested:
		}
		r.mu.Lock()
		data := r.node.Attestations()
		r.mu.Unlock()
		if err := disk.WriteFile(r.cfg.Data, AttestationsFile, data); err != nil {
			return fmt.Errorf("storing who votes: %w", err)
		}
	}
}

// with gives the node an input and hands out the work that results.
func (r *Runner) with(input func(*Node)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.stopped {
		return
	}
	input(r.node)
	if err := r.flush(); err != nil {
		r.stopped = true
		r.halt <- err
	}
}

func (r *Runner) flush() error {
	out, err := r.node.Output()
	if err != nil {
		return err
	}
	r.commit.Store(r.node.untilEnd(r.node.hard.GetCommit()))
	r.applied.Store(r.node.untilEnd(r.node.applied))
	if s := &r.view.Load().status; s.Leader != r.node.leader || s.Recovering != (r.node.self.standing < current) {
		r.publish()
	}
	r.writes.Push(out.Writes...)
	r.batches.Push(out.Batches...)
	if out.Transfer != nil {
		r.transfers.Push(out.Transfer)
	}
	if out.Attested {
		r.attested.Send()
	}
	r.rounds.Finish(out.ReadsDone, out.ReadsFailed)
	for _, m := range out.Messages {
		data, err := m.Encode()
		if err != nil {
			return err
		}
		r.cfg.Send(m.To, data, m.Urgent())
	}
	return nil
}

func (r *Runner) publish() {
	old := r.view.Load()
	mono := r.monoMs()
	next := &view{status: r.node.Status(), bequest: r.node.Bequest(), madeMs: mono, offsetMs: r.node.Now() - mono, leaderChanged: old.leaderChanged}
	if next.status.Leader != old.status.Leader || next.status.Leader != 0 && next.status.Term != old.status.Term {
		next.leaderChanged = make(chan struct{})
		defer close(old.leaderChanged)
	}
	r.view.Store(next)
}

// Deliver takes a message that another keeper's Send produced. It keeps no
// reference to data.
func (r *Runner) Deliver(from uint64, data []byte) {
	m, err := DecodeMessage(from, r.cfg.ID, data)
	if err == nil && r.cfg.CheckProposal != nil {
		err = m.checkEachProposal(r.cfg.CheckProposal)
	}
	if err != nil {
		r.node.cfg.Logger.Warn("dropped a message", "from", from, "reason", err)
		return
	}
	r.with(func(n *Node) { n.Step(m) })
}

// Arriving is told that part of a long message from a keeper has come.
func (r *Runner) Arriving(from uint64) {
	r.with(func(n *Node) { n.Arriving(from) })
}

// Propose copies data and offers it for the log, without waiting. Success
// promises nothing: the caller sees its data applied, or proposes it again.
func (r *Runner) Propose(data []byte) error {
	if r.isFinished() {
		return consensus.ErrStopped
	}
	if r.view.Load().status.Leader == 0 {
		return consensus.ErrNoLeader
	}
	proposal, err := newProposal(data)
	if err != nil {
		return err
	}
	if size := int64(len(proposal.Data)); r.queuedBytes.Add(size) > maxQueuedBytes {
		r.queuedBytes.Add(-size)
		return consensus.ErrOverloaded
	}
	r.proposals.Push(proposal)
	return nil
}

// forward gives the node the waiting proposals, a message's worth at a time.
func (r *Runner) forward(proposals []*pb.Entry) error {
	for len(proposals) > 0 {
		count, size := 0, 0
		for ; count < len(proposals) && size < maxMessageBytes; count++ {
			size += len(proposals[count].Data)
		}
		r.with(func(n *Node) { n.propose(proposals[:count:count]) })
		r.queuedBytes.Add(-int64(size))
		proposals = proposals[count:]
	}
	return nil
}

// Barrier is a quorum read: it returns once all that was committed before
// the call is applied here. It fails at once on a keeper that is catching up
// or knows no leader, and within about two seconds without a quorum.
func (r *Runner) Barrier(ctx context.Context) error {
	return r.rounds.Wait(ctx, r.finished, func() { r.reads.Push(struct{}{}) })
}

func (r *Runner) startRounds([]struct{}) error {
	r.with(func(n *Node) { r.rounds.Start(n.Read) })
	return nil
}

func (r *Runner) isFinished() bool {
	select {
	case <-r.finished:
		return true
	default:
		return false
	}
}

// Compact replaces the entries up to index, which Apply has been given, with
// the Machine's state after that entry. It owns snapshot and does not wait.
func (r *Runner) Compact(index uint64, snapshot []byte) error {
	if index > r.commit.Load() {
		return errors.New("cannot compact entries that are not committed")
	}
	r.with(func(n *Node) {
		n.Compact(index, snapshot)
		r.publish()
	})
	return nil
}

// Bequest may be a tick old.
func (r *Runner) Bequest() consensus.Bequest { return r.view.Load().bequest }

// Clock returns the monotonic clock by which the Bequest tells the time.
func (r *Runner) Clock() *uptime.Clock { return r.clock }

// Entries yields applied entries from one index to another, inclusive.
func (r *Runner) Entries(from, to uint64) iter.Seq2[consensus.Entry, error] {
	return Entries(r.cfg.Log, from, to)
}

// Now is the best estimate of record time, in Unix milliseconds.
func (r *Runner) Now() int64 {
	return r.view.Load().offsetMs + r.monoMs()
}

// Status is cheap. Its lists may be a tick old, and must not be modified.
func (r *Runner) Status() consensus.Status {
	last := r.view.Load()
	s := last.status
	if r.monoMs()-last.madeMs > frozenMs {
		s.Lagging, s.Waiting = true, "this keeper's log has stopped running: its disk hangs, or it is overloaded"
	}
	s.Applied = r.applied.Load()
	s.Commit = r.commit.Load()
	return s
}

// LeaderChanged returns a channel that is closed when the leader next
// changes, is lost or is found. Proposals in flight may then have been lost.
func (r *Runner) LeaderChanged() <-chan struct{} {
	return r.view.Load().leaderChanged
}

// Vouch passes on an operator's word that this keeper's disk is the one it
// last wrote to. If that is false, acknowledged entries can be lost. For snapshot, which may be nil, see Node.VouchForSnapshot.
func (r *Runner) Vouch(ctx context.Context, snapshot []byte) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	err := consensus.ErrStopped
	r.with(func(n *Node) {
		n.VouchForSnapshot(snapshot)
		err = n.Vouch()
		r.publish()
	})
	return err
}

// ChangeMembers returns once exactly the given keepers keep the record. New
// ones start with an empty data folder, and catch up before they count. It
// takes steps only while this keeper leads, and may be interrupted and called again.
func (r *Runner) ChangeMembers(ctx context.Context, wanted consensus.Members) error {
	ticker := time.NewTicker(2 * consensus.TickInterval)
	defer ticker.Stop()
	for {
		reached, err := false, consensus.ErrStopped
		r.with(func(n *Node) {
			reached, err = n.ChangeMembers(wanted)
			r.publish()
		})
		if reached || err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
		}
	}
}
