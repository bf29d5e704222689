package replica

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/support/testmode"
)

// missedChange is a change of keepers that keeper 3 misses. Keeper 1 leads.
type missedChange struct {
	before int
	after  []uint64
	// alsoMissing miss it too, and shorter miss only the tail of the log. Those and keeper 3 outlive the rest.
	alsoMissing, shorter []uint64
}

var (
	replacementAmongThree = missedChange{before: 3, after: []uint64{1, 3, 4}, shorter: []uint64{4}}
	replacementTwoMiss    = missedChange{before: 5, after: []uint64{1, 3, 4, 5, 6}, alsoMissing: []uint64{5}, shorter: []uint64{6}}
)

// catchingUp plays the change, and logs a tail that takes several appends. Keeper 3 then elects keeper 1.
// It returns as soon as keeper 3 has the longest log of those that are to survive.
func (m missedChange) catchingUp(t *testing.T) *cluster {
	c := withSuccessor(t, m.before)
	missing := append([]uint64{3}, m.alsoMissing...)
	c.partition(missing)
	c.changeTo(m.after)
	c.commit(m.shorter[0])
	c.stopAllBut(m.after)
	c.partition([]uint64{1}, missing, m.shorter)
	for i := range 2 * maxMessageBytes / largeBytes {
		c.propose(1, large(fmt.Sprint(i)))
	}
	c.run(5 * time.Second)
	c.showRoster(m.after, missing...)
	c.partition(m.alsoMissing, m.shorter)
	c.divert = func(sent Message) bool { return sent.To == 3 && sent.From != 1 }
	c.until("keeper 3 to pass the others", func() bool { return c.keepers[3].chain.last() > c.keepers[m.shorter[0]].chain.last() })
	return c
}

func (c *cluster) stopAllBut(ids []uint64) {
	c.stop(slices.DeleteFunc(slices.Clone(c.ids), func(id uint64) bool { return slices.Contains(ids, id) })...)
}

// survivorsElect stops the rest, loses what is under way, heals the network and waits for 10 s.
func (m missedChange) survivorsElect(c *cluster, restarts bool) bool {
	survivors := slices.Concat([]uint64{3}, m.alsoMissing, m.shorter)
	c.stopAllBut(survivors)
	if restarts {
		c.start(3)
		c.showRoster(m.after, 3)
		must(0, c.keepers[3].Vouch())
	}
	c.flying, c.sides, c.divert = nil, nil, nil
	c.run(10 * time.Second)
	return slices.ContainsFunc(survivors, c.leads)
}

func TestAKeeperThatIsCatchingUpOnAChangeOutlivesItsLeader(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	for name, m := range map[string]missedChange{
		"a replacement among three": replacementAmongThree,
		"a replacement among five":  {before: 5, after: []uint64{1, 3, 4, 5, 6}, shorter: []uint64{5, 6}},
		"a removal among four":      {before: 4, after: []uint64{1, 3, 4}, shorter: []uint64{4}},
		"two removals among five":   {before: 5, after: []uint64{1, 3, 4}, shorter: []uint64{4}},
	} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, restarts=%v", name, restarts), func(t *testing.T) {
				c := m.catchingUp(t)
				if !m.survivorsElect(c, restarts) {
					t.Fatal("a sound majority has elected no leader")
				}
				c.commit(3)
			})
		}
	}
}

func TestTwoOfFiveThatMissedAReplacementOutliveTheirLeader(t *testing.T) {
	t.Parallel()
	c := replacementTwoMiss.catchingUp(t)
	if !replacementTwoMiss.survivorsElect(c, false) {
		t.Fatal("a sound majority has elected no leader")
	}
	c.commit(5)
}

func TestAKeeperThatHasCaughtUpOnAReplacementOutlivesItsLeader(t *testing.T) {
	t.Parallel()
	c := replacementAmongThree.catchingUp(t)
	c.commit(3)
	if !replacementAmongThree.survivorsElect(c, false) {
		t.Fatal("keepers 3 and 4 have elected no leader")
	}
	c.commit(4)
}

