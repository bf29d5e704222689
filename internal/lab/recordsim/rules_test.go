package recordsim

import (
	"errors"
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/consensus/consensustest"
	"kestrelgrid.example/assay/internal/consensus/engine"
	"kestrelgrid.example/assay/internal/consensus/voting"
)

// Each of these sets up the one situation in which a rule matters, where random schedules seldom get.

// withoutVotes takes the votes of some kinds, and all certificates, out of a message. It reports whether nothing is left.
func withoutVotes(m engine.Message, kinds ...voting.Kind) bool {
	isOfAKind := func(v voting.Vote) bool { return slices.Contains(kinds, v.Kind) }
	switch body := m.Body.(type) {
	case *engine.Votes:
		return slices.ContainsFunc(body.Votes, isOfAKind)
	case *engine.Beat:
		body.Votes, body.CommitProof, body.LockProof = slices.DeleteFunc(slices.Clone(body.Votes), isOfAKind), nil, nil
	}
	return false
}

func withoutRounds(m engine.Message) bool { return withoutVotes(m, voting.Stored, voting.Locked) }

func TestAnOutsidersVoteIsRefused(t *testing.T) {
	c := running(t, 3)
	outsiders := signedBy(4, c.generation(), voting.Statement{Kind: voting.Complaint, View: 9})
	_, ok := c.generation().Check(outsiders, consensustest.Keys(1).Verify)
	c.want(!ok, "the vote of keeper 4 passes")
}

// Keeper 3 has locked x. The liar shows a higher lock, whose block nobody will give. Keeper 2, the next leader, holds neither.
func TestALeaderTriesAnotherBaseIfItCannotFetchOne(t *testing.T) {
	c := lying(t, 6)
	c.stop(6)
	c.lie(withholdsOffers)
	g, view := c.generation(), c.at(3).State().View
	c.lose(withoutRounds)
	var heads []voting.Head
	for _, item := range []string{"x", "y"} {
		c.forge([]uint64{3, 4, 5}, c.trueMs(), batch(item))
		heads = append(heads, voting.Head{View: view, Point: c.at(3).State().Tip})
	}
	x, y := heads[0], heads[1]
	leave := c.liar.sign(g, voting.Statement{Kind: voting.Leave, View: view + 1, Block: y.Point, LockView: view})
	c.lose(func(m engine.Message) bool {
		beat, isBeat := m.Body.(*engine.Beat)
		switch ask, isAsk := m.Body.(*engine.Ask); {
		case isAsk:
			return ask.Through == y.Point
		case isBeat && m.From == 1 && m.To == 2:
			beat.Votes, beat.LockProof = []voting.Vote{leave}, c.liar.certify(g, voting.Stored, y)
		case isBeat && m.From == 1:
			beat.Votes, beat.LockProof = nil, c.liar.certify(g, voting.Stored, x)
		case c.at(m.From).State().View == view:
			return withoutRounds(m)
		}
		return false
	})
	c.run(200)
	c.elect(2)
	c.commit(2)
	c.want(c.has(2, "x") && c.leads(2) && c.at(2).State().View == view+1, "keeper 2 has not begun its view on x")
}

func TestAnOfferThatNamesAnotherBlockIsNotStored(t *testing.T) {
	c := lying(t, 4)
	s, item := c.at(2).State(), batch("x")
	o := &engine.Offer{Parent: s.Tip, Links: []engine.Link{item.Link(c.trueMs(), true)}}
	o.Vote = c.liar.sign(c.generation(), voting.Statement{Kind: voting.Offer, View: s.View, After: s.Tip.Index, Block: voting.Point{Index: s.Tip.Index + 1}})
	c.liar.tell(2, &engine.Submit{Item: item})
	c.liar.tell(2, o)
	c.run(20)
	c.want(c.at(2).State().Tip == s.Tip, "keeper 2 has stored it")
}

