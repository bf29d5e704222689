package checks

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

// farm is a lone keeper and its checkers, of one core each, in virtual time. No host votes.
type farm struct {
	*ledgertest.Net
	t        *testing.T
	planner  *Planner
	now      Moment
	own      *machine
	checkers []*machine
	rulings  []*pb.Ruling
}

// machine runs its jobs in turn. It is a Remote.
type machine struct {
	crew       Crew
	network    []byte
	sampleTime time.Duration
	// The first of jobs has run since begun.
	jobs  []*Job
	begun time.Duration

	frozen, gone, wrong, failing, dismissed bool
}

const farmSampleTime = 10 * ms

func newFarm(t *testing.T, hosts, fakes, checkers int) *farm {
	n := ledgertest.New(t, ledgertest.Config{Keepers: 1, Weights: equalWeights(hosts), Tune: func(p *pb.Params) {
		p.Puzzle, p.Cost = puzzle.KindArgon2id, 8
	}})
	for i, h := range n.Hosts {
		if i < fakes {
			h.Claim(score, 0)
		} else {
			h.Claim(score, score)
		}
	}
	n.Seal()
	for _, h := range n.Hosts {
		h.Open()
	}
	f := &farm{Net: n, t: t, own: &machine{sampleTime: farmSampleTime}}
	f.planner = New(Config{Keeper: 1, Network: n.Operator.Network, Submit: func(c *pb.Command, done func()) {
		f.rulings = append(f.rulings, c.GetRuling())
		n.Log(c)
		done()
	}})
	f.now = Moment{Live: []uint64{1}, Crew: &f.own.crew}
	for range checkers {
		m := &machine{network: n.Operator.Network, sampleTime: farmSampleTime}
		m.crew.Checker, m.crew.Cores, m.crew.Memory = m, 1, 1<<30
		f.checkers = append(f.checkers, m)
	}
	f.step()
	f.now.Now = longestWait
	return f
}

func (m *machine) Run(ctx context.Context, sealed *pb.Epoch, checks []vote.Check) (time.Duration, error) {
	if m.gone || m.dismissed {
		return 0, errors.New("gone")
	}
	right, err := vote.NewChecker(m.network, sealed)
	if err == nil {
		err = right.Run(ctx, checks)
	}
	var took time.Duration
	for i, check := range checks {
		took += time.Duration(check.Samples.Len()) * m.sampleTime
		if m.failing {
			checks[i].Err = errors.New("no result")
		}
		for sample := range check.Samples.Each() {
			if m.wrong {
				check.Into.At(sample)[0]++
			}
		}
	}
	return took, err
}

func (m *machine) HasSeenBug(string) bool { return false }
func (m *machine) Dismiss(error)          { m.dismissed = true }

func (m *machine) timeOf(job *Job) (took time.Duration) {
	for _, t := range job.tasks {
		took += time.Duration(t.samples.Len()) * m.sampleTime
	}
	return took
}

func (f *farm) step() {
	f.now.Now += ms
	f.now.Checkers = nil
	machines := append([]*machine{f.own}, f.checkers...)
	for _, m := range machines {
		// Here nothing can wait, so a job that may need the keeper's core ends only while that is free.
		for len(m.jobs) > 0 && !m.frozen && (m == f.own || len(f.own.jobs) == 0 || !m.wrong && !m.failing && f.Open().Summary().GetCounts().GetAccepted() > 0 || m.gone) {
			job, took := m.jobs[0], m.timeOf(m.jobs[0])
			if job.Needed() && !m.gone && f.now.Now < m.begun+took {
				break
			}
			times := []time.Duration{0, took}
			_, _ = job.Run(f.t.Context(), func() (now time.Duration) {
				now, times = times[0], times[1:]
				return now
			})
			job.Release()
			m.jobs, m.begun = m.jobs[1:], f.now.Now
		}
		if m != f.own && !m.gone && !m.dismissed {
			f.now.Checkers = append(f.now.Checkers, &m.crew)
		}
	}
	for job, _ := f.planner.Next(f.Open(), f.now); job != nil; job, _ = f.planner.Next(f.Open(), f.now) {
		m := machines[slices.IndexFunc(machines, func(m *machine) bool { return &m.crew == job.crew })]
		if len(m.jobs) == 0 {
			m.begun = f.now.Now
		}
		m.jobs = append(m.jobs, job)
	}
}

func (f *farm) final() (claims int) {
	for claim := range uint32(len(f.Hosts)) {
		if f.Open().Cover(claim, 1).Final {
			claims++
		}
	}
	return claims
}

