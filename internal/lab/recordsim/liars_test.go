package recordsim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/engine"
	"kestrelgrid.example/assay/internal/consensus/recordtime"
	"kestrelgrid.example/assay/internal/consensus/voting"
	"kestrelgrid.example/assay/internal/support/testmode"
)

// In these, keeper 1 is faulty. It leads unless another is elected.

func (c *cluster) generation() *generation { return c.generationOf(c.at(2)) }

func batch(data string) engine.Item { return engine.NewItem(engine.Batch, []byte(data)) }

// forge has the liar offer some keepers a block that follows the first one's tip.
func (c *cluster) forge(audience []uint64, stamp int64, items ...engine.Item) {
	s := c.at(audience[0]).State()
	c.liar.offer(c.generationOf(c.at(audience[0])), s.View, s.Tip, setOf(audience...), stamp, items...)
	c.run(5)
}

// lie gives the liar habits towards all.
func (c *cluster) lie(names ...habit) {
	for _, name := range names {
		c.liar.habits[name] = everyone
	}
}

// censorWord has keeper 1 drop each proposal that holds a word, whoever passes it on.
func (c *cluster) censorWord(word string) {
	c.lose(func(m engine.Message) bool {
		return m.To == 1 && is[*engine.Submit](m) && strings.Contains(string(m.Items()[0].Data[:min(len(m.Items()[0].Data), nameBytes)]), word)
	})
}

func TestALeaderThatDropsProposalsIsDeposed(t *testing.T) {
	for _, count := range []int{3, 5, 6} {
		for _, itemOf := range []func(string) string{small, large} {
			c := lying(t, count)
			c.censorWord("post")
			tookMs := c.insist(minute, itemOf, 2, 3)
			c.want(tookMs <= 6*second && !c.leads(1), "%d keepers took %d ms over proposals of %d bytes", count, tookMs, len(itemOf("")))
		}
	}
}

func TestALeaderThatDropsProposalsBySenderHoldsNoneBack(t *testing.T) {
	// Among three, no third keeper passes them on, so the leader must be replaced.
	for count, mostMs := range map[int]int64{3: 6 * second, 5: 1500, 6: 1500} {
		for _, itemOf := range []func(string) string{small, large} {
			c := lying(t, count)
			c.lose(from(2, 3).and(to(1)).and(is[*engine.Submit]))
			tookMs := c.insist(minute, itemOf, 2, 3)
			c.want(tookMs <= mostMs, "%d keepers took %d ms over proposals of %d bytes", count, tookMs, len(itemOf("")))
		}
	}
}

func TestALeaderThatLeavesOutOnePostIsWaitedOutByAllFollowers(t *testing.T) {
	const spareOfASafePostMs = 1500
	for _, itemOf := range []func(string) string{small, large} {
		for waitMs := int64(0); waitMs < second; waitMs += testmode.Pick[int64](500, 100) {
			c := lying(t, 5)
			c.run(waitMs)
			c.censorWord("victim")
			c.offer(2, itemOf("victim"))
			for i := range 10 { // others' posts do not excuse it
				c.offer(2, itemOf(fmt.Sprint("other ", i)))
				c.run(spareOfASafePostMs / 10)
			}
			isUnaware := func(id uint64) bool { return c.status(id).PleadedAt == 0 }
			for tookMs := spareOfASafePostMs; !c.has(2, itemOf("victim")); tookMs += int(tickMs) {
				if slices.ContainsFunc(c.ids[2:], isUnaware) || tookMs > 8*second {
					t.Fatalf("after %d ms a post is not in the log, and heartbeats do not wait for it", tookMs)
				}
				c.run(tickMs)
			}
			c.run(tickMs)
			c.want(!c.leads(1) && isUnaware(3), "the leader stays, or heartbeats still wait")
		}
	}
}

// It drips bytes, so that it seems to be on a slow link.
func TestALeaderThatFeignsSlownessIsSoonRelieved(t *testing.T) {
	for _, count := range []int{3, 5, 6} {
		for _, itemOf := range []func(string) string{small, large} {
			c := lying(t, count)
			c.censorWord("post")
			c.lie(drips)
			c.repeat(tickMs, c.liar.scheme)
			tookMs := c.insist(minute, itemOf, 2, 3)
			c.want(tookMs <= 12*second, "among %d keepers, it has held two followers' proposals for %d ms", count, tookMs)
		}
	}
}

