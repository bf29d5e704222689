package core

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// maxBatchBytes keeps one entry from holding the state's lock for long.
	maxBatchBytes = 256 << 10
	// batchGap is the time between two rounds of batches for each batch in
	// flight, up to maxBatchGap. The first command after a pause goes at once,
	// and a log that falls behind gets fewer and fuller entries.
	batchGap    = 2 * time.Millisecond
	maxBatchGap = 100 * time.Millisecond
	// A batch that is not applied in this time is proposed again. Openings
	// wait longer, since sending them twice would add to the load that delays them.
	lightPatience = time.Second
	bulkPatience  = 4 * time.Second
	// submitLife is how long a client's command is proposed before it is given up.
	submitLife = 15 * time.Second
)

// errGivenUp does not mean that the command is absent from the log.
var errGivenUp = pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "this keeper could not confirm the post; it may yet count, and is safe to repeat")

// item is a command on its way to the log.
type item struct {
	command *pb.Command
	// done gets the result of applying it, exactly once.
	done func(ledger.Result)
}

// flight is a batch that has not been seen in the log yet.
type flight struct {
	nonce    uint64
	data     []byte
	done     []func(ledger.Result)
	patience time.Duration
	expires  time.Duration
	// sent is false until the replica accepts the batch, at sentAt under sentTo.
	sent   bool
	sentAt time.Duration
	sentTo leadership
	// overdueAt is the commit index when its patience ran out, or 0.
	overdueAt uint64
}

// due reports whether the batch should be proposed now. One that is overdue
// may only be waiting to be applied, and a second copy would delay it further.
func (f *flight) due(view View) bool {
	if !f.sent || f.sentTo != (leadership{view.Leader, view.Term}) {
		return true
	}
	if view.Now-f.sentAt < f.patience {
		return false
	}
	f.overdueAt = cmp.Or(f.overdueAt, view.Commit)
	return view.Applied >= f.overdueAt
}

// leadership tells one leader's time in office from any other.
type leadership struct{ leader, term uint64 }

// outbox gathers commands into batches, and proposes each until it is applied.
type outbox struct {
	keeper uint64

	mu          sync.Mutex
	light, bulk []item
	flights     []*flight
	nonce       uint64
	lastRound   time.Duration
}

func (o *outbox) add(command *pb.Command, done func(ledger.Result)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if command.GetOpening() != nil {
		o.bulk = append(o.bulk, item{command, done})
	} else {
		o.light = append(o.light, item{command, done})
	}
}

// flush proposes what is new, lost or overdue. It reports whether commands
// are left waiting for the next round, and the first error. A batch that
// propose refuses is offered again by the next call. Only one call may run at a time.
func (o *outbox) flush(view View, propose func([]byte) error) (waiting bool, err error) {
	light, bulk, waiting := o.take(view.Now)
	if err := o.pack(light, view.Now, lightPatience); err != nil {
		return false, err
	}
	if err := o.pack(bulk, view.Now, bulkPatience); err != nil {
		return false, err
	}
	for _, f := range o.sweep(view.Now) {
		if !view.Ready() || !f.due(view) {
			continue
		}
		refusal := propose(f.data)
		f.sent, f.overdueAt = refusal == nil, 0
		f.sentAt, f.sentTo = view.Now, leadership{view.Leader, view.Term}
		err = cmp.Or(err, refusal)
	}
	return waiting, err
}

func (o *outbox) take(now time.Duration) (light, bulk []item, waiting bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	gap := min(time.Duration(len(o.flights))*batchGap, maxBatchGap)
	if waiting = len(o.light)+len(o.bulk) > 0; !waiting || now < o.lastRound+gap {
		return nil, nil, waiting
	}
	light, bulk, o.light, o.bulk, o.lastRound = o.light, o.bulk, nil, nil, now
	return light, bulk, false
}

// pack encodes items as flights. An item without a command is a tick, which
// needs a batch but adds nothing to it.
func (o *outbox) pack(items []item, now, patience time.Duration) error {
	for len(items) > 0 {
		o.nonce++
		batch := &pb.Batch{Version: protocol.Version, Keeper: o.keeper, Nonce: o.nonce}
		f := &flight{nonce: o.nonce, patience: patience, expires: now + submitLife}
		var ticks []func(ledger.Result)
		for size := 0; len(items) > 0 && size < maxBatchBytes; items = items[1:] {
			if items[0].command == nil {
				ticks = append(ticks, items[0].done)
				continue
			}
			batch.Commands = append(batch.Commands, items[0].command)
			f.done = append(f.done, items[0].done)
			size += proto.Size(items[0].command)
		}
		f.done = append(f.done, ticks...)
		var err error
		if f.data, err = proto.Marshal(batch); err != nil {
			return err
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
		for _, done := range f.done {
			done(ledger.Result{Err: errGivenUp})
		}
	}
	return flights[live:]
}

// land answers the commands of an applied batch, if it is one of this outbox's.
func (o *outbox) land(batch *pb.Batch, results []ledger.Result) {
	if batch.GetKeeper() != o.keeper {
		return
	}
	o.mu.Lock()
	at := slices.IndexFunc(o.flights, func(f *flight) bool { return f.nonce == batch.GetNonce() })
	if at < 0 {
		o.mu.Unlock()
		return
	}
	f := o.flights[at]
	o.flights = slices.Delete(o.flights, at, at+1)
	o.mu.Unlock()
	for i, done := range f.done {
		if i < len(results) {
			done(results[i])
		} else {
			done(ledger.Result{})
		}
	}
}
