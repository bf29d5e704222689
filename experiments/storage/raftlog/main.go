//go:build linux

// Command raftlog takes a log through one large epoch in a temporary folder:
// synced appends, a restart, a read of every entry and a compaction.
package main

import (
	"bytes"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"kestrelgrid.example/assay/experiments/storage/gauge"
)

var (
	kind       = flag.String("store", "segments", "segments (the keeper's log), pebble or pebble-blobs")
	entryBytes = flag.Int("entry", 16<<10, "bytes an entry")
	batch      = flag.Int("batch", 64, "entries a sync")
	syncs      = flag.Int("syncs", 2048, "batches to write")
)

func main() {
	flag.Parse()
	open := map[string]func(string) store{
		"segments":     openSegments,
		"pebble":       func(dir string) store { return openPebble(dir, false) },
		"pebble-blobs": func(dir string) store { return openPebble(dir, true) },
	}[*kind]
	if open == nil || min(*entryBytes, *batch, *syncs) < 1 {
		log.Fatal("-store must be segments, pebble or pebble-blobs, and every count at least 1")
	}
	dir := gauge.Must(os.MkdirTemp("", "assay-log-"))
	defer os.RemoveAll(dir)
	last := uint64(*batch * *syncs)
	write(open(dir))

	var s store
	gauge.Evict(dir)
	opened := gauge.Time(func() { s = open(dir) })
	read := gauge.Time(func() {
		if got, want := s.readAll(last), int(last)**entryBytes; got != want {
			log.Panicf("read %d bytes of %d", got, want)
		}
	})
	compacted := gauge.Time(func() { s.compact(last) })
	s.close()
	fmt.Printf("cold open %v, then read all %v; compact %v, leaving %s\n", opened, read, compacted, gauge.Stored(dir))
}

func write(s store) {
	noise := make([]byte, *entryBytes**batch)
	gauge.Must(rand.NewChaCha8([32]byte{}).Read(noise))
	times := make([]time.Duration, *syncs)
	total := gauge.Time(func() {
		for i := range times {
			entries := make([]*raftpb.Entry, *batch)
			for j := range entries {
				data := bytes.Clone(noise[j**entryBytes:][:*entryBytes])
				entries[j] = &raftpb.Entry{Index: new(uint64(i**batch + j + 1)), Term: new(uint64(1)), Data: data}
			}
			hard := &raftpb.HardState{Term: new(uint64(1)), Commit: new(uint64(i * *batch))}
			times[i] = gauge.Time(func() { s.save(hard, entries) })
		}
	})
	s.close()
	fmt.Printf("%.0f MB/s; a synced batch: %s; %s\n", float64(len(noise)**syncs)/1e6/total.Seconds(), gauge.Spread(times), gauge.Process())
}
