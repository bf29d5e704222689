package committee

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/support/testmode"
)

func seal(n int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(n)) }

// rowsOf gives weights IDs that keep them in order.
func rowsOf(weights ...uint64) []Row {
	rows := make([]Row, len(weights))
	for i, weight := range weights {
		rows[i] = Row{ID: binary.BigEndian.AppendUint32(nil, uint32(i)), Weight: weight}
	}
	return rows
}

func mustTable(t testing.TB, rows []Row) *Table {
	t.Helper()
	table, err := NewTable(rows)
	if err != nil {
		t.Fatal(err)
	}
	return table
}

func memberIDs(table *Table, committee []uint32) []string {
	ids := make([]string, len(committee))
	for slot, row := range committee {
		ids[slot] = string(table.Row(int(row)).ID)
	}
	return ids
}

// A shape is a table with the size of a draw on it.
type shape struct {
	rows          []Row
	claims, slots int
}

// shapes returns the extremes of the arithmetic, and then random tables whose
// totals run from far below the number of positions to nearly 2^63.
func shapes() []shape {
	all := []shape{
		{rowsOf(1), 1, 1},
		{rowsOf(1, 1, 1), 300, Slots},
		{rowsOf(MaxTotal), 3, Slots},
		{rowsOf(MaxTotal-1, 1), 3, Slots},
		{rowsOf(1, MaxTotal-2, 1), 1, 512},
		{rowsOf(1<<32, 1<<33, 1<<40), 7, 512},
		{rowsOf(slices.Repeat([]uint64{MaxTotal / 600}, 600)...), 900, Slots},
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 150 {
		weights := make([]uint64, 1+random.IntN(1<<random.IntN(10)))
		magnitude := random.IntN(55)
		for i := range weights {
			weights[i] = 1 + random.Uint64N(1<<random.IntN(magnitude+1))
		}
		slots := []int{1, 3, Slots - 1, Slots, Slots + 1, 512}[random.IntN(6)]
		all = append(all, shape{rowsOf(weights...), 1 + random.IntN(1<<random.IntN(10)), slots})
	}
	return all
}

func TestCommitteeEqualsNaiveTwin(t *testing.T) {
	huge := shape{rowsOf(MaxTotal/2, 1, MaxTotal/2), math.MaxInt32, 512}
	for i, s := range append(shapes(), huge) {
		table := mustTable(t, s.rows)
		draw := NewDraw(seal(i), uint32(i%3), s.claims, s.slots, table.Total())
		for _, claim := range []int{0, s.claims / 2, s.claims - 1} {
			want := naiveCommittee(s.rows, seal(i), uint32(i%3), s.claims, s.slots, claim)
			if !slices.Equal(memberIDs(table, draw.Committee(table, claim)), want) {
				t.Fatalf("shape %d, claim %d: the committee differs from the naive one", i, claim)
			}
		}
	}
}

// invert collects every row's places from the committees.
func invert(table *Table, draw *Draw, claims int) [][]Place {
	places := make([][]Place, table.Len())
	for claim := range claims {
		for slot, row := range draw.Committee(table, claim) {
			places[row] = append(places[row], Place{Claim: uint32(claim), Slot: uint16(slot)})
		}
	}
	return places
}

func TestPlacesAreTheInverseOfCommittees(t *testing.T) {
	testmode.Full(t)
	for i, s := range shapes() {
		table := mustTable(t, s.rows)
		draw := NewDraw(seal(i), 1, s.claims, s.slots, table.Total())
		for row, want := range invert(table, draw, s.claims) {
			if got := draw.Places(table.Seat(row), nil); !slices.Equal(got, want) {
				t.Fatalf("shape %d, row %d: places are %v, committees say %v", i, row, got, want)
			}
			var held []Place
			for claim := range uint32(s.claims) {
				for slot := range draw.Holding(table.Seat(row)).SlotsOn(claim) {
					held = append(held, Place{Claim: claim, Slot: slot})
				}
			}
			if !slices.Equal(held, want) {
				t.Fatalf("shape %d, row %d: it holds %v, committees say %v", i, row, held, want)
			}
		}
	}
}

// A seat's places can crowd into few claims, or fill every slot of many.
func TestPlacesOfAnySizeAreSortedAndAppended(t *testing.T) {
	for _, claims := range []int{1, 3, 100, 5000} {
		table := mustTable(t, rowsOf(1, 10, 30, 100, 300, 1000, 3000, 10_000, 100_000))
		draw := NewDraw(seal(claims), 1, claims, Slots, table.Total())
		for row, want := range invert(table, draw, claims) {
			before := Place{Claim: math.MaxUint32}
			got := draw.Places(table.Seat(row), []Place{before})
			if got[0] != before || !slices.Equal(got[1:], want) {
				t.Fatalf("%d claims, row %d: the places differ from the committees'", claims, row)
			}
			exact := make([]Place, 0, len(want))
			if got = draw.Places(table.Seat(row), exact); len(got) > 0 && &got[0] != &exact[:1][0] {
				t.Fatalf("%d claims, row %d: the places moved out of a slice with room", claims, row)
			}
		}
	}
}

func TestLoadIsWithinTwoSlotsOfFairShare(t *testing.T) {
	for i, s := range shapes() {
		table := mustTable(t, s.rows)
		draw := NewDraw(seal(i), 1, s.claims, s.slots, table.Total())
		for row := range table.Len() {
			load := float64(len(draw.Places(table.Seat(row), nil)))
			fair := float64(s.claims*s.slots) * float64(table.Row(row).Weight) / float64(table.Total())
			if math.Abs(load-fair) >= 2 {
				t.Fatalf("shape %d, row %d holds %v slots for a share of %v", i, row, load, fair)
			}
		}
	}
}

func TestRowOrderDoesNotMatter(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for i, s := range shapes() {
		table := mustTable(t, s.rows)
		random.Shuffle(len(s.rows), func(a, b int) { s.rows[a], s.rows[b] = s.rows[b], s.rows[a] })
		shuffled := mustTable(t, s.rows)
		draw := NewDraw(seal(i), 1, s.claims, s.slots, table.Total())
		if !bytes.Equal(table.Hash(), shuffled.Hash()) ||
			!slices.Equal(memberIDs(table, draw.Committee(table, 0)), memberIDs(shuffled, draw.Committee(shuffled, 0))) {
			t.Fatalf("shape %d: row order changed the hash or the committee", i)
		}
	}
}

func TestEveryInputGivesAnUnrelatedCommittee(t *testing.T) {
	weights := slices.Repeat([]uint64{1000}, 1000)
	table := mustTable(t, rowsOf(weights...))
	weights[999]++
	heavier := mustTable(t, rowsOf(weights...))
	total := table.Total()
	base := NewDraw([]byte("p1"), 11, 1000, Slots, total).Committee(table, 0)
	for name, other := range map[string][]uint32{
		"seal":                    NewDraw([]byte("p2"), 11, 1000, Slots, total).Committee(table, 0),
		"round":                   NewDraw([]byte("p1"), 12, 1000, Slots, total).Committee(table, 0),
		"split of seal and round": NewDraw([]byte("p11"), 1, 1000, Slots, total).Committee(table, 0),
		"number of claims":        NewDraw([]byte("p1"), 11, 1001, Slots, total).Committee(table, 0),
		"number of slots":         NewDraw([]byte("p1"), 11, 1000, 512, total).Committee(table, 0),
		"claim":                   NewDraw([]byte("p1"), 11, 1000, Slots, total).Committee(table, 1),
		"weight, by 1":            NewDraw([]byte("p1"), 11, 1000, Slots, total+1).Committee(heavier, 0),
	} {
		same := 0
		for slot, row := range base {
			if other[slot] == row {
				same++
			}
		}
		if same > 3 { // 0.13 are expected
			t.Errorf("another %s left %d slots with the same host", name, same)
		}
	}
}

func TestNoClaimsOrNoSeatMeansNoPlaces(t *testing.T) {
	if places := NewDraw(seal(0), 1, 0, Slots, 10).Places(Seat{0, 10}, nil); len(places) != 0 {
		t.Errorf("a draw with no claims gave %v", places)
	}
	draw := NewDraw(seal(0), 1, 5, Slots, 10)
	for _, seat := range []Seat{{3, 0}, {10, 1}, {0, 11}, {math.MaxUint64, 2}, {2, math.MaxUint64}} {
		if places := draw.Places(seat, nil); len(places) != 0 {
			t.Errorf("seat %v on a line of 10 gave %v", seat, places)
		}
	}
}

func TestMisuseHaltsInsteadOfGivingAWrongCommittee(t *testing.T) {
	table := mustTable(t, rowsOf(4, 6))
	for name, call := range map[string]func(){
		"claim equal to the count": func() { NewDraw(seal(0), 1, 5, Slots, 10).Committee(table, 5) },
		"negative claim":           func() { NewDraw(seal(0), 1, 5, Slots, 10).Committee(table, -1) },
		"another table":            func() { NewDraw(seal(0), 1, 5, Slots, 11).Committee(table, 0) },
		"no slots":                 func() { NewDraw(seal(0), 1, 5, 0, 10) },
		"negative claims":          func() { NewDraw(seal(0), 1, -1, Slots, 10) },
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if _, explained := recover().(string); !explained {
					t.Error("no panic with a message")
				}
			}()
			call()
		})
	}
}

