package run

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/lab/testnet/monitor"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// countsInterval is the least time between two lines about the same phase.
const countsInterval = time.Second

// progress writes one timed line for each thing that happens.
type progress struct {
	mu       sync.Mutex
	out      io.Writer
	began    time.Time
	silenced bool
}

func newProgress(out io.Writer) *progress { return &progress{out: out, began: time.Now()} }

func (p *progress) say(format string, args ...any) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.silenced {
		fmt.Fprintf(p.out, "%6.1fs  %s\n", time.Since(p.began).Seconds(), fmt.Sprintf(format, args...))
	}
}

// silence keeps the lines of a network that is being stopped out of the results.
func (p *progress) silence() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.silenced = true
}

// narrate reports new leaders, phases, counts and settlements, until it has
// reported that of the last epoch or ctx ends.
func (p *progress) narrate(ctx context.Context, c *client.Client, m *monitor.Monitor, epochs uint64) {
	var (
		leader uint64
		last   *pb.Epoch
		lastAt time.Time
	)
	for epoch, ticks := uint64(1), time.Tick(100*time.Millisecond); epoch <= epochs && ctx.Err() == nil; <-ticks {
		view := m.View()
		if now := view.Leader(); now != 0 && now != leader {
			leader = now
			p.say("keeper %d leads", leader)
		}
		current := view.Open
		if current.GetNumber() > epoch {
			// After an error there is no line, and the next tick asks again.
			response, _ := c.GetEpoch(ctx, &pb.GetEpochRequest{Epoch: epoch})
			current = response.GetEpoch()
		}
		line := describe(current)
		if line != "" && line != describe(last) && (current.GetPhase() != last.GetPhase() || time.Since(lastAt) >= countsInterval) {
			last, lastAt = current, time.Now()
			p.say("%s", line)
		}
		if current.GetPhase() == pb.Phase_PHASE_SETTLED {
			epoch, last = epoch+1, nil
		}
	}
}

// describe returns a line about an epoch, or nothing before its work phase.
func describe(e *pb.Epoch) string {
	if e.GetPhase() < pb.Phase_PHASE_WORK {
		return ""
	}
	counts := e.GetCounts()
	parts := []string{fmt.Sprintf("%d claims", counts.GetClaims())}
	if e.GetPhase() == pb.Phase_PHASE_VALIDATION && counts.GetSlots() > 0 {
		parts = append(parts, fmt.Sprintf("%d of %d slots voted", counts.GetSlotsVoted(), counts.GetSlots()))
	}
	for _, outcome := range []struct {
		name  string
		count uint32
	}{
		{"accepted", counts.GetAccepted()}, {"passed", counts.GetPassed()}, {"failed", counts.GetFailed()}, {"undecided", counts.GetUndecided()},
		{"upheld", counts.GetUpheld()}, {"rejected", counts.GetRejected()}, {"abandoned", counts.GetAbandoned()},
	} {
		if outcome.count > 0 {
			parts = append(parts, fmt.Sprintf("%d %s", outcome.count, outcome.name))
		}
	}
	phase := pb.Word(e.GetPhase())
	return fmt.Sprintf("epoch %d %s: %s", e.GetNumber(), phase, strings.Join(parts, ", "))
}
