package proofs

import (
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestAProofHasExactlyAMajorityOfCopiesAndKeepersShareThemEvenly(t *testing.T) {
	for _, size := range []int{1, 2, 3, 5, 7} {
		c := newCluster(t, size)
		c.save(1000, c.machines...)
		c.cutPower(nil)
		majority := protocol.Majority(size)
		c.expectCopies(majority, majority)
		for _, m := range c.machines {
			if held, even := c.holds(m), 1000*majority/size; held < even*9/10 || held > even*11/10 {
				t.Errorf("keeper %d of %d holds %d proofs, want about %d", m.id, size, held, even)
			}
		}
	}
}

func TestALoneProofWaitsOnlyForOneRoundTrip(t *testing.T) {
	c := newCluster(t, 5)
	for range 3 {
		c.begin(c.machines[0], 1000)
		if took := c.finish(); took > 2*hop {
			t.Errorf("it took %v", took)
		}
	}
}

func TestASavedProofSurvivesAPowerCutAtAnyMoment(t *testing.T) {
	testmode.Full(t)
	c := newCluster(t, 5)
	for seed := range uint64(60) {
		c.loss = 0.1
		for range c.rand.IntN(20) {
			c.begin(c.machines[c.rand.IntN(5)], 100+c.rand.IntN(2000))
			c.wait(hop)
		}
		// One machine dies in the middle of a write.
		victim := c.machines[c.rand.IntN(5)]
		c.begin(victim, 1000)
		victim.store.Step(c.now+roundGap, c.keepers, roundGap)
		victim.disk.StopAfter(c.rand.IntN(4))
		_ = victim.store.Write() // it may fail
		c.cutPower(rand.New(rand.NewPCG(seed, 0)))
		c.expectCopies(3, 5)
	}
	if len(c.saved) < 100 {
		t.Errorf("only %d proofs were saved", len(c.saved))
	}
}

func TestAFailingDiskAcknowledgesNothing(t *testing.T) {
	c := newCluster(t, 1)
	m := c.machines[0]
	c.save(1, m)
	m.disk.SetFailSync(true)
	c.begin(m, 1000)
	m.store.Step(c.now, c.keepers, roundGap)
	err := m.store.Write()
	m.store.Step(c.now, c.keepers, roundGap)
	if !errors.Is(err, syscall.EIO) || len(c.saved) != 1 {
		t.Errorf("the write gave %v, and %d proofs count as saved", err, len(c.saved))
	}
}

func TestDeadKeepersCostNoTimeAndPausedOnesCostItOnce(t *testing.T) {
	for name, fault := range map[string]struct {
		strike func(*machine)
		limit  time.Duration
	}{
		"dead":   {func(m *machine) { m.store = nil }, 0},
		"paused": {func(m *machine) { m.paused = true }, stallLimit + hop},
	} {
		c := newCluster(t, 5)
		fault.strike(c.machines[1])
		fault.strike(c.machines[2])
		var took time.Duration
		for range 100 {
			c.begin(c.machines[0], 1000)
			took += c.finish() - 2*hop
		}
		if took > fault.limit+hop || len(c.saved) != 100 {
			t.Errorf("with two keepers %s, %d proofs were saved, and %v was lost", name, len(c.saved), took)
		}
	}
}

func TestAKeeperThatWasPausedGetsProofsAgain(t *testing.T) {
	c := newCluster(t, 3)
	first, paused := c.machines[0], c.machines[1]
	paused.paused = true
	c.save(100, first)
	paused.paused = false
	c.wait(2 * probeGap)
	before := c.holds(paused)
	c.save(100, first)
	if c.holds(paused) == before {
		t.Error("it is still passed over")
	}
}

func TestLostMessagesAreMadeUpFor(t *testing.T) {
	c := newCluster(t, 3)
	c.machines[2].store, c.loss = nil, 0.2
	c.save(300, c.machines[:2]...)
	if len(c.saved) != 300 {
		t.Errorf("refused: %v", c.refusals)
	}
	c.gather(c.machines[0])
}

func TestWithoutAMajorityMemoryIsBoundedAndEverySaveIsRefused(t *testing.T) {
	c := newCluster(t, 3)
	c.machines[1].paused, c.machines[2].store = true, nil
	const count = maxUnsavedBytes/MaxProofBytes + 10
	for range count {
		c.begin(c.machines[0], MaxProofBytes)
	}
	if len(c.refusals) < 10 || pb.ReasonOf(c.refusals[0]) != pb.Reason_REASON_OVERLOADED {
		t.Fatalf("at once it refused %v", c.refusals)
	}
	c.machines[0].store.Step(c.now, c.keepers, roundGap)
	c.machines[0].store.Step(c.now+saveLife, c.keepers, roundGap)
	if len(c.refusals) != count || pb.ReasonOf(c.refusals[count-1]) != pb.Reason_REASON_UNAVAILABLE {
		t.Fatalf("in the end it refused %d of %d", len(c.refusals), count)
	}
	if sent, held := len(c.machines[1].inbox), c.machines[0].store.saver.unsavedBytes.Load(); sent > windowBytes/MaxProofBytes+1 || held != 0 {
		t.Errorf("it sent the paused keeper %d messages, and still counts %d bytes", sent, held)
	}
}

func TestLosingEveryDiskInTurnLosesNoProof(t *testing.T) {
	c := newCluster(t, 5)
	c.save(500, c.machines...)
	for _, m := range c.machines {
		m.disk.Wipe()
		c.start(m)
		c.refill(m)
		c.save(50, c.machines...)
	}
	for _, m := range c.machines {
		c.gather(m)
	}
}

func TestGatheringNeedsOnlyAMajorityAndALatecomerReadsTheOthersArchives(t *testing.T) {
	c := newCluster(t, 5)
	c.save(500, c.machines...)
	dead, paused := c.machines[0], c.machines[1]
	dead.store, paused.paused = nil, true
	for _, m := range c.machines[2:] {
		c.gather(m)
	}
	dead.disk.Wipe()
	c.start(dead)
	c.gather(dead)
}

func TestProofsOutOfReachAreCountedAndFetchedLater(t *testing.T) {
	c := newCluster(t, 3)
	empty := c.machines[2]
	empty.store = nil
	c.save(100, c.machines[0])
	c.start(empty)
	c.machines[0].paused, c.machines[1].paused = true, true
	empty.store.Gather(epoch, c.logged)
	c.until("the search ended", func() bool { return !empty.store.Progress().Searching })
	if progress := empty.store.Progress(); progress.Unfound != 100 || empty.tryArchive() {
		t.Fatalf("it is at %+v, or archived the epoch without its proofs", progress)
	}
	c.machines[1].paused = false
	c.until("they were archived", empty.tryArchive)
}

func TestADamagedCopyIsNeverArchivedButFetchedAgain(t *testing.T) {
	for _, restart := range []bool{false, true} {
		for _, offset := range []int64{0, 1, 4, 5, 7, 8, 40, 500, 1040 + 4} {
			c := newCluster(t, 3)
			m := c.machines[0]
			c.save(20, m)
			dir := must(m.disk.Sub("openings"))
			damaged := must(dir.Edit(must(dir.List())[0]))
			must(damaged.WriteAt([]byte("junk"), int64(len(magic))+offset))
			if restart {
				c.start(m)
			}
			c.gather(m)
		}
	}
}

func TestAFileOfALaterVersionIsRefused(t *testing.T) {
	c := newCluster(t, 1)
	m := c.machines[0]
	must(0, disk.WriteFile(must(m.disk.Sub("openings")), "0000000007.0000000000000001", []byte("assay/2/proofs\n")))
	c.start(m)
	if _, later := errors.AsType[*disk.VersionError](m.store.Read()); !later {
		t.Error("it was read")
	}
}

func TestAHandoverReachesARosterOfOnlyNewKeepers(t *testing.T) {
	testmode.Full(t)
	c := newCluster(t, 5)
	c.save(300, c.machines...)
	for range 2 * handoverBytes / MaxProofBytes {
		c.begin(c.machines[4], MaxProofBytes)
	}
	c.finish()
	old := c.machines
	old[0].store.Logged(epoch, []Digest{{1}}) // nobody has this one
	c.keepers = Keepers{Roster: []uint64{c.add().id, c.add().id, c.add().id}, Leaving: c.keepers.Roster}
	done := false
	old[0].store.HandOver(func(err error) { done = must(true, err) })
	c.until("the handover ended", func() bool { return done })
	c.cutPower(nil)
	c.expectCopies(2, 2)
}

// FuzzDeliver gives a keeper any bytes as a message. It may drop them, but not panic or halt.
func FuzzDeliver(f *testing.F) {
	for k := range kindSeek + 2 {
		f.Add(encode(k, 1, epoch, []unsaved{{proof: make([]byte, 24)}}))
		f.Add(newMessage(k, 1, epoch, 0))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		c := newCluster(t, 2)
		c.machines[0].store.Deliver(2, data)
		c.save(1, c.machines[0])
		c.expectCopies(2, 2)
	})
}

func TestAStreamOfProofsSharesRounds(t *testing.T) {
	c, rounds := newCluster(t, 3), 0
	send := c.machines[0].store.config.Send
	c.machines[0].store.config.Send = func(to uint64, data []byte, urgent bool) bool {
		if len(data) > messageHeadBytes {
			rounds++
		}
		return send(to, data, urgent)
	}
	const length = 10 * roundGap
	for c.now < length {
		c.begin(c.machines[0], 100)
		c.begin(c.machines[0], 100)
		c.wait(hop)
	}
	c.finish()
	if len(c.saved) != 2*int(length/hop) || rounds > 12 {
		t.Errorf("%d proofs took %d rounds", len(c.saved), rounds)
	}
}
