package host

import (
	"bytes"
	"context"
	"math"
	"sync"
	"time"

	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/puzzle"
)

// A worker takes about chunkHashes of effort at a time, and at least as many units as its core computes side by side.
const chunkHashes = 1 << 11

// crew is the workers that compute a job's units in this process. They outlast a step, so however
// long a unit takes, no core waits for another and no post for any. See journal/costly-units.md.
type crew struct {
	pool    *Pool
	puzzle  puzzle.Puzzle
	job     puzzle.Job
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu sync.Mutex
	// finished has the outputs of the chunks that no step has returned, by their first unit. Those begin at first.
	first    uint64
	finished map[uint64][]byte
	// Workers take the units from next up to goal, until some time. failedAt is the first chunk that had no result.
	next, goal, failedAt uint64
	until                time.Time
	workers              int
	// gone is sent when the last worker stops.
	gone wake.Nudge
}

func newCrew(ctx context.Context, pool *Pool, p puzzle.Puzzle, job puzzle.Job, first uint64) *crew {
	c := &crew{pool: pool, puzzle: p, job: job, first: first, next: first, failedAt: math.MaxUint64, finished: map[uint64][]byte{}}
	c.ctx, c.cancel = context.WithCancel(ctx)
	return c
}

// disband returns once the workers have dropped their units.
func (c *crew) disband() {
	c.cancel()
	c.running.Wait()
}

// isAt reports whether the next step would begin with a unit.
func (c *crew) isAt(unit uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.first == unit && unit < c.failedAt && c.ctx.Err() == nil
}

// begun returns the first unit that no worker has taken.
func (c *crew) begun() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.next
}

func (c *crew) step(ctx context.Context, goal uint64, length time.Duration) []byte {
	wake.Sleep(ctx, length, c.extend(goal, length))
	return bytes.Join(c.collect(), nil)
}

// collect takes the finished chunks up to the first gap.
func (c *crew) collect() (chunks [][]byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for chunk := c.finished[c.first]; chunk != nil; chunk = c.finished[c.first] {
		delete(c.finished, c.first)
		chunks = append(chunks, chunk)
		c.first += uint64(len(chunk)) / puzzle.OutputSize
	}
	return chunks
}

// extend keeps the workers going, and adds any that the units call for. It returns what tells that all have stopped.
func (c *crew) extend(goal uint64, length time.Duration) wake.Nudge {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.goal, c.until, c.gone = goal, time.Now().Add(length), make(wake.Nudge, 1)
	// A unit that is computed alone counts as a batch of lanes.
	units := (goal - min(c.next, goal)) * puzzle.Lanes / uint64(puzzle.Width(c.puzzle))
	for wanted := c.pool.workers(units, puzzle.Effort(c.puzzle)); c.workers < wanted; c.workers++ {
		c.running.Go(c.work)
	}
	return c.gone
}

func (c *crew) work() {
	core := c.pool.lease()
	defer core.release()
	for isFirst := true; ; isFirst = false {
		_ = core.hold(c.ctx) // take sees that ctx has ended
		from, units := c.take(isFirst)
		if units == 0 {
			return
		}
		outputs := make([]byte, units*puzzle.OutputSize)
		err := puzzle.Work(c.ctx, c.puzzle, c.job, from, outputs)
		c.finish(from, outputs, err)
	}
}

// take returns a worker's next chunk. With no units, the worker is no longer counted. One that had to wait for its core gets a chunk however late that is.
func (c *crew) take(isFirst bool) (from, units uint64) {
	width := uint64(puzzle.Width(c.puzzle))
	chunk := width * max(chunkHashes/width/puzzle.Effort(c.puzzle), 1)
	c.mu.Lock()
	defer c.mu.Unlock()
	from, end := c.next, min(c.goal, c.failedAt)
	if from < end && c.ctx.Err() == nil && (isFirst || !time.Now().After(c.until)) {
		c.next = min(from+chunk, end)
		return from, c.next - from
	}
	c.workers--
	if c.workers == 0 {
		c.gone.Send()
	}
	return from, 0
}

func (c *crew) finish(from uint64, outputs []byte, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil {
		c.failedAt = min(c.failedAt, from)
		return
	}
	c.finished[from] = outputs
}
