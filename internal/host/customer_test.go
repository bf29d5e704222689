package host

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
)

// busyJob takes some time to pause.
type busyJob struct {
	delay  time.Duration
	pauses atomic.Int32
	newest atomic.Pointer[context.Context]
}

func (j *busyJob) Pause(ctx context.Context) <-chan struct{} {
	j.pauses.Add(1)
	j.newest.Store(&ctx)
	begun := make(chan struct{})
	time.AfterFunc(j.delay, func() { close(begun) })
	return begun
}

func (*busyJob) Failing() bool { return false }

func (j *busyJob) install(c *Config) { c.Job = j }

func (j *busyJob) want(tb testing.TB, when string, paused bool) {
	tb.Helper()
	synctest.Wait()
	if newest := j.newest.Load(); (newest != nil && (*newest).Err() == nil) != paused {
		tb.Fatalf("%s, the job's pause is %v", when, !paused)
	}
}

// tireless works through the whole phase, and so scores about tirelessScore.
var tireless = Plan{Target: 1 << 20, Rate: 100}

const tirelessScore = 6000

func withSurprise(p *pb.Params) { p.Surprise = true }

func TestAJobIsPausedJustForTheWorkAndAHungHookCostsLittle(t *testing.T) {
	testmode.Full(t)
	for delay, leastPercent := range map[time.Duration]uint64{100 * time.Millisecond: 99, time.Hour: 94} {
		synctest.Test(t, func(t *testing.T) {
			r, job := tunedRecord(t, withSurprise, testScore), &busyJob{delay: delay}
			h := r.start(0, tireless, job.install)
			for range 3 {
				e := r.until(working)
				r.sleepUntil(e.GetWorkAt() + 50)
				if units := h.Status().Units; units > 0 {
					t.Errorf("%d units were done before the job was paused", units)
				}
				r.sleepUntil(e.GetSealAt() - 1000)
				job.want(t, "late in the work", true)
				r.until(sealed)
				job.want(t, "after the seal", false)
				if score := r.net.Hosts[0].In(r.settle()).GetClaim().GetScore(); score < tirelessScore*leastPercent/100 {
					t.Errorf("with a hook of %v, the score is %d", delay, score)
				}
			}
			if pauses := job.pauses.Load(); pauses != 3 {
				t.Errorf("the job was paused %d times in 3 epochs", pauses)
			}
		})
	}
}

func TestAJobGetsTheMachineBackInAnEpochThatIsNeverSealed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, job := newRecord(t, testScore), new(busyJob)
		h := r.start(0, tireless, job.install)
		time.Sleep(10 * time.Second)
		go r.outage(10 * time.Minute)
		time.Sleep(2 * time.Minute)
		job.want(t, "long into an outage", false)
		units := h.Status().Units
		time.Sleep(time.Minute)
		if more := h.Status().Units - units; more > 0 {
			t.Errorf("the host took the job's cores for %d more units", more)
		}
		e := r.until(func(e *pb.Epoch) bool { return working(e) && e.GetAttempt() > 0 })
		r.sleepUntil(e.GetWorkAt() + 40_000)
		job.want(t, "once the work has started again", true)
		h.stop()
		job.want(t, "once the host has stopped", false)
	})
}

func TestAHostThatMustYieldInOvertimeKeepsItsPace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, testScore)
		r.start(0, tireless, new(busyJob).install)
		time.Sleep(10 * time.Second)
		for range 5 {
			r.outage(20 * time.Second)
			time.Sleep(2 * time.Second)
		}
		if pace := r.net.Hosts[0].In(r.settle()).GetPayout().GetPace(); pace < tirelessScore*99/100 {
			t.Errorf("its pace is %d", pace)
		}
	})
}

func TestAHostThatMustYieldInASecondOutageKeepsItsPace(t *testing.T) {
	for _, first := range []time.Duration{10 * time.Second, 48 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			r := newRecord(t, testScore)
			r.start(0, tireless, new(busyJob).install)
			time.Sleep(first)
			r.outage(45 * time.Second)
			time.Sleep(55*time.Second - first)
			r.outage(45 * time.Second)
			e := r.settle()
			if pace := r.net.Hosts[0].In(e).GetPayout().GetPace(); pace < tirelessScore*99/100 || e.Summary().GetAttempt() > 0 {
				t.Errorf("with a first outage after %v, its pace in attempt %d is %d", first, e.Summary().GetAttempt(), pace)
			}
		})
	}
}