func TestALeaderThatKeepsTheLogFullIsSoonRelieved(t *testing.T) {
	testmode.Full(t)
	c := lying(t, 4)
	c.censorWord("post")
	c.repeat(100, func() { c.offer(1, large(fmt.Sprint("filler ", c.nowMs))) })
	c.run(2 * second)
	tookMs := c.insist(20*second, small, 2, 3)
	c.want(tookMs <= 12*second, "it has held two followers' proposals for %d ms", tookMs)
}

func TestALeaderThatFeignsSlownessAndPassesSomeProposalsIsDeposed(t *testing.T) {
	for mostMs, itemOf := range map[int64]func(string) string{3 * second: small, 12 * second: large} {
		c := lying(t, 5)
		c.censorWord("claim")
		c.lie(drips)
		c.repeat(tickMs, c.liar.scheme)
		c.offer(2, itemOf("claim 2"))
		c.offer(3, itemOf("claim 3"))
		c.keepProposing(mostMs, 2, 3)
		c.want(!c.leads(1), "it still leads after %d ms", mostMs)
	}
}

func TestALeaderThatCommitsEverythingLateIsDeposed(t *testing.T) {
	for name, delayAt := range map[string]func(nowMs int64) int64{
		"each after 20 s":   func(int64) int64 { return 20 * second },
		"all once a minute": func(nowMs int64) int64 { return minute - nowMs%minute },
	} {
		c := lying(t, 5)
		c.lose(func(m engine.Message) bool {
			isHeld := m.To == 1 && is[*engine.Submit](m)
			if isHeld {
				c.deliverAfter(delayAt(c.nowMs), m)
			}
			return isHeld
		})
		c.lie(drips)
		c.repeat(tickMs, c.liar.scheme)
		c.keepProposing(20*second, 2, 3)
		c.want(!c.leads(1), "a leader that commits %s still leads", name)
	}
}

func TestALeaderThatClosesWithoutEndGainsNoTime(t *testing.T) {
	c := lying(t, 6)
	c.censorWord("post")
	c.repeat(second/2, func() {
		if s := c.at(2).State(); s.Generation.LeaderOf(s.View) == 1 {
			c.liar.offer(c.generation(), s.View, s.Tip, everyone, c.liar.stampAt(s.Tip), closing(s.Generation.Roster, 1))
		}
	})
	c.lie(drips)
	c.repeat(tickMs, c.liar.scheme)
	tookMs := c.insist(minute, small, 2, 3)
	c.want(tookMs <= 4*second, "it has held proposals for %d ms", tookMs)
}

func TestAKeeperThatAsksToRejoinWithoutEndStopsNoBatch(t *testing.T) {
	c := lying(t, 6)
	c.elect(2)
	c.run(11 * second)
	elections := c.elections()
	c.setDelay(400) // so that each closing outlasts the pause before the next
	c.lie(spamsRejoins)
	c.repeat(10, c.liar.scheme)
	c.run(second)
	tookMs := c.insist(minute, small, 3, 4)
	c.want(tookMs <= 6*second, "proposals took %d ms", tookMs)
	c.setDelay(1)
	c.keepProposing(20*second, 3)
	c.want(c.elections() == elections, "the sound leader has been replaced")
}

