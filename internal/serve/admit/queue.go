package admit

import (
	"context"
	"sync"
	"time"
)

// Class orders the items of a Queue. An earlier one goes first.
type Class int

const (
	// Known is for the posts of the operator and of known hosts, other than ballots.
	Known Class = iota
	// Ballot comes after them, since a vote counts only if its claim is opened in time.
	Ballot
	// Newcomer is for the posts of all other hosts.
	Newcomer
	classes
)

const (
	// Of every so many turns, each class is sure of one, so that none starves.
	turnCycle = 8
	// longestWait is how long an item may expect to wait. It is short of a client's patience,
	// so that what has been uploaded is finished, and not given up and sent again.
	longestWait = 20 * time.Second
	// firstFlight is how many items may be under way when none has finished lately.
	firstFlight = 1024
	// clearFlight takes its place while what comes after the queue has no backlog, so that a burst waits neither for several round trips nor for a new leader's first commit.
	clearFlight = 32768
	// gatherTime is how long items gather after a batch that was not full, while any is under way. A signature costs less than half in company.
	gatherTime = 5 * time.Millisecond
	// heldWindows bounds the whole cost of the items under way, with what Lighten has taken off.
	heldWindows = 4
)

// Queue hands items to workers in batches, fairly, and only as fast as earlier ones finish.
// An item is under way from Take until Finish, and those under way cost at most about the window.
// They also number at most firstFlight more than finished in the last second. So whatever comes
// after the queue gets about a second's backlog, be it fast or slow, and the rest waits here.
type Queue[T any] struct {
	// IsClear, if set before any use, reports whether the items under way are only travelling, and none waits to be worked on.
	IsClear func() bool

	mu sync.Mutex
	// ready wakes a worker when there may be an item to take.
	ready sync.Cond
	// room is what is left of the window, and heldRoom of heldWindows times that.
	room, heldRoom int64
	underWay       int
	turn           int
	// gathering is the length of a full batch while items gather, and otherwise 0.
	gathering int
	classes   [classes]struct {
		line
		length int
		held   bool
	}
	pace pace
}

// Ticket is an item in a Queue.
type Ticket[T any] struct {
	Item T
	// Of its cost, the part lightened no longer counts against the window.
	cost, lightened int64
	class           Class
	// place is the zero value once the item has left the line.
	place place
}

// NewQueue returns an empty queue.
func NewQueue[T any](window int64) *Queue[T] {
	q := &Queue[T]{room: window, heldRoom: heldWindows * window}
	q.ready.L = &q.mu
	return q
}

// Push adds an item. If it would wait too long at the present rate, Push returns nil.
func (q *Queue[T]) Push(item T, cost int64, class Class, from Source) *Ticket[T] {
	now := time.Now()
	q.mu.Lock()
	defer q.mu.Unlock()
	own, ahead := &q.classes[class], 0
	for earlier := range class + 1 {
		if q.waiting(earlier) {
			ahead += q.classes[earlier].length
		}
	}
	if q.idle() {
		q.pace.busySince = now
	}
	if q.pace.timeFor(ahead, now) > longestWait {
		return nil
	}
	ticket := &Ticket[T]{Item: item, cost: cost, class: class}
	ticket.place = own.push(from, ticket)
	own.length++
	q.wake()
	return ticket
}

// Withdraw removes an item that no worker has taken yet, and reports whether it did.
func (q *Queue[T]) Withdraw(ticket *Ticket[T]) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if ticket.place == (place{}) {
		return false
	}
	ticket.place.leave()
	q.left(ticket)
	return true
}

// HoldNewcomers keeps newcomers' items in the queue, or lets them go again.
func (q *Queue[T]) HoldNewcomers(held bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.idle() {
		q.pace.busySince = time.Now()
	}
	q.classes[Newcomer].held = held
	q.wake()
}

// Work calls handle with batches of up to limit items until ctx ends. Each item must be finished, then or later.
func (q *Queue[T]) Work(ctx context.Context, limit int, handle func([]*Ticket[T])) {
	defer context.AfterFunc(ctx, func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.ready.Broadcast()
	})()
	for batch := q.take(ctx, limit); batch != nil; batch = q.take(ctx, limit) {
		handle(batch)
	}
}

func (q *Queue[T]) take(ctx context.Context, limit int) (batch []*Ticket[T]) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for !q.due() && ctx.Err() == nil {
		q.ready.Wait()
	}
	for q.open() && len(batch) < limit && ctx.Err() == nil {
		ticket := q.classes[q.nextClass()].pop().(*Ticket[T])
		q.left(ticket)
		q.room -= ticket.cost
		q.heldRoom -= ticket.cost
		q.underWay++
		batch = append(batch, ticket)
	}
	if len(batch) < limit && q.idle() && q.gathering == 0 {
		q.gathering = limit
		time.AfterFunc(gatherTime, q.endGathering)
	}
	q.wake()
	return batch
}

func (q *Queue[T]) endGathering() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.gathering = 0
	q.wake()
}

// nextClass returns the class whose turn it is. The queue must not be idle.
func (q *Queue[T]) nextClass() Class {
	q.turn = (q.turn + 1) % turnCycle
	if sure := Class(turnCycle - q.turn); sure < classes && q.waiting(sure) {
		return sure
	}
	class := Known
	for !q.waiting(class) {
		class++
	}
	return class
}

// Lighten gives back a part of an item's room in the window, since that part is done and only takes memory. The item must be under way.
func (q *Queue[T]) Lighten(ticket *Ticket[T], part int64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	ticket.lightened += part
	q.room += part
	q.wake()
}

// Finish gives back the room of an item that was taken.
func (q *Queue[T]) Finish(ticket *Ticket[T]) {
	now := time.Now()
	q.mu.Lock()
	defer q.mu.Unlock()
	q.room += ticket.cost - ticket.lightened
	q.heldRoom += ticket.cost
	q.underWay--
	q.pace.finish(now)
	q.wake()
}

// Len returns how many items wait.
func (q *Queue[T]) Len() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.length()
}

func (q *Queue[T]) length() int {
	return q.classes[Known].length + q.classes[Ballot].length + q.classes[Newcomer].length
}

func (q *Queue[T]) left(ticket *Ticket[T]) {
	ticket.place = place{}
	q.classes[ticket.class].length--
}

func (q *Queue[T]) waiting(class Class) bool {
	return q.classes[class].length > 0 && !q.classes[class].held
}

func (q *Queue[T]) idle() bool {
	return !q.waiting(Known) && !q.waiting(Ballot) && !q.waiting(Newcomer)
}

// open reports whether an item may be taken. The last one may overshoot the window, so none is too large to pass.
func (q *Queue[T]) open() bool {
	if q.room <= 0 || q.heldRoom <= 0 || q.idle() {
		return false
	}
	if q.underWay < firstFlight {
		return true
	}
	ahead := q.underWay - int(q.pace.lately(time.Now()))
	return ahead < firstFlight || ahead < clearFlight && q.IsClear != nil && q.IsClear()
}

// due reports whether a worker should take a batch now.
func (q *Queue[T]) due() bool { return (q.underWay == 0 || q.length() >= q.gathering) && q.open() }

func (q *Queue[T]) wake() {
	if q.due() {
		q.ready.Signal()
	}
}
