package core

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// maxBatchBytes keeps one entry from holding up the next for long.
	maxBatchBytes = 256 << 10
	// flightGap is the time between two rounds of batches for each batch in flight, up to leastRoundGap.
	// So a lone command goes at once, and a log that falls behind gets fewer and fuller entries.
	flightGap = time.Millisecond
	// A batch that takes longer than promptFlight shows that the log, or a link to it, is full. The gap is then half
	// of the excess, up to patience, since each small entry costs the leader's link several kilobytes. See journal/thin-links.md.
	promptFlight = 250 * time.Millisecond
	// A batch is proposed again if neither it nor one ahead of it is applied for this long.
	patience = time.Second
	// submitLife is how long a client's command is proposed before it is given up.
	submitLife = 15 * time.Second
)

// errGivenUp does not mean that the command is absent from the log.
var errGivenUp = pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "this keeper could not confirm the post; it may yet count, and is safe to repeat") // guard: given-up

// item is a command on its way to the log.
type item struct {
	command *pb.Command
	// witness is another keeper's word for an opening. Those that were saved together share one.
	witness *pb.Witness
	// done gets the result of applying it, exactly once.
	done func(ledger.Result)
}

// isPressing is false for the commands that come by the thousand.
func isPressing(command *pb.Command) bool {
	switch command.GetKind().(type) {
	case *pb.Command_Claim, *pb.Command_Opening, *pb.Command_Ballot, *pb.Command_Ruling:
		return false
	}
	return true
}

// flight is a batch that has not been seen in the log yet.
type flight struct {
	nonce   uint64
	data    []byte
	done    []func(ledger.Result)
	expires time.Duration
	// sent is false until the replica accepts the batch, under sentTo, which first happened at sentAt.
	sent   bool
	sentTo leadership
	sentAt time.Duration
	// advanced is set when a batch ahead of it is applied. Its patience then runs from waitsSince anew.
	advanced   atomic.Bool
	waitsSince time.Duration
	// overdueAt is the commit index when its patience ran out, or 0.
	overdueAt uint64
}

// due reports whether the batch should be proposed now. One that is overdue
// may only be waiting to be applied, and a second copy would delay it further.
func (f *flight) due(now Moment) bool {
	if !f.sent || f.sentTo != (leadership{now.Leader, now.Term}) {
		return true
	}
	advanced := f.advanced.Swap(false)
	if advanced {
		f.waitsSince, f.overdueAt = now.Now, 0
	}
	if now.Now-f.waitsSince < patience {
		return false
	}
	f.overdueAt = cmp.Or(f.overdueAt, now.Commit)
	return now.Applied >= f.overdueAt
}

func (f *flight) giveUp() {
	for _, done := range f.done {
		done(ledger.Result{Err: errGivenUp})
	}
}

// leadership tells one leader's time in office from any other.
type leadership struct{ leader, term uint64 }

// outbox gathers commands into batches, and proposes each until it is applied.
type outbox struct {
	keeper uint64
	signer protocol.Signer
	// The next four belong to Step. rules is the version in force, and crowded is set if the last round had several commands.
	rules     uint32
	nonce     uint64
	lastRound time.Duration
	crowded   bool

	mu      sync.Mutex
	waiting []item
	// pressed is set while a pressing command waits.
	pressed bool
	flights []*flight
}

func (o *outbox) add(command *pb.Command, done func(ledger.Result)) { // guard: propose
	o.addWitnessed(command, nil, done)
}

func (o *outbox) addWitnessed(command *pb.Command, witness *pb.Witness, done func(ledger.Result)) { // guard: queue-command
	o.mu.Lock()
	defer o.mu.Unlock()
	o.waiting = append(o.waiting, item{command, witness, done})
	o.pressed = o.pressed || isPressing(command)
}

// press hastens the commands that wait, since a heartbeat now waits behind them.
func (o *outbox) press() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.pressed = len(o.waiting) > 0
}

func (o *outbox) newBatch() *pb.Batch {
	o.nonce++
	return &pb.Batch{Version: o.rules, Keeper: o.keeper, Nonce: o.nonce} // guard: batch-version
}

// encode signs a batch, and returns it as the log holds it.
func (o *outbox) encode(batch *pb.Batch) ([]byte, error) {
	if err := o.signer.SignBatch(batch); err != nil {
		return nil, err
	}
	return proto.Marshal(batch)
}

