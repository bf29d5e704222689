package recordsim

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/consensustest"
	"kestrelgrid.example/assay/internal/consensus/engine"
	"kestrelgrid.example/assay/internal/consensus/voting"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
)

const (
	// patienceMs is how long a script waits for anything.
	patienceMs = 30 * second
	largeBytes = 256 << 10
)

// cluster is a world that a test scripts. Its disks are instant, and a broken promise fails the test.
type cluster struct {
	*world
	t   *testing.T
	ids []uint64
	// padding follows each item of keepProposing.
	padding string
}

func newCluster(t *testing.T, setting Setting, seed uint64) *cluster {
	c := &cluster{world: newWorld(setting, seed, nil), t: t, ids: idsUpTo(setting.Keepers)}
	if *replay >= 0 {
		c.trace = os.Stdout
	}
	if setting.Liar {
		c.newLiar(1, 1, c.foundedDisk())
	}
	for _, id := range c.ids[btoi(setting.Liar):] {
		c.addKeeper(id, c.foundedDisk())
	}
	return c
}

// running returns a cluster in which keeper 1 leads, all have caught up, and no timeout is doubled.
func running(t *testing.T, count int) *cluster {
	return newCluster(t, Setting{Keepers: count}, 1).ledByFirst()
}

// lying is running with keeper 1 as the liar. It has yet to tell a lie.
func lying(t *testing.T, count int) *cluster {
	return newCluster(t, Setting{Keepers: count, Liar: true}, 1).ledByFirst()
}

func (c *cluster) ledByFirst() *cluster {
	c.settle()
	c.elect(1)
	c.run(11 * second)
	return c
}

// at returns a keeper, or the liar's twin.
func (c *cluster) at(id uint64) *keeper {
	if c.isLiar(id) {
		return c.liar.faces[0].twin
	}
	return c.keeper(id)
}

func (c *cluster) status(id uint64) consensus.Status { return c.at(id).Status() }

func (c *cluster) up() []uint64 {
	return slices.DeleteFunc(slices.Clone(c.ids), func(id uint64) bool { return c.at(id).process == nil })
}

func (c *cluster) leads(id uint64) bool { return c.at(id).process != nil && c.at(id).Leader() == id }

func (c *cluster) has(id uint64, item string) bool { return c.at(id).machine.state.find(item) != nil }

func (c *cluster) run(ms int64) {
	c.t.Helper()
	c.world.run(ms)
	if c.broken != nil {
		c.t.Fatal(c.broken)
	}
}

func (c *cluster) until(what string, done func() bool) {
	c.t.Helper()
	for deadline := c.nowMs + patienceMs; !done(); c.run(1) {
		if c.nowMs > deadline {
			c.t.Fatalf("gave up waiting for %s%s", what, c.describe())
		}
	}
}

// want fails the test unless something holds.
func (c *cluster) want(holds bool, format string, args ...any) {
	c.t.Helper()
	if !holds {
		c.t.Errorf("%s%s", fmt.Sprintf(format, args...), c.describe())
	}
}

// settle runs until every running keeper has caught up under a leader.
func (c *cluster) settle() {
	c.t.Helper()
	c.until("every keeper to catch up", func() bool {
		return !slices.ContainsFunc(c.up(), func(id uint64) bool {
			k := c.at(id)
			return k.Standing() < engine.Current || k.Leader() == 0 || !c.leads(k.Leader()) || k.Status().Recovering
		})
	})
}

// elect has a keeper lead, by putting complaints into the mouths of two.
func (c *cluster) elect(id uint64) {
	c.t.Helper()
	divert := c.net.divert
	c.net.divert = func(m engine.Message) bool {
		if beat, is := m.Body.(*engine.Beat); is && c.at(m.From).process != nil {
			c.complainFor(id, beat, c.generationOf(c.at(m.From)))
		}
		return divert != nil && divert(m)
	}
	c.until(fmt.Sprint("keeper ", id, " to lead"), func() bool { return c.leads(id) })
	c.net.divert = divert
	c.run(20)
}

func (c *cluster) complainFor(id uint64, beat *engine.Beat, g *generation) {
	if g == nil || g.Number != beat.Generation || g.LeaderOf(beat.View) == id {
		return
	}
	complaint := voting.Statement{Kind: voting.Complaint, View: beat.View}
	for g.LeaderOf(complaint.View) != id {
		complaint.View++
	}
	g.wantedView = max(g.wantedView, complaint.View)
	beat.Warrant = []voting.Vote{signedBy(g.Roster[0], g, complaint), signedBy(g.Roster[1], g, complaint)}
}

