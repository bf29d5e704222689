// Package posts takes clients' claims, openings, ballots and orders to the log. It queues
// each post, previews it on the ledger, checks its signature and submits it to the core.
package posts

import (
	"context"
	"encoding/binary"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/keeper/health"
	"kestrelgrid.example/assay/internal/keeper/latest"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/court"
	"kestrelgrid.example/assay/internal/serve"
	"kestrelgrid.example/assay/internal/serve/admit"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// docs/limits.md states these values.
const (
	// windowBytes bounds the posts that this keeper has between their preview and being applied here.
	// So posts enter the log no faster than they are applied, and the rest wait in the queue. An opening's proof counts only until it is saved.
	windowBytes = 16 << 20
	// A key may have this many ballots, and this many other posts, on their way.
	ballotsPerKey = 16
	postsPerKey   = 4
	// It may also have this many orders of up to smallOrderBytes, of which postsPerKey may have one ID.
	// Among far keepers a commit takes some 150 ms, so postsPerKey alone would allow under 30 orders a second.
	smallOrdersPerKey = 256
	smallOrderBytes   = 4 << 10
	// verifyBatch is the most posts whose signatures are checked together. From 95 on, the library needs a quarter of the memory.
	verifyBatch = 128
	// longestQueued is how long a post may stay in the queue, where other connections' posts can overtake it.
	// One that was taken later would be applied after its client had given it up, which is at 30 s.
	longestQueued = 25 * time.Second
)

var (
	errKeyBusy = serve.Overloaded(100*time.Millisecond, "this key has too many posts under way")
	// The wait is a small part of the queue's, so that the keeper is not left idle if it becomes faster.
	errQueueFull = serve.Overloaded(core.RetryWhenFull, "this keeper has more posts waiting than it can finish soon")
)

// Core is the part of a keeper's core that takes posts.
type Core interface {
	View() *ledger.View
	SubmitInSteps(command ledger.Verified, saved func(), done func(ledger.Result))
	Queued() (left func())
	Refused()
	InBucket(epoch uint64) bool
	LoggedBallot(epoch uint64, hash [32]byte) (court.LoggedBallot, error)
}

// Config is what an Intake needs.
type Config struct {
	// BucketReaders bounds the reads of the bucket that run at once, with those of look-ups.
	BucketReaders *admit.Gate

	ID      uint64
	Network *pb.Network
	// Memory is the limit of the whole process, in bytes.
	Memory int64
	// Signer signs receipts.
	Signer protocol.Signer
	Core   Core
	Latest *latest.Record
	Health *health.Monitor
	// Now returns record time.
	Now func() int64
	// Prove is that of the keeper's signer of bulletins.
	Prove func(ctx context.Context, posts []*pb.Command, results []ledger.Result) []*pb.Acknowledgement
	// Submitted is called when the core has more to propose.
	Submitted func()
	Backups   Backups
}

// Intake takes clients' posts to the log. It is the one place that sets their pace.
type Intake struct {
	Config
	queue    *admit.Queue[*post]
	underWay quotas
	copies   copies
	votes    loggedVotes
	// readers bounds the ballots of settled epochs that are looked up at once.
	readers *admit.Gate
	distant *distantBallots
	// unbacked is the last entry for whose backup a post waited in vain. Repeats do not wait for it again.
	unbacked atomic.Uint64
	// lastApplied holds, by a key's first two bytes, the log index by which its last post was applied.
	lastApplied [1 << 16]atomic.Uint64
}

// New returns an intake, which takes posts while Run runs.
func New(config Config) *Intake {
	s := &Intake{Config: config, queue: admit.NewQueue[*post](windowBytes), readers: admit.NewGate(ballotReaders), distant: newDistantBallots()}
	s.queue.IsClear = s.hasAppliedAll
	return s
}

func (s *Intake) hasAppliedAll() bool {
	now := s.Health.Moment()
	return now.Applied >= now.Commit
}

// Waiting returns how many posts wait for their turn at the log.
func (s *Intake) Waiting() int { return s.queue.Len() }

// Run runs the queue's workers. They leave almost half of the cores to the log and the connections.
func (s *Intake) Run(ctx context.Context) error {
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0)/2 + 1 {
		workers.Go(func() { s.queue.Work(ctx, verifyBatch, s.take) })
	}
	for wake.Tick(ctx, consensus.TickInterval, nil) {
		s.PutKnownHostsFirst()
	}
	workers.Wait()
	return nil
}

