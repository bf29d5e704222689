package admit

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/support/testmode"
)

func TestQuotaCountsEachKeyApart(t *testing.T) {
	var q Quota[string]
	if first, second := q.Take("a", 1), q.Take("a", 1); !first || second || !q.Take("b", 1) {
		t.Fatal("each key should get exactly one")
	}
	q.Return("a")
	if !q.Take("a", 1) {
		t.Error("what was returned cannot be taken again")
	}
}

type arrival struct {
	mark  string
	count int
	class Class
	from  Source
}

// drain returns the items that a queue lets through when each is finished at once.
func drain(q *Queue[string]) (passed string) {
	for q.open() {
		ticket := q.take(context.Background(), 1)[0]
		passed += ticket.Item
		q.Finish(ticket)
	}
	return passed
}

func queued(arrivals ...arrival) *Queue[string] {
	q := NewQueue[string](1)
	for _, a := range arrivals {
		for range a.count {
			q.Push(a.mark, 1, a.class, a.from)
		}
	}
	return q
}

func TestQueueIsFair(t *testing.T) {
	for name, test := range map[string]struct {
		arrivals []arrival
		want     string
	}{
		"a quiet connection passes a backlog from its own address": {
			[]arrival{{"n", 6, Known, Source{Address: "a", Connection: 1}}, {"h", 2, Known, Source{Address: "a", Connection: 2}}}, "nhnhnnnn",
		},
		"more connections buy an address no more turns": {
			[]arrival{{"1", 2, Known, Source{Address: "a", Connection: 1}}, {"2", 2, Known, Source{Address: "a", Connection: 2}}, {"h", 3, Known, Source{Address: "b", Connection: 3}}}, "1h2h1h2",
		},
		"known hosts go first, and then ballots, but no class starves": {
			[]arrival{{"n", 3, Newcomer, Source{}}, {"b", 9, Ballot, Source{}}, {"k", 11, Known, Source{}}},
			"kkkkknbk" + "kkkkknbb" + "bbbbbnb",
		},
	} {
		if got := drain(queued(test.arrivals...)); got != test.want {
			t.Errorf("%s: they passed as %s, want %s", name, got, test.want)
		}
	}
}

func TestHeldNewcomersWaitAndWithdrawnItemsNeverCome(t *testing.T) {
	q := queued(arrival{"n", 2, Newcomer, Source{}}, arrival{"k", 9, Known, Source{}})
	gone := q.Push("x", 1, Known, Source{Address: "b", Connection: 1})
	q.Withdraw(gone)
	q.Withdraw(gone)
	q.HoldNewcomers(true)
	first := drain(q)
	q.HoldNewcomers(false)
	if second := drain(q); first != strings.Repeat("k", 9) || second != "nn" || q.Len() != 0 {
		t.Errorf("they passed as %s and then %s, and %d are left", first, second, q.Len())
	}
}

func TestNoMoreThanTheWindowIsUnderWay(t *testing.T) {
	q := NewQueue[int](10)
	for i := range 5 {
		q.Push(i, 4, Known, Source{})
	}
	batch := q.take(t.Context(), 100)
	if len(batch) != 3 || q.open() {
		t.Fatalf("a window of 10 let in %d items of 4", len(batch))
	}
	q.Finish(batch[0])
	if next := q.take(t.Context(), 100); len(next) != 1 || next[0].Item != 3 {
		t.Errorf("after one had finished, it let in %v", next)
	}
}

func TestLightenedItemsMakeRoomUpToABound(t *testing.T) {
	const window, cost = 1000, 100
	q := NewQueue[string](window)
	for range 1000 {
		q.Push("", cost, Known, Source{})
	}
	for range 2 {
		var underWay []*Ticket[string]
		for q.open() {
			taken := q.take(context.Background(), 1000)
			if len(taken) > window/cost {
				t.Fatalf("%d items were taken at once", len(taken))
			}
			for _, ticket := range taken {
				q.Lighten(ticket, cost-1)
			}
			underWay = append(underWay, taken...)
		}
		if len(underWay) != heldWindows*window/cost {
			t.Errorf("%d items are under way", len(underWay))
		}
		for _, ticket := range underWay {
			q.Finish(ticket)
		}
		if q.room != window {
			t.Errorf("the room is %d once all have finished", q.room)
		}
	}
}

func TestAsManyAreUnderWayAsFinishInASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate = 2000
		q := NewQueue[int](1 << 40)
		for i := range 20 * rate {
			q.Push(i, 1, Known, Source{})
		}
		underWay := q.take(t.Context(), 1<<30)
		if len(underWay) != firstFlight {
			t.Fatalf("%d went at once", len(underWay))
		}
		for range 5 * rate {
			time.Sleep(time.Second / rate)
			q.Finish(underWay[0])
			underWay = underWay[1:]
			if q.open() {
				underWay = append(underWay, q.take(t.Context(), 1<<30)...)
			}
		}
		if more := len(underWay) - firstFlight; more < 0.95*rate || more > rate {
			t.Errorf("at %d a second, %d more are under way than at first", rate, more)
		}
	})
}

func TestMoreGoAtOnceWhileNoneWaitsToBeWorkedOn(t *testing.T) {
	q, isClear := NewQueue[int](1<<40), false
	q.IsClear = func() bool { return isClear }
	for i := range 2 * clearFlight {
		q.Push(i, 1, Known, Source{})
	}
	behindABacklog := len(q.take(t.Context(), 1<<30))
	isClear = true
	if more := len(q.take(t.Context(), 1<<30)); behindABacklog != firstFlight || behindABacklog+more != clearFlight {
		t.Errorf("%d went behind a backlog, and %d more without one", behindABacklog, more)
	}
}

func TestItemsGatherOnlyWhileOthersAreUnderWayAndTheBatchIsNotFull(t *testing.T) {
	const limit = 4
	synctest.Test(t, func(t *testing.T) {
		q := NewQueue[int](1 << 20)
		take := func(count int, wantWait time.Duration) []*Ticket[int] {
			t.Helper()
			for range count {
				q.Push(0, 1, Known, Source{})
			}
			start := time.Now()
			batch := q.take(t.Context(), limit)
			if len(batch) != count || time.Since(start) != wantWait {
				t.Errorf("%d of %d items were taken after %v, want %v", len(batch), count, time.Since(start), wantWait)
			}
			return batch
		}
		q.Finish(take(1, 0)[0])
		take(1, 0)
		take(limit, 0)
		take(2, gatherTime)
	})
}

// Clients come at a multiple of the capacity for 20 s, and return 3 s after a refusal.
func TestOverloadedQueueKeepsItsRateBoundsTheWaitAndRecovers(t *testing.T) {
	testmode.Full(t)
	const capacity, seconds = 200, 20
	for _, multiple := range []int{1, 2, 4} {
		synctest.Test(t, func(t *testing.T) {
			q, clients, start := NewQueue[time.Time](1), capacity*multiple*seconds, time.Now()
			var refusals atomic.Int64
			var longest time.Duration
			ctx, stop := context.WithCancel(t.Context())
			for i := range clients {
				go func() {
					time.Sleep(time.Duration(i) * time.Second / time.Duration(capacity*multiple))
					for q.Push(time.Now(), 1, Known, Source{}) == nil {
						refusals.Add(1)
						time.Sleep(3 * time.Second)
					}
				}()
			}
			finished := 0
			q.Work(ctx, 1, func(batch []*Ticket[time.Time]) {
				longest = max(longest, time.Since(batch[0].Item))
				time.Sleep(time.Second / capacity)
				q.Finish(batch[0])
				finished++
				if finished == clients {
					stop()
				}
			})
			stop()
			rate := float64(clients) / time.Since(start).Seconds()
			t.Logf("%d times: %.0f a second, longest wait %v, %d refusals for %d", multiple, rate, longest, refusals.Load(), clients)
			if rate < 0.95*capacity || longest > longestWait+time.Second {
				t.Fail()
			}
			if q.Push(time.Now(), 1, Known, Source{}) == nil {
				t.Error("it still refuses once the load has gone")
			}
		})
	}
}

func TestGateServesAddressesInTurnAndForgetsAWaiterThatLeaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, passed := NewGate(1), ""
		leaving, leave := context.WithCancel(t.Context())
		for i, from := range []string{"a", "a", "a", "x", "b"} {
			go func() {
				ctx := t.Context()
				if from == "x" {
					ctx = leaving
				}
				if err := g.Enter(ctx, Source{Address: from}); err == nil && i > 0 {
					passed += from
					g.Leave()
				} else if err != nil && !errors.Is(err, context.Canceled) {
					t.Error(err)
				}
			}()
			synctest.Wait()
		}
		leave()
		synctest.Wait()
		g.Leave()
		synctest.Wait()
		if passed != "aba" || g.free != 1 || len(g.waiting.children) > 0 {
			t.Errorf("they passed as %s, %d turns are free, and %d addresses wait", passed, g.free, len(g.waiting.children))
		}
	})
}
