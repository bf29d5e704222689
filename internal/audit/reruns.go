package audit

import (
	"context"
	"fmt"
	"runtime"
	"sync"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// reruns repeats keepers' rulings on all cores, and keeps the false one that is first in the log.
type reruns struct {
	// running holds a token for each re-run under way. Its waits end with the
	// context, since an export can ask for a puzzle of any cost.
	running chan struct{}
	started int

	mu      sync.Mutex
	err     error
	errRank int
}

func newReruns() *reruns { return &reruns{running: make(chan struct{}, runtime.GOMAXPROCS(0))} }

func (r *reruns) acquire(ctx context.Context) bool {
	select {
	case r.running <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

func (r *reruns) start(ctx context.Context, entry uint64, rerun ledger.Rerun, logged *pb.Ruling) {
	if !r.acquire(ctx) {
		return
	}
	r.started++
	go func(rank int) {
		defer func() { <-r.running }()
		right := rerun.Run(logged.GetKeeper())
		if proto.Equal(right, logged) {
			return
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.err == nil || rank < r.errRank {
			r.errRank = rank
			r.err = discrepancy("entry %d: %s is false: it finds %s, but a re-run finds %s", entry, describeRuling(logged), finding(logged), finding(right))
		}
	}(r.started)
}

// first returns the first false ruling found so far.
func (r *reruns) first() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.err
}

// wait returns the first false ruling of all. No re-run may be started after it.
func (r *reruns) wait(ctx context.Context) error {
	for range cap(r.running) {
		if !r.acquire(ctx) {
			return ctx.Err()
		}
	}
	return r.first()
}

func finding(r *pb.Ruling) string {
	if !r.GetWrong() {
		return "no wrong sample"
	}
	return fmt.Sprintf("sample %d wrong (opened %.16x, right %.16x)", r.GetSample(), r.GetOpenedOutput(), r.GetRightOutput())
}
