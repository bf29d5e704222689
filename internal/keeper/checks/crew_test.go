package checks

import (
	"fmt"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
)

// In the class "slow", every job lasts for ever.
func TestAClassWhoseJobsHoldEveryWorkerDelaysNoOther(t *testing.T) {
	testmode.Full(t)
	const workers, inMain, inSlow = 8, 30, 10
	for trial, mainWorkers := range map[bool]int{false: workers * inMain / (inMain + inSlow), true: workers} {
		n := ledgertest.New(t, ledgertest.Config{Keepers: 1, Weights: make([]uint64, inMain+inSlow), Tune: func(p *pb.Params) { p.SmallBelow = 1 }})
		n.SetClass("slow", nil, func(p *pb.Params) { p.Puzzle, p.Cost, p.Trial = puzzle.KindArgon2id, 8, trial })
		n.Settle()
		for i, h := range n.Hosts {
			if i >= inMain {
				h.Class = "slow"
			}
			h.Claim(score, score)
		}
		n.Seal()
		p := New(Config{Keeper: 1, Network: n.Operator.Network, Workers: func(*pb.Params) int { return workers }, Submit: func(c *pb.Command, done func()) {
			n.Log(c)
			done()
		}})
		now := Moment{Live: []uint64{1}, Crew: new(Crew)}
		takeAll := func() (jobs []*Job) {
			now.Now += time.Second
			for job, _ := p.Next(n.Open(), now); job != nil; job, _ = p.Next(n.Open(), now) {
				jobs = append(jobs, job)
			}
			return jobs
		}
		for _, h := range n.Hosts[inMain:] {
			h.Open()
		}
		if held := len(takeAll()); held != workers {
			t.Fatalf("a class that is alone got %d of %d workers", held, workers)
		}
		for _, h := range n.Hosts[:inMain] {
			h.Open()
		}
		most := 0
		for jobs := takeAll(); len(jobs) > 0; jobs = takeAll() {
			most = max(most, len(jobs))
			for _, job := range jobs {
				_, _ = job.Run(t.Context(), func() time.Duration { now.Now += jobTime; return now.Now })
				job.Release()
			}
		}
		if accepted := n.Open().Summary().GetCounts().GetAccepted(); accepted != inMain || most != mainWorkers {
			t.Errorf("beside a trial (%v), %d workers accepted %d claims; want %d and %d", trial, most, accepted, mainWorkers, inMain)
		}
	}
}

func TestTheJobsOfManyClassesFitTheCrewsMemory(t *testing.T) {
	const classes, fitting, costKiB = 6, 2, 8
	n := ledgertest.New(t, ledgertest.Config{Keepers: 1, Weights: make([]uint64, classes), Tune: func(p *pb.Params) { p.SmallBelow = 1 }})
	for i, h := range n.Hosts {
		h.Class = fmt.Sprint("class-", i)
		added := n.SetClass(h.Class, nil, func(p *pb.Params) { p.Puzzle, p.Cost, p.SmallBelow, p.MaxClaims = puzzle.KindArgon2id, costKiB, 1, 100 })
		if added.Err != nil {
			t.Fatal(added.Err)
		}
	}
	n.Settle()
	for _, h := range n.Hosts {
		h.Claim(score, score)
	}
	n.Seal()
	for _, h := range n.Hosts {
		h.Open()
	}
	p := New(Config{Keeper: 1, Network: n.Operator.Network, Submit: func(c *pb.Command, done func()) {
		n.Log(c)
		done()
	}})
	now := Moment{Live: []uint64{1}, Crew: &Crew{Memory: fitting * costKiB << 10}}
	most, sealed := 0, n.Open().Number()
	for turn := 0; turn < 1000 && n.Open().Number() == sealed; turn++ {
		var jobs []*Job
		now.Now += time.Second
		for job, _ := p.Next(n.Open(), now); job != nil; job, _ = p.Next(n.Open(), now) {
			jobs = append(jobs, job)
		}
		most = max(most, len(jobs))
		for _, job := range jobs {
			_, _ = job.Run(t.Context(), func() time.Duration { return now.Now })
			job.Release()
		}
	}
	n.RunWhile(func() bool { return n.Open().Number() == sealed })
	if passed := n.Settled.Summary().GetCounts().GetAccepted(); passed != classes || most != fitting {
		t.Errorf("%d jobs at once accepted %d claims", most, passed)
	}
}
