package core_test

import (
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/consensus/replica"
	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

var leading = core.Moment{Status: replica.Status{Leader: 1, Term: 1, Live: []uint64{1}, Working: []uint64{1}}}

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

// The log here takes longer to commit an entry than the gap that counts as an outage.
func TestDistantKeepersLeaveNoOutageInTheRecord(t *testing.T) {
	const roundTrip = 400 * time.Millisecond
	params := ledgertest.Params()
	params.WorkMs, params.ValidationMs, params.EscalationMs = 2000, 2000, 2000
	c := newSoleKeeper(params, func([]byte) {})
	var log []replica.Entry
	now := leading
	for applied := 0; get(c.Epoch(1)).Summary().GetSeal() == nil; now.Now += time.Millisecond {
		if now.Now > time.Minute {
			t.Fatalf("the epoch never seals: %v", get(c.Epoch(1)).Summary())
		}
		now.Record = 1 + now.Now.Milliseconds()
		for ; applied < len(log) && log[applied].Stamp+roundTrip.Milliseconds() <= now.Record; applied++ {
			get(0, c.Apply(log[applied]))
		}
		get(c.Step(now, func(data []byte) error {
			log = append(log, replica.Entry{Index: uint64(len(log) + 1), Stamp: now.Record, Data: data})
			return nil
		}))
	}
	for i := 1; i < len(log); i++ {
		if gap := log[i].Stamp - log[i-1].Stamp; gap > 250 {
			t.Errorf("entry %d follows a gap of %d ms", i+1, gap)
		}
	}
	if most := 2 * now.Record / ledger.TickMs(params); int64(len(log)) > most {
		t.Errorf("the log has %d entries, want at most %d", len(log), most)
	}
}

func TestALeaderThatAppliesNothingStopsTicking(t *testing.T) {
	c, now := newSoleKeeper(ledgertest.Params(), func([]byte) {}), leading
	var log []replica.Entry
	// step lets some time pass, in which all is committed at once, and returns the longest gap between two stamps so far.
	step := func(length time.Duration, applying bool) (longestGap time.Duration) {
		for end := now.Now + length; now.Now < end; now.Now += 10 * time.Millisecond {
			now.Record = 1 + now.Now.Milliseconds()
			for ; applying && now.Applied < now.Commit; now.Applied++ {
				get(0, c.Apply(log[now.Applied]))
			}
			get(c.Step(now, func(data []byte) error {
				now.Commit++
				log = append(log, replica.Entry{Index: now.Commit, Stamp: now.Record, Data: data})
				return nil
			}))
		}
		for i := 1; i < len(log); i++ {
			longestGap = max(longestGap, time.Duration(log[i].Stamp-log[i-1].Stamp)*time.Millisecond)
		}
		return longestGap
	}
	const hang = 40 * time.Second
	tick := time.Duration(ledger.TickMs(ledgertest.Params())) * time.Millisecond
	if gap := step(5*time.Second, true); gap > 2*tick {
		t.Fatalf("a healthy leader left a gap of %v", gap)
	}
	step(hang, false)
	if gap := step(5*time.Second, true); gap < hang-2*time.Second-2*tick {
		t.Errorf("a hang of %v left a gap of only %v", hang, gap)
	}
}