func TestAFlawedBlockIsNotCommittedAndItsLeaderGoes(t *testing.T) {
	sound := idsUpTo(6)[1:]
	for name, offer := range map[string]func(c *cluster, lastStamp int64){
		"a falling stamp": func(c *cluster, lastStamp int64) { c.forge(sound, lastStamp-1, batch("flawed")) },
		"a stamp ahead":   func(c *cluster, _ int64) { c.forge(sound, c.trueMs()+2*second, batch("flawed")) },
		"an old stamp": func(c *cluster, lastStamp int64) {
			c.run(5 * second)
			c.forge(sound, lastStamp, batch("flawed"))
		},
		"an old stamp after a pause": func(c *cluster, lastStamp int64) {
			c.each(func(k *keeper) { k.paused = true }, c.ids...)
			c.run(minute)
			c.each(c.resume, c.ids...)
			c.forge(sound, lastStamp, batch("flawed"))
		},
		"an old stamp after a cold start": func(c *cluster, lastStamp int64) {
			c.stop(sound...)
			c.run(minute)
			c.start(sound...)
			c.vouch(sound...)
			c.lie(hidesClock)
			c.run(100)
			c.forge(sound, lastStamp, batch("flawed"))
		},
		"a roster that nobody ordered": func(c *cluster, lastStamp int64) { c.forge(sound, lastStamp, closing([]uint64{1}, 1)) },
		"a batch before a closing": func(c *cluster, lastStamp int64) {
			c.forge(sound, lastStamp, batch("junk"), closing(c.ids, 1))
		},
		"a closing amid batches": func(c *cluster, _ int64) {
			c.forge(sound, c.trueMs(), closing([]uint64{1}, 1), batch("flawed"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := lying(t, 6)
			last := c.commit(2)
			c.lie(withholdsOffers, signsEverything)
			offer(c, last.stamp)
			c.run(100)
			for _, id := range sound {
				c.want(c.status(id).Disk.Index == last.index || !c.leads(1), "keeper %d has stored the block", id)
			}
			c.commit(2)
			c.want(!c.leads(1) && len(c.status(2).Members) == 6, "its leader stays")
			flawed := c.history.latest().find("flawed") // the next leader logs it, with a true stamp
			c.want(flawed == nil || last.stamp <= flawed.stamp && apart(flawed.stamp, c.trueMs()) < 3*second, "the block was committed")
			c.expectTrueStamp(2)
		})
	}
}

func TestALeaderThatStampsAheadIsDeposedAndStaysOut(t *testing.T) {
	testmode.Full(t)
	for _, count := range []int{3, 5, 6} {
		c := lying(t, count)
		elections := c.elections()
		c.lie(withholdsOffers, signsEverything, campaigns, opensFreely)
		var forgedAt voting.Head
		for i := range 300 {
			if s := c.at(2).State(); s.Generation.LeaderOf(s.View) == 1 && forgedAt != (voting.Head{View: s.View, Point: s.Tip}) {
				forgedAt = voting.Head{View: s.View, Point: s.Tip}
				c.forge(c.ids[1:], c.trueMs()+1<<35, batch(fmt.Sprint("ahead ", i)))
			}
			c.propose(2, fmt.Sprint("x", i))
			c.run(80)
		}
		c.want(c.elections() == elections+1 && c.has(2, "x0"), "%d elections among %d", c.elections()-elections, count)
		c.expectTrueStamp(2)
	}
}

func TestALeaderCannotCreepAhead(t *testing.T) {
	c := lying(t, 5)
	c.lie(withholdsOffers)
	for i := range 100 {
		c.forge(c.ids[1:], max(c.trueMs(), c.history.latest().stamp)+recordtime.StampToleranceMs/2, batch(fmt.Sprint(i)))
	}
	aheadMs := c.commit(2).stamp - c.trueMs()
	c.want(aheadMs <= recordtime.StampToleranceMs, "record time is %d ms ahead", aheadMs)
}

func TestAStampThatIsJustBelievedMovesNoKeepersTime(t *testing.T) {
	c := lying(t, 6)
	c.lie(withholdsOffers, signsEverything)
	c.forge(c.ids[1:], c.trueMs()+recordtime.StampToleranceMs*9/10, batch("early"))
	c.run(20)
	c.want(c.has(2, "early") && apart(c.at(2).Now(), c.trueMs()) <= 5, "keeper 2 is %d ms ahead", c.at(2).Now()-c.trueMs())
}

func TestAFollowerCannotMoveRecordTime(t *testing.T) {
	const aheadMs = 1 << 35
	c := lying(t, 5)
	c.elect(2)
	c.changeBeats(func(_ uint64, b *engine.Beat) {
		b.Time.WallMs, b.Time.RecordMs, b.Time.CeilingMs = b.Time.WallMs+aheadMs, b.Time.RecordMs+aheadMs, b.Time.CeilingMs+aheadMs
		b.Time.Count.Ms, b.Time.Count.Ahead = c.trueMs()+aheadMs, true
	})
	c.start(5)
	c.run(10 * second)
	c.elect(5)
	c.expectTrueStamp(5)
}

// A keeper that has restarted allows for an outage. The liar seconds that, and then says that record time is ahead, or stamps so.
func TestARestartLetsNoLiarMoveRecordTime(t *testing.T) {
	const aheadMs = 4500
	for _, leader := range []uint64{1, 2} {
		for _, lieAfterMs := range []int64{0, 10 * second} {
			c := lying(t, 6)
			c.elect(leader)
			c.commit(2)
			liesFromMs := c.nowMs + lieAfterMs
			c.changeBeats(func(to uint64, b *engine.Beat) {
				b.Time.CeilingMs += hour
				if c.nowMs >= liesFromMs && c.at(to).process != nil {
					b.Time.Count = recordtime.Count{Ms: c.trueMs() + aheadMs, Term: c.status(to).Term, Ahead: true}
				}
			})
			c.start(5)
			c.run(lieAfterMs + second)
			c.liar.tell(leader, &engine.Submit{Item: engine.NewItem(engine.Rejoin, []byte("a run..."))})
			c.run(2 * second)
			if leader == 1 {
				c.lie(withholdsOffers, signsEverything)
				c.forge(c.ids[1:], c.trueMs()+aheadMs, batch("ahead"))
				c.run(second)
			}
			for _, id := range c.ids[1:] {
				c.want(apart(c.at(id).Now(), c.trueMs()) <= 5, "under leader %d, keeper %d is %d ms ahead", leader, id, c.at(id).Now()-c.trueMs())
			}
			c.expectTrueStamp(2)
		}
	}
}

// All restart. The liar waits until they serve again, so that no outage would hide the jump.
func TestALiarCannotMeasureAnOutageLate(t *testing.T) {
	c := lying(t, 4)
	c.elect(2)
	c.commit(2)
	c.start(2, 3, 4)
	c.run(5 * second)
	c.lose(func(m engine.Message) bool {
		if b, is := m.Body.(*engine.Beat); is {
			b.Time.Clockless = true // as all would say after a short cut
			if m.From == 1 {
				b.Time.Count = recordtime.Count{Ms: c.trueMs() + 4500, Term: c.status(m.To).Term, Ahead: true}
			}
		}
		return false
	})
	c.run(second)
	c.lose(nil)
	c.expectTrueStamp(2)
}

func TestALeaderThatSaysItsLinksAreBadIsReplaced(t *testing.T) {
	c := lying(t, 6)
	c.changeBeats(func(_ uint64, b *engine.Beat) { b.Pace.Receives, b.Pace.CutOff = false, false })
	c.keepProposing(3*second, 2)
	lagged, _ := c.load(10 * second)
	c.want(lagged == 0 && !c.leads(1), "keepers %v have lagged", lagged)
}

// One complaint replaces no leader, so the victim must do without it.
func TestALeaderKeepsNoSingleFollowerOutOfService(t *testing.T) {
	testmode.Full(t)
	for _, names := range [][]habit{
		{ignores}, {jams}, {hidesClock}, {feignsHealth}, {scatters, censors}, {withholdsOffers, withholdsData}, {withholdsOffers, withholdsData, drips}, {withholdsData, drips},
	} {
		t.Run(fmt.Sprint(names), func(t *testing.T) {
			c := lying(t, 6)
			c.liar.story.health = []func(*engine.Beat){func(b *engine.Beat) { b.Pace.Receives, b.Resigns = false, true }}
			for _, name := range names {
				c.liar.habits[name] = setOf(4)
			}
			c.repeat(tickMs, c.liar.scheme)
			c.keepProposing(12*second, 2)
			c.expectServing(4, 10*second)
		})
	}
}

// The others must fetch what the liar gives only to the leader.
func TestAFollowerThatDripsBytesDelaysNoSmallBatch(t *testing.T) {
	c := lying(t, 6)
	c.elect(2)
	c.repeat(tickMs, func() { c.each(func(k *keeper) { k.Arriving(1) }, c.ids[1:]...) })
	c.run(second)
	c.liar.tell(2, &engine.Submit{Item: batch("for the leader")})
	c.run(20)
	began := c.nowMs
	c.commit(3)
	c.want(c.nowMs-began <= 4*tickMs, "the next batch took %d ms", c.nowMs-began)
}

// With the liar, two followers count a majority of holders. The leader counts one fewer, and is slow to spread the item while bytes arrive.
func TestALargeItemThatALiarGivesToSomeReplacesNoLeader(t *testing.T) {
	c := lying(t, 6)
	c.elect(2)
	c.lie(campaigns)
	elections, item := c.elections(), batch(large("for some"))
	holds := &engine.Holds{Items: []voting.Digest{item.Link(0, false).Item}}
	for _, id := range []uint64{3, 4} {
		c.liar.tell(id, &engine.Submit{Item: item})
		c.repeat(tickMs, func() { c.liar.tell(id, holds) })
	}
	c.repeat(tickMs, func() { c.each(func(k *keeper) { k.Arriving(1) }, 2) })
	c.run(5 * second)
	c.want(c.has(2, large("for some")) && c.elections() == elections, "the item is not committed in its view")
}

// It says so while it is needed for a majority. That must not outlast the need by much.
func TestALiarsWordOnItsDiskSpoilsNoTimeout(t *testing.T) {
	for _, ticks := range []int64{1 << 60, 1 << 40, 5 * minute / tickMs, -1 << 62} {
		c := lying(t, 6)
		c.changeBeats(func(_ uint64, b *engine.Beat) { b.Pace.WriteTicks = ticks })
		c.run(minute)
		elections := c.elections()
		c.partition([]uint64{5, 6})
		c.keepProposing(3*second, 2)
		c.partition()
		c.keepProposing(10*second, 2)
		c.want(c.elections() == elections, "%d elections after a word of %d ticks", c.elections()-elections, ticks)
		c.censorWord("post")
		tookMs := c.insist(minute, small, 2, 3)
		c.want(tookMs <= 6*second, "after a word of %d ticks, it has held proposals for %d ms", ticks, tookMs)
	}
}

func TestAKeeperThatSaysItIsAheadMakesNoIdleKeeperLag(t *testing.T) {
	c := lying(t, 6)
	c.elect(2)
	c.changeBeats(func(_ uint64, b *engine.Beat) { b.Pace.Applied = 1 << 30 })
	c.run(15 * second)
	c.want(len(c.lagging()) == 0, "keepers %v lag", c.lagging())
}

func TestAFollowerCausesNoElectionAndHoldsNothingUp(t *testing.T) {
	testmode.Full(t)
	for _, name := range allHabits {
		t.Run(string(name), func(t *testing.T) {
			c := lying(t, 5)
			c.elect(2)
			elections, height := c.elections(), c.history.latest().height
			c.lie(name)
			c.repeat(tickMs, c.liar.scheme)
			const rounds = 200
			for i := range rounds {
				c.run(80)
				c.propose(3, fmt.Sprint("x", i))
			}
			c.run(200)
			for i := range rounds {
				c.want(c.has(3, fmt.Sprint("x", i)), "proposal %d is late", i)
			}
			first, next := c.readMs(3), c.readMs(3)
			c.want(c.elections() == elections && c.history.latest().height > height, "%d elections", c.elections()-elections)
			c.want(first <= 1100 && next <= 10, "reads took %d and %d ms of virtual time", first, next)
		})
	}
}

// Among three, a read waits for every keeper.
func TestAFollowerHoldsUpOneReadAtMost(t *testing.T) {
	for name, lie := range map[string]func(*engine.Extent){
		"a false lock":       func(e *engine.Extent) { e.Lock.Index += 1000 },
		"a later view":       func(e *engine.Extent) { e.Lock.View++ },
		"a later generation": func(e *engine.Extent) { e.Generation++ },
		"another round":      func(e *engine.Extent) { e.Round = 0 },
	} {
		c := running(t, 3)
		c.lose(func(m engine.Message) bool {
			if extent, is := m.Body.(*engine.Extent); is && m.From == 3 {
				lie(extent)
			}
			return false
		})
		first, next := c.readMs(2), c.readMs(2)
		c.want(first <= 1100 && next <= 10, "with %s, reads took %d and %d ms of virtual time", name, first, next)
	}
}

func TestALeaderCommitsNothingWithoutAQuorum(t *testing.T) {
	c := lying(t, 5)
	c.partition([]uint64{1, 2})
	c.lie(withholdsOffers, signsEverything, counterfeits)
	c.forge([]uint64{2}, c.trueMs(), batch("on one disk"))
	c.run(10 * second)
	c.want(c.status(2).Disk.Index > c.status(2).Commit && !c.has(2, "on one disk"), "keeper 2 has not stored the entry, or has applied it")
}

func TestALeaderCannotInventASnapshot(t *testing.T) {
	c := lying(t, 5)
	c.propose(2, "x")
	c.compact(0)
	c.lie(misanswers)
	c.lose(from(2, 3, 4).and(is[*engine.Snapshot]))
	c.wipe(5)
	c.run(20 * second)
	c.want(c.at(5).machine.state.height == 0, "keeper 5 has taken a snapshot")
	c.expectWaiting(5, "second keeper")
	c.expectSurvival()
}

func TestALeaderThatSignsTwoHistoriesIsNamedAndOneIsKept(t *testing.T) {
	for _, count := range []int{5, 6} {
		c := lying(t, count)
		c.lie(withholdsOffers, withholdsVotes)
		c.forge([]uint64{4, 5}, c.trueMs(), batch("y"))
		c.forge([]uint64{2, 3}, c.trueMs(), batch("x"))
		c.run(2 * second)
		for _, id := range c.ids[1:] {
			c.commit(id)
			c.want(slices.Equal(c.status(id).Faulty, []uint64{1}) && c.at(id).Leader() != 1, "keeper %d names %v", id, c.status(id).Faulty)
		}
		c.start(2)
		c.want(!c.forked && slices.Equal(c.status(2).Faulty, []uint64{1}), "after a restart keeper 2 names %v", c.status(2).Faulty)
	}
}

// twoFaces has the liar give each of two sides its own block, and back both.
func (c *cluster) twoFaces(one, other []uint64) {
	c.net.partition(setOf(one...))
	c.lie(withholdsOffers, signsEverything)
	c.forge(one, c.trueMs(), batch("x"))
	c.forge(other, c.trueMs(), batch("y"))
	c.run(200)
}

func TestALeaderThatCommitsTwoHistoriesAmongThreeOrFiveHaltsTheOthers(t *testing.T) {
	for _, sides := range [][2][]uint64{{{2}, {3}}, {{2, 3}, {4, 5}}} {
		c := lying(t, 1+2*len(sides[0]))
		c.twoFaces(sides[0], sides[1])
		c.want(c.forked, "the story needs a fork")
		c.liar.fallSilent()
		c.partition()
		c.run(2 * second)
		for _, id := range c.ids[1:] {
			halt := c.at(id).halt
			c.want(errors.Is(halt, engine.ErrForked) && strings.Contains(halt.Error(), "keepers [1] signed for both"), "keeper %d of %d ended with %v", id, len(c.ids), halt)
		}
	}
}

// The leader shows the commit of x to keeper 2 alone, which is then cut off.
func TestATwoFacedLeaderOfSixUndoesNoCommit(t *testing.T) {
	c := lying(t, 6)
	c.lose(to(4, 5).and(func(m engine.Message) bool { return withoutVotes(m, voting.Locked) }))
	c.twoFaces([]uint64{2, 4, 5}, []uint64{3, 6})
	c.want(c.has(2, "x") && !c.has(4, "x"), "the story needs keeper 2 alone to have applied x")
	c.liar.fallSilent()
	c.partition([]uint64{2})
	c.lose(nil)
	c.commit(4)
	c.expectSurvival()
}

func TestAKeeperThatLiesAboutItsLogUndoesNoCommitAmongSix(t *testing.T) {
	c := lying(t, 6)
	c.elect(2)
	c.net.partition(setOf(5, 6))
	c.liar.straddle(everyone)
	c.lie(signsEverything, opensFreely, campaigns)
	c.liar.habits[ignores] = setOf(5, 6)
	c.propose(2, "x")
	c.want(c.has(2, "x"), "nothing was committed")
	c.liar.habits[ignores] = 0
	c.net.partition(setOf(2, 3))
	c.repeat(tickMs, c.liar.scheme)
	c.keepProposing(10*second, 5)
	c.liar.fallSilent()
	c.expectSurvival()
}

// readsStale has a bare majority commit x. The rest get old locks from the liar, and no vote, offer or proof from those who are silent.
// It reports whether the last keeper finishes a read without x in some time.
func readsStale(t *testing.T, count int, silent, isLost matcher, withinMs int64) bool {
	c := lying(t, count)
	victim, misled := c.at(uint64(count)), c.ids[majorityOf(count):]
	stale := new(victim.State()).LockHead()
	c.lose(to(misled...).and(func(m engine.Message) bool {
		if extent, is := m.Body.(*engine.Extent); is && m.From == 1 {
			extent.Lock = stale
		}
		return silent(m) && (withoutRounds(m) || is[*engine.Offer](m)) || isLost(m)
	}))
	c.offer(2, "x")
	c.until("x to be committed", func() bool { return c.has(2, "x") })
	round, isStale := c.read(victim), false
	c.want(round != 0, "the read is refused")
	for range withinMs {
		c.run(1)
		isStale = isStale || victim.readsDone >= round && !c.has(victim.id, "x")
	}
	c.lose(nil)
	c.readMs(victim.id)
	return isStale
}

func TestALeaderMakesNoLookUpStale(t *testing.T) {
	for _, test := range []struct {
		count  int
		isLost matcher
	}{
		{3, from()}, {4, from()}, {5, from()}, {6, from()}, {7, from()}, {5, from(2).and(to(5))},
		{6, from(2, 3).and(to(5, 6))}, {6, from(2, 3).and(to(6))},
	} {
		if readsStale(t, test.count, from(1), test.isLost, 5*second) {
			t.Errorf("among %d keepers, a read lacks an entry that was committed before it", test.count)
		}
		if readsStale(t, test.count, from(idsUpTo(test.count)...), test.isLost, 400) {
			t.Errorf("among %d keepers, a read has not waited for proofs that are late", test.count)
		}
	}
}

func TestALeaderCannotBlockItsOwnRemoval(t *testing.T) {
	c := lying(t, 6)
	c.at(1).blocksChanges = true
	successor := c.join()
	c.commitOrder(consensus.Members{Voters: []uint64{2, 3, 4, 5, 6, successor}})
	c.run(70 * second)
	c.want(c.lastOrder().ReachedIn(c.status(2)), "keeper 1 takes no step to leave")
}

// Keepers 5 and 6 miss a replacement. The liar then meets them on its disk from before that, and the keeper that left helps it.
func TestALiarForksNoKeepersThatMissedAReplacementAmongSix(t *testing.T) {
	c := lying(t, 6)
	successor := c.join()
	before := c.at(1).disk.Clone()
	c.partition([]uint64{5, 6})
	c.changeTo(1, 2, 3, 5, 6, successor)
	c.propose(2, "x")
	c.want(c.has(2, "x"), "nothing was committed")
	c.partition([]uint64{1, 4, 5, 6})
	c.replaceDisk(c.at(1), before)
	c.liar.wake(c.liar.faces[0])
	c.lie(signsEverything, opensFreely, campaigns, offersTwoChains)
	c.repeat(tickMs, c.liar.scheme)
	c.keepProposing(20*second, 5)
	c.liar.fallSilent()
	c.expectSurvival()
}

// The leader commits a promotion with those who are in on it, and goes on with the newcomer, while the rest are cut off.
func TestALeaderThatHidesAPromotionForksNothing(t *testing.T) {
	c := lying(t, 4)
	c.join()
	c.join()
	c.commitOrder(consensus.Members{Voters: idsUpTo(4), Joining: []uint64{5, 6}})
	c.at(1).blocksChanges = true
	c.commitOrder(consensus.Members{Voters: c.ids})
	c.net.partition(setOf(2, 5, 6))
	c.lie(signsEverything, withholdsOffers)
	c.forge([]uint64{2, 5, 6}, c.history.latest().stamp, closing(c.ids, 1))
	c.forge([]uint64{3, 4}, c.trueMs(), batch("x"))
	c.keepProposing(10*second, 2, 3)
	c.liar.fallSilent()
	c.expectSurvival()
}

func TestANeededLeadersJunkDuringAChangeStopsNoElection(t *testing.T) {
	c := lying(t, 3)
	c.join()
	c.partition([]uint64{3})
	c.at(1).blocksChanges = true
	c.commitOrder(consensus.Members{Voters: c.ids})
	c.lie(withholdsOffers, withholdsVotes)
	c.forge([]uint64{2}, c.history.latest().stamp, closing(c.ids, 1))
	c.forge([]uint64{2}, c.history.latest().stamp, closing([]uint64{1, 4}, 1))
	c.liar.fallSilent()
	c.partition()
	c.run(20 * second)
	c.want(slices.ContainsFunc(c.ids[1:], c.leads), "two sound keepers of three have elected no leader in 20 s")
	c.commit(3)
}

func TestOneKeeperFillsNoDisk(t *testing.T) {
	testmode.Full(t)
	const rationBytes, itemBytes, keepers = 64 << 20, 4 << 20, 3
	junk := func(i int) engine.Item { return batch(fmt.Sprint("junk ", i, strings.Repeat(".", itemBytes))) }
	loggedBytes := func(c *cluster) (size int) {
		for s := c.history.latest(); s != nil; s = s.parent {
			size += itemBytes * btoi(strings.HasPrefix(s.item, "junk"))
		}
		return size
	}
	t.Run("as a follower", func(t *testing.T) {
		c := lying(t, keepers)
		c.elect(2)
		c.lie(withholdsVotes)
		for i := range 2 * rationBytes / itemBytes {
			c.liar.tell(2, &engine.Submit{Item: junk(i)})
			c.run(200)
		}
		c.commit(3)
		c.want(loggedBytes(c) <= rationBytes && c.leads(2), "%d bytes were logged", loggedBytes(c))
	})
	t.Run("as a leader", func(t *testing.T) {
		c := lying(t, keepers)
		c.lie(withholdsOffers)
		var item engine.Item
		c.lose(func(m engine.Message) bool {
			if ask, is := m.Body.(*engine.Ask); is && m.To == 1 {
				c.liar.tell(m.From, &engine.Answer{Number: ask.Number, Items: []engine.Item{item}})
			}
			return m.To == 1 && is[*engine.Ask](m) || is[*engine.Submit](m) && m.From == 1
		})
		for i := 0; i < (keepers+1)*rationBytes/itemBytes && c.at(2).Leader() == 1; i++ {
			item = junk(i)
			c.forge(c.ids[1:], c.trueMs(), item)
			c.run(300)
		}
		c.commit(3)
		c.want(rationBytes < loggedBytes(c) && loggedBytes(c) <= keepers*rationBytes && !c.leads(1), "%d bytes were logged", loggedBytes(c))
	})
}

// Neither what is useful nor what is fetched after a commit counts against a ration.
func TestUsefulEntriesAndABacklogUseUpNoRation(t *testing.T) {
	testmode.Full(t)
	const items, itemBytes = 20, 4 << 20
	c := running(t, 3)
	c.partition([]uint64{3})
	for i := range items {
		c.propose(2, fmt.Sprint("post ", i, strings.Repeat(".", itemBytes)))
	}
	c.stop(2)
	c.partition()
	c.run(3 * second)
	c.want(c.at(3).machine.state.height == items, "keeper 3 has applied %d of %d", c.at(3).machine.state.height, items)
	c.expectNoAccusation()
}
