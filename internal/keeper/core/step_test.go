package core_test

import (
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

var leading = core.Moment{Status: consensus.Status{Leader: 1, Term: 1, Live: []uint64{1}, Working: []uint64{1}}}

// newSoleKeeper returns the one keeper of a network. Each share that it signs passes through tamper.
func newSoleKeeper(params *pb.Params, tamper func(partial []byte)) keeper {
	group, shares, err := beacon.Deal([]uint64{1}, rand.NewChaCha8([32]byte{}))
	roster := ledgertest.Roster(1, 1)
	roster.Commits = get(group, err).Commits
	host := &pb.Account{Key: ledgertest.Key("host").Public().(ed25519.PublicKey), Weight: 1}
	return newKeeper(core.Config{
		Network: &pb.Network{GroupKey: group.Key()}, Combine: ledger.CombineBLS,
		Genesis: get(ledger.Genesis(params, roster, []*pb.Account{host}, 0)),
		Sign: func(_ *pb.Roster, message []byte) ([]byte, error) {
			partial := shares[0].Sign(message)
			tamper(partial)
			return partial, nil
		},
	}, memdisk.New())
}

func TestAShareThatReachesTheLogDamagedIsReportedAndSentAgain(t *testing.T) {
	damage := byte(1)
	c := newSoleKeeper(ledgertest.Params(), func(partial []byte) {
		partial[20] ^= damage
		damage = 0
	})
	view, index, reports := leading, uint64(0), 0
	for range 5 {
		view.Now += time.Second
		_, err := c.Step(view, func(data []byte) error {
			index++
			return c.Apply(consensus.Entry{Index: index, Stamp: 1, Data: data})
		})
		if errors.Is(err, core.ErrShareRejected) {
			reports++
		} else if err != nil {
			t.Fatal(err)
		}
	}
	if phase := get(c.Epoch(0)).Summary().GetPhase(); reports != 1 || phase != pb.Phase_PHASE_WORK {
		t.Errorf("it made %d reports, and the epoch is in %v", reports, phase)
	}
}

func TestAKeeperThatIsOverItsRationRefusesPosts(t *testing.T) {
	r := newRecord(t)
	k, host := r.newCore(memdisk.New()), r.net.Hosts[0]
	claim := get(ledger.NewVerifier(r.net.Network).Verify(host.ClaimCommand(host.Work(256, 256))))
	for _, isOver := range []bool{true, false} {
		get(k.Step(core.Moment{Status: consensus.Status{Leader: 2, OverRation: isOver}}, func([]byte) error { return nil }))
		var refusal error
		k.Submit(claim, func(result ledger.Result) { refusal = result.Err })
		if (pb.ReasonOf(refusal) == pb.Reason_REASON_OVERLOADED) != isOver {
			t.Errorf("over its ration: %v; the post got %v", isOver, refusal)
		}
	}
}

func TestAKeeperThatLagsRunsSamplesOnlyIfItHasNothingToApply(t *testing.T) {
	r := newRecord(t)
	for _, c := range []struct {
		lagging, wantJob bool
		waiting          uint64
	}{{true, false, 100}, {true, true, 0}, {false, true, 100}} {
		k, now, hadJob := r.newCore(memdisk.New()), leading, false
		r.replay(k, func(entry consensus.Entry) {
			now.Now += time.Second
			now.Lagging, now.Applied, now.Commit = c.lagging, entry.Index, entry.Index+c.waiting
			job, _ := k.NextJob(now, nil)
			hadJob = hadJob || job != nil
		})
		if hadJob != c.wantJob {
			t.Errorf("%+v: it had a job: %t", c, hadJob)
		}
	}
}
