package replica

import (
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/consensus"
)

// promotingAThird returns keepers 1 and 2 just as 1, the leader, has sent out the promotion of 3.
func promotingAThird(t *testing.T, beforehand func(*cluster)) *cluster {
	c := withSuccessor(t, 2)
	c.backUp(1)
	beforehand(c)
	c.beginChange(c.ids...)
	return c
}

func TestAnOldDiskLosesNothingBesideAKeeperThatMissedTheThirdsPromotion(t *testing.T) {
	for _, restarted := range [][]uint64{nil, {2}, {3}, {2, 3}} {
		c := promotingAThird(t, func(c *cluster) { c.hideCommits(2) })
		c.until("keeper 3 to vote", func() bool { return c.keepers[3].isVoter(3) })
		c.partition([]uint64{2})
		c.divert = nil
		c.propose(1, "x")
		c.commit(1)
		c.partition([]uint64{3})
		c.rollBack(1)
		c.start(restarted...)
		c.expectStuck(2)
		c.expectSurvival()
	}
}

func TestKeepersThatRestartDuringTheThirdsPromotionRunAgain(t *testing.T) {
	for _, restarted := range [][]uint64{{1}, {1, 2}, {1, 3}, {1, 2, 3}} {
		for _, longest := range []uint64{1, 2, 3} {
			c := promotingAThird(t, (*cluster).deafenLeader)
			c.run(20 * time.Millisecond)
			c.backUp(1)
			c.divert = func(m Message) bool { return m.raft != nil && (m.To == 1 || m.To != longest) }
			c.propose(1, "unconfirmed")
			if longest != 1 {
				c.rollBack(1) // as if it had sent the entry and not yet stored it
			}
			if slices.ContainsFunc(c.ids, func(id uint64) bool { return c.keepers[id].isVoter(3) }) {
				t.Fatal("the promotion was committed too soon")
			}
			c.start(restarted...)
			c.expectSurvival()
		}
	}
}

func TestTheThirdGetsNoVoteUntilBothKeepersHoldItsPromotion(t *testing.T) {
	c := withSuccessor(t, 2)
	c.propose(1, "x")
	wanted := c.roster.order(consensus.Members{Voters: c.ids})
	c.commit(1)
	c.divert = func(m Message) bool { return m.To == 2 && m.raft != nil }
	must(c.keepers[1].ChangeMembers(wanted))
	c.expectStuck(1)
	if c.keepers[3].third() != 3 {
		t.Fatal("keeper 3 never got its promotion")
	}
	c.expectSurvival()
}

// beginChange returns once keeper 2 holds a change of voters, and does not know it to be committed.
func (c *cluster) beginChange(voters ...uint64) {
	wanted := c.roster.order(consensus.Members{Voters: voters})
	c.until("keeper 2 to hold the change", func() bool {
		must(c.keepers[1].ChangeMembers(wanted))
		last, _ := c.keepers[2].chain.at(c.keepers[2].chain.last())
		return last.lastChange > c.keepers[2].hard.GetCommit()
	})
}

func (c *cluster) deafenLeader() {
	c.propose(1, "x")
	c.commit(1)
	c.divert = func(m Message) bool { return m.To == 1 && m.raft != nil }
}

func TestTwoKeepersThatRestartDuringARemovalRunAgain(t *testing.T) {
	for _, restarted := range [][]uint64{{1}, {2}, {1, 2}} {
		for _, c := range []*cluster{withSuccessor(t, 2), running(t, 2)} {
			staying := c.ids[:len(c.ids)-1]
			c.stop(c.ids[2:]...)
			c.deafenLeader()
			c.beginChange(staying...)
			c.run(20 * time.Millisecond)
			if c.keepers[1].coldQuorum() != 2 {
				t.Error("keeper 1 would wait for a third")
			}
			c.start(restarted...)
			c.divert, c.keepers[1].cfg.Members = nil, staying
			c.commit(1)
		}
	}
}

func TestAnOldDiskServesNothingBesideAKeeperThatMissedItsOwnRemoval(t *testing.T) {
	for _, restarted := range [][]uint64{nil, {2}} {
		c := running(t, 2)
		c.backUp(1)
		c.hideCommits(2)
		c.changeTo([]uint64{1})
		c.partition([]uint64{2})
		c.commit(1)
		c.rollBack(1)
		c.start(restarted...)
		c.sides, c.divert = nil, nil
		c.expectStuck(1)
	}
}

func TestAPromotionThatIsNotOnBothDisksGivesTheThirdNoVote(t *testing.T) {
	c := promotingAThird(t, func(c *cluster) {
		c.deafenLeader()
		c.keepers[1].stalled = true
	})
	c.run(20 * time.Second)
	c.campaign(1)
	c.campaign(2)
	c.expectStuck(2)
	c.keepers[1].stalled = false
	c.expectSurvival()
}

// A vouch says that one disk is not old. It does not say that the other voter holds the promotion.
func TestNoVouchGivesTheThirdAVoteBesideAKeeperThatLacksItsPromotion(t *testing.T) {
	for _, vouchedFor := range [][]uint64{{1}, {1, 3}, {1, 2, 3}} {
		c := withSuccessor(t, 2)
		c.propose(1, "x")
		wanted := c.roster.order(consensus.Members{Voters: c.ids})
		c.commit(1)
		c.backUp(1)
		c.divert = func(m Message) bool { return m.To == 2 && m.raft != nil }
		must(c.keepers[1].ChangeMembers(wanted))
		c.until("keeper 3 to hold its promotion", func() bool { return c.keepers[3].third() == 3 })
		c.start(vouchedFor...)
		for _, id := range vouchedFor {
			must(0, c.keepers[id].Vouch())
		}
		c.expectStuck(1)
		if c.keepers[3].isVoter(3) {
			t.Fatal("keeper 3 committed its promotion, so keeper 2 and an old disk of keeper 1 could undo what follows")
		}
		c.rollBack(1)
		c.expectSurvival()
	}
}
