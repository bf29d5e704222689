package keeper

import (
	"context"
	"encoding/binary"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/serve"
	"kestrelgrid.example/assay/internal/serve/admit"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// docs/limits.md states these values.
const (
	// windowBytes bounds the posts that this keeper has between their preview and being applied here.
	// So posts enter the log no faster than they are applied, and the rest wait in the queue.
	windowBytes = 16 * mib
	// A key may have this many ballots, and this many other posts, on their way.
	ballotsPerKey = 16
	postsPerKey   = 4
	// verifyBatch is the most posts whose signatures are checked together. From 95 on, the library needs a quarter of the memory.
	verifyBatch = 128
)

var (
	errKeyBusy = serve.Overloaded(100*time.Millisecond, "this key has too many posts under way")
	// The wait is a small part of the queue's, so that the keeper is not left idle if it becomes faster.
	errQueueFull = serve.Overloaded(3*time.Second, "this keeper has more posts waiting than it can finish soon")
)

// intake takes clients' posts to the log. It is the one place that sets their pace.
type intake struct {
	queue    *admit.Queue[*post]
	underWay admit.Quota[poster]
	// lastApplied holds, by a key's first two bytes, the log index by which its last post was applied.
	lastApplied [1 << 16]atomic.Uint64
}

// poster is a key, with its ballots counted apart from its other posts.
type poster struct {
	key    protocol.Key
	ballot bool
}

func newIntake() *intake { return &intake{queue: admit.NewQueue[*post](windowBytes)} }

// takePosts runs the queue's workers. They leave almost half of the cores to the log and the connections.
func (k *Keeper) takePosts(ctx context.Context) error {
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0)/2 + 1 {
		workers.Go(func() { k.intake.queue.Work(ctx, verifyBatch, k.take) })
	}
	workers.Wait()
	return nil
}

// take previews a batch of posts, verifies those that are worth it, and submits those that change the record.
func (k *Keeper) take(batch []*admit.Ticket[*post]) {
	finish := func(ticket *admit.Ticket[*post]) {
		k.intake.queue.Finish(ticket)
		ticket.Item.finish()
	}
	view := k.core.View()
	var worthy []*admit.Ticket[*post]
	var commands []*pb.Command
	for _, ticket := range batch {
		ticket.Item.preview(view)
		if p := ticket.Item; p.stale || p.result.Err != nil {
			finish(ticket)
			continue
		}
		worthy, commands = append(worthy, ticket), append(commands, ticket.Item.command)
	}
	verified, failures := k.verifier.VerifyAll(commands)
	for i, ticket := range worthy {
		p := ticket.Item
		switch {
		case failures[i] != nil:
			p.result = ledger.Result{Err: failures[i]}
			finish(ticket)
		case !p.result.Changes:
			finish(ticket)
		default:
			k.submit(p, verified[i], view, func() { finish(ticket) })
		}
	}
	k.events.toPropose.send()
}

// preview turns away what cannot count, before it costs a signature check or a log entry.
func (p *post) preview(view *ledger.View) {
	p.result = view.Preview(p.command)
	p.stale = !p.result.Changes && !p.confirmed && pb.ReasonOf(p.result.Err) != pb.Reason_REASON_MALFORMED
}

// submit proposes a post, and calls finish once it has its result. Its key's quota
// stays taken until then, even if the client leaves.
func (k *Keeper) submit(p *post, verified ledger.Verified, previewed *ledger.View, finish func()) {
	who, quota := poster{key: p.signer, ballot: p.command.GetBallot() != nil}, int64(postsPerKey)
	if who.ballot {
		quota = ballotsPerKey
	}
	if !k.intake.underWay.Take(who, quota) {
		p.result = ledger.Result{Err: errKeyBusy}
		finish()
		return
	}
	// A copy of the post may have been applied while this one was verified.
	lastApplied := &k.intake.lastApplied[binary.BigEndian.Uint16(p.signer[:])]
	if lastApplied.Load() > previewed.Index() {
		p.preview(k.core.View())
	}
	if !p.result.Changes {
		k.intake.underWay.Return(who)
		finish()
		return
	}
	k.core.Submit(verified, func(result ledger.Result) {
		lastApplied.Store(k.core.View().Index())
		k.intake.underWay.Return(who)
		p.result = result
		finish()
	})
}

// putKnownHostsFirst holds newcomers' posts back during a flood, until known hosts have
// their verdicts. Each opening sets keepers to work, so going last in this keeper's queue is
// not enough. Hosts cannot prolong the wait: it ends at a fixed time after the seed.
func (k *Keeper) putKnownHostsFirst() {
	epoch := k.announced.Load().epoch
	early := k.replica.Now() < epoch.GetSeedAt()+protocol.HeadStartMs(epoch.GetParams())
	k.intake.queue.HoldNewcomers(early && protocol.Flooded(epoch.GetSeal()) && !knownJudged(epoch))
}

// knownJudged reports whether all but the stragglers among known hosts have a verdict.
func knownJudged(epoch *pb.Epoch) bool {
	const stragglerShare = 200
	known := epoch.GetSeal().GetKnownClaims()
	return epoch.GetCounts().GetKnownVerdicts() >= known-known/stragglerShare
}
