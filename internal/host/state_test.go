package host

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/knownbug"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

func TestAMisledHostThatIsDownAtTheSettlementLearnsAtItsStart(t *testing.T) {
	testmode.Full(t)
	synctest.Test(t, func(t *testing.T) {
		const wrong = 32
		r := serve(t, ledgertest.New(t, ledgertest.Config{Weights: []uint64{testScore, 0}, Module: unseenModule()}))
		var buggy sync.Map
		played := &playedRunner{wrongSample: func(job puzzle.Job, i uint64) bool {
			_, found := buggy.Load(puzzle.Unit{Job: job, Index: i})
			return found
		}}
		dir, bait := memdisk.New(), r.net.Hosts[1]
		play := func() *pb.Payout {
			h := r.start(0, honest, played.install, func(c *Config) { c.Dir = dir })
			r.until(claimed)
			r.write(func() { bait.Claim(16*testScore, 16*testScore) })
			e := r.until(sealed)
			var claim uint32
			r.write(func() {
				job := puzzle.NewJob(bait.Network, e.GetNumber(), e.GetChallenge(), bait.Public())
				buggy.Store(puzzle.Unit{Job: job, Index: puzzle.Pick(e.GetSeal().GetId(), bait.Public(), bait.Tree.Score())[wrong]}, true)
				opening := bait.OpeningCommand()
				opening.GetOpening().Outputs[wrong*puzzle.ShortSize+1] ^= 1
				r.net.Unsigned = true
				r.net.Log(opening)
				claim = bait.In(r.net.Open()).GetClaim().GetIndex()
				r.net.Log(r.net.Ruling(claim, 1, vote.UnbondedSpot().Union(vote.Only(wrong))))
				r.net.Log(r.net.Ruling(claim, 2, vote.UnbondedSpot()))
			})
			time.Sleep(10 * time.Second)
			h.stop()
			return r.net.Hosts[0].In(r.settle()).GetPayout()
		}
		if p := play(); p.GetWrongVotes() == 0 || p.GetReward() != p.GetEarned() {
			t.Fatalf("it should be misled, and forgiven: %v", p)
		}
		if p := play(); p.GetWrongVotes() > 0 {
			t.Errorf("in the next epoch it was paid %d of %d", p.GetReward(), p.GetEarned())
		}
	})
}

// A request cannot be called off, so if the outage restarts the work, the new work waits for it.
func TestARunnersRequestsStayShortInAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const phase = 20 * time.Second
		w := deviceWork(t, 1, time.Millisecond, time.Millisecond, phase)
		units, longest := workFor(t, w, 0, 2*phase), time.Duration(0)
		for range 20 {
			units = workFor(t, w, units, time.Second/2)
			longest = max(longest, w.session.busyFor())
		}
		if longest >= phase/50 {
			t.Errorf("the work of a new phase of %v could have to wait for %v", phase, longest)
		}
	})
}

func TestARunningHostDoesNotStakeWhatItHasWithdrawn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := heldRecord(t, ledgertest.Config{Weights: equalWeights(2)})
		r.start(0, honest)
		dir := memdisk.New()
		r.start(1, honest, newFiveKeepers(r, false).install, func(c *Config) { c.Dir = dir })
		time.Sleep(10 * time.Second)
		r.instruct(1, &pb.Instruction{Withdrawal: new(r.account(1).GetBalance())})
		if err := AccountChanged.Give(dir); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * time.Second)
		r.release()
		r.until(sealed)
		if staked := r.account(1).GetStaked(); staked > 0 {
			t.Errorf("after it withdrew all, it staked %d", staked)
		}
	})
}

func TestAReplacedKeyLeavesTheMachineAlone(t *testing.T) {
	testmode.Full(t)
	for name, isHeld := range map[string]bool{"in a hold": true, "before a challenge that is due": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := heldRecord(t, ledgertest.Config{Weights: equalWeights(1), Tune: func(p *pb.Params) { p.PeriodMs = 240_000 }})
				var owner *ledgertest.Owner
				r.write(func() { owner = r.net.NewOwner("acme", ledgertest.Funds) })
				r.mustApply(func() ledger.Result { return owner.Give(owner.Adoption(r.net.Hosts[0], ledgertest.Funds)) })
				old := r.start(0, honest, newFiveKeepers(r, false).install)
				wait := time.Minute
				if !isHeld {
					r.release()
					r.settle()
					wait = 5 * time.Second
					r.sleepUntil(r.until(func(*pb.Epoch) bool { return true }).GetDueAt() - wait.Milliseconds() - 10_000)
				}
				time.Sleep(10 * time.Second)
				before := old.Counters().Units.Load()
				r.mustApply(func() ledger.Result { return owner.Give(ledgertest.Replacement(r.net.Hosts[0].Successor("next"))) })
				time.Sleep(wait)
				if isHeld {
					r.release()
				}
				r.until(working)
				time.Sleep(10 * time.Second)
				if units := old.Counters().Units.Load() - before; units > 0 {
					t.Errorf("after its replacement, the old key computed %d units", units)
				}
				old.log.want(t, "signs for this host")
			})
		})
	}
}

