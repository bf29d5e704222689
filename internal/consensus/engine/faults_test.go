package engine

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/consensus/recordtime"
	"kestrelgrid.example/assay/internal/consensus/voting"
	"kestrelgrid.example/assay/internal/support/testmode"
)

// forge returns a block on a keeper's tip, signed by that keeper, and sends its batches to some others.
func (c *cluster) forge(by *keeper, stamp int64, item Item, to ...*keeper) {
	o := &Offer{Parent: by.state.Tip, Links: []Link{item.Link(stamp, true)}}
	about := voting.Statement{Kind: voting.Offer, View: by.state.View, After: o.Parent.Index, Block: o.Links[0].After(o.Parent)}
	o.Vote = by.state.Generation.Sign(voting.Vote{Statement: about, Keeper: by.id}, keys(by.id).Sign).Vote()
	if item.Kind == Closing {
		o.Closing = item.Data
	}
	for _, k := range to {
		for _, body := range []Body{&Submit{Item: item}, o} {
			c.send(Message{From: by.id, To: k.id, Run: by.self.run, Standing: Current, Body: body})
		}
	}
}

func (c *cluster) followers() []*keeper {
	return slices.DeleteFunc(c.up(), func(k *keeper) bool { return k == c.leader() })
}

func (c *cluster) awaitOtherLeader(than *keeper, withinMs int64) {
	c.t.Helper()
	c.await("another keeper leads", withinMs, func() bool { return c.all(func(k *keeper) bool { return k.Leader() != than.id && k.Leader() != 0 }) })
}

func TestATwoFacedLeaderIsNamedAndReplaced(t *testing.T) {
	c := started(t, 6)
	liar, others := c.leader(), c.followers()
	c.forge(liar, liar.Now(), NewItem(Batch, []byte("x")), others[:3]...)
	c.forge(liar, liar.Now(), NewItem(Batch, []byte("y")), others[3:]...)
	c.awaitOtherLeader(liar, 1000)
	c.commit(others[0], 2000)
	c.checkSame()
	for _, k := range others {
		if !slices.Equal(k.convicted, []uint64{liar.id}) || !slices.Equal(k.Status().Faulty, k.convicted) {
			t.Errorf("keeper %d names %v", k.id, k.convicted)
		}
	}
}

func TestAFlawedBlockIsNotStored(t *testing.T) {
	for name, flaw := range map[string]func(liar *keeper) (int64, Item){
		"a stamp that is ahead": func(k *keeper) (int64, Item) { return k.Now() + 60_000, NewItem(Batch, []byte("x")) },
		"a stamp that is old":   func(k *keeper) (int64, Item) { return k.Now() - 5000, NewItem(Batch, []byte("x")) },
		"a stamp that falls":    func(k *keeper) (int64, Item) { return k.Status().Disk.Stamp - 1, NewItem(Batch, []byte("x")) },
		"a rejoin by itself":    func(k *keeper) (int64, Item) { return k.Now(), NewItem(Rejoin, make([]byte, rejoinBytes)) },
		"a roster of its choice": func(k *keeper) (int64, Item) {
			return k.Status().Disk.Stamp, NewItem(Closing, EncodeClosing([]uint64{k.id}, k.id))
		},
		"a leader of its choice": func(k *keeper) (int64, Item) {
			return k.Status().Disk.Stamp, NewItem(Closing, EncodeClosing(k.roster(), k.id%6+1))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := started(t, 6)
			c.commit(c.at(1), 500)
			c.run(6000)
			liar, others := c.leader(), c.followers()
			tip := liar.state.Tip
			stamp, item := flaw(liar)
			c.forge(liar, stamp, item, others...)
			c.run(41)
			for _, k := range others {
				if k.state.Tip != tip {
					t.Errorf("keeper %d has stored it", k.id)
				}
			}
		})
	}
}

func TestASoundForgedBlockIsStored(t *testing.T) {
	c := started(t, 6)
	c.forge(c.leader(), c.leader().Now(), NewItem(Batch, []byte("x")), c.followers()...)
	c.awaitAll("x", 1000)
}

func TestALeaderThatLeavesABatchOutIsDeposed(t *testing.T) {
	c := started(t, 6)
	c.run(4000)
	liar, victim := c.leader(), c.farKeeper()
	c.filter = func(m *Message) bool {
		submit, is := m.Body.(*Submit)
		return !is || m.To != liar.id || string(submit.Item.Data) != "left out"
	}
	c.propose(victim, "left out")
	for range 25 {
		_ = liar.Propose(fmt.Append(nil, c.nowMs)) // it has no leader while it is replaced
		c.run(100)
	}
	if !victim.has("left out") || !slices.Equal(victim.Status().Deposed, []uint64{liar.id}) {
		t.Errorf("the victim has the status %+v", victim.Status())
	}
}

