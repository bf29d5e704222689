package admit

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// tally counts what each source holds of a budget, in holds of cost 1.
type tally map[Source]int

func (t tally) takeAll(b *Budget, from Source) {
	for b.Take(from, 1, func() { t[from]-- }) != nil {
		t[from]++
	}
}

func TestClientAloneGetsAllAndLaterOnesAnEqualShare(t *testing.T) {
	b, held := NewBudget(1200), tally{}
	first, second, other := Source{"a", 1}, Source{"a", 2}, Source{"b", 3}
	held.takeAll(b, first)
	if held[first] != 1200 {
		t.Errorf("a client alone holds %d of 1200", held[first])
	}
	held.takeAll(b, second)
	held.takeAll(b, other)
	if held[first] != 300 || held[second] != 300 || held[other] != 600 {
		t.Errorf("the shares are %v", held)
	}
}

func TestGreedyAddressesKeepNoOtherOut(t *testing.T) {
	b, held := NewBudget(600), tally{}
	for i := range uint64(500) {
		held.takeAll(b, Source{fmt.Sprint("greedy ", i%5), i})
	}
	late := Source{"late", 500}
	held.takeAll(b, late)
	if held[late] != 100 {
		t.Errorf("the sixth address got %d of 600", held[late])
	}
}

func TestClientsWithOneHoldEachNeverUndoEachOthersWork(t *testing.T) {
	b := NewBudget(100)
	evict := func() { t.Error("a hold was evicted") }
	b.Take(Source{"a", 1}, 70, evict)
	b.Take(Source{"b", 2}, 30, evict)
	if b.Take(Source{"c", 3}, 1, evict) != nil || b.Take(Source{"a", 4}, 1, evict) != nil {
		t.Error("a full budget granted more")
	}
}

func TestIdleHoldsGiveWayOldestFirst(t *testing.T) {
	for name, addresses := range map[string][]string{
		"one address":     {"a", "a", "a", "a", "a", "a"},
		"an address each": {"a", "b", "c", "d", "e", "f"},
	} {
		b := NewBudget(3)
		var evicted []int
		var holds []*Hold
		for i, address := range addresses {
			holds = append(holds, b.Take(Source{address, uint64(i)}, 1, func() { evicted = append(evicted, i) }))
			if i == 1 || i == 3 {
				holds[i].SetIdle(true)
			}
		}
		if !slices.Equal(evicted, []int{1, 3}) || holds[4] == nil || holds[5] != nil {
			t.Errorf("%s: evicted %v, and granted %v", name, evicted, holds)
		}
	}
}

func TestBudgetCountsEveryHoldAndForgetsClientsThatHoldNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		b := NewBudget(1000)
		var holds []*Hold
		costs := map[int]int64{}
		pick := func(t *rapid.T) int {
			if len(holds) == 0 {
				t.Skip("nothing is held")
			}
			return rapid.IntRange(0, len(holds)-1).Draw(t, "hold")
		}
		t.Repeat(map[string]func(*rapid.T){
			"take": func(t *rapid.T) {
				from := Source{fmt.Sprint(rapid.IntRange(0, 4).Draw(t, "address")), rapid.Uint64Range(0, 2).Draw(t, "conn")}
				i, cost := len(holds), rapid.Int64Range(1, 1100).Draw(t, "cost")
				if hold := b.Take(from, cost, func() { delete(costs, i) }); hold != nil {
					holds = append(holds, hold)
					costs[i] = cost
				}
			},
			"grow": func(t *rapid.T) {
				if i, cost := pick(t), rapid.Int64Range(1, 300).Draw(t, "cost"); holds[i].Grow(cost) {
					costs[i] += cost
				}
			},
			"set idle": func(t *rapid.T) { holds[pick(t)].SetIdle(rapid.Bool().Draw(t, "idle")) },
			"release": func(t *rapid.T) {
				i := pick(t)
				holds[i].Release()
				delete(costs, i)
			},
			"": func(t *rapid.T) {
				var sum int64
				for _, cost := range costs {
					sum += cost
				}
				if sum != b.used || sum > b.capacity {
					t.Fatalf("clients hold %d, and the budget counts %d of %d", sum, b.used, b.capacity)
				}
			},
		})
		for _, hold := range holds {
			hold.Release()
		}
		if b.Used() != 0 || len(b.addresses.byKey)+len(b.addresses.heap) > 0 {
			t.Fatalf("left with %v", b.addresses.byKey)
		}
	})
}

func TestAConnectionGivesUpItsOwnOldestIdleHold(t *testing.T) {
	b, from := NewBudget(2), Source{Address: "a", Connection: 1}
	var evicted []int
	for i := range 3 {
		hold := b.Take(from, 1, func() { evicted = append(evicted, i) })
		if hold == nil {
			t.Fatalf("hold %d was refused", i)
		}
		hold.SetIdle(true)
	}
	if len(evicted) != 1 || evicted[0] != 0 {
		t.Errorf("holds %v gave way", evicted)
	}
}
