package checks

import (
	"context"
	"sync"

	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// wholeCrew stands for all of a machine's workers. A job takes the part of it that its class's memory a unit calls for.
const wholeCrew = 1 << 30

// jobsAWorker is how many jobs a checker holds for each of its cores: one runs, and the next waits there.
const jobsAWorker = 2

// Crew counts the jobs under way on one machine. Any class may use all idle workers. One unit of a module can hold a worker for minutes,
// so a class never waits for another's jobs: it may always have its share, and at least one job. The zero value is ready.
type Crew struct {
	// Memory, if set, bounds what the units of all classes hold together. It comes before any class's share.
	Memory int64
	// Checker is nil for the keeper's own crew. Otherwise Cores says how many it has.
	Checker Remote
	Cores   int

	mu          sync.Mutex
	busy, bytes int64
	// held is each class's part of busy, and waiting counts its callers of await.
	held, waiting map[*epoch]int64
	freed         wake.Signal
}

// shareOfCrew goes by claims, so a class is checked as fast as if all others' claims cost what its own do. A trial's claims are free, and count for nothing.
func shareOfCrew(e *pb.Epoch, own protocol.Part) int64 {
	paying := func(part protocol.Part) int64 {
		if protocol.ClassParams(e, part.Class).GetTrial() {
			return 0
		}
		return int64(part.Claims)
	}
	var all int64
	for part := range protocol.Parts(e.GetSeal()) {
		all += paying(part)
	}
	return wholeCrew * paying(own) / max(all, 1)
}

func (c *Crew) isRemote() bool { return c != nil && c.Checker != nil }

// UsableCores returns how many of a checker's cores have so much memory for a unit.
func (c *Crew) UsableCores(unitMemory int64) int {
	return int(max(min(int64(c.Cores), c.Memory/max(unitMemory, 1)), 1))
}

func (e *epoch) countWorkers(checkers []*Crew) {
	remote := 0
	for _, c := range checkers {
		remote += c.UsableCores(e.unitMemory)
	}
	e.workers, e.places = e.ownWorkers+remote, e.ownWorkers+jobsAWorker*remote
}

// oneJob returns what a job of a class takes of the crew and of its memory.
func (c *Crew) oneJob(e *epoch) (part, bytes int64) {
	if c.isRemote() {
		return wholeCrew / int64(jobsAWorker*c.UsableCores(e.unitMemory)), e.unitMemory / jobsAWorker
	}
	return wholeCrew / int64(e.ownWorkers), e.unitMemory
}

// freestCrew returns the least busy of the crews that have room for a class's job. Of two alike, it spares the keeper's own.
func (m Moment) freestCrew(e *epoch) (freest *Crew, found bool) {
	freest = m.Crew
	least, found := m.Crew.load(e)
	for _, c := range m.Checkers {
		if busy, hasRoom := c.load(e); hasRoom && (!found || busy <= least) {
			freest, least, found = c, busy, true
		}
	}
	return freest, found
}

// load returns how much of the crew is busy, and whether it has room for a new job of a class.
func (c *Crew) load(e *epoch) (busy int64, hasRoom bool) {
	if c == nil {
		return 0, true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.busy, c.waiting[e] == 0 && c.fits(e)
}

func (c *Crew) fits(e *epoch) bool {
	part, bytes := c.oneJob(e)
	if c.Memory > 0 && c.bytes > 0 && c.bytes+bytes > c.Memory {
		return false
	}
	return c.busy+part <= wholeCrew || c.held[e] == 0 || c.held[e]+part <= e.crewShare
}

// await takes a worker as soon as one is free, ahead of the class's new jobs.
func (c *Crew) await(ctx context.Context, e *epoch) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	tally(&c.waiting, e, 1)
	defer tally(&c.waiting, e, -1)
	for !c.fits(e) && ctx.Err() == nil {
		freed := c.freed.Wait()
		c.mu.Unlock()
		select {
		case <-freed:
		case <-ctx.Done():
		}
		c.mu.Lock()
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	c.count(e, 1)
	return nil
}

func (c *Crew) take(e *epoch) { c.add(e, 1) }

// Release frees the worker of a job that has ended.
func (j *Job) Release() { j.crew.add(j.epoch, -1) }

func (c *Crew) add(e *epoch, jobs int64) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.count(e, jobs)
	c.freed.Fire()
}

func (c *Crew) count(e *epoch, jobs int64) {
	part, bytes := c.oneJob(e)
	c.busy += jobs * part
	c.bytes += jobs * bytes
	tally(&c.held, e, jobs*part)
}

// tally adds to a class's count, and forgets the class at zero.
func tally(counts *map[*epoch]int64, e *epoch, change int64) {
	if *counts == nil {
		*counts = map[*epoch]int64{}
	}
	(*counts)[e] += change
	if (*counts)[e] == 0 {
		delete(*counts, e)
	}
}
