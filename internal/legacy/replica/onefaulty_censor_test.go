package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/support/testmode"
)

// insist has keepers propose an item each, and again every second until it is applied, as their cores do.
// It returns how long that took, up to a limit.
func (c *cluster) insist(limit time.Duration, itemOf func(name string) string, ids ...uint64) (took time.Duration) {
	for startMs := c.nowMs; took < limit; took += time.Second {
		waiting := false
		for _, id := range ids {
			if item := itemOf(fmt.Sprint(id, " at ", startMs)); !c.keepers[id].journal.has(item[:min(len(item), 32)]) {
				waiting = true
				_ = c.keepers[id].Propose([]byte(item)) // it fails while there is no leader
			}
		}
		if !waiting {
			break
		}
		_ = c.keepers[1].Propose([]byte("tick"))
		c.run(time.Second)
	}
	return took
}

func small(name string) string { return name }

// censor has keeper 1 drop what some keepers propose. Their pleas are lost too, so they get no help.
func censor(ids ...uint64) func(Message) bool {
	return func(m Message) bool {
		return slices.Contains(ids, m.From) && (m.To == 1 && isProposed(m) || m.kind == kindPlea)
	}
}

func TestOneFaultyLeaderThatDropsProposalsIsDeposed(t *testing.T) {
	for _, count := range []int{3, 5} {
		for _, itemOf := range []func(string) string{small, large} {
			c := naming(t, count)
			c.divert = censor(2, 3)
			if took := c.insist(time.Minute, itemOf, 2, 3); took > 6*time.Second || c.leads(1) {
				t.Errorf("%d keepers took %v over proposals of %d bytes", count, took, len(itemOf("")))
			}
		}
	}
}

func TestOneFaultyLeaderThatDropsProposalsBySenderHoldsNoneBack(t *testing.T) {
	for _, count := range []int{3, 5} {
		for _, itemOf := range []func(string) string{small, large} {
			c := naming(t, count)
			c.divert = func(m Message) bool { return m.kind != kindPlea && censor(2, 3)(m) }
			if took := c.insist(time.Minute, itemOf, 2, 3); took > 6*time.Second {
				t.Errorf("%d keepers took %v over proposals of %d bytes", count, took, len(itemOf("")))
			}
		}
	}
}

func TestOneFaultyLeadersOnlyVictimSendsItsHostsElsewhere(t *testing.T) {
	c := naming(t, 5)
	c.divert = censor(2)
	c.insist(6*time.Second, small, 2)
	if s := c.keepers[2].Status(); !s.Lagging || !strings.Contains(s.Waiting, "keeper 1: it passes over") || !c.leads(1) {
		t.Errorf("keeper 2 has %+v", s)
	}
	if c.run(15 * time.Second); c.keepers[2].Status().Lagging {
		t.Error("it still lags, long after its last proposal")
	}
}

// One host's post comes through one follower at a time, and each has given it up before the next tries.
func TestOneFaultyLeaderThatCensorsFollowersInTurnIsDeposed(t *testing.T) {
	testmode.Full(t)
	for between, isDeposed := range map[time.Duration]bool{time.Minute: true, 11 * time.Minute: false} {
		c := naming(t, 3)
		c.divert = censor(2, 3)
		c.insist(6*time.Second, small, 2)
		c.run(between)
		c.insist(6*time.Second, small, 3)
		if c.leads(1) == isDeposed {
			t.Errorf("with %v between two complaints, deposed is %v", between, !isDeposed)
		}
	}
}

// forbidRelief hides that followers are weary, so that only a deposing ends a slow leader's lead. Call it after setting divert.
func (c *cluster) forbidRelief() {
	divert := c.divert
	c.divert = func(m Message) bool {
		if m.kind == kindBeat && m.beat.report.weary {
			m.beat.report.weary = false
			if !divert(m) {
				c.flying = append(c.flying, flight{m, c.nowMs})
			}
			return true
		}
		return divert(m)
	}
}

func TestOneFaultyLeaderThatFeignsASlowLinkIsDeposedInTheEnd(t *testing.T) {
	testmode.Full(t)
	c := naming(t, 5)
	c.divert = c.feignSlowness
	c.forbidRelief()
	if took := c.insist(4*time.Minute, small, 2, 3); took > 3*time.Minute {
		t.Errorf("nothing was committed in %v", took)
	}
}

func TestOneFaultyLeaderThatFeignsASlowLinkAndPassesSomeProposalsIsDeposed(t *testing.T) {
	testmode.Full(t)
	for limit, itemOf := range map[time.Duration]func(string) string{10 * time.Second: small, 3 * time.Minute: large} {
		c := naming(t, 5)
		c.divert = func(m Message) bool {
			if m.From == 1 && m.kind == kindProbe {
				m.echoTick = 0
				c.flying = append(c.flying, flight{m, c.nowMs})
				return true
			}
			return censor(c.ids...)(m) && !strings.Contains(string(must(m.Encode())), "heartbeat")
		}
		c.forbidRelief()
		for took := time.Duration(0); took < limit && c.leads(1); took += time.Second {
			for _, id := range []uint64{2, 3} {
				// A post is given up after 15 s, and comes again in another batch.
				_ = c.keepers[id].Propose([]byte(itemOf(fmt.Sprint("claim ", id, took.Truncate(15*time.Second)))))
				_ = c.keepers[id].Propose(fmt.Append(nil, "heartbeat ", id, took))
			}
			c.run(time.Second)
		}
		if c.leads(1) {
			t.Errorf("it still leads after %v", limit)
		}
	}
}

