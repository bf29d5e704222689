// Replay plays an exported epoch through one keeper's core, and times each stage.
//
//	assay run SCENARIO --dir RUN
//	go run ./bench/replay RUN/exports/EPOCH [CPU PROFILE]
package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"iter"
	"log"
	"os"
	"runtime"
	"runtime/pprof"
	"syscall"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus/replica"
	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/proofs"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return value
}

// epoch is an export as a keeper's log had it.
type epoch struct {
	network *pb.Network
	before  *pb.Checkpoint
	entries []replica.Entry
}

func (e *epoch) Entries(_, _ uint64) iter.Seq2[replica.Entry, error] {
	return func(yield func(replica.Entry, error) bool) {
		for _, entry := range e.entries {
			if !yield(entry, nil) {
				return
			}
		}
	}
}

func (e *epoch) Compact(uint64, []byte) error { return nil }

var alone = proofs.Keepers{Roster: []uint64{1}}

// read saves the export's proofs in a store, and returns the rest.
func read(path string, store *proofs.Store) *epoch {
	e, in := new(epoch), bufio.NewReader(must(os.Open(path)))
	for now := time.Duration(0); ; now += time.Millisecond {
		item := new(pb.ExportResponse)
		err := protodelim.UnmarshalOptions{MaxSize: -1}.UnmarshalFrom(in, item)
		if errors.Is(err, io.EOF) {
			return e
		}
		switch must(item, err).GetItem().(type) {
		case *pb.ExportResponse_Network:
			e.network = item.GetNetwork()
		case *pb.ExportResponse_Before:
			e.before = item.GetBefore()
		case *pb.ExportResponse_Entry:
			e.add(item.GetEntry(), store)
			store.Step(now, alone)
			must(0, store.Write())
		}
	}
}

func (e *epoch) add(entry *pb.Entry, store *proofs.Store) {
	for _, command := range entry.GetBatch().GetCommands() {
		if o := command.GetOpening(); o != nil {
			store.Save(o.GetEpoch(), proofs.Digest(o.GetProofDigest()), o.GetProof(), func(err error) { must(0, err) })
			o.Proof = nil
		}
	}
	e.entries = append(e.entries, replica.Entry{Index: entry.GetIndex(), Stamp: entry.GetStamp(), Data: must(proto.Marshal(entry.GetBatch()))})
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func stage(name string, run func()) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	start, cpu := time.Now(), cpuTime()
	run()
	took, used := time.Since(start), cpuTime()-cpu
	runtime.GC()
	runtime.ReadMemStats(&after)
	fmt.Printf("%-14s %6.3f s, %6.3f core-s, allocated %4d MB, live %4d MB\n",
		name, took.Seconds(), used.Seconds(), (after.TotalAlloc-before.TotalAlloc)/1e6, after.HeapAlloc/1e6)
}

func main() {
	path := must(os.MkdirTemp("", "replay"))
	defer os.RemoveAll(path)
	dir := must(disk.OS(path))
	stored := must(archive.Open(must(dir.Sub("archive"))))
	store := must(proofs.Open(proofs.Config{ID: 1, Dir: must(dir.Sub("openings")), Archive: stored, Wake: func() {}}))
	must(0, store.Read())
	var e *epoch
	stage("read the file", func() { e = read(os.Args[1], store) })
	c := must(core.New(core.Config{
		ID: 1, Network: e.network, Genesis: e.before, Archive: stored, Proofs: store, KeepOpenings: 1, Combine: ledger.CombineBLS,
	}))
	if len(os.Args) > 2 {
		must(0, pprof.StartCPUProfile(must(os.Create(os.Args[2]))))
		defer pprof.StopCPUProfile()
	}
	play(e, c, store)
}

func play(e *epoch, c *core.Core, store *proofs.Store) {
	logBytes := 0
	stage("decode alone", func() {
		for _, entry := range e.entries {
			must(0, proto.Unmarshal(entry.Data, new(pb.Batch)))
			logBytes += len(entry.Data)
		}
	})
	var last time.Duration
	stage("apply", func() {
		for _, entry := range e.entries {
			start := time.Now()
			must(0, c.Apply(entry))
			last = time.Since(start)
		}
	})
	stage("archive", func() { must(c.Archive(e)) })
	stage("archive proofs", func() {
		for now := time.Hour; must(c.GatherProofs()) > 0; now += time.Second {
			store.Step(now, alone)
			must(0, store.Write())
		}
	})
	stage("export", func() {
		must(0, c.Export(e.before.GetEpoch(), true, func(*pb.ExportResponse) error { return nil }))
	})
	fmt.Printf("%d entries of %d MB; the one that settled took %v\n", len(e.entries), logBytes/1e6, last.Round(time.Millisecond))
}
