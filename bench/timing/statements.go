//go:build linux

package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/keeper/statements"
	"kestrelgrid.example/assay/internal/storage/archive"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// The idle account is credited 1 in one epoch of every idleEvery, about monthly, and is otherwise
// in no record. It has no account at the end, so even its name must be found in the history.
const (
	idleName  = "idle"
	idleEvery = 180 * wholeEvery
	// idleFirst is a whole epoch.
	idleFirst = wholeEvery + 1
	// pagesTimed is how many pages of each kind are read.
	pagesTimed = 15
	pageLines  = 100
)

var idleKey = bytes.Repeat([]byte{0x77}, len(protocol.Key{}))

// putIdleLine adds the idle account's rows, in the sections that package epochs names, if it has a line in the epoch.
func putIdleLine(w *archive.Writer, epoch uint64) {
	if epoch%idleEvery != idleFirst {
		return
	}
	line := &pb.Line{Kind: pb.LineKind_LINE_KIND_CREDIT, Amount: 1, Total: epoch/idleEvery + 1, Name: idleName, Order: fmt.Sprint("order-", epoch)}
	check(w.Put(slices.Concat([]byte{'l'}, idleKey, make([]byte, 4)), must(proto.Marshal(line))))
	check(w.Put([]byte("m"+idleName), must(proto.Marshal(&pb.HostRecord{Key: idleKey}))))
}

// awaitStatementIndex waits until the running keeper has made the file that it makes last, which is the oldest span's.
func (m *market) awaitStatementIndex(epochs uint64) {
	folder, span := filepath.Join(m.layout.Data(1), statements.Folder), 1
	for span < 4096 && uint64(16*span) <= epochs {
		span *= 16
	}
	if span == 1 {
		return
	}
	m.once("then finish the index of statements", func() {
		until(func() bool {
			_, err := os.Stat(filepath.Join(folder, fmt.Sprintf("0000000001.span-%d-1", span)))
			return err == nil
		})
	})
	var size int64
	for _, path := range must(filepath.Glob(filepath.Join(folder, "*"))) {
		size += must(os.Stat(path)).Size()
	}
	m.note("the index of statements", "%d MB", size/1e6)
}

// timeStatements times pages from the API and from the explorer. Each cold one starts with nothing in the page cache.
func (m *market) timeStatements(whole []uint64) {
	last := whole[len(whole)-1]
	if last < idleFirst {
		return
	}
	idleLines := int((last-idleFirst)/idleEvery + 1)
	list := func(r *pb.ListStatementRequest, want int) {
		lines := must(m.client.ListStatement(ctx, r)).GetLines()
		expect(len(lines) == want, len(lines))
		slices.Reverse(lines)
		must(protocol.AddUp(lines[0].GetTotal()-uint64(lines[0].GetAmount()), lines))
	}
	x := m.explore()
	defer x.stop()
	// A busy host has a reward and a fee in each whole epoch, and one more line in the first.
	linesUpTo := func(epoch uint64) int {
		count, _ := slices.BinarySearch(whole, epoch+1)
		return min(2*count+1, pageLines)
	}
	// The starts spread over the year.
	start := func(i int) uint64 { return last - last*9/10*uint64(i)/pagesTimed }
	for _, kind := range []struct {
		name string
		read func(i int)
	}{
		{"ListStatement, a busy host's newest 100 lines", func(i int) { list(&pb.ListStatementRequest{Host: m.pick(i).name}, linesUpTo(last)) }},
		{"ListStatement, 100 lines from all over the year", func(i int) {
			list(&pb.ListStatementRequest{Host: m.pick(i).name, LastEpoch: start(i)}, linesUpTo(start(i)))
		}},
		{"ListStatement, an idle account's year", func(int) { list(&pb.ListStatementRequest{Host: idleName}, idleLines) }},
		{"explorer, a busy host's newest page", func(i int) { x.page("/hosts/"+m.pick(i).name, fmt.Sprintf(`id="line-%d-1"`, last)) }},
		{"explorer, pages from all over the year", func(i int) {
			x.page(fmt.Sprintf("/hosts/%s?from=%d", m.pick(i).name, start(i)), "<td data-label=\"Kind\">reward")
		}},
		// Each address is new, as a repeat of one waits for its next round.
		{"explorer, an idle account's year", func(i int) {
			x.page(fmt.Sprintf("/hosts/%s?try=%d", idleName, i), fmt.Sprint("order-", idleFirst, "<"))
		}},
	} {
		for i := range pagesTimed {
			m.evict()
			m.add(kind.name+", cold", func() { kind.read(i) })
		}
		m.log(kind.name + ", cold")
		for i := range pagesTimed {
			kind.read(i)
		}
		m.times(kind.name+", warm", pagesTimed, kind.read)
	}
	m.evict()
	m.once("`statement --csv`, a busy host's year, cold", func() { m.says(",opening,", "statement", m.heaviest.name, "--csv") })
	m.spaced("ProveLines", pagesTimed, func(i int) {
		must(m.client.ProveLines(ctx, &pb.ProveLinesRequest{Epoch: last, Host: m.pick(i).Public(), Lines: []uint32{0, 1}}))
	})
}
