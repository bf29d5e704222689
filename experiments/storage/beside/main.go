// Command beside times the log's syncs while a large epoch is being archived on
// the same disk.
package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"kestrelgrid.example/assay/experiments/storage/gauge"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/wal"
)

var openings = flag.Int("openings", 100000, "openings of 20 KB to archive")

func main() {
	flag.Parse()
	path := gauge.Must(os.MkdirTemp("", "assay-beside-"))
	defer os.RemoveAll(path)
	dir, noise := gauge.Must(disk.OS(path)), make([]byte, 20000)
	gauge.Must(rand.NewChaCha8([32]byte{}).Read(noise))
	log := gauge.Must(wal.Open(gauge.Must(dir.Sub("log")), wal.Options{}))
	defer log.Close()

	var done atomic.Bool
	go func() {
		defer done.Store(true)
		w := gauge.Must(gauge.Must(archive.Open(gauge.Must(dir.Sub("archive")))).Begin(1))
		fmt.Println("archived in", gauge.Time(func() {
			for range *openings {
				gauge.Check(w.Append(archive.Openings, noise))
			}
			gauge.Check(w.Commit())
		}))
	}()
	var times []time.Duration
	for i := uint64(1); i == 1 || !done.Load(); i++ {
		times = append(times, gauge.Time(func() {
			gauge.Check(log.Append(nil, []*raftpb.Entry{{Index: new(i), Term: new(uint64(1)), Data: noise[:1000]}}))
			gauge.Check(log.Sync())
		}))
	}
	fmt.Printf("%d synced appends: %s\n", len(times), gauge.Spread(times))
}