func TestOneFaultyLeaderThatFeignsASlowLinkAndCommitsEverythingLateIsDeposed(t *testing.T) {
	testmode.Full(t)
	for name, releaseMs := range map[string]func(nowMs int64) int64{
		"each after 20 s":   func(nowMs int64) int64 { return nowMs + 20_000 },
		"all once a minute": func(nowMs int64) int64 { return nowMs - nowMs%60_000 + 60_000 },
	} {
		c := naming(t, 5)
		c.divert = func(m Message) bool {
			switch {
			case m.From == 1 && m.kind == kindProbe:
				m.echoTick = 0
				c.flying = append(c.flying, flight{m, c.nowMs})
			case censor(c.ids...)(m):
				c.flying = append(c.flying, flight{m, releaseMs(c.nowMs)})
			default:
				return false
			}
			return true
		}
		c.forbidRelief()
		for took := time.Duration(0); took < 4*time.Minute && c.leads(1); took += time.Second {
			for _, id := range []uint64{2, 3} {
				// A post is made every 5 s, and repeated for 15 s.
				for made := max(took.Truncate(5*time.Second)-10*time.Second, 0); made <= took; made += 5 * time.Second {
					_ = c.keepers[id].Propose(fmt.Append(nil, "post ", id, made))
				}
			}
			c.run(time.Second)
		}
		if c.leads(1) {
			t.Errorf("a leader that commits %s still leads", name)
		}
	}
}

func TestOneFaultyLeaderThatHoldsTimeBackIsDeposed(t *testing.T) {
	c := naming(t, 5)
	leader, frozen := c.keepers[1], c.commit(1).Stamp
	c.divert = func(m Message) bool {
		if m.To != 1 || !isProposed(m) {
			return false
		}
		setStamp(m.raft.GetEntries()[0], frozen)
		leader.input(func() { leader.append(m.raft.GetEntries()) })
		return true
	}
	for range 7 {
		c.insist(time.Minute, small, 2, 3)
	}
	if c.leads(1) {
		t.Fatalf("it still leads, with stamps that are %d ms behind", epochMs+c.nowMs-frozen)
	}
	c.expectTrueStamp(2)
}

func TestOneFaultyFollowersComplaintDeposesNobody(t *testing.T) {
	c := naming(t, 3)
	c.keepers[3].link(1).reputation.signedTwoHistories = true
	if c.run(10 * time.Second); len(c.leaders) != 1 || !c.leads(1) || c.keepers[2].Status().Faulty != nil {
		t.Errorf("keeper 2 has %+v", c.keepers[2].Status())
	}
}

func TestNoFollowerComplainsOfALeaderThatIsOnlySlow(t *testing.T) {
	testmode.Full(t)
	narrow := func(c *cluster, isNarrow func(Message) bool) {
		const bytesAMs = 1000
		freeMs := map[[2]uint64]int64{}
		c.divert = func(m Message) bool {
			if m.Urgent() || !isNarrow(m) {
				return false
			}
			lane := [2]uint64{m.From, m.To}
			freeMs[lane] = max(freeMs[lane], c.nowMs) + int64(len(must(m.Encode())))/bytesAMs
			c.flying = append(c.flying, flight{m, freeMs[lane]})
			return true
		}
	}
	for name, slowDown := range map[string]func(*cluster){
		"distance":         func(c *cluster) { c.delayMs = 450 },
		"all links":        func(c *cluster) { narrow(c, func(Message) bool { return true }) },
		"leader's links":   func(c *cluster) { narrow(c, func(m Message) bool { return m.From == 1 }) },
		"followers' links": func(c *cluster) { narrow(c, func(m Message) bool { return m.To != 1 }) },
		"disks": func(c *cluster) {
			for _, k := range c.keepers {
				k.writeMs = 3000
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := naming(t, 3)
			slowDown(c)
			slow := c.divert
			c.divert = func(m Message) bool {
				if m.beat.report.complains || m.kind == kindPlea {
					t.Fatalf("keeper %d pleads or complains: %s", m.From, c.keepers[m.From].complaint())
				}
				return slow != nil && slow(m)
			}
			for _, itemOf := range []func(string) string{small, large} {
				for i := range 90 {
					_ = c.keepers[c.ids[i%3]].Propose([]byte(large(fmt.Sprint("burst ", i, " at ", c.nowMs))))
				}
				c.insist(40*time.Second, itemOf, 2, 3)
			}
		})
	}
}
