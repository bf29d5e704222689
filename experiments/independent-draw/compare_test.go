package independent

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"kestrelgrid.example/assay/committee"
)

const score = 16384

var (
	sealID = []byte("compare")
	sizes  = []int{4000, 100_000}
)

// draws returns both draws for a network of equal hosts that all claim.
func draws(t testing.TB, hosts int) (*committee.Table, *Draw, *committee.Draw) {
	rows := make([]committee.Row, hosts)
	for i := range rows {
		key := sha256.Sum256(fmt.Append(nil, i))
		rows[i] = committee.Row{ID: key[:], Weight: score}
	}
	table, err := committee.NewTable(rows)
	if err != nil {
		t.Fatal(err)
	}
	independent, err := New(sealID, table)
	if err != nil {
		t.Fatal(err)
	}
	return table, independent, committee.NewDraw(sealID, 1, hosts, committee.Slots, table.Total())
}

func TestStratifiedLoadIsMoreEven(t *testing.T) {
	for _, hosts := range sizes {
		table, independent, stratified := draws(t, hosts)
		loose, even := make([]int, hosts), make([]int, hosts)
		independent.Committees(hosts, func(claim int, rows []uint32) {
			for slot, row := range stratified.Committee(table, claim) {
				loose[rows[slot]]++
				even[row]++
			}
		})
		slices.Sort(loose)
		slices.Sort(even)
		t.Logf("%d hosts, slots a host (least, 99th percentile, most): independent %d %d %d, stratified %d %d %d",
			hosts, loose[0], loose[hosts*99/100], loose[hosts-1], even[0], even[hosts*99/100], even[hosts-1])
		if even[hosts-1] >= loose[hosts*99/100] {
			t.Error("the stratified draw's busiest host is no better off")
		}
	}
}

func BenchmarkAllCommittees(b *testing.B) {
	for _, hosts := range sizes {
		table, independent, stratified := draws(b, hosts)
		run := func(name string, all func()) {
			b.Run(fmt.Sprint(name, "-", hosts), func(b *testing.B) {
				for b.Loop() {
					all()
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*hosts*committee.Slots), "ns/slot")
			})
		}
		run("independent", func() { independent.Committees(hosts, func(int, []uint32) {}) })
		run("stratified", func() {
			for claim := range hosts {
				stratified.Committee(table, claim)
			}
		})
	}
}

// BenchmarkOneHost times the step from seal to duties, and reports the bytes
// that it takes beyond the seal ID, with integers as varints. It leaves out the
// independent draw's decoding, hashing and indexing of the table.
func BenchmarkOneHost(b *testing.B) {
	for _, hosts := range sizes {
		table, independent, _ := draws(b, hosts)
		seat := table.Seat(hosts / 2)
		b.Run(fmt.Sprint("independent-", hosts), func(b *testing.B) {
			for b.Loop() {
				independent.Duties(hosts, uint32(hosts/2))
			}
			b.ReportMetric(float64(hosts*(sha256.Size+protowire.SizeVarint(score))), "download-bytes")
		})
		b.Run(fmt.Sprint("stratified-", hosts), func(b *testing.B) {
			for b.Loop() {
				committee.NewDraw(sealID, 1, hosts, committee.Slots, table.Total()).Places(seat, nil)
			}
			size := 0
			for _, field := range []uint64{seat.Offset, seat.Weight, table.Total(), uint64(hosts)} {
				size += protowire.SizeVarint(field)
			}
			b.ReportMetric(float64(size), "download-bytes")
		})
	}
}
