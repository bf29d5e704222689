package replica

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/consensus"
)

func TestOneFaultySuccessorForksNoKeeperThatIsCutOff(t *testing.T) {
	t.Parallel()
	for name, show := range map[string]func(*cluster){
		"is ordered": func(c *cluster) { c.showRoster(c.ids[1:], 3) },
		"is in force": func(c *cluster) {
			c.roster.order(consensus.Members{Voters: c.ids[1:]})
			c.commit(3)
		},
	} {
		c := withSuccessor(t, 3)
		c.halts = map[uint64]error{}
		show(c)
		c.partition([]uint64{3, 4})
		liar := c.keepers[4]
		liar.feignReplacement(1, 4)
		for _, signer := range []uint64{2, 4} {
			forged := attestation{liar.sign(topicVoters, leadership{}, maxIndex, votersHash(c.ids[1:])), c.ids[1:]}
			forged.keeper = signer
			liar.send(3, Message{kind: kindAttestation, attestation: &forged})
		}
		c.propose(1, "x")
		c.until("the liar to lead", func() bool { return c.leads(4) })
		c.propose(4, "forged")
		if c.run(time.Second); c.keepers[3].journal.has("forged") {
			t.Errorf("while the roster %s, keeper 3 committed what the majority never saw", name)
			continue
		}
		c.stop(4)
		clear(c.leaders) // the liar was never elected
		c.expectSurvival()
	}
}

// replacedUnseen returns keepers of which the first has been replaced while some were cut off.
func replacedUnseen(t *testing.T, count int, missing ...uint64) *cluster {
	c := withSuccessor(t, count)
	c.partition(missing)
	wanted := c.roster.order(consensus.Members{Voters: c.ids[1:]})
	c.until("keeper 1 to be replaced", func() bool {
		for _, id := range c.ids {
			must(c.keepers[id].ChangeMembers(wanted))
		}
		return wanted.ReachedIn(c.keepers[2].Status())
	})
	c.propose(2, "x")
	c.showRoster(wanted.Voters, missing...)
	return c
}

func TestARestartedSuccessorStillShowsThatItVotes(t *testing.T) {
	t.Parallel()
	c := replacedUnseen(t, 3, 3)
	c.stop(1, 2)
	c.start(4)
	must(0, c.keepers[4].Vouch())
	c.expectSurvival()
}

func TestASuccessorThatMissedItsOwnPromotionCountsInABareMajority(t *testing.T) {
	t.Parallel()
	c := replacedUnseen(t, 5, 5, 6)
	c.stop(1, 3, 4)
	c.run(5 * time.Second)
	c.expectSurvival()
}

func TestDamagedAttestationsAreReplaced(t *testing.T) {
	t.Parallel()
	c := running(t, 2)
	c.run(time.Second)
	k := c.keepers[2]
	sound := bytes.Clone(k.stored)
	if len(decodeAttestations(sound)) != 1 {
		t.Fatalf("it has stored %x", sound)
	}
	for i := range sound {
		k.stored[i] ^= 0x40
		c.start(2)
		c.until("the damage to be mended", func() bool { return bytes.HasSuffix(k.stored, sound) })
		k.stored = bytes.Clone(sound)
	}
}

func TestAReplacedKeeperThatStillRunsStopsNoBareMajority(t *testing.T) {
	t.Parallel()
	c := replacedUnseen(t, 3, 3)
	c.stop(2)
	c.run(5 * time.Second)
	c.sides = nil
	c.commit(3)
}

// An earlier release neither gives attestations nor stores them, so it has none to show even after its upgrade.
func (c *cluster) loseAttestations() {
	c.divert = func(m Message) bool { return m.kind == kindAttestation }
}

func TestAKeeperThatMissedAReplacementFollowsANeededLeaderThatHasNoAttestations(t *testing.T) {
	t.Parallel()
	c := replacedUnseen(t, 3, 3)
	c.loseAttestations()
	c.stop(1, 4)
	c.run(5 * time.Second)
	c.sides = nil
	c.commit(3)
}

func TestAKeeperThatMissedARemovalNeedsNoAttestationsOfEarlierReleases(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 1)
	c.loseAttestations()
	c.settle()
	c.partition([]uint64{3})
	c.changeTo(idsUpTo(3))
	c.propose(1, "x")
	c.stop(1, 4)
	c.run(5 * time.Second)
	c.showRoster(idsUpTo(3), 3)
	c.sides = nil
	c.commit(3)
}

// Keepers 1 and 2 are gone before keeper 8 gets its vote, so they never attest that.
func TestKeepersThatLeftLongAgoStopNoBareMajority(t *testing.T) {
	t.Parallel()
	c := running(t, 5)
	c.partition([]uint64{5})
	c.ids = idsUpTo(8)
	for _, id := range c.ids[5:] {
		c.keepers[id] = &member{}
		c.wipe(id)
	}
	rosters := map[uint64]consensus.Members{}
	for _, k := range c.keepers {
		k.rosters = rosters
	}
	voters, joining := idsUpTo(5), c.ids[5:]
	filled := c.roster.order(consensus.Members{Voters: voters, Joining: joining})
	c.until("the successors to join", func() bool { return must(c.keepers[1].ChangeMembers(filled)) })
	c.run(5 * time.Second)
	for _, leaver := range []uint64{1, 2, 3, 4, 6} {
		voters = slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool { return id == leaver })
		if len(joining) > 0 {
			voters, joining = append(voters, joining[0]), joining[1:]
		}
		wanted := consensus.Members{Voters: voters, Joining: joining}
		c.until("the change", func() bool {
			c.steer(wanted)
			return wanted.ReachedIn(c.keepers[8].Status())
		})
		c.run(time.Second)
		c.stop(leaver)
	}
	c.stop(7)
	c.run(5 * time.Second)
	c.showRoster(voters, 5)
	c.sides = nil
	c.commit(5)
	c.run(time.Second)
	c.commit(5)
	if members := c.keepers[5].Status().Members; !slices.Equal(members, voters) {
		t.Errorf("keeper 5 counts %v as voters", members)
	}
}