func TestAKeeperThatClaimsRunAfterRunStopsNoColdStart(t *testing.T) {
	c := lying(t, 6)
	c.setDelay(100)
	c.lie(withholdsVotes)
	c.lose(func(m engine.Message) bool {
		if m.From == 1 {
			m.Run = uint64(c.nowMs)
			c.deliverAfter(1, m)
		}
		return m.From == 1 || m.To == 1
	})
	c.repeat(10, func() {
		for _, id := range c.ids[1:] {
			c.liar.tell(id, &engine.Probe{})
		}
	})
	c.start(c.ids[1:]...)
	c.commit(2)
}

// Keepers that have restarted apply their logs again, and so for a while want the founders.
func TestALeaderCannotBringBackAnEarlierRoster(t *testing.T) {
	c := lying(t, 4)
	founders := slices.Clone(c.ids)
	c.changeTo(1, 2, 3, c.join())
	c.stop(4)
	c.each(func(k *keeper) { k.applyMs = second }, 2, 3)
	c.start(2, 3)
	c.vouch(2, 3)
	c.lie(withholdsOffers, signsEverything)
	c.run(second + 100)
	c.want(c.at(2).Leader() == 1, "the story needs keeper 1 to lead")
	c.forge([]uint64{2, 3}, c.liar.stampAt(c.at(2).State().Tip), closing(founders, 1))
	c.run(200)
	c.want(!slices.Equal(c.status(2).Members, founders), "the founders are back")
}

// record keeps the messages that match, and lets them pass.
func (c *cluster) record(matches matcher) *[]engine.Message {
	var kept []engine.Message
	c.lose(func(m engine.Message) bool {
		if matches(m) {
			kept = append(kept, m)
		}
		return false
	})
	return &kept
}

func (c *cluster) replay(messages []engine.Message) {
	for _, m := range messages {
		c.deliverAfter(1, m)
	}
}

func TestBeatsForAnEarlierRunSetNoClock(t *testing.T) {
	c := running(t, 3)
	beats := c.record(to(3).and(is[*engine.Beat]))
	c.run(200)
	c.lose(to(3))
	c.run(minute)
	c.start(3)
	c.replay(*beats)
	c.run(100)
	c.want(apart(c.at(3).Now(), c.trueMs()) <= 5, "the time is off by %d ms", c.at(3).Now()-c.trueMs())
}

func TestAnswersForAnEarlierRunEndNoRead(t *testing.T) {
	c := running(t, 4)
	extents := c.record(to(4).and(is[*engine.Extent]))
	c.readMs(4)
	c.start(4)
	c.settle()
	c.lose(to(4))
	c.propose(1, "x")
	round := c.read(c.at(4))
	c.replay(*extents)
	c.run(100)
	c.want(round != 0 && c.at(4).readsDone < round, "the read has ended without x")
}

func TestACommittedItemIsServedAfterALaterCopyOfItIsDropped(t *testing.T) {
	c := lying(t, 4)
	c.propose(2, "x")
	c.lose(withoutRounds)
	c.forge(c.ids[1:], c.trueMs(), batch("x"))
	c.liar.fallSilent()
	c.until("another view", func() bool { return c.leads(2) })
	c.lose(nil)
	c.commit(2)
	c.want(c.has(c.join(), "x"), "the newcomer lacks x")
}

// Keeper 3 stores every block, and learns of no commit.
func TestASnapshotDiscardsNoEntryThatItsKeeperHasVotedFor(t *testing.T) {
	c := running(t, 3)
	var snapshots []engine.Message
	c.lose(to(3).and(func(m engine.Message) bool {
		if is[*engine.Snapshot](m) {
			snapshots = append(snapshots, m)
			return true
		}
		return withoutVotes(m, voting.Locked)
	}))
	for range 2 {
		c.commit(1)
		c.compact(0)
	}
	index := c.commit(1).index
	c.until("a snapshot", func() bool { return len(snapshots) > 0 })
	before := c.status(3).Commit
	c.replay(snapshots)
	c.run(20)
	c.want(c.status(3).Commit > before && c.status(3).Disk.Index == index, "keeper 3 has %+v", c.status(3))
}

func TestALostOfferIsSentAgain(t *testing.T) {
	c := running(t, 3)
	c.stop(3)
	elections := c.elections()
	c.lose(is[*engine.Offer])
	c.propose(1, "x")
	c.lose(nil)
	c.run(second)
	c.want(c.has(2, "x") && c.elections() == elections, "x is not committed in its view")
}

