//go:build linux

package main

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"os"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"kestrelgrid.example/assay/internal/consensus/peer"
	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/consensus/replica"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/wal"
)

const (
	smallSize = 200
	smallGap  = 20 * time.Millisecond
	// maxUnderWay stands for a keeper's budget for posts that are not yet in the log.
	maxUnderWay = 32 << 20
	// patience is a real keeper's, before it proposes a large entry again.
	patience = 4 * time.Second
)

// order has a keeper propose its part of the burst, or some small entries. Once it is ready, it always reports.
type order struct{ Entries, Probes int }

type report struct {
	Leader, Term                    uint64
	Small                           []time.Duration
	CPU                             time.Duration
	PeakMB, SentMB, LoggedMB, GapMs int64
}

// flight is a proposal that has not been applied. An entry begins with its proposer's ID and its number.
type flight struct {
	size            int
	offered, sentAt time.Time
	sentTo          [2]uint64 // the leader and its term
}

type keeper struct {
	id                 uint64
	runner             *replica.Runner
	peers              *peer.Transport
	sent, bareReceived atomic.Int64
	buffer             []byte

	mu                       sync.Mutex
	flights                  map[uint64]*flight
	numbered                 uint64
	largeUnderWay            int
	small                    []time.Duration
	logged, lastStamp, gapMs int64
}

func runKeeper(id uint64) {
	k := &keeper{id: id, flights: map[uint64]*flight{}, buffer: make([]byte, max(*entrySize, smallSize))}
	k.runner = must(replica.NewRunner(replica.Config{
		ID: id, Members: ids, Log: must(wal.Open(must(disk.OS("log")), wal.Options{})), Machine: k,
		Send: func(to uint64, data []byte, urgent bool) {
			k.sent.Add(int64(len(data)))
			k.peers.Send(to, data, urgent)
		},
	}))
	identity := must(pki.LoadIdentity(must(os.ReadFile("ca.pem")), must(os.ReadFile("tls.crt")), must(os.ReadFile("tls.key"))))
	k.peers = peer.New(peer.Config{Identity: identity, Deliver: k.deliver})
	addresses := map[uint64]string{}
	for _, to := range ids {
		addresses[to] = address(id, to)
	}
	k.peers.SetMembers(addresses)
	listener := must(net.Listen("tcp", address(id, id)))
	go func() { panic(k.peers.Serve(context.Background(), listener)) }()
	go func() { panic(k.runner.Run(context.Background())) }()

	orders, reports := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	for o := (order{}); orders.Decode(&o) == nil; {
		for k.runner.Status().Waiting != "" {
			time.Sleep(time.Millisecond)
		}
		if *profile != "" && o.Entries > 0 {
			must(0, pprof.StartCPUProfile(must(os.Create(fmt.Sprint(*profile, id)))))
		}
		if *bare {
			k.exchange(o.Entries)
		} else {
			k.carryOut(o)
		}
		pprof.StopCPUProfile()
		must(0, reports.Encode(k.report()))
	}
}

// deliver counts the messages of -bare, which are all zeros.
func (k *keeper) deliver(from uint64, data []byte) {
	if data[0] == 0 {
		k.bareReceived.Add(1)
	} else {
		k.runner.Deliver(from, data)
	}
}

func (k *keeper) exchange(count int) {
	for range count {
		for _, to := range ids {
			k.peers.Send(to, k.buffer, false)
		}
	}
	for k.bareReceived.Load() < int64(count*(len(ids)-1)) {
		time.Sleep(time.Millisecond)
	}
}

func (k *keeper) carryOut(o order) {
	began, offered, probes := time.Now(), 0, 0
	for ; ; time.Sleep(time.Millisecond) {
		elapsed := time.Since(began)
		k.mu.Lock()
		if probes == 0 {
			k.small, k.lastStamp = nil, 0
		}
		for ; offered < o.Entries && k.largeUnderWay < maxUnderWay && elapsed >= *spread*time.Duration(offered)/time.Duration(o.Entries); offered++ {
			k.offer(*entrySize)
			k.largeUnderWay += *entrySize
		}
		if (offered < o.Entries || k.largeUnderWay > 0 || probes < o.Probes) && elapsed >= time.Duration(probes)*smallGap {
			k.offer(smallSize)
			probes++
		}
		done := len(k.flights) == 0 && offered == o.Entries && probes >= o.Probes
		k.propose()
		k.mu.Unlock()
		if done {
			return
		}
	}
}

func (k *keeper) offer(size int) {
	k.numbered++
	k.flights[k.numbered] = &flight{size: size, offered: time.Now()}
}

// propose sends what is new, and like a real keeper repeats what is overdue or went to a former leader.
func (k *keeper) propose() {
	status := k.runner.Status()
	leadership := [2]uint64{status.Leader, status.Term}
	for _, number := range slices.Sorted(maps.Keys(k.flights)) {
		f := k.flights[number]
		if f.sentTo == leadership && time.Since(f.sentAt) < patience {
			continue
		}
		k.buffer[0] = byte(k.id)
		binary.BigEndian.PutUint64(k.buffer[1:], number)
		if k.runner.Propose(k.buffer[:f.size]) == nil {
			f.sentTo, f.sentAt = leadership, time.Now()
		}
	}
}

func (k *keeper) Apply(e replica.Entry) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.lastStamp != 0 && k.largeUnderWay > 0 {
		k.gapMs = max(k.gapMs, e.Stamp-k.lastStamp)
	}
	k.logged, k.lastStamp = k.logged+int64(len(e.Data)), 0
	if k.largeUnderWay > 0 {
		k.lastStamp = e.Stamp
	}
	number := binary.BigEndian.Uint64(e.Data[1:])
	f := k.flights[number]
	if uint64(e.Data[0]) != k.id || f == nil {
		return nil
	}
	delete(k.flights, number)
	if f.size == smallSize {
		k.small = append(k.small, time.Since(f.offered))
	} else {
		k.largeUnderWay -= f.size
	}
	return nil
}

func (k *keeper) Restore(uint64, []byte) error { return nil }

func (k *keeper) Prepare(context.Context, uint64, []byte) error { return nil }

// peakMB is this process's largest resident size. The figure from Getrusage would include its parent's.
func peakMB() int64 {
	_, peak, _ := strings.Cut(string(must(os.ReadFile("/proc/self/status"))), "VmHWM:")
	var kib int64
	must(fmt.Sscan(peak, &kib))
	return kib << 10 / 1e6
}

func (k *keeper) report() report {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	status := k.runner.Status()
	k.mu.Lock()
	defer k.mu.Unlock()
	return report{
		Leader: status.Leader, Term: status.Term, Small: k.small, CPU: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()),
		PeakMB: peakMB(), SentMB: k.sent.Load() / 1e6, LoggedMB: k.logged / 1e6, GapMs: k.gapMs,
	}
}