func signedBy(id uint64, g *generation, s voting.Statement) voting.Vote {
	return g.Sign(voting.Vote{Statement: s, Keeper: id}, consensustest.Keys(id).Sign).Vote()
}

// elections counts the views that sound keepers have left for.
func (c *cluster) elections() (count int) {
	for g := range maps.Values(c.witness.generations) {
		count += len(g.leaves)
	}
	return count
}

func (c *cluster) stop(ids ...uint64) {
	for _, id := range ids {
		c.at(id).process = nil
		c.at(id).disk.Crash(nil)
	}
}

// start starts keepers, after a power cut if they run.
func (c *cluster) start(ids ...uint64) {
	c.stop(ids...)
	for _, id := range ids {
		c.restart(c.at(id))
	}
}

func (c *cluster) vouch(ids ...uint64) {
	for _, id := range ids {
		c.world.vouch(c.at(id))
	}
}

func (c *cluster) backUp(id uint64) { c.at(id).copies = []*memdisk.Disk{c.at(id).disk.Clone()} }

func (c *cluster) rollBack(id uint64) {
	c.world.rollBack(c.at(id), c.at(id).copies[0])
	c.restart(c.at(id))
}

func (c *cluster) wipe(ids ...uint64) {
	for _, id := range ids {
		c.replaceDisk(c.at(id), memdisk.New())
		c.restart(c.at(id))
	}
}

// partition cuts the liar off like any keeper.
func (c *cluster) partition(sides ...[]uint64) {
	var sets []set
	for _, side := range sides {
		sets = append(sets, setOf(side...))
	}
	c.net.partition(sets...)
	c.net.bindsLiar = true
}

func (c *cluster) setDelay(ms int64) {
	for from := range c.net.delayMs {
		for to := range c.net.delayMs {
			c.net.delayMs[from][to] = ms
		}
	}
}

type matcher func(engine.Message) bool

func from(ids ...uint64) matcher {
	return func(m engine.Message) bool { return slices.Contains(ids, m.From) }
}

func to(ids ...uint64) matcher {
	return func(m engine.Message) bool { return slices.Contains(ids, m.To) }
}

func is[T engine.Body](m engine.Message) bool {
	_, is := m.Body.(T)
	return is
}

func isBulk(m engine.Message) bool { return !m.Urgent() }

func (a matcher) and(b matcher) matcher { return func(m engine.Message) bool { return a(m) && b(m) } }

// lose loses the messages that match, and no others.
func (c *cluster) lose(matches matcher) { c.net.divert = matches }

func (c *cluster) delay(ms int64, matches matcher) {
	c.net.divert = func(m engine.Message) bool {
		if matches(m) {
			c.deliverAfter(ms, m)
		}
		return matches(m)
	}
}

// hold keeps back the messages that match, until release is called.
func (c *cluster) hold(matches matcher) (release func()) {
	var held []engine.Message
	c.net.divert = func(m engine.Message) bool {
		if matches(m) {
			held = append(held, m)
		}
		return matches(m)
	}
	return func() {
		c.net.divert = nil
		for _, m := range held {
			c.deliverAfter(1, m)
		}
	}
}

// changeBeats has keeper 1's beats changed on their way.
func (c *cluster) changeBeats(change func(to uint64, b *engine.Beat)) {
	c.net.divert = func(m engine.Message) bool {
		if beat, is := m.Body.(*engine.Beat); is && m.From == 1 {
			change(m.To, beat)
		}
		return false
	}
}

func (c *cluster) offer(id uint64, item string) { c.world.propose(c.at(id), item) }

func (c *cluster) propose(id uint64, item string) {
	c.t.Helper()
	c.offer(id, item)
	c.run(20)
}

// commit proposes a new item, again each second and at each change of leader, until it is applied.
func (c *cluster) commit(via uint64) *state {
	c.t.Helper()
	k, item := c.at(via), fmt.Sprint("at ", c.nowMs)
	var leader uint64
	var nextMs int64
	c.until("a commit", func() bool {
		if k.Leader() != leader || c.nowMs >= nextMs {
			leader, nextMs = k.Leader(), c.nowMs+second
			c.offer(via, item)
		}
		return c.has(via, item)
	})
	return k.machine.state.find(item)
}

func small(name string) string { return name }

func large(name string) string {
	return strings.Repeat(fmt.Sprintf("%-32s", name), largeBytes/nameBytes)
}

