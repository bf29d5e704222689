//go:build linux

// Command year stores a year of verdicts in a temporary folder, restarts, and
// reports the time to open, the time of a look-up and the memory used.
package main

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"time"

	"kestrelgrid.example/assay/experiments/storage/gauge"
)

const valueBytes = 100

var (
	kind    = flag.String("store", "files", "files (the keeper's archive) or pebble")
	epochs  = flag.Int("epochs", 17500, "epochs to store")
	hosts   = flag.Int("hosts", 4000, "rows an epoch")
	lookUps = flag.Int("look-ups", 20000, "random look-ups to time")
	restart = flag.String("restart", "", "measure this folder, which an earlier run built")
)

func main() {
	flag.Parse()
	open := map[string]func(string) store{"files": openFiles, "pebble": openPebble}[*kind]
	if open == nil || min(*epochs, *hosts, *lookUps) < 1 {
		log.Fatal("-store must be files or pebble, and every count at least 1")
	}
	if *restart != "" {
		measure(open, *restart)
		return
	}
	dir := gauge.Must(os.MkdirTemp("", "assay-year-"))
	defer os.RemoveAll(dir)
	build(open(dir))
	fmt.Println("stored:", gauge.Stored(dir))
	gauge.Evict(dir)
	// A new process makes the memory figure that of a restarted keeper.
	child := exec.Command(gauge.Must(os.Executable()), append(os.Args[1:], "-restart", dir)...)
	child.Stdout, child.Stderr = os.Stdout, os.Stderr
	gauge.Check(child.Run())
}

// row returns a 32-byte key that ascends with host, and an incompressible value.
func row(epoch, host int) (key, value []byte) {
	rng := rand.NewPCG(uint64(epoch), uint64(host))
	raw := binary.BigEndian.AppendUint32(make([]byte, 0, 32+valueBytes+8), uint32(host))
	for len(raw) < 32+valueBytes {
		raw = binary.BigEndian.AppendUint64(raw, rng.Uint64())
	}
	return raw[:32], raw[32:][:valueBytes]
}

func build(s store) {
	times := make([]time.Duration, *epochs)
	total := gauge.Time(func() {
		for epoch := range times {
			times[epoch] = gauge.Time(func() { s.write(epoch) })
		}
		s.close()
	})
	fmt.Printf("built %d rows in %v (an epoch: %s); %s\n", *epochs**hosts, total, gauge.Spread(times), gauge.Process())
}

func measure(open func(string) store, dir string) {
	var s store
	fmt.Println("open:", gauge.Time(func() { s = open(dir) }))
	defer s.close()
	// The second pass repeats the first, so the page cache holds all it reads.
	for _, cache := range []string{"cold", "warm"} {
		rng, times := rand.New(rand.NewPCG(1, 2)), make([]time.Duration, *lookUps)
		for i := range times {
			epoch := rng.IntN(*epochs)
			key, want := row(epoch, rng.IntN(*hosts))
			var got []byte
			if times[i] = gauge.Time(func() { got = s.get(epoch, key) }); !bytes.Equal(got, want) {
				log.Panicf("epoch %d, key %x: wrong value", epoch, key)
			}
		}
		fmt.Printf("look-up, %s: %s\n", cache, gauge.Spread(times))
	}
	fmt.Println("after restart:", gauge.Process())
}