func TestOneKeeperChangesNoLeader(t *testing.T) {
	c := started(t, 6)
	leader, odd := c.leader(), c.farKeeper()
	term := leader.term()
	c.filter = func(m *Message) bool { return m.From+m.To != leader.id+odd.id || m.From != odd.id && m.To != odd.id }
	c.run(2000)
	c.commit(odd, 1500) // the others pass it on
	round, err := odd.Read()
	c.must(err)
	c.await("it reads", 500, func() bool { return odd.done >= round })
	if odd.self.complaint == nil || !c.all(func(k *keeper) bool { return k.term() == term }) {
		t.Error("a keeper that does not hear the leader does not complain, or has changed the view")
	}
}

func TestABareMajorityCommitsWithALinkDown(t *testing.T) {
	c := started(t, 6)
	c.crash(siteOf(c.farKeeper().id)...)
	a, b := c.followers()[0].id, c.followers()[2].id
	c.filter = func(m *Message) bool { return min(m.From, m.To) != a || max(m.From, m.To) != b }
	c.commit(c.leader(), 1000)
}

func TestSlowDisksChangeNoLeader(t *testing.T) {
	c := started(t, 6)
	c.syncMs = 2500
	term := c.leader().term()
	for range 2 {
		c.commit(c.farKeeper(), 12_000)
	}
	if c.leader().term() != term {
		t.Error("the leader has changed")
	}
}

// rollBack has three of five commit x, and gives the first of them its earlier disk and the two that lack x.
func rollBack(t *testing.T) *cluster {
	c := started(t, 5)
	c.run(1100)
	old := c.at(3).disk.Clone()
	c.filter = func(m *Message) bool { return m.From <= 3 == (m.To <= 3) }
	c.run(2000)
	c.propose(c.at(3), "x")
	c.await("x is applied", 1000, func() bool { return c.at(1).has("x") && c.at(2).has("x") })
	c.crash(3)
	c.at(3).disk = old
	c.filter = func(m *Message) bool { return m.From >= 3 == (m.To >= 3) }
	c.start(3)
	return c
}

func TestAnOldDiskUndoesNothing(t *testing.T) {
	c := rollBack(t)
	before, end := c.at(4).committed, c.at(3).Status().Disk
	c.run(10_000)
	if c.at(4).committed != before {
		t.Fatal("an old disk has made a quorum")
	}
	if now := c.at(3).Status().Disk; now != end {
		t.Errorf("the old disk ended at %+v, and its status has %+v", end, now)
	}
	c.filter = nil
	c.settle()
	c.awaitAll("x", 1000)
	if !c.all(func(k *keeper) bool { return len(k.convicted) == 0 }) {
		t.Error("the old disk's keeper is named a liar")
	}
}

func TestKeepersHaltOnTwoHistories(t *testing.T) {
	c := rollBack(t)
	c.must(c.at(3).Vouch()) // by mistake
	c.run(8000)
	c.propose(c.at(4), "y")
	c.await("y is applied", 1000, func() bool { return c.at(5).has("y") })
	c.filter, c.mayHalt = nil, true
	c.run(1000)
	for _, k := range c.keepers {
		if !errors.Is(k.halted, ErrForked) {
			t.Errorf("keeper %d has met two histories, and halted with %v", k.id, k.halted)
		}
	}
}

func TestALoneKeepersOldDiskThatHasGoneOnByItselfHaltsOnlyItself(t *testing.T) {
	for _, roster := range [][]uint64{{1, 2}, {1, 2, 3}, {1, 2, 3, 4}} {
		c := started(t, 1)
		c.compact()
		first := c.at(1)
		oldDisk := first.disk.Clone()
		for range roster[1:] {
			c.start(c.add().id)
		}
		c.propose(first, "voters "+strings.Trim(fmt.Sprint(roster), "[]"))
		c.await("the keepers change", 15_000, func() bool { return c.all(func(k *keeper) bool { return slices.Equal(k.roster(), roster) }) })
		c.commit(first, 1000)

		c.crash(1)
		c.filter = func(m *Message) bool { return m.From != 1 && m.To != 1 }
		first.disk = oldDisk
		c.start(1)
		c.must(first.Vouch())
		c.run(5000)
		c.propose(first, "stray")
		c.await("it commits alone", 1000, func() bool { return first.has("stray") })

		c.filter, c.mayHalt = nil, true
		c.run(3000)
		for _, k := range c.keepers {
			if errors.Is(k.halted, ErrForked) != (k == first) {
				t.Errorf("keeper %d of %v ended with %v", k.id, roster, k.halted)
			}
		}
	}
}