func TestAHostThatIsAboutToBeStoppedBeginsNoWorkForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir := heldRecord(t, ledgertest.Config{Weights: equalWeights(1)}), memdisk.New()
		give := func() {
			if err := Stopping.Give(dir); err != nil {
				t.Fatal(err)
			}
			AwaitNoticed(t.Context())
		}
		give()
		h := r.start(0, honest, func(c *Config) { c.Dir = dir })
		time.Sleep(2 * folderPoll)
		if h.view.Load().stopping {
			t.Error("a new process heeds the notice to an earlier one")
		}
		give()
		r.release()
		time.Sleep(StopGrace - 2*folderPoll)
		if units := h.Counters().Units.Load(); units > 0 {
			t.Errorf("it has computed %d units", units)
		}
		r.wantPaid(r.settle(), 0, testScore)
	})
}

func TestAHostThatHasStoodDownWorksAgainAsSoonAsItsKeyIsPutBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := heldRecord(t, ledgertest.Config{Weights: equalWeights(1)})
		machine := r.net.Hosts[0]
		var owner *ledgertest.Owner
		r.write(func() { owner = r.net.NewOwner("acme", ledgertest.Funds) })
		r.mustApply(func() ledger.Result { return owner.Give(owner.Adoption(machine, ledgertest.Funds)) })
		put := func(key *ledgertest.Host) {
			r.mustApply(func() ledger.Result { return owner.Give(ledgertest.Replacement(key)) })
		}
		signer := machine.Successor("signer")
		put(signer)
		h := r.start(0, tireless, func(c *Config) { c.Key, c.For = signer.Key, signer.For }, newFiveKeepers(r, false).install)
		time.Sleep(10 * time.Second)
		r.release()
		r.until(working)
		put(machine.Successor("mistake"))
		for v := h.view.Load(); !v.replaced; v = h.view.Load() {
			<-v.superseded
		}
		put(signer)
		before := h.Counters().Units.Load()
		time.Sleep(3 * time.Second)
		if h.view.Load().replaced || h.Counters().Units.Load() == before {
			t.Error("it is still idle")
		}
	})
}

func TestAHostThatWasNotStoppedAfterAllKeepsItsRunnerAndSaysWhyItWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir, played := heldRecord(t, ledgertest.Config{Weights: equalWeights(1)}), memdisk.New(), new(playedRunner)
		h := r.start(0, honest, played.install, func(c *Config) { c.Dir = dir })
		time.Sleep(2 * folderPoll)
		if err := Stopping.Give(dir); err != nil {
			t.Fatal(err)
		}
		AwaitNoticed(t.Context())
		r.release()
		r.until(working)
		time.Sleep(time.Second)
		if closes := played.closes.Load(); closes > 0 {
			t.Errorf("its runner was closed %d times, and must start again in paid time", closes)
		}
		h.log.want(t, "assay host pause")
	})
}

func TestKnownIssueAHostStakesWhatWasWithdrawnFromAnotherFolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := heldRecord(t, ledgertest.Config{Weights: equalWeights(2)})
		r.start(0, honest)
		r.start(1, honest, newFiveKeepers(r, false).install)
		time.Sleep(10 * time.Second)
		r.instruct(1, &pb.Instruction{Withdrawal: new(r.account(1).GetBalance())})
		time.Sleep(time.Minute)
		r.release()
		r.until(sealed)
		staked := r.account(1).GetStaked()
		knownbug.Want(t, staked == 0, "a minute after it withdrew all, it staked %d", staked)
	})
}

func TestKnownIssueAKeyReplacedJustAfterItsAdoptionWorksUntilItsClaim(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := heldRecord(t, ledgertest.Config{Weights: equalWeights(1)})
		old := r.start(0, honest, newFiveKeepers(r, false).install)
		time.Sleep(10 * time.Second)
		r.write(func() {
			owner := r.net.NewOwner("acme", ledgertest.Funds)
			if owner.Give(owner.Adoption(r.net.Hosts[0], ledgertest.Funds)).Err != nil || owner.Give(ledgertest.Replacement(r.net.Hosts[0].Successor("next"))).Err != nil {
				t.Error("the key was not replaced")
			}
		})
		time.Sleep(time.Minute)
		r.release()
		r.until(working)
		time.Sleep(10 * time.Second)
		units := old.Counters().Units.Load()
		knownbug.Want(t, units == 0, "a minute after its replacement, the old key computed %d units", units)
	})
}
