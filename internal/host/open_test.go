package host

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/knownbug"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

func TestKnownIssueAMisledHostThatIsDownAtTheSettlementIsMisledAgain(t *testing.T) {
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
		p := play()
		knownbug.Want(t, p.GetWrongVotes() == 0, "in the next epoch it was paid %d of %d", p.GetReward(), p.GetEarned())
	})
}

// A request cannot be called off, so if the outage restarts the work, the new work waits for it.
func TestKnownIssueARunnersRequestsGrowLongInAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const phase = 20 * time.Second
		w := deviceWork(t, 1, time.Millisecond, time.Millisecond, phase)
		units, longest := workFor(t, w, 0, 2*phase), time.Duration(0)
		for range 20 {
			units = workFor(t, w, units, time.Second/2)
			longest = max(longest, w.session.busyFor())
		}
		knownbug.Want(t, longest < phase/50, "the work of a new phase of %v could have to wait for %v", phase, longest)
	})
}

func TestKnownIssueARunningHostStakesWhatItHasWithdrawn(t *testing.T) {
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

func TestKnownIssueAReplacedKeyGoesOnWorking(t *testing.T) {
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