func TestOneKeepersWordHaltsNobody(t *testing.T) {
	c := started(t, 6)
	c.filter = func(m *Message) bool {
		if b, is := m.Body.(*Beat); is && m.From == 1 {
			b.Shared.Hash[0]++
		}
		return true
	}
	c.run(1000)
	c.commit(c.at(2), 500)
}

func TestAFalseSnapshotIsNotInstalled(t *testing.T) {
	c := started(t, 6)
	c.commit(c.at(1), 500)
	c.compact()
	c.crash(6)
	c.at(6).disk.Wipe()
	sent := 0
	c.filter = func(m *Message) bool {
		if s, is := m.Body.(*Snapshot); is && sent == 0 {
			s.State, sent = []byte("false"), 1
			s.Seals = append(s.Seals, Seal{m.From, s.Hash(), [64]byte(keys(m.From).Sign(new(s.Hash())[:]))})
		}
		return true
	}
	c.start(6)
	c.settle()
	c.checkSame()
	if sent == 0 {
		t.Error("no false snapshot was sent")
	}
}

// Sound keepers' ceilings differ a little, so a faulty leader can have a stamp certified that is just past one of them.
func TestAStampAtTheEdgeRaisesNoCeiling(t *testing.T) {
	c := started(t, 6)
	k := c.farKeeper()
	edge := k.time.CeilingMs() + recordtime.StampToleranceMs + 300
	k.chain.at(k.committed).Stamp = edge
	if k.believes(edge + 20_000) {
		t.Error("it takes a stamp that is 20 s ahead")
	}
	k.chain.at(k.committed).Stamp = edge + 60_000
	if !k.believes(edge + 61_000) {
		t.Error("it does not go on from a certified stamp that fast clocks have made")
	}
}

func TestABatchThatNobodyTakesIsGivenUp(t *testing.T) {
	c := started(t, 4)
	sent := 0
	c.filter = func(m *Message) bool {
		_, refused := m.Body.(*Submit)
		if refused && m.To == c.leader().id {
			sent++
		}
		return !refused
	}
	k := c.farKeeper()
	c.propose(k, "")
	c.run(20_000)
	if sent > 12 || len(k.pool.items) > 0 || k.self.complaint != nil {
		t.Errorf("it was sent %d times, and its keeper has the status %+v", sent, k.Status())
	}
}

func TestAKeeperThatRejoinsWithoutEndCostsNoLeader(t *testing.T) {
	c := started(t, 6)
	leader, liar := c.leader(), c.farKeeper()
	first := leader.state.Generation.Number
	for run := range uint64(2000) {
		body := &Submit{Item: NewItem(Rejoin, encode(&run))}
		for _, k := range c.up() {
			c.send(Message{From: liar.id, To: k.id, Run: liar.self.run, Standing: Current, Body: body})
		}
		c.run(12)
		if c.leader() != leader {
			t.Fatalf("the leader is replaced after %d rejoins", run+1)
		}
	}
	if closed := leader.state.Generation.Number - first; closed > 20 {
		t.Errorf("%d generations were closed in 24 s", closed)
	}
}

// The attacker has the key of a keeper that was replaced long ago, and now one of the roster's too.
func TestASealOfAFormerKeeperCountsForNothing(t *testing.T) {
	t.Run("at an empty keeper", func(t *testing.T) {
		c := started(t, 6)
		c.commit(c.at(1), 500)
		c.compact()
		c.crash(6)
		c.at(6).disk.Wipe()
		startBesideAFormerKeepersSeal(c)
	})
	t.Run("at one that has its floor", func(t *testing.T) {
		c := started(t, 6)
		c.commit(c.at(1), 500)
		c.crash(6)
		c.run(10_000) // so the others keep no entries for it
		for range 20 {
			c.commit(c.at(1), 500)
		}
		c.compact()
		if !startBesideAFormerKeepersSeal(c) {
			t.Error("no snapshot was sent")
		}
	})
}

// startBesideAFormerKeepersSeal starts keeper 6, whose first snapshot is a false one.
func startBesideAFormerKeepersSeal(c *cluster) (sent bool) {
	const former = 9
	c.filter = func(m *Message) bool {
		if s, is := m.Body.(*Snapshot); is && !sent {
			s.State, s.Seals, sent = []byte("false"), nil, true
			for _, id := range []uint64{m.From, former} {
				s.Seals = append(s.Seals, Seal{id, s.Hash(), [64]byte(keys(id).Sign(new(s.Hash())[:]))})
			}
		}
		return true
	}
	c.start(6)
	c.settle()
	c.checkSame()
	return sent
}

