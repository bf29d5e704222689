package pace

import (
	"fmt"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/consensus"
)

// A change of leader and a commit each take writes on a majority of disks, so no fixed timeout suits slow ones.
// Keepers tell each other how their writes go, and nobody blames a leader for what no other could do sooner.

const (
	// slowWriteTicks is the least time of a write that the others hear of.
	slowWriteTicks = 4
	// writesBehind is how many writes a sound keeper may be behind the quickest.
	writesBehind = 3
	// DeadDisk without a write finishing halts a keeper, which bounds the writes that can pile up.
	DeadDisk = 5 * time.Minute
)

// writes is how a keeper's disk has lately done.
type writes struct {
	// pending are handed out and not yet durable.
	pending int
	// writtenTick is when the disk last made progress or was idle.
	writtenTick int64
	// The last slow write took slowTicks. That is remembered for as long again, until forgetTick.
	slowTicks, forgetTick int64
	// quorumQuickTick is when a majority's writes last seemed quick.
	quorumQuickTick int64
}

// BeginWrite is told of each write that is handed to the disk.
func (m *Monitor) BeginWrite() { m.writes.pending++ }

// EndWrite is told when it is durable.
func (m *Monitor) EndWrite() {
	w := &m.writes
	if took := m.ticks - w.writtenTick; took >= slowWriteTicks {
		w.slowTicks, w.forgetTick = took, m.ticks+took
	}
	w.pending, w.writtenTick = w.pending-1, m.ticks
}

func (m *Monitor) tickWrites() error {
	if m.writes.pending == 0 {
		m.writes.writtenTick = m.ticks
	}
	if m.reportedWriteTicks() <= 0 {
		m.writes.quorumQuickTick = m.ticks
	}
	if m.ticks-m.writes.writtenTick > int64(DeadDisk/consensus.TickInterval) {
		return fmt.Errorf("the disk has finished no write for %v", DeadDisk)
	}
	return nil
}

func (m *Monitor) writeTicks() (ticks int64) {
	if m.ticks < m.writes.forgetTick {
		ticks = m.writes.slowTicks
	}
	if waited := m.ticks - m.writes.writtenTick; waited >= slowWriteTicks {
		ticks = max(ticks, waited)
	}
	return ticks
}

// QuorumWriteTicks is how long a write takes on the quickest majority, or 0 if that is quick. No other leader could commit sooner.
// In a bare majority that may be a liar's word. So it is no more than the time for which this keeper has heard it, and a report's way.
func (m *Monitor) QuorumWriteTicks() int64 {
	return min(max(m.reportedWriteTicks(), 0), m.ticks-m.writes.quorumQuickTick+second)
}

func (m *Monitor) reportedWriteTicks() int64 {
	ticks := make([]int64, 0, 8)
	for _, id := range m.facts.Live {
		ticks = append(ticks, m.peer(id).WriteTicks)
	}
	if slices.Contains(m.facts.Voters, m.id) {
		ticks = append(ticks, m.writeTicks())
	}
	majority := len(m.facts.Voters)/2 + 1
	if len(ticks) < majority {
		return 0
	}
	slices.Sort(ticks)
	return ticks[majority-1]
}
