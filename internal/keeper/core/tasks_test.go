package core

import (
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/replica"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const spotChecks = 5000

var everyone = []uint64{1, 2, 3, 4, 5}

// crew is five keepers' queues of the same spot checks, with how often each has been ruled on.
type crew struct {
	queues  map[uint64]*tasks
	rulings map[ledger.Task]int
}

func newCrew() crew {
	c := crew{map[uint64]*tasks{}, map[ledger.Task]int{}}
	all := make([]ledger.Task, spotChecks)
	for i := range all {
		all[i] = ledger.Task{Epoch: 1, Claim: uint32(i), Scope: pb.Scope_SCOPE_SPOT}
	}
	for _, id := range everyone {
		c.queues[id] = &tasks{keeper: id, started: map[ledger.Task]bool{}}
		c.queues[id].add(nil, all)
	}
	return c
}

// work has keepers take all that is theirs at one moment, before any of it is logged.
func (c crew) work(now time.Duration, live []uint64, working ...uint64) (shares []int) {
	eligible := func(t ledger.Task) []uint64 {
		if c.rulings[t] > 0 {
			return nil
		}
		return everyone
	}
	var taken []ledger.Task
	for _, id := range working {
		before, view := len(taken), View{Status: replica.Status{Live: live}, Now: now}
		for t, ok := c.queues[id].next(view, eligible); ok; t, ok = c.queues[id].next(view, eligible) {
			taken = append(taken, t.Task)
		}
		shares = append(shares, len(taken)-before)
	}
	for _, t := range taken {
		c.rulings[t]++
	}
	return shares
}

func (c crew) wantAllOnce(t *testing.T) {
	t.Helper()
	for task, count := range c.rulings {
		if count != 1 {
			t.Fatalf("%v was run %d times", task, count)
		}
	}
	if len(c.rulings) != spotChecks {
		t.Fatalf("%d of %d tasks were run", len(c.rulings), spotChecks)
	}
}

func TestTasksAreSpreadEvenlyAndRunOnce(t *testing.T) {
	c := newCrew()
	// Four standard deviations of a fifth of 5,000 are 113.
	if shares := c.work(0, everyone, everyone...); slices.Min(shares) < 887 || slices.Max(shares) > 1113 {
		t.Errorf("the shares are %v", shares)
	}
	c.work(time.Hour, everyone, everyone...)
	c.wantAllOnce(t)
}

func TestDeadKeepersTasksPassOnWithoutWaiting(t *testing.T) {
	c := newCrew()
	c.work(0, everyone, 1, 2, 3)
	c.work(0, everyone[:3], 1, 2, 3)
	c.wantAllOnce(t)
}

func TestIdleKeepersTasksAreTakenOverInTurn(t *testing.T) {
	c := newCrew()
	c.work(0, everyone, 1, 2, 3)
	if early := c.work(minTakeover-1, everyone, 1, 2, 3); slices.Max(early) > 0 {
		t.Errorf("%v were taken over early", early)
	}
	c.work(minTakeover, everyone, 1, 2, 3)
	c.work(2*minTakeover, everyone, 1, 2, 3)
	c.wantAllOnce(t)
}

func TestTasksRunByUrgencyAndAgainIfTheirRulingIsLost(t *testing.T) {
	q := &tasks{keeper: 1, started: map[ledger.Task]bool{}}
	q.add(&pb.Epoch{Seal: &pb.Seal{KnownClaims: 2}}, []ledger.Task{
		{Claim: 0, Scope: pb.Scope_SCOPE_ALL}, {Claim: 2, Scope: pb.Scope_SCOPE_SPOT},
		{Claim: 1, Scope: pb.Scope_SCOPE_SPOT}, {Claim: 3, Scope: pb.Scope_SCOPE_SAMPLE, Confirms: true},
		{Claim: 3, Scope: pb.Scope_SCOPE_SAMPLE},
	})
	var claims []uint32
	for {
		task, ok := q.next(View{}, func(ledger.Task) []uint64 { return everyone })
		if !ok {
			break
		}
		if claims = append(claims, task.Claim); len(claims) == 4 {
			q.finish(task, false)
		}
	}
	if !slices.Equal(claims, []uint32{3, 1, 2, 0, 0}) {
		t.Errorf("it ran claims %v", claims)
	}
}