// Each keeper reads the others' clocks anew within two seconds, so for that long they differ on a time that has jumped.
func TestClocksThatJumpTogetherCostNoLeader(t *testing.T) {
	testmode.Full(t)
	for _, down := range []int{0, 2} {
		c := started(t, 6)
		for _, k := range c.followers()[:down] {
			c.crash(k.id)
		}
		c.run(3000)
		leader, jumpMs := c.leader(), int64(0)
		for range 12 {
			jumpMs += 1000 + c.rand.Int64N(5000)
			for _, k := range c.keepers {
				k.skewMs = jumpMs
			}
			for range 10 {
				c.farMs = 20 + c.rand.Int64N(100) // a reading gives way only to one whose trip was as quick
				c.propose(leader, "")
				c.run(300)
			}
			if c.leader() != leader || !c.all(func(k *keeper) bool { return !k.trustedStamp }) {
				t.Fatalf("with %d keepers down, the leader was replaced or a ceiling raised", down)
			}
		}
		c.commit(leader, 3000)
	}
}

func TestAnEmptyDiskRejoinsThoughItHearsOnlyAsManyAsMakeAMajorityWithIt(t *testing.T) {
	c := started(t, 5)
	others := c.followers()
	emptied, unheard := others[0], []uint64{others[1].id, others[2].id}
	c.crash(emptied.id)
	emptied.disk.Wipe()
	c.filter = func(m *Message) bool {
		isLost := m.From == emptied.id && slices.Contains(unheard, m.To) || m.To == emptied.id && slices.Contains(unheard, m.From)
		return !isLost
	}
	c.start(emptied.id)
	c.settle()
	c.commit(emptied, 1000)
}

// Each answer has 4 MiB, and takes a round trip of 400 ms.
func TestABacklogIsFetchedBySeveralAsksAtOnce(t *testing.T) {
	testmode.Full(t)
	const answers = 16
	c := started(t, 3)
	behind := c.at(3)
	c.filter = func(m *Message) bool { return m.From != behind.id && m.To != behind.id }
	c.run(3000)
	for i := range answers {
		c.propose(c.leader(), string(junk(fmt.Sprint(i), answerBytes).Data))
		c.run(200)
		for _, k := range c.up() {
			k.refills.applied(answerBytes)
		}
	}
	c.farMs = 200
	fetched, beganMs := 0, int64(0)
	c.filter = func(m *Message) bool {
		if ask, is := m.Body.(*Ask); is && len(ask.Items) > 0 {
			beganMs, fetched = cmp.Or(beganMs, c.nowMs), fetched+len(ask.Items)
		}
		return !is[*Submit](m.Body)
	}
	c.await("the backlog", 30_000, func() bool { return len(behind.machine.entries) == answers })
	if trips := (c.nowMs - beganMs) / (2 * c.farMs); trips > answers/3 || fetched != answers {
		t.Errorf("it asked for %d of %d entries, in %d round trips", fetched, answers, trips)
	}
}

func TestALargeBatchIsNotSentAgainBehindItself(t *testing.T) {
	c := started(t, 4)
	sender, busy, copies := c.followers()[0], true, 0
	sender.cfg.Busy = func(uint64) bool { return busy }
	c.filter = func(m *Message) bool {
		if is[*Submit](m.Body) {
			copies++
		}
		return !busy || !is[*Submit](m.Body)
	}
	c.propose(sender, string(junk("large", junkBytes).Data))
	c.run(10_000)
	if copies != 3 {
		t.Errorf("%d copies were sent to 3 keepers", copies)
	}
	busy = false // so the copies were lost
	c.await("it is sent again", 5000, func() bool { return len(sender.machine.entries) == 1 })
}

func TestAnOfferIsNotSentAgainWhileItIsOnItsWay(t *testing.T) {
	c := newCluster(t, 4)
	c.farMs = 200
	c.start(c.founded...)
	c.settle()
	c.run(3000)
	offers := 0
	c.filter = func(m *Message) bool {
		if is[*Offer](m.Body) {
			offers++
		}
		return true
	}
	c.commit(c.leader(), 3000)
	if offers != 3 {
		t.Errorf("%d offers were sent to 3 keepers", offers)
	}
}

func TestOverThinLinksABusyLogSendsFewerBlocksAndRepeats(t *testing.T) {
	sent := map[bool]int{}
	for _, isThin := range []bool{false, true} {
		c := started(t, 6)
		for _, k := range c.up() {
			k.cfg.Thin = func() bool { return isThin }
		}
		c.filter = func(m *Message) bool {
			sent[isThin] += len(m.Encode())
			return true
		}
		for range 60 {
			c.propose(c.at(1), "")
			c.run(tickMs)
		}
		c.commit(c.at(2), 500)
	}
	if sent[true] > sent[false]/2 {
		t.Errorf("keepers sent %d bytes over thin links, and %d over others", sent[true], sent[false])
	}
}