func TestQuorumIsTheLeastAboveTwoThirds(t *testing.T) {
	for slots, want := range map[int]int{1: 1, 3: 3, 128: 86, 129: 87, 512: 342} {
		if got := Quorum(slots); got != want {
			t.Errorf("Quorum(%d) = %d, want %d", slots, got, want)
		}
	}
}

// skewed returns heavy-tailed weights in which one host holds 30%.
func skewed(hosts int) []uint64 {
	random := rand.New(rand.NewPCG(5, 6))
	weights := make([]uint64, hosts)
	var total uint64
	for i := range weights {
		weights[i] = uint64(16384 * math.Exp(1.5*math.Abs(random.NormFloat64())))
		total += weights[i]
	}
	weights[hosts/3] = (total - weights[hosts/3]) * 3 / 7
	return weights
}

func BenchmarkPlaces(b *testing.B) {
	const claims, total = 100_000, 100_000 * Slots
	draw := NewDraw(seal(0), 1, claims, Slots, total)
	for _, held := range []uint64{30, 128, 500, 5000, 50_000, total/scanOneIn - 2, total / scanOneIn, total * 3 / 10} {
		b.Run(fmt.Sprint(held), func(b *testing.B) {
			places := make([]Place, 0, held)
			for i := uint64(0); b.Loop(); i++ {
				draw.Places(Seat{Offset: i * 7919 % (total - held), Weight: held}, places)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(held), "ns/place")
		})
	}
}

func BenchmarkCommittee(b *testing.B) {
	for _, hosts := range []int{4000, 100_000} {
		for kind, weights := range [][]uint64{slices.Repeat([]uint64{16384}, hosts), skewed(hosts)} {
			b.Run(fmt.Sprintf("%d-%s", hosts, []string{"equal", "skewed"}[kind]), func(b *testing.B) {
				table := mustTable(b, rowsOf(weights...))
				draw := NewDraw(seal(0), 1, hosts, Slots, table.Total())
				for claim := 0; b.Loop(); claim++ {
					draw.Committee(table, claim%hosts)
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*Slots), "ns/slot")
			})
		}
	}
}
