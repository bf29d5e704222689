package core_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/archive"
	"kestrelgrid.example/assay/internal/disk/memdisk"
	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/replica"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

var leading = core.View{Status: replica.Status{Leader: 1, Term: 1, Live: []uint64{1}}}

func TestAShareThatReachesTheLogDamagedIsReportedAndSentAgain(t *testing.T) {
	group, shares, err := beacon.Deal([]uint64{1}, rand.NewChaCha8([32]byte{}))
	roster := ledgertest.Roster(1, 1)
	roster.Commits = get(group, err).Commits
	host := &pb.Account{Key: ledgertest.Key("host").Public().(ed25519.PublicKey), Weight: 1}
	damage := byte(1)
	c := get(core.New(core.Config{
		ID: 1, Network: &pb.Network{GroupKey: group.Key()}, Archive: get(archive.Open(memdisk.New())),
		Genesis: get(ledger.Genesis(ledgertest.Params(), roster, []*pb.Account{host}, 0)), Combine: ledger.CombineBLS,
		Sign: func(_ *pb.Roster, message []byte) ([]byte, error) {
			partial := shares[0].Sign(message)
			partial[20] ^= damage
			damage = 0
			return partial, nil
		},
	}))
	view, index, reports := leading, uint64(0), 0
	for range 5 {
		view.Now += time.Second
		_, err := c.Step(view, func(data []byte) error {
			index++
			return c.Apply(replica.Entry{Index: index, Stamp: 1, Data: data})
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

func TestAJobThatIsGivenUpLogsNothingAndComesBackWhileItIsNeeded(t *testing.T) {
	r := newRecord(t)
	c := r.newCore(memdisk.New())
	givenUp, giveUp := context.WithCancel(t.Context())
	giveUp()
	var jobs []core.Job
	r.replay(c, func(replica.Entry) {
		job, ok := c.NextJob(leading)
		if !ok {
			return
		}
		if !job.Needed() || job.RunContext(givenUp) {
			t.Fatal("a new job is not needed, or gives a ruling although it is given up")
		}
		if _, ok := c.NextJob(leading); !ok {
			t.Error("the job did not come back")
		}
		jobs = append(jobs, job)
	})
	if len(jobs) == 0 || jobs[0].Needed() {
		t.Errorf("there were %d jobs, or one is needed after the settlement", len(jobs))
	}
}

// The log here takes longer to commit an entry than the gap that counts as an outage.
func TestDistantKeepersLeaveNoOutageInTheRecord(t *testing.T) {
	const roundTrip = 400 * time.Millisecond
	group, shares, err := beacon.Deal([]uint64{1}, rand.NewChaCha8([32]byte{}))
	roster := ledgertest.Roster(1, 1)
	roster.Commits = get(group, err).Commits
	params := ledgertest.Params()
	params.WorkMs, params.ValidationMs, params.EscalationMs = 2000, 2000, 2000
	host := &pb.Account{Key: ledgertest.Key("host").Public().(ed25519.PublicKey), Weight: 1}
	c := get(core.New(core.Config{
		ID: 1, Network: &pb.Network{GroupKey: group.Key()}, Archive: get(archive.Open(memdisk.New())),
		Genesis: get(ledger.Genesis(params, roster, []*pb.Account{host}, 0)), Combine: ledger.CombineBLS,
		Sign: func(_ *pb.Roster, message []byte) ([]byte, error) { return shares[0].Sign(message), nil },
	}))
	var log []replica.Entry
	view := leading
	for applied := 0; get(c.Epoch(1)).Summary().GetSeal() == nil; view.Now += time.Millisecond {
		if view.Now > time.Minute {
			t.Fatalf("the epoch never seals: %v", get(c.Epoch(1)).Summary())
		}
		view.Record = 1 + view.Now.Milliseconds()
		for ; applied < len(log) && log[applied].Stamp+roundTrip.Milliseconds() <= view.Record; applied++ {
			get(0, c.Apply(log[applied]))
		}
		get(c.Step(view, func(data []byte) error {
			log = append(log, replica.Entry{Index: uint64(len(log) + 1), Stamp: view.Record, Data: data})
			return nil
		}))
	}
	for i := 1; i < len(log); i++ {
		if gap := log[i].Stamp - log[i-1].Stamp; gap > 250 {
			t.Errorf("entry %d follows a gap of %d ms", i+1, gap)
		}
	}
}
