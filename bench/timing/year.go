//go:build linux

package main

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// timeYear times a keeper with one real epoch, and again with a year of copies of it.
func timeYear(dir string, results *table) {
	setUp := new(table)
	setUp.column("")
	m := found(dir, int(*yearHosts), setUp)
	defer m.stop()
	m.play(func() {})
	m.stop()
	m.table = results
	m.column("1 epoch")
	m.timeHistory([]uint64{1})

	m.column(strconv.FormatUint(*stored, 10) + " epochs")
	whole := m.age(*stored)
	m.once("start, and build the tree of facts from nothing", func() {
		m.start()
		until(func() bool { _, err := m.client.At(1).GetHead(ctx, new(pb.GetHeadRequest)); return err == nil })
	})
	m.awaitStatementIndex(*stored)
	m.note("peak resident meanwhile", "%d MB", m.stop())
	if *inBucket {
		m.moveToBucket(*stored)
	}
	m.timeHistory(whole)
}

// timeHistory starts the keeper, reads the given epochs, and stops it.
func (m *market) timeHistory(epochs []uint64) {
	lookups := 3000
	if m.bucketArgs != nil {
		lookups /= 10
	}
	last := epochs[len(epochs)-1]
	order := rand.New(rand.NewPCG(1, 1)).Perm(len(epochs))
	epoch := func(i int) uint64 { return epochs[order[i%len(order)]] }
	for range 3 {
		m.evict()
		m.add("restart, cold", m.start)
		m.stop()
	}
	m.note("peak resident after a restart", "%d MB", m.stop())
	m.start()
	m.verdict(last, m.heaviest)
	m.evict()
	m.times("GetVerdict, cold: one in each epoch", min(lookups, len(epochs)), func(i int) { m.verdict(epoch(i), m.pick(i)) })
	m.times("GetVerdict, warm", lookups, func(i int) { m.verdict(epoch(i), m.pick(i)) })
	m.evict()
	for _, state := range []string{"cold", "warm"} {
		m.times("ListHistory, a page of 100, "+state, 10, func(i int) {
			from, h := max(1, last-min(last, 100*uint64(i))), m.pick(i)
			page := must(m.client.ListHistory(ctx, &pb.ListHistoryRequest{Host: h.name, PageToken: strconv.FormatUint(from, 10)})).GetHosts()
			expect(len(page) == int(min(from, 100)), len(page))
			for back, record := range page {
				h.isIn(from-uint64(back), record)
			}
		})
	}
	m.timeStatements(epochs)
	m.prove(last, m.heaviest)
	m.evict()
	for _, state := range []string{"cold", "warm"} {
		m.spaced("a verdict with its proof, "+state, 20, func(i int) { m.prove(epoch(i), m.pick(i)) })
	}
	m.note("peak resident after all that", "%d MB", m.stop())
}

// evict drops the content of the keeper's files from the page cache.
func (m *market) evict() {
	for _, path := range must(filepath.Glob(filepath.Join(m.layout.Data(1), "*", "*"))) {
		file := must(os.Open(path))
		check(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		check(file.Close())
	}
}