func TestALeaderThatNeverBeginsIsReplacedThoughNothingIsProposed(t *testing.T) {
	c := lying(t, 6)
	c.elect(6)
	c.changeBeats(func(_ uint64, b *engine.Beat) { b.Leaves = nil })
	c.elect(1)
	c.run(5 * second)
	c.want(slices.ContainsFunc(c.ids[1:], c.leads), "no sound keeper leads")
}

func TestAMinorityChangesNoView(t *testing.T) {
	c := running(t, 5)
	term := c.status(2).Term
	c.partition([]uint64{1, 2})
	c.run(10 * second)
	c.want(c.status(2).Term == term, "keepers 1 and 2 have gone on to term %d", c.status(2).Term)
}

func TestAReplacedLeaderDoesNotComeBackByItsClosing(t *testing.T) {
	c := lying(t, 6)
	g, view := c.generation(), c.at(2).State().View
	c.lose(func(m engine.Message) bool {
		return c.at(m.From).State().View == view && withoutVotes(m, voting.Locked)
	})
	c.forge(c.ids[1:], c.liar.stampAt(c.at(2).State().Tip), closing(g.Roster, 1))
	c.elect(2)
	c.lose(nil)
	c.run(second)
	c.want(c.generation() != g && c.at(3).Leader() != 1, "keeper 1 leads again")
}

// Here beats show no history, so keeper 2 meets the other only as it follows a later commit back.
func TestAKeeperHaltsOnACommitThatLeavesItsChain(t *testing.T) {
	c := lying(t, 3)
	c.twoFaces([]uint64{2}, []uint64{3})
	c.forge([]uint64{3}, c.trueMs(), batch("z"))
	c.run(100)
	c.liar.fallSilent()
	c.lose(func(m engine.Message) bool {
		if beat, is := m.Body.(*engine.Beat); is {
			beat.Shared = voting.Point{}
		}
		return false
	})
	c.partition()
	c.run(2 * second)
	c.want(errors.Is(c.at(2).halt, engine.ErrForked), "keeper 2 ended with %v", c.at(2).halt)
}

func TestQuickFailuresBuyALiarNoTime(t *testing.T) {
	c := lying(t, 6)
	for _, id := range []uint64{2, 3, 4, 5, 6, 1} {
		c.elect(id)
	}
	c.censorWord("post")
	tookMs := c.insist(minute, small, 2, 3)
	c.want(tookMs <= 6*second, "it has held proposals for %d ms", tookMs)
}

// The liar says that it has every answer under way.
func TestAKeeperThatDripsBytesHoldsUpAFetchOnlyBriefly(t *testing.T) {
	c := lying(t, 4)
	c.elect(2)
	c.lose(func(m engine.Message) bool { // for a while every ask fails at once
		if answer, is := m.Body.(*engine.Answer); is {
			answer.Links, answer.Items = nil, nil
		}
		return m.To == 4 && (is[*engine.Submit](m) || is[*engine.Offer](m))
	})
	c.propose(2, "y")
	c.run(3 * second)
	c.lie(drips, withholdsData)
	c.repeat(tickMs, c.liar.scheme)
	c.run(second)
	c.lose(nil)
	c.run(11 * second)
	c.want(c.has(4, "y"), "keeper 4 still waits")
}

// Keeper 6 alone locks x, and its leave is lost. The next view's blocks replace x, so its lock must go too.
func TestABaseReplacesAHigherLock(t *testing.T) {
	c := running(t, 6)
	base := new(c.at(6).State()).LockHead()
	c.lose(func(m engine.Message) bool { return m.To != 6 && withoutVotes(m, voting.Stored, voting.Locked) })
	c.propose(1, "x")
	c.want(base.Below(new(c.at(6).State()).LockHead()), "the story needs keeper 6 to lock x")
	c.lose(func(m engine.Message) bool { return m.From == 6 || withoutRounds(m) })
	c.elect(2)
	s := c.at(6).State()
	c.want(s.Begun && s.LockHead() == base, "keeper 6 keeps its lock")
}

