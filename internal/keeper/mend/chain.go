package mend

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/storage/archive"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// A trace takes one core about as long as a link of 1 Gbit/s takes to bring the epoch. So the streams that copy a run also check it, each
// epoch against the one before. That mends nothing: a run with any fault is traced as well. journal/refill-speed.md has the figures.

// linksAtOnce bounds the memory, since each link decodes a checkpoint and all the epoch's facts.
const linksAtOnce = 4

// chain has what is known of each epoch of a run, and of the one after it.
type chain struct {
	first   uint64
	links   []link
	reading *semaphore.Weighted
}

type link struct {
	// read is closed by settle, once end is set or never will be.
	read   chan struct{}
	settle func()
	end    *pb.Checkpoint
	// sound says that the epoch's files fit each other, and the epoch before if that is in the run.
	sound bool
}

func newChain(first, last uint64) *chain {
	c := &chain{first: first, links: make([]link, last+2-first), reading: semaphore.NewWeighted(linksAtOnce)}
	for i := range c.links {
		read := make(chan struct{})
		c.links[i] = link{read: read, settle: sync.OnceFunc(func() { close(read) })}
	}
	return c
}

// settle ends the next epoch's wait for this one. A nil chain has none.
func (c *chain) settle(number uint64) {
	if c != nil {
		c.links[number-c.first].settle()
	}
}

// leadsTo reports whether a trace would find no fault in the run. It goes from a trusted checkpoint, after the run or the next epoch.
func (c *chain) leadsTo(end *pb.Checkpoint) bool {
	count, all := end.GetEpoch()-c.first, uint64(len(c.links))
	if count != all && count != all-1 {
		return false
	}
	for _, l := range c.links[:count] {
		if !l.sound {
			return false
		}
	}
	return epochs.SameEnd(c.links[count-1].end, end)
}

// copyChained is copyMissing, and also checks each epoch as it comes.
func (m *Mender) copyChained(ctx context.Context, from *donors, first, last uint64) error {
	from.chain = newChain(first, last)
	var next sync.WaitGroup
	defer next.Wait()
	defer from.chain.settle(last) // after a failure, no stream may have come to it
	if last+1 < from.snapshot.GetEpoch() {
		next.Go(func() { m.addLink(ctx, from, last+1, false) })
	}
	return m.copyMissing(ctx, from, first, last)
}

// addLink checks an epoch that is in place, if the refill has a chain. It waits for the epoch before, whose copy must have begun.
func (m *Mender) addLink(ctx context.Context, from *donors, number uint64, withOpenings bool) {
	c := from.chain
	if c == nil || c.reading.Acquire(ctx, 1) != nil {
		return
	}
	read, err := m.Core.Store().ReadLink(number, func(f archive.File, check archive.Check) error {
		if _, checked := from.checked.Load(f); checked || f.Part.Prunable() && !withOpenings {
			return nil
		}
		m.awaitCalm(ctx, from)
		if fault := m.checkFilled(ctx, from, f, check); !isPruned(f, fault) {
			return fault
		}
		return nil
	})
	c.reading.Release(1)
	if err != nil {
		return
	}
	own := &c.links[number-c.first]
	own.end = read.End
	own.settle()
	if number == c.first {
		own.sound = true
		return
	}
	before := &c.links[number-c.first-1]
	<-before.read
	own.sound = before.end != nil && read.Follows(before.end)
}
