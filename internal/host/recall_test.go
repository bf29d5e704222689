package host

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestAHostThatRestartsInAnOutageWorksOn(t *testing.T) {
	testmode.Full(t)
	for _, beginsAfter := range []time.Duration{10 * time.Second, 44 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			r, dir := timedRecord(t), memdisk.New()
			e := r.until(working)
			h := r.start(0, steadyPlan(), oneCore, onDisk(dir))
			r.sleepUntil(e.GetWorkAt() + beginsAfter.Milliseconds())
			go r.outage(55 * time.Second)
			time.Sleep(time.Second)
			h.stop()
			r.start(0, steadyPlan(), oneCore, onDisk(dir))
			pace := r.net.Hosts[0].In(r.settle()).GetPayout().GetPace()
			if full := uint64(unitsPerMs * e.GetParams().GetWorkMs()); pace < full*98/100 {
				t.Errorf("after an outage from %v on, its pace is %d of %d", beginsAfter, pace, full)
			}
			synctest.Wait()
			if saved, _, _ := loadChallenge(dir); saved.GetEpoch().GetNumber() == e.GetNumber() {
				t.Error("the challenge is still saved after the settlement")
			}
		})
	}
}

func TestAStaleOrDamagedChallengeCostsNothing(t *testing.T) {
	testmode.Full(t)
	for _, damage := range []byte{0, 1} {
		synctest.Test(t, func(t *testing.T) {
			r, dir := newRecord(t, equalWeights(3)...), memdisk.New()
			r.startFrom(1, honest)
			h := r.start(0, honest, onDisk(dir))
			r.until(claimed)
			synctest.Wait()
			h.stop()
			saved, err := disk.ReadFile(dir, challengeFile)
			if err != nil {
				t.Fatal(err)
			}
			saved[len(saved)/2] ^= damage
			if err := disk.WriteFile(dir, challengeFile, saved); err != nil {
				t.Fatal(err)
			}
			r.settle()
			go r.outage(2 * time.Second)
			synctest.Wait()
			h = r.start(0, honest, onDisk(dir))
			time.Sleep(time.Second)
			if recalled := h.view.Load().recalled; recalled != (damage == 0) {
				t.Errorf("with a damage of %d, recalled is %v", damage, recalled)
			}
			r.wantPaid(r.settle(), 0, testScore)
			if refusals := h.counters.Refusals.Load(); refusals > 0 {
				t.Errorf("it was refused %d times", refusals)
			}
		})
	}
}

func TestAnOvertakenAnswerSavesNoChallenge(t *testing.T) {
	h := &Host{config: Config{Dir: memdisk.New()}}
	h.view.Store(&view{epoch: &pb.Epoch{Revision: 2}})
	h.keepChallenge(&pb.WatchResponse{Epoch: &pb.Epoch{Revision: 1, Phase: pb.Phase_PHASE_WORK}})
	if h.kept != nil {
		t.Errorf("it keeps %v", h.kept)
	}
}

// The machine is down for some time from the tenth second of the work, and starts in an outage.
func TestASavedChallengePausesAJobOnlyForTwoPhasesFromItsDate(t *testing.T) {
	for down, pausesAtFirst := range map[time.Duration]bool{90 * time.Second: true, time.Hour: false} {
		synctest.Test(t, func(t *testing.T) {
			r, dir, job := newRecord(t, testScore), memdisk.New(), new(busyJob)
			h := r.start(0, tireless, onDisk(dir))
			r.sleepUntil(r.until(working).GetWorkAt() + 10_000)
			go r.outage(down + time.Minute)
			h.stop()
			time.Sleep(down)
			r.start(0, tireless, onDisk(dir), job.install)
			time.Sleep(2 * time.Second)
			job.want(t, "at the start", pausesAtFirst)
			time.Sleep(20 * time.Second)
			job.want(t, "two phases after the challenge", false)
			time.Sleep(time.Minute)
		})
	}
}

func TestAWrongDateCostsNoWorkOnAChallengeThatStillStands(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir, job := newRecord(t, testScore), memdisk.New(), new(busyJob)
		h := r.start(0, tireless, onDisk(dir))
		r.sleepUntil(r.until(working).GetWorkAt() + 10_000)
		h.stop()
		answer, date, err := loadChallenge(dir)
		if err := errors.Join(err, saveChallenge(dir, answer, date.Add(-time.Hour))); err != nil {
			t.Fatal(err)
		}
		go r.outage(2 * time.Second)
		synctest.Wait()
		r.start(0, tireless, onDisk(dir), job.install)
		time.Sleep(time.Second)
		job.want(t, "in the outage", false)
		time.Sleep(5 * time.Second)
		job.want(t, "once a keeper has answered", true)
		if score := r.net.Hosts[0].In(r.settle()).GetClaim().GetScore(); score < tirelessScore*9/10 {
			t.Errorf("the score is %d", score)
		}
	})
}
