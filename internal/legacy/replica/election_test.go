package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/support/testmode"
)

func TestTheLeaderStaysThroughLongTripsAndStalls(t *testing.T) {
	c := newCluster(t, 5, 1)
	c.delayMs = 75
	c.settle()
	term := c.keepers[1].Status().Term
	rng := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		k := c.keepers[c.ids[rng.IntN(5)]]
		k.paused = true
		c.run(300 * time.Millisecond)
		k.paused = false
		c.run(100 * time.Millisecond)
	}
	if s := c.keepers[1].Status(); s.Term != term {
		t.Errorf("term %d became %d", term, s.Term)
	}
}

func TestAKeeperThatWasCutOffDoesNotDeposeTheLeader(t *testing.T) {
	c := running(t, 5)
	term := c.keepers[1].Status().Term
	c.divert = func(m Message) bool { return m.From == 1 && m.To == 2 }
	c.run(10 * time.Second)
	c.divert = nil
	c.commit(2)
	if s := c.keepers[2].Status(); s.Term != term || s.Leader != 1 {
		t.Errorf("keeper 2 has %+v", s)
	}
}

func TestALeaderThatCannotHearIsReplaced(t *testing.T) {
	c := running(t, 5)
	c.divert = func(m Message) bool { return m.To == 1 }
	if c.commit(2); c.leads(1) {
		t.Error("keeper 1 still leads")
	}
}

func TestALeaderWhoseDiskHangsResignsAndLaterHalts(t *testing.T) {
	c := running(t, 3)
	k := c.keepers[1]
	k.stalled = true
	c.commit(2)
	c.until("another leader", func() bool { return c.leads(2) || c.leads(3) })
	for range deadDiskTicks {
		k.Tick()
	}
	if _, err := k.Output(); err == nil || !strings.Contains(err.Error(), "no write") {
		t.Errorf("the node gave %v", err)
	}
}

func TestAnElectionEndsThoughEveryWriteTakesSeconds(t *testing.T) {
	for _, writeMs := range []int64{3200, 4500} {
		c := running(t, 3)
		c.stop(c.keepers[1].Leader())
		for _, k := range c.keepers {
			k.writeMs = writeMs
		}
		for start := c.nowMs; !slices.ContainsFunc(c.ids, c.leads); c.run(100 * time.Millisecond) {
			if c.nowMs-start > 120_000 {
				t.Fatalf("with writes of %d ms there is no leader after two minutes", writeMs)
			}
		}
		leader := c.ids[slices.IndexFunc(c.ids, c.leads)]
		for range 30 {
			c.propose(leader, "x")
			if c.run(time.Second); !c.leads(leader) {
				t.Fatalf("with writes of %d ms the leader resigns, though no other could do better", writeMs)
			}
		}
	}
}

// BenchmarkOutage reports how long, in virtual time, five keepers take to
// commit again after a fault.
func BenchmarkOutage(b *testing.B) {
	for _, fault := range []struct {
		name   string
		strike func(c *cluster, leader, follower uint64)
	}{
		{"none", func(*cluster, uint64, uint64) {}},
		{"leader-dies", func(c *cluster, leader, _ uint64) { c.stop(leader) }},
		{"leader-restarts", func(c *cluster, leader, _ uint64) { c.start(leader) }},
		{"follower-rejoins", func(c *cluster, _, follower uint64) { c.start(follower); c.settle() }},
		{"three-followers-restart", func(c *cluster, leader, _ uint64) { c.start(leader%5+1, (leader+1)%5+1, (leader+2)%5+1) }},
		{"power-cut", func(c *cluster, _, _ uint64) { c.start(c.ids...) }},
	} {
		for _, tripMs := range []int64{2, 150} {
			b.Run(fmt.Sprintf("%s/trip=%dms", fault.name, tripMs), func(b *testing.B) {
				var outages []int64
				for seed := uint64(0); b.Loop(); seed++ {
					c := newCluster(b, 5, seed)
					c.delayMs = tripMs / 2
					c.settle()
					c.run(time.Duration(2000+c.rand.IntN(200)) * time.Millisecond)
					leader := c.keepers[1].Leader()
					follower := (leader+c.rand.Uint64N(4))%5 + 1
					start := c.nowMs
					fault.strike(c, leader, follower)
					c.commit(follower)
					outages = append(outages, c.nowMs-start)
				}
				slices.Sort(outages)
				b.ReportMetric(float64(outages[len(outages)/2]), "median-ms")
				b.ReportMetric(float64(outages[len(outages)-1]), "max-ms")
			})
		}
	}
}

func TestKeepersLearnToWaitForASlowLeaderAndThenForget(t *testing.T) {
	testmode.Full(t)
	c := newCluster(t, 5, 1)
	c.delayMs = 75
	c.settle()
	term := c.keepers[1].Status().Term
	rng := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		k := c.keepers[c.keepers[1].Leader()]
		k.paused = true
		c.run(time.Duration(100+rng.IntN(1100)) * time.Millisecond)
		k.paused = false
		c.run(time.Second)
		c.settle()
	}
	if elections := c.keepers[1].Status().Term - term; elections > 5 {
		t.Errorf("100 stalls of up to 1.2 s led to %d elections", elections)
	}
	c.run(time.Minute)
	leader, start := c.keepers[1].Leader(), c.nowMs
	c.stop(leader)
	if c.commit(leader%5 + 1); c.nowMs-start > 1500 {
		t.Errorf("after a quiet minute, replacing a dead leader took %d ms of virtual time", c.nowMs-start)
	}
}

func TestALoneKeeperListensForTwoSecondsAfterARestart(t *testing.T) {
	c := running(t, 1)
	c.commit(1)
	c.start(1)
	if c.run(2 * time.Second); c.leads(1) {
		t.Error("it leads before a distant keeper could tell it that its disk is old")
	}
	c.commit(1)
}