// take previews a batch of posts, verifies those that are worth it, and submits those that change the record.
func (s *Intake) take(batch []*admit.Ticket[*post]) {
	finish := func(ticket *admit.Ticket[*post]) {
		s.queue.Finish(ticket)
		ticket.Item.finish()
	}
	defer s.Submitted()
	view := s.Core.View()
	var worthy []*admit.Ticket[*post]
	var commands []*pb.Command
	for _, ticket := range batch {
		// It is read now, as a post that is finished may be queued again.
		defer ticket.Item.left()
		s.preview(ticket.Item, view)
		if p := ticket.Item; p.stale || p.result.Err != nil && !p.result.Voids {
			finish(ticket)
			continue
		}
		worthy, commands = append(worthy, ticket), append(commands, ticket.Item.command)
	}
	verified, failures := view.Verifier().VerifyAll(commands)
	for i, ticket := range worthy {
		p := ticket.Item
		if failures[i] == nil && p.result.NeedsEntry() {
			failures[i] = checkModule(view, p.command.GetOrder())
		}
		if failures[i] == nil && p.result.Changes {
			failures[i] = s.needRoom(view, p.command.GetOrder())
		}
		switch {
		case failures[i] != nil:
			p.result = ledger.Result{Err: failures[i]}
			finish(ticket)
		case !p.result.NeedsEntry():
			finish(ticket)
		default:
			proofBytes := int64(len(verified[i].Proof()))
			s.submit(p, verified[i], view, func() { s.queue.Lighten(ticket, proofBytes) }, func() { finish(ticket) })
		}
	}
}

// preview turns away what cannot count, before it costs a signature check or a log entry.
func (s *Intake) preview(p *post, view *ledger.View) {
	p.result = view.PreviewAt(p.keeper, p.command)
	if p.result.NeedsEntry() {
		if err := s.checkPrivacy(view, p.command); err != nil {
			p.result = ledger.Result{Err: err}
		}
	}
	// No later entry mends a malformed post, or changes the receipt of a ballot that the log has.
	final := pb.ReasonOf(p.result.Err) == pb.Reason_REASON_MALFORMED || p.result.Receipt.GetIndex() != 0
	p.stale = !p.result.NeedsEntry() && !p.confirmed && !final
}

// submit proposes a post, and calls finish once it has its result. Its key's quota
// stays taken until then, even if the client leaves.
func (s *Intake) submit(p *post, verified ledger.Verified, previewed *ledger.View, saved, finish func()) {
	who, taken := s.underWay.take(p)
	if !taken {
		p.result = ledger.Result{Err: errKeyBusy}
		finish()
		return
	}
	// A copy of the post may have been applied while this one was verified.
	lastApplied := &s.lastApplied[binary.BigEndian.Uint16(p.signer[:])]
	if lastApplied.Load() > previewed.Index() {
		s.preview(p, s.Core.View())
	}
	if !p.result.NeedsEntry() {
		s.underWay.giveBack(who)
		finish()
		return
	}
	answerAll, isFirst := s.copies.join(p, func(result ledger.Result) {
		s.underWay.giveBack(who)
		p.result = result
		finish()
	})
	if !isFirst {
		return
	}
	landed, err := s.chargeVotes(p, previewed)
	if err != nil {
		answerAll(ledger.Result{Err: err})
		return
	}
	s.Core.SubmitInSteps(verified, saved, func(result ledger.Result) {
		lastApplied.Store(s.Core.View().Index())
		landed(result)
		answerAll(result)
	})
}

// PutKnownHostsFirst holds newcomers' posts back during a flood, until known hosts have
// their verdicts. Each opening sets keepers to work, so going last in this keeper's queue is
// not enough. Hosts cannot prolong the wait: it ends at a fixed time after the seed.
func (s *Intake) PutKnownHostsFirst() {
	epoch := s.Latest.State().Epoch
	early := s.Now() < epoch.GetSeedAt()+protocol.HeadStartMs(epoch.GetParams())
	s.queue.HoldNewcomers(early && protocol.Flooded(epoch.GetSeal()) && !knownJudged(epoch))
}

// knownJudged reports whether all but the stragglers among known hosts have a verdict.
func knownJudged(epoch *pb.Epoch) bool {
	const stragglerShare = 200
	known := protocol.KnownClaims(epoch.GetSeal())
	return epoch.GetCounts().GetKnownVerdicts() >= known-known/stragglerShare
}
