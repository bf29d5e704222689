package committee

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestCountEqualsALookAtEachCommittee(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for trial := range 150 {
		var rows []Row
		for i := range 2 + random.IntN(60) {
			rows = append(rows, Row{ID: []byte{byte(i)}, Weight: 1 + random.Uint64N(1<<random.IntN(40)), Class: []string{"", "a"}[i%2]})
		}
		table, slots := mustTable(t, rows), []int{64, Slots, 192, SecondSlots}[trial%4]
		stretch := func(class string) Seat {
			first, _, total := table.Class(class)
			return Seat{table.Seat(first).Offset, total}
		}
		// The claims between the two classes have no committees.
		some, between, others := trial, random.IntN(3), random.IntN(200)
		draws := Draws{NewClassDraw(seal(trial), 1, 0, some, slots, stretch("")), NewClassDraw(seal(trial), 1, uint32(some+between), others, slots, stretch("a"))}
		marks, order := make([]uint64, (some+between+others)*slots/64), make([]uint16, slots)
		for i := range marks {
			marks[i] = random.Uint64()
		}
		for slot, bit := range random.Perm(slots) {
			order[slot] = uint16(bit)
		}
		want := make([]uint64, table.Len())
		for claim := range some + between + others {
			for slot, row := range draws.Committee(table, claim) {
				at := claim*slots + int(order[slot])
				want[row] += marks[at/64] >> (at % 64) & 1
			}
		}
		if got := draws.Count(table, marks, order); !slices.Equal(got, want) {
			t.Fatalf("trial %d counts %v, not %v", trial, got, want)
		}
	}
}

func BenchmarkCount(b *testing.B) {
	const hosts = 100_000
	table, order := mustTable(b, rowsOf(skewed(hosts)...)), make([]uint16, SecondSlots)
	for slot := range order {
		order[slot] = uint16(slot)
	}
	draws, marks := Draws{NewDraw(seal(0), 2, hosts, SecondSlots, table.Total())}, slices.Repeat([]uint64{1}, hosts*SecondSlots/64)
	for b.Loop() {
		draws.Count(table, marks, order)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*hosts*SecondSlots), "ns/slot")
}