// runUntilFinal returns how long it takes until so many claims are final.
func (f *farm) runUntilFinal(claims int) time.Duration {
	f.t.Helper()
	start := f.now.Now
	for f.final() < claims {
		if f.now.Now-start > 2*time.Duration(len(f.Hosts)*puzzle.Samples)*farmSampleTime+longestWait {
			f.t.Fatalf("only %d claims are final", f.final())
		}
		f.step()
	}
	return f.now.Now - start
}

func (f *farm) wantAccepted(claims int) {
	f.t.Helper()
	f.runUntilFinal(len(f.Hosts))
	if accepted := f.Open().Summary().GetCounts().GetAccepted(); int(accepted) != claims {
		f.t.Errorf("%d claims are accepted, not %d", accepted, claims)
	}
}

// wantTimeOf requires all claims to have been accepted nearly as soon as so many cores could do the samples.
func (f *farm) wantTimeOf(cores float64, took time.Duration) {
	f.t.Helper()
	f.wantAccepted(len(f.Hosts))
	if least := time.Duration(float64(len(f.Hosts)*puzzle.Samples) * float64(farmSampleTime) / cores); took > least+least/20+3*checkerJobTime {
		f.t.Errorf("they took %v, and %v cores need %v", took, cores, least)
	}
}

func TestEachCheckerAddsItsWholeCore(t *testing.T) {
	testmode.Full(t)
	for _, checkers := range []int{0, 1, 8} {
		f := newFarm(t, 30, 0, checkers)
		f.wantTimeOf(float64(1+checkers), f.runUntilFinal(len(f.Hosts)))
	}
}

func TestCheckersThatFreezeGoOrCrawlCostOnlyTheirCores(t *testing.T) {
	testmode.Full(t)
	for name, strike := range map[string]func(*machine){
		"freeze": func(m *machine) { m.frozen = true },
		"go":     func(m *machine) { m.gone = true },
		"crawl":  func(m *machine) { m.sampleTime *= 1000 },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFarm(t, 30, 0, 8)
			before := f.runUntilFinal(1)
			for _, m := range f.checkers[:4] {
				if len(m.jobs) == 0 {
					t.Fatal("a checker is idle at the peak")
				}
				strike(m)
			}
			f.wantTimeOf(5, before+f.runUntilFinal(len(f.Hosts)))
		})
	}
}

func TestTheKeeperFinishesWhatItsOnlyCheckerHasFrozenOn(t *testing.T) {
	f := newFarm(t, 2, 0, 1)
	f.checkers[0].frozen = true
	f.wantAccepted(2)
}

func TestAWrongCheckerAccusesNobodyAndIsDismissed(t *testing.T) {
	f := newFarm(t, 3, 0, 2)
	f.checkers[0].wrong = true
	f.wantAccepted(3)
	if slices.ContainsFunc(f.rulings, (*pb.Ruling).GetWrong) || !f.checkers[0].dismissed || f.checkers[1].dismissed {
		t.Errorf("dismissed: %v and %v; the rulings are %v", f.checkers[0].dismissed, f.checkers[1].dismissed, f.rulings)
	}
}

func TestACheckerThatFindsAFakeIsBelieved(t *testing.T) {
	f := newFarm(t, 1, 1, 1)
	f.runUntilFinal(1)
	if f.Open().Finding(0) == nil || f.checkers[0].dismissed {
		t.Errorf("the finding is {%v}, and the checker is dismissed: %v", f.Open().Finding(0), f.checkers[0].dismissed)
	}
}

func TestACheckerWithNoResultsGivesNoClaimUp(t *testing.T) {
	f := newFarm(t, 2, 0, 1)
	f.checkers[0].failing = true
	f.wantAccepted(2)
}

func TestAKeeperWorksOutTheCoresThatItNeedsFromItsLastEpoch(t *testing.T) {
	f := newFarm(t, 2, 0, 1)
	f.wantAccepted(2)
	want := CoresNeeded(f.Open().Summary().GetParams(), 1, 2, farmSampleTime)
	f.Settle()
	f.step()
	if got := f.planner.CoresNeeded(); got < 0.99*want || got > 1.01*want {
		t.Errorf("it needs %v cores, not %v", got, want)
	}
}

func TestTheCoresNeededAllowForTwoKeepersStandingInForOne(t *testing.T) {
	// Each of five runs 7/30 of 512,000 samples of 70 ms, in 1,080 s.
	if cores := CoresNeeded(protocol.DefaultParams(), 6, 4000, 70*ms); cores < 7.74 || cores > 7.75 {
		t.Errorf("they need %v", cores)
	}
}
