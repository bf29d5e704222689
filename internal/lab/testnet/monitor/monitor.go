// Package monitor follows a test network through its keepers' status, to time
// faults and show progress. Of what it sees, only accusations go into a report.
package monitor

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	pollInterval = 100 * time.Millisecond
	pollTimeout  = 2 * time.Second
	// lookInterval bounds how late Await notices a change.
	lookInterval = 5 * time.Millisecond
)

// View is what is known of a network at one moment. It is never changed.
type View struct {
	// Keepers holds the status of each keeper that answered its last poll.
	Keepers map[uint64]*pb.GetStatusResponse
	// Open is the newest state of the open epoch, or nil before the first answer.
	Open *pb.Epoch
	// Now estimates record time, in Unix milliseconds.
	Now int64
}

// Ready reports whether a keeper has a leader and has caught up.
func (v View) Ready(keeper uint64) bool {
	status := v.Keepers[keeper]
	return status.GetLeader() != 0 && !status.GetRecovering()
}

// Leader returns the keeper that leads in the highest term, or 0.
func (v View) Leader() (leader uint64) {
	for id, status := range v.Keepers {
		if status.GetLeader() == id && status.GetTerm() >= v.Keepers[leader].GetTerm() {
			leader = id
		}
	}
	return leader
}

// Monitor polls every keeper.
type Monitor struct {
	mu      sync.Mutex
	keepers map[uint64]*pb.GetStatusResponse
	epochs  map[uint64]*pb.Epoch
	newest  *pb.GetStatusResponse // of the keeper that has applied the most
	heard   time.Time
	accused []uint64
}

// Start polls the client's keepers until ctx ends.
func Start(ctx context.Context, c *client.Client) *Monitor {
	m := &Monitor{keepers: map[uint64]*pb.GetStatusResponse{}, epochs: map[uint64]*pb.Epoch{}}
	for _, keeper := range c.Keepers() {
		go m.poll(ctx, c.At(keeper.GetId()), keeper.GetId())
	}
	return m
}

func (m *Monitor) poll(ctx context.Context, c *client.Client, keeper uint64) {
	for ticks := time.Tick(pollInterval); ctx.Err() == nil; <-ticks {
		try, cancel := context.WithTimeout(ctx, pollTimeout)
		status, err := c.GetStatus(try, &pb.GetStatusRequest{})
		cancel()
		m.mu.Lock()
		delete(m.keepers, keeper)
		if err == nil {
			m.note(keeper, status)
		}
		m.mu.Unlock()
	}
}

func (m *Monitor) note(keeper uint64, status *pb.GetStatusResponse) {
	m.keepers[keeper] = status
	m.accused = slices.Concat(m.accused, status.GetDeposed(), status.GetSignedTwoHistories(), status.GetSignedUnsoundBatch())
	slices.Sort(m.accused)
	m.accused = slices.Compact(m.accused)
	// A keeper without a leader has only its own clock to go by.
	if status.GetLeader() != 0 && !status.GetRecovering() && status.GetApplied() >= m.newest.GetApplied() {
		m.newest, m.heard = status, time.Now()
		m.epochs[status.GetEpoch().GetNumber()] = status.GetEpoch()
	}
}

// View returns what is known now.
func (m *Monitor) View() View {
	m.mu.Lock()
	defer m.mu.Unlock()
	view := View{Keepers: maps.Clone(m.keepers), Open: m.newest.GetEpoch()}
	if m.newest != nil {
		view.Now = m.newest.GetNow() + time.Since(m.heard).Milliseconds()
	}
	return view
}

// Epoch returns an epoch as it was last seen while open, or nil.
func (m *Monitor) Epoch(number uint64) *pb.Epoch {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.epochs[number]
}

// Accused returns the keepers that any has ever deposed or named as faulty.
func (m *Monitor) Accused() []uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.accused
}

// Await waits until the view meets a condition.
func (m *Monitor) Await(ctx context.Context, met func(View) bool) error {
	for ticks := time.Tick(lookInterval); !met(m.View()); {
		select {
		case <-ticks:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}
