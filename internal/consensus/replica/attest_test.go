package replica

import (
	"bytes"
	"testing"
	"time"
)

func TestOneFaultySuccessorForksNoKeeperThatIsCutOff(t *testing.T) {
	t.Parallel()
	for name, show := range map[string]func(*cluster){
		"is ordered": func(c *cluster) { c.showRoster(c.ids[1:], 3) },
		"is in force": func(c *cluster) {
			c.roster.order(Members{Voters: c.ids[1:]})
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
	wanted := c.roster.order(Members{Voters: c.ids[1:]})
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

func TestAnEarlierReleaseThatLagsIsSentNoAttestation(t *testing.T) {
	t.Parallel()
	c, sent := newCluster(t, 3, 1), 0
	c.divert = func(m Message) bool {
		if m.From == 3 {
			m.beat.report.tellsExtent, m.beat.lacksAttestation, m.beat.report.commit = false, false, point{}
		}
		if m.To == 3 && m.kind == kindAttestation {
			sent++
		}
		c.flying = append(c.flying, flight{m, c.nowMs + 1})
		return true
	}
	c.settle()
	if c.run(time.Second); sent > 0 {
		t.Errorf("it was sent %d, which it cannot read", sent)
	}
}
