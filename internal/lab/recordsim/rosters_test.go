package recordsim

import (
	"fmt"
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/engine"
	"kestrelgrid.example/assay/internal/consensus/voting"
	"kestrelgrid.example/assay/internal/support/testmode"
)

func (c *cluster) stopAllBut(ids ...uint64) {
	c.stop(slices.DeleteFunc(c.up(), func(id uint64) bool { return slices.Contains(ids, id) })...)
}

func TestAJoiningKeeperIsFilledButGetsNoVote(t *testing.T) {
	c := running(t, 3)
	c.propose(1, "x")
	id := c.join()
	c.run(3 * second)
	s := c.status(id)
	c.want(slices.Equal(s.Members, idsUpTo(3)) && c.lastOrder().ReachedIn(s) && c.has(id, "x"), "the new keeper has %+v", s)
	c.commitOrder(consensus.Members{Voters: idsUpTo(3)})
	c.until("it is dropped again", func() bool { return c.at(1).hasReached(c.lastOrder()) })
}

func TestALeavingLeaderPassesOverAKeeperWhoseDiskHangs(t *testing.T) {
	for _, hanging := range []uint64{2, 5} {
		for _, isBusy := range []bool{false, true} {
			c := running(t, 5)
			c.at(hanging).diskHangs = true
			if isBusy {
				c.propose(1, "x")
			}
			c.commitOrder(consensus.Members{Voters: []uint64{2, 3, 4, 5}})
			lost := 0
			for round := range 100 {
				item := fmt.Sprint("post ", round)
				c.offer(3, item)
				c.run(100)
				lost += btoi(!c.has(3, item))
			}
			c.want(c.lastOrder().ReachedIn(c.status(3)) && lost <= 15, "beside keeper %d, %d of 100 posts were late", hanging, lost)
		}
	}
}

func TestAChangeOfKeepersOutlastsARestartWithoutThoseThatLeft(t *testing.T) {
	c := running(t, 5)
	c.changeTo(1, 2, 3)
	c.run(second)
	c.stop(c.ids...)
	c.start(1, 2, 3)
	c.until("the record to run again", func() bool { return c.status(1).Waiting == "" })
}

func TestAKeeperOfADeadMinorityIsReplaced(t *testing.T) {
	for _, count := range []int{3, 5, 6, 7} {
		c := running(t, count)
		successor := c.join()
		c.stop(c.ids[majorityOf(count):count]...)
		c.run(2 * second)
		c.changeTo(append(idsUpTo(count-1), successor)...)
		c.commit(successor)
	}
}

// In each, a bare majority of the new roster is left, of whom some have missed the change. They have 10 s to elect a leader.
func TestKeepersThatMissedAChangeServeInABareMajority(t *testing.T) {
	testmode.Full(t)
	for name, change := range map[string]struct {
		before                    int
		after, missing, surviving []uint64
	}{
		"a removal among four":           {4, []uint64{1, 2, 3}, []uint64{3}, []uint64{2, 3}},
		"two removals among five":        {5, []uint64{1, 2, 3}, []uint64{3}, []uint64{2, 3}},
		"four removals among seven":      {7, []uint64{1, 2, 3}, []uint64{3}, []uint64{2, 3}},
		"a removal among six":            {6, []uint64{1, 2, 3, 5, 6}, []uint64{5, 6}, []uint64{1, 5, 6}},
		"a replacement among three":      {3, []uint64{1, 3, 4}, []uint64{3}, []uint64{3, 4}},
		"a replacement among five":       {5, []uint64{1, 3, 4, 5, 6}, []uint64{3}, []uint64{3, 5, 6}},
		"a replacement that two miss":    {5, []uint64{1, 3, 4, 5, 6}, []uint64{3, 5}, []uint64{3, 5, 6}},
		"the leader's replacement":       {5, []uint64{2, 3, 4, 5, 6}, []uint64{4, 5}, []uint64{4, 5, 6}},
		"a replacement among six":        {6, []uint64{1, 3, 4, 5, 6, 7}, []uint64{3, 5}, []uint64{3, 5, 6, 7}},
		"a replaced keeper that runs on": {3, []uint64{1, 3, 4}, []uint64{3}, []uint64{2, 3, 4}},
	} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, restarts=%t", name, restarts), func(t *testing.T) {
				c := running(t, change.before)
				c.join()
				c.partition(change.missing)
				c.changeTo(change.after...)
				c.propose(change.after[0], "x")
				for i := range 8 {
					c.propose(change.after[0], large(fmt.Sprint(i)))
				}
				c.stopAllBut(change.surviving...)
				c.run(5 * second)
				if restarts {
					c.start(change.surviving...)
					c.vouch(change.surviving...)
				}
				c.partition()
				c.run(10 * second)
				c.want(slices.ContainsFunc(change.surviving, c.leads), "a sound majority has elected no leader")
				c.expectSurvival()
			})
		}
	}
}