// runnersPace returns a runner's pace in a work phase of 20 s, in which faults runs from the challenge on.
func runnersPace(t *testing.T, faults func(*record), adjust ...func(*Config)) (pace uint64) {
	synctest.Test(t, func(t *testing.T) {
		r := tunedRecord(t, func(p *pb.Params) { p.WorkMs = 20_000 }, testScore)
		played := &playedRunner{spoil: func(ctx context.Context, _ uint64, outputs []byte) error {
			return sleep(ctx, time.Duration(len(outputs)/puzzle.OutputSize)*3*time.Millisecond)
		}}
		r.start(0, Plan{Target: 1 << 20}, append([]func(*Config){played.install, oneCore}, adjust...)...)
		r.until(working)
		faults(r)
		pace = r.net.Hosts[0].In(r.settle()).GetPayout().GetPace()
	})
	return pace
}

func TestAnOutageThatEndsJustBeforeTheJobsTurnCostsARunnerNoPay(t *testing.T) {
	faults := func(r *record) {
		time.Sleep(19 * time.Second)
		r.outage(19 * time.Second)
	}
	if with, without := runnersPace(t, faults, new(busyJob).install), runnersPace(t, faults); with <= without*995/1000 {
		t.Errorf("its pace is %d with a job, and %d without", with, without)
	}
}

func TestYieldingInASecondOutageCostsNoRequestOfARunner(t *testing.T) {
	testmode.Full(t)
	for _, copies := range []int{1, 3} {
		for _, first := range []time.Duration{14 * time.Second, 15 * time.Second, 16 * time.Second} {
			faults := func(r *record) {
				time.Sleep(15 * time.Second)
				r.outage(first)
				time.Sleep(6 * time.Second)
				r.outage(15 * time.Second)
			}
			cores := func(c *Config) { c.Pool = NewPool(copies) }
			if with, without := runnersPace(t, faults, cores, new(busyJob).install), runnersPace(t, faults, cores); with <= without*995/1000 {
				t.Errorf("with %d copies and a first outage of %v, its pace is %d with a job, and %d without", copies, first, with, without)
			}
		}
	}
}

func TestAJobIsResumedAsSoonAsTheScoreIsClaimed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, job := newRecord(t, testScore), new(busyJob)
		r.start(0, honest, job.install)
		r.until(func(e *pb.Epoch) bool { return e.GetCounts().GetClaims() == 1 })
		job.want(t, "with nothing left to work for", false)
	})
}

func TestALeasedHostRestsOnlyIfItsOwnerHasAgreed(t *testing.T) {
	testmode.Full(t)
	synctest.Test(t, func(t *testing.T) {
		r, job := newRecord(t, equalWeights(3)...), new(busyJob)
		r.write(func() {
			r.net.Order(&pb.Order{Id: "rent", Leases: []*pb.Lease{{Host: r.net.Hosts[0].Public(), Epochs: 1}, {Host: r.net.Hosts[1].Public(), Epochs: 1}}})
		})
		h := r.start(0, honest, job.install, func(c *Config) { c.RestWhenLeased = true })
		r.startFrom(1, honest)
		for range 2 {
			job.want(t, "under the lease", false)
			e := r.settle()
			r.wantPaid(e, 1, testScore)
			if own := r.net.Hosts[0].In(e); own.GetClaim() != nil || own.GetPayout().GetSlotsDone() == 0 {
				t.Errorf("the resting host should vote and not claim, but has {%v}", own)
			}
		}
		if p := r.net.Hosts[0].In(r.settle()).GetPayout(); p.GetReward() != 10*testScore || job.pauses.Load() != 1 {
			t.Errorf("after the lease it has {%v}, and its job was paused %d times", p, job.pauses.Load())
		}
		h.log.wantCalm(t)
	})
}

func TestAHostDeclinesOnceAPoolPaysLessThanTheFee(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := tunedRecord(t, func(p *pb.Params) { p.RewardPool = p.GetFee() - 1 }, testScore)
		h := r.start(0, honest)
		r.settle()
		if claim := r.net.Hosts[0].In(r.settle()).GetClaim(); claim != nil {
			t.Errorf("it claimed %d at a loss", claim.GetScore())
		}
		h.log.want(t, "any would lose money")
	})
}

// Between the long ones, the keepers serve too briefly for the host to post.
func TestOutagesInARowCostAHostWithAJobNoPay(t *testing.T) {
	for outage, service := range map[time.Duration]time.Duration{48 * time.Second: time.Millisecond, 6 * time.Second: time.Second} {
		synctest.Test(t, func(t *testing.T) {
			r := newRecord(t, testScore)
			r.start(0, tireless, new(busyJob).install)
			time.Sleep(40 * time.Second)
			for range 144 * time.Second / outage {
				r.outage(outage)
				time.Sleep(service)
			}
			if pace := r.net.Hosts[0].In(r.settle()).GetPayout().GetPace(); pace < tirelessScore*99/100 {
				t.Errorf("with outages of %v, its pace is %d of %d", outage, pace, tirelessScore)
			}
		})
	}
}