// The leader gets a change to keeper 3 only. The liar is that leader, another voter or the successor.
func TestOneFaultyKeepersWordCommitsNoChange(t *testing.T) {
	t.Parallel()
	for _, liar := range []uint64{1, 5, 6} {
		c := withSuccessor(t, 5)
		k, wanted := c.keepers[3], c.roster.order(consensus.Members{Voters: []uint64{1, 3, 4, 5, 6}})
		c.commit(3)
		c.run(time.Second)
		c.partition([]uint64{1, 3})
		change := k.chain.last() + 1
		must(c.keepers[1].ChangeMembers(wanted))
		c.until("keeper 3 to hold the change", func() bool { return k.chain.last() == change })
		held, _ := k.chain.at(change)
		c.partition([]uint64{1}, []uint64{3, liar})
		c.divert = func(m Message) bool {
			if m.From == liar {
				m.beat.report.commit = point{change, held.hash}
			}
			c.flying = append(c.flying, flight{m, c.nowMs + 1})
			return true
		}
		c.run(5 * time.Second)
		if k.link(liar).history.shared != change {
			t.Fatalf("the lie of keeper %d has not arrived", liar)
		}
		if k.hard.GetCommit() >= change {
			t.Errorf("keeper 3 has committed a change on the word of keeper %d", liar)
		}
	}
}

// returnAfterARemoval has keepers 5 and 6 of six miss the removal of keeper 4, and whatever happens in the next 5 s.
// They then meet only keeper 1, with its disk from before those. It returns all that they are sent until they have committed.
func returnAfterARemoval(t *testing.T, meanwhile func(*cluster)) (heard []byte) {
	c := running(t, 6)
	c.partition([]uint64{5, 6})
	voters := []uint64{1, 2, 3, 5, 6}
	c.changeTo(voters)
	c.stop(4)
	c.commit(1)
	c.run(time.Second)
	c.backUp(1)
	attestations, returnMs := slices.Clone(c.keepers[1].stored), c.nowMs+5000
	meanwhile(c)
	c.run(time.Duration(returnMs-c.nowMs) * time.Millisecond)

	c.stopAllBut([]uint64{5, 6})
	clear(c.committed) // or a fork would end the test
	clear(c.leaders)
	c.ids, c.keepers[1].stored, c.flying, c.sides = voters, attestations, nil, nil
	c.rand = rand.New(rand.NewPCG(2, 0))
	c.divert = func(m Message) bool {
		if m.To >= 5 {
			heard = append(heard, must(m.Encode())...)
		}
		return false
	}
	c.roster.order(consensus.Members{Voters: voters})
	c.rollBack(1)
	must(0, c.keepers[1].Vouch())
	c.showRoster(voters, 5, 6)
	c.commit(5)
	return heard
}

// A guard against the liar of the second run would stop the sound majority of the first.
func TestKeepersThatMissedARemovalServeWhenTwoOthersDie(t *testing.T) {
	t.Parallel()
	fromSound := returnAfterARemoval(t, func(c *cluster) { c.stop(1, 2, 3) })
	fromLiar := returnAfterARemoval(t, func(c *cluster) {
		c.ids, c.keepers[7] = idsUpTo(7), &member{}
		c.wipe(7)
		c.changeTo([]uint64{1, 2, 3, 5, 7})
		c.commit(1)
	})
	if !bytes.Equal(fromSound, fromLiar) {
		t.Error("keepers 5 and 6 could tell the liar from a sound keeper")
	}
}

func TestAKeeperOfADeadMinorityIsReplaced(t *testing.T) {
	t.Parallel()
	for _, count := range []int{3, 5, 7} {
		c := withSuccessor(t, count)
		c.stop(c.ids[count/2+1 : count]...)
		c.run(2 * time.Second)
		c.changeTo(append(idsUpTo(count-1), c.ids[count]))
		c.commit(c.ids[count])
	}
}
