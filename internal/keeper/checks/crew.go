package checks

import (
	"sync"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// wholeCrew stands for all of a keeper's workers. A job takes the part of it that its class's memory a unit calls for.
const wholeCrew = 1 << 30

// Crew counts the jobs under way. Any class may use all idle workers. One unit of a module can hold a worker for minutes,
// so a class never waits for another's jobs: it may always have its share, and at least one job. The zero value is ready.
type Crew struct {
	// Memory, if set, bounds what the units of all classes hold together. It comes before any class's share.
	Memory int64

	mu          sync.Mutex
	busy, bytes int64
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

func (e *epoch) oneWorker() int64 { return wholeCrew / int64(e.workers) }

func (c *Crew) hasRoomFor(e *epoch) bool {
	if c == nil {
		return true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.Memory > 0 && c.bytes > 0 && c.bytes+e.unitMemory > c.Memory {
		return false
	}
	return c.busy+e.oneWorker() <= wholeCrew || e.crewHeld == 0 || e.crewHeld+e.oneWorker() <= e.crewShare
}

func (c *Crew) take(j *Job) { c.add(j.epoch, 1) }

// Release frees the worker of a job that has ended.
func (c *Crew) Release(j *Job) { c.add(j.epoch, -1) }

func (c *Crew) add(e *epoch, jobs int64) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.busy += jobs * e.oneWorker()
	c.bytes += jobs * e.unitMemory
	e.crewHeld += jobs * e.oneWorker()
}