// flush proposes what is new, lost or overdue. It returns how long the next
// call can wait, and the first error. A batch that propose refuses is offered
// again by the next call. A round of several commands is followed by roundGap,
// unless a pressing one waits. Only one call may run at a time.
func (o *outbox) flush(now Moment, roundGap time.Duration, propose func([]byte) error) (pause time.Duration, err error) {
	items, pause := o.take(now, roundGap)
	if err := o.pack(items, now.Now); err != nil {
		return pause, err
	}
	for _, f := range o.sweep(now.Now) {
		if !now.Ready() || !f.due(now) {
			continue
		}
		refusal := propose(f.data)
		f.sent, f.overdueAt = refusal == nil, 0
		f.waitsSince = now.Now
		if to := (leadership{now.Leader, now.Term}); f.sentTo != to {
			f.sentTo, f.sentAt = to, now.Now
		}
		err = cmp.Or(err, refusal)
	}
	return pause, err
}

// take returns the waiting commands if it is time for a round, and otherwise how long that is off.
func (o *outbox) take(now Moment, roundGap time.Duration) (items []item, pause time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.waiting) == 0 {
		return nil, MaxPause
	}
	gap := min(time.Duration(len(o.flights))*flightGap, leastRoundGap)
	if o.crowded && !o.pressed {
		gap = roundGap
	}
	if !o.pressed {
		gap = max(gap, o.backlogGap(now))
	}
	if nextRound := o.lastRound + gap; now.Now < nextRound {
		return nil, nextRound - now.Now
	}
	items, o.waiting, o.pressed = o.waiting, nil, false
	o.lastRound, o.crowded = now.Now, len(items) > 1
	return items, MaxPause
}

// backlogGap returns the gap that the oldest flight calls for. A new leader starts with none. The caller holds the lock.
func (o *outbox) backlogGap(now Moment) time.Duration {
	if len(o.flights) == 0 || !o.flights[0].sent || o.flights[0].sentTo != (leadership{now.Leader, now.Term}) {
		return 0
	}
	return min((now.Now-o.flights[0].sentAt-promptFlight)/2, patience)
}

// pack encodes items as flights.
func (o *outbox) pack(items []item, now time.Duration) error {
	for len(items) > 0 {
		batch := o.newBatch()
		f := &flight{nonce: batch.GetNonce(), expires: now + submitLife}
		lone := false
		for size := 0; len(items) > 0 && size < maxBatchBytes; items = items[1:] {
			// The rules excuse an opening from when this keeper was alone only in a batch with no witness.
			lone = lone || items[0].command.GetOpening() != nil && items[0].witness == nil
			if lone && (items[0].witness != nil || len(batch.GetWitnesses()) > 0) {
				break
			}
			batch.Commands = append(batch.Commands, items[0].command)
			if w := items[0].witness; w != nil && !slices.Contains(batch.GetWitnesses(), w) {
				batch.Witnesses = append(batch.Witnesses, w)
			}
			f.done = append(f.done, items[0].done)
			size += proto.Size(items[0].command)
		}
		var err error
		if f.data, err = o.encode(batch); err != nil {
			return err
		}
		// The others would drop it, and a leader that had it in its log could commit nothing more.
		if ledger.CheckProposal(f.data) != nil {
			f.giveUp()
			continue
		}
		o.mu.Lock()
		o.flights = append(o.flights, f)
		o.mu.Unlock()
	}
	return nil
}

// sweep gives up the flights that have expired, and returns the rest.
func (o *outbox) sweep(now time.Duration) []*flight {
	o.mu.Lock()
	live := slices.IndexFunc(o.flights, func(f *flight) bool { return now < f.expires })
	if live < 0 {
		live = len(o.flights)
	}
	flights := slices.Clone(o.flights)
	o.flights = slices.Delete(o.flights, 0, live)
	o.mu.Unlock()
	for _, f := range flights[:live] {
		f.giveUp()
	}
	return flights[live:]
}

// abandon gives up the flight that has just this data, which the rules have skipped. One that was damaged on its way is sent again.
func (o *outbox) abandon(data []byte) {
	o.mu.Lock()
	flights := slices.Clone(o.flights)
	o.mu.Unlock()
	for _, f := range flights {
		if bytes.Equal(f.data, data) {
			o.land(f.nonce, slices.Repeat([]ledger.Result{{Err: errGivenUp}}, len(f.done)))
		}
	}
}

// land answers the commands of one of this keeper's batches, unless it has been applied before.
func (o *outbox) land(nonce uint64, results []ledger.Result) {
	o.mu.Lock()
	at := slices.IndexFunc(o.flights, func(f *flight) bool { return f.nonce == nonce })
	if at < 0 || len(results) != len(o.flights[at].done) {
		o.mu.Unlock()
		return
	}
	f := o.flights[at]
	o.flights = slices.Delete(o.flights, at, at+1)
	for _, behind := range o.flights[at:] {
		behind.advanced.Store(true)
	}
	o.mu.Unlock()
	for i, done := range f.done {
		done(results[i])
	}
}