func TestLeavesForAnEarlierViewBeginNoLaterOne(t *testing.T) {
	c := lying(t, 6)
	c.lose(withoutRounds)
	c.elect(2)
	g, earlier := c.generation(), c.at(2).State().View
	c.lose(func(m engine.Message) bool {
		if beat, is := m.Body.(*engine.Beat); is && m.From == 1 && len(beat.Leaves) > 0 {
			beat.Leaves = g.leaves[earlier]
		}
		return withoutRounds(m)
	})
	c.elect(1)
	c.run(200)
	c.want(!c.at(3).State().Begun, "keeper 3 has begun the liar's view")
}

// The others' snapshots are lost for a while, so keeper 4 asks the liar too.
func TestAKeeperThatDripsBytesHoldsUpOnlyOneRefill(t *testing.T) {
	c := lying(t, 4)
	c.elect(2)
	c.lie(drips)
	c.liar.habits[withholdsData] = setOf(4)
	c.repeat(tickMs, c.liar.scheme)
	for _, limitMs := range []int64{minute, 20 * second} {
		c.partition([]uint64{4})
		c.run(5 * second)
		last := c.commit(2)
		c.compact(0)
		c.lose(is[*engine.Snapshot])
		c.partition()
		c.run(6 * second)
		c.lose(nil)
		c.want(c.await(limitMs, func() bool { return c.has(4, last.item) }), "keeper 4 is not refilled after %d ms", limitMs)
	}
}

// It commits nothing for so long that all the others take themselves to be stuck.
func TestALiarThatClaimsToBeAheadDoesNotKeepTheLead(t *testing.T) {
	c := lying(t, 6)
	c.lie(withholdsOffers)
	c.setDelay(100)
	c.changeBeats(func(_ uint64, b *engine.Beat) { b.Pace.Applied += 1000 })
	c.run(11 * second)
	tookMs := c.insist(minute, small, 2, 3)
	c.want(tookMs <= 6*second, "it has held proposals for %d ms", tookMs)
}

// It is needed for a majority, and says that it gets nothing from the others, who so all lag.
func TestALiarThatClaimsTheOnlySoundLinksDoesNotKeepTheLead(t *testing.T) {
	c := lying(t, 6)
	c.stop(5, 6)
	c.lie(withholdsOffers)
	c.setDelay(100)
	c.changeBeats(func(_ uint64, b *engine.Beat) { b.Pace.Receives = false })
	c.run(6 * second)
	tookMs := c.insist(minute, small, 2, 3)
	c.want(tookMs <= 6*second, "it has held proposals for %d ms", tookMs)
}

// The liar seconds each complaint of keeper 2, whose turn follows its own, and resigns whenever it leads.
func TestALiarAndAKeeperThatIsCutOffDoNotPassTheLeadBetweenThem(t *testing.T) {
	sound := []uint64{3, 4, 5, 6}
	for name, isLost := range map[string]matcher{
		"it hears only the liar": from(sound...).and(to(2)),
		"only the liar hears it": from(2).and(to(sound...)),
	} {
		t.Run(name, func(t *testing.T) {
			c := lying(t, 6)
			for _, id := range sound {
				c.net.delayMs[id][2] = 100 // so that the liar's word comes first
			}
			c.lose(isLost)
			c.run(5 * second)
			c.changeBeats(func(to uint64, b *engine.Beat) {
				const farView = 1000
				victim := c.at(2).State()
				b.View, b.Resigns, b.HearsQuorum, b.Warrant = c.at(to).State().View, true, true, victim.Warrant
				b.Votes = []voting.Vote{signedBy(1, c.generationOf(c.at(2)), voting.Statement{Kind: voting.Complaint, View: victim.View + farView})}
			})
			lie := c.net.divert
			c.lose(func(m engine.Message) bool { return lie(m) || isLost(m) })
			c.run(second)
			before := c.elections()
			c.commit(3)
			c.run(second)
			c.want(c.elections() == before, "%d more leaders were tried", c.elections()-before)
		})
	}
}