// insist has keepers propose an item each, and again every second until it is applied. It returns how long that took, up to a limit.
func (c *cluster) insist(limitMs int64, itemOf func(name string) string, ids ...uint64) (tookMs int64) {
	c.t.Helper()
	for began := c.nowMs; tookMs < limitMs; tookMs += second {
		waiting := false
		for _, id := range ids {
			if item := itemOf(fmt.Sprint("post at ", began, " via ", id)); !c.has(id, item) {
				waiting = true
				c.offer(id, item)
			}
		}
		if !waiting {
			break
		}
		c.offer(1, "tick")
		c.run(second)
	}
	return tookMs
}

// keepProposing has keepers propose a new item every 250 ms, and each again every second for 15 s, as their cores do.
func (c *cluster) keepProposing(lengthMs int64, ids ...uint64) {
	c.t.Helper()
	const stepMs, stepsASecond, lifeSteps = 250, 4, 60
	for now := range int(lengthMs / stepMs) {
		for _, id := range ids {
			for made := now; made >= max(now-lifeSteps, 0); made -= stepsASecond {
				if item := fmt.Sprint(id, " makes ", made, c.padding); !c.has(id, item) {
					c.offer(id, item)
				}
			}
		}
		c.run(stepMs)
	}
}

// readMs returns how long a read takes.
func (c *cluster) readMs(id uint64) int64 {
	c.t.Helper()
	began, round := c.nowMs, c.read(c.at(id))
	c.until("the read to end", func() bool { return round != 0 && c.at(id).readsDone >= round })
	return c.nowMs - began
}

// compact has every running keeper compact its log at the last confirmed entry, as each does after an epoch.
func (c *cluster) compact(extraBytes int) {
	c.run(20)
	s := c.history.latest()
	for _, id := range c.up() {
		if k := c.at(id); k.machine.state == s {
			c.give(k, k.process, func() { k.Compact(s.index, append(slices.Clone(s.hash[:]), make([]byte, extraBytes)...)) })
		}
	}
	c.run(second)
}

// join has a newcomer filled, and gives it no vote.
func (c *cluster) join() uint64 {
	c.t.Helper()
	id := uint64(len(c.ids) + 1)
	c.ids = append(c.ids, id)
	c.addKeeper(id, memdisk.New())
	c.commitOrder(consensus.Members{Voters: c.lastOrder().Voters, Joining: append(slices.Clone(c.lastOrder().Joining), id)})
	c.until("the newcomer to catch up", func() bool { return !c.status(id).Recovering })
	return id
}

func (c *cluster) commitOrder(members consensus.Members) {
	c.t.Helper()
	c.order(members)
	c.until("the order to be committed", func() bool {
		for _, id := range c.up() {
			c.offer(id, c.lastOrder().item())
		}
		return c.history.latest().order == c.lastOrder()
	})
}

// changeTo returns once a keeper is in a generation of these voters.
func (c *cluster) changeTo(voters ...uint64) {
	c.t.Helper()
	c.commitOrder(consensus.Members{Voters: voters})
	c.until("the keepers to change", func() bool {
		return slices.ContainsFunc(c.up(), func(id uint64) bool { return slices.Equal(c.at(id).State().Generation.Roster, voters) })
	})
	c.run(20)
}

// expectStuck checks that a keeper applies nothing new for ten seconds.
func (c *cluster) expectStuck(via uint64) {
	c.t.Helper()
	for range 20 {
		c.propose(via, "must wait")
		c.run(500)
	}
	c.want(!c.has(via, "must wait"), "keeper %d committed without a quorum", via)
}

// expectSurvival heals the network, and checks that every running member commits and has "x".
func (c *cluster) expectSurvival() {
	c.t.Helper()
	c.partition()
	c.lose(nil)
	for _, id := range c.up() {
		if !c.isLiar(id) && slices.Contains(c.lastOrder().Voters, id) {
			c.commit(id)
			c.until("the keeper to rejoin", func() bool { return !c.status(id).Recovering })
			c.want(c.has(id, "x"), "keeper %d lacks x", id)
		}
	}
}

func (c *cluster) expectNoAccusation() {
	c.t.Helper()
	for _, id := range c.up() {
		s := c.status(id)
		c.want(len(s.Deposed)+len(s.Faulty) == 0, "keeper %d has deposed %v, and names %v", id, s.Deposed, s.Faulty)
	}
}

func (c *cluster) expectWaiting(id uint64, phrases ...string) {
	c.t.Helper()
	for _, phrase := range phrases {
		c.want(strings.Contains(c.status(id).Waiting, phrase), "keeper %d does not say %q", id, phrase)
	}
}