func TestASuccessorThatMissedItsOwnPromotionCountsInABareMajority(t *testing.T) {
	for count, test := range map[int]struct{ missing, stopped []uint64 }{
		3: {[]uint64{4}, []uint64{1, 3}},
		5: {[]uint64{5, 6}, []uint64{1, 3, 4}},
		6: {[]uint64{6, 7}, []uint64{1, 3, 4}},
	} {
		c := running(t, count)
		c.propose(2, "x")
		c.join()
		c.lose(to(test.missing...))
		c.changeTo(c.ids[1:]...)
		c.commit(2)
		c.stop(test.stopped...)
		c.run(5 * second)
		c.expectSurvival()
	}
}

func TestKeepersThatAreTwoChangesBehindMakeNoFork(t *testing.T) {
	c := running(t, 3)
	c.join()
	c.join()
	c.partition([]uint64{3})
	c.changeTo(1, 2, 3, 4)
	c.partition([]uint64{2, 3})
	c.start(3)
	c.vouch(3)
	c.expectStuck(3)
	c.partition([]uint64{3})
	c.changeTo(c.ids...)
	c.partition([]uint64{2, 3})
	c.propose(1, "x")
	c.expectStuck(3)
	c.expectSurvival()
}

// Two keepers become three, and the follower goes deaf at each moment of that in turn. Whoever then restarts,
// and is vouched for, one old disk must undo nothing, and three sound keepers must need no vouch.
func TestAPairThatBecomesThreeBearsAnOldDiskAtEveryMoment(t *testing.T) {
	for deafAfterMs := range int64(10) {
		for _, vouches := range []bool{false, true} {
			c := running(t, 2)
			c.propose(1, "x")
			c.join()
			c.backUp(1)
			c.order(consensus.Members{Voters: c.ids})
			c.offer(1, c.lastOrder().item())
			c.run(deafAfterMs)
			c.lose(to(2))
			c.run(second)
			c.start(1)
			if vouches {
				c.vouch(1, 3)
			}
			c.keepProposing(3*second, 1)
			c.partition([]uint64{3})
			c.lose(nil)
			c.rollBack(1)
			c.start(2)
			c.keepProposing(3*second, 2)
			c.expectSurvival()
		}
	}
}

func TestAPairThatRestartsDuringAChangeNeedsNoVouch(t *testing.T) {
	for _, after := range [][]uint64{{1, 2, 3}, {1}} {
		for _, restarted := range [][]uint64{{1}, {2}, {1, 2}, {1, 2, 3}} {
			for stopAfterMs := range int64(10) {
				c := newCluster(t, Setting{Keepers: 2}, 1)
				c.settle()
				c.propose(1, "x")
				c.join()
				c.backUp(1)
				c.order(consensus.Members{Voters: after})
				c.offer(1, c.lastOrder().item())
				c.run(stopAfterMs)
				c.start(restarted...)
				if len(after) > 1 {
					c.rollBack(1)
				}
				c.expectSurvival()
			}
		}
	}
}

// The removed keeper could lead the old disk into the generation in which that is alone: by the commit, or by its lock if it has missed that.
func TestAnOldDiskServesNothingBesideARemovedKeeper(t *testing.T) {
	for _, count := range []int{2, 3} {
		for _, missesCommit := range []bool{false, true} {
			for _, restarts := range []bool{false, true} {
				c := running(t, count)
				removed := c.ids[1:]
				c.backUp(1)
				c.lose(func(m engine.Message) bool { return missesCommit && m.To != 1 && hidesClosingsCommit(c, m) })
				c.changeTo(1)
				c.partition(removed)
				c.propose(1, "x")
				c.run(second)
				c.want(c.has(1, "x"), "the lone keeper has committed nothing")
				c.rollBack(1)
				if restarts {
					c.start(removed...)
				}
				c.partition()
				c.lose(nil)
				c.expectStuck(1)
				c.start(1)
				c.expectStuck(1)
				c.expectWaiting(1, "vouch")
			}
		}
	}
}

// hidesClosingsCommit takes the second round out of a message, once its receiver has stored a closing.
func hidesClosingsCommit(c *cluster, m engine.Message) bool {
	tip := c.witness.blocks[c.at(m.To).State().Tip]
	isClosing := tip != nil && tip.last().Kind == engine.Closing && c.lastOrder() == c.history.latest().order && len(c.changes.orders) > 0
	return isClosing && withoutVotes(m, voting.Locked)
}

func TestAKeeperThatMissedBeingLeftAloneGoesOnOnceVouchedFor(t *testing.T) {
	c := running(t, 3)
	c.elect(2)
	c.propose(1, "x")
	c.lose(to(1).and(func(m engine.Message) bool { return len(c.at(2).State().Generation.Roster) == 1 || isClosingOffer(m) }))
	c.changeTo(1)
	c.start(1)
	c.lose(nil)
	c.expectStuck(1)
	c.vouch(1)
	c.expectSurvival()
}

func isClosingOffer(m engine.Message) bool {
	offer, is := m.Body.(*engine.Offer)
	return is && len(offer.Closing) > 0
}
