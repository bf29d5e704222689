package admit

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestQuotaCountsEachKeyApart(t *testing.T) {
	var q Quota[string]
	if first, second := q.Take("a", 1), q.Take("a", 1); !first || second || !q.Take("b", 1) {
		t.Fatal("each key should get exactly one")
	}
	if q.Return("a"); !q.Take("a", 1) {
		t.Error("what was returned cannot be taken again")
	}
}

type arrival struct {
	mark  string
	count int
	class Class
	from  Source
}

// order queues the arrivals at a full gate, and returns their marks as they pass.
func order(t *testing.T, arrivals ...arrival) (passed string) {
	synctest.Test(t, func(t *testing.T) {
		g := NewGate(1)
		enter := func(a arrival) {
			if err := g.Enter(t.Context(), a.class, a.from, 1); err != nil {
				t.Error(err)
			}
			passed += a.mark
		}
		enter(arrival{})
		for _, a := range arrivals {
			for range a.count {
				go func() {
					enter(a)
					g.Leave(1)
				}()
				synctest.Wait()
			}
		}
		g.Leave(1)
		synctest.Wait()
	})
	return passed
}

func TestQuietConnectionPassesABacklogFromItsOwnAddress(t *testing.T) {
	if got := order(t, arrival{"n", 6, Known, Source{"a", 1}}, arrival{"h", 2, Known, Source{"a", 2}}); got != "nhnhnnnn" {
		t.Errorf("they passed as %s", got)
	}
}

func TestMoreConnectionsBuyAnAddressNoMoreTurns(t *testing.T) {
	got := order(t, arrival{"1", 2, Known, Source{"a", 1}}, arrival{"2", 2, Known, Source{"a", 2}}, arrival{"h", 3, Known, Source{"b", 3}})
	if got != "1h2h1h2" {
		t.Errorf("they passed as %s", got)
	}
}

func TestKnownHostsGoFirstButNewcomersDoNotStarve(t *testing.T) {
	got := order(t, arrival{"n", 3, Newcomer, Source{}}, arrival{"k", 15, Known, Source{}})
	if want := strings.Repeat("kkkkkkkn", 2) + "kn"; got != want {
		t.Errorf("they passed as %s, want %s", got, want)
	}
}

func TestWaiterThatLeavesTakesNoRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := NewGate(10)
		if err := g.Enter(t.Context(), Known, Source{}, 1000); err != nil {
			t.Fatalf("a request larger than the gate got %v", err)
		}
		ctx, leave := context.WithCancel(t.Context())
		left := make(chan error)
		go func() { left <- g.Enter(ctx, Newcomer, Source{"a", 1}, 5) }()
		synctest.Wait()
		leave()
		if err := <-left; !errors.Is(err, context.Canceled) {
			t.Errorf("got %v", err)
		}
		if g.Leave(1000); g.free != 10 || !g.waiting[Newcomer].empty() || len(g.waiting[Newcomer].children) > 0 {
			t.Errorf("%d of 10 are free, or the queue is not empty", g.free)
		}
	})
}

func TestRetryTimesSpreadWhileRefusalsOutnumberAnswers(t *testing.T) {
	b := Backoff{Least: time.Second}
	longest := func(refusals int) (longest time.Duration) {
		for range refusals {
			d := b.Refused()
			if longest = max(longest, d); d < b.Least || d > maxSpread*b.Least {
				t.Fatalf("a retry time of %v", d)
			}
		}
		return longest
	}
	if first, inStorm := longest(10), longest(100_000); first > 1100*time.Millisecond || inStorm < 7*time.Second {
		t.Errorf("the longest is %v at first, and %v in a storm", first, inStorm)
	}
	for range 20_000 {
		b.Served()
	}
	if after := longest(10); after > 1100*time.Millisecond {
		t.Errorf("the longest is %v after the storm", after)
	}
}
