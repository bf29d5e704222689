// Package pace tells when a keeper that still answers gets nothing done: its disk or its Machine hangs, its process
// hardly runs, or its links are bad. It then counts as lagging, and its clients are better off elsewhere.
//
// A keeper judges that by how the others are doing, so that an entry which is slow to apply
// everywhere, or a load that slows all alike, makes no keeper lag. The package has no goroutine or clock.
package pace

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/recordtime"
)

const (
	second = consensus.TicksASecond
	// A keeper lags if it applies nothing for stuckTicks while most others are
	// ahead of it, or for behindTicks while any is and can prove it. It also lags if it does
	// apply, but is behindTicks behind most others.
	stuckTicks  = 2 * second
	behindTicks = 10 * second
	// Both grow by slowerBy times what the others took over the entry, since a settlement takes seconds, and machines differ.
	slowerBy = 3
	// hungTicks on one committed entry make a keeper lag whatever the others do.
	hungTicks = 60 * second
	// stoppedTicks on one are worth saying, even if all keepers take as long.
	stoppedTicks = 7 * second

	// A process that runs less than a quarter of the time gathers lost time: each gap
	// between ticks adds what it has over fairGapMs, and a shorter gap takes some off.
	fairGapMs = 4 * int64(consensus.TickInterval/time.Millisecond)
	// One gap counts for at most longestGapMs, so that a single pause starves nobody.
	longestGapMs = 1500
	// A keeper lags if it has starvedMs of lost time while most others have at most calmMs.
	starvedMs = 2000
	calmMs    = 500
	maxLostMs = 2 * starvedMs
)

// LagNoTime is the one reason that a keeper must check between ticks too.
const LagNoTime = "this keeper does not know record time, as no majority of the clocks that it hears agree"

const (
	lagStuck   = "this keeper has stopped applying entries; its disk or its link to the leader may hang"
	lagBehind  = "this keeper has fallen behind the others, and is catching up"
	lagStarved = "this keeper's process gets too little processor time"
)

// Report is how a keeper is getting on. It tells the others in its beats.
type Report struct {
	Applied uint64
	LostMs  int64
	// WriteTicks is how long its writes take at present, or 0 if they are quick.
	WriteTicks int64
	Lagging    bool
	// CutOff is set if it lacks sound links to a majority, and NoProofs if it cannot store proofs on one.
	CutOff, NoProofs bool
	// Receives is set if both of the receiver's lanes reach it.
	Receives bool
}

// Facts is what a Monitor needs to know of the record at each tick.
type Facts struct {
	MonoMs int64
	// Current is set once the keeper has caught up since it started. Until then it is not expected to keep up.
	Current, Member bool
	// Idle is set if nothing committed is left to apply.
	Idle bool
	// Behind is set if a certificate shows a commit that it has not applied.
	Behind    bool
	LacksTime bool
	NoProofs  bool
	Leader    uint64
	// Live are the other voters that are heard, and Ready those of them that have caught up.
	Voters, Live, Ready []uint64
}

// peer is what a Monitor knows of one run of another keeper.
type peer struct {
	Report
	path
	// toldMs is the earliest, by this keeper's monotonic clock, that the report can have been sent.
	toldMs int64
	// mark is an entry that it had applied by markTick. It moves on once this keeper has applied it too.
	mark     uint64
	markTick int64
	// This keeper had then been at one entry for tookTicks, so the other took about as long over that. It is zero while this one lags.
	tookTicks int64
}

// Monitor judges one keeper. It is not safe for concurrent use.
type Monitor struct {
	id     uint64
	logger *slog.Logger
	ticks  int64
	facts  Facts
	peers  map[uint64]*peer

	applied     uint64
	appliedTick int64 // when an entry was last applied
	idleTick    int64 // when nothing committed was last left to apply
	lostMs      int64
	calmUntilMs int64  // the last tick at whose start little time was lost
	lag         string // why it lags, or empty

	reach  reach
	writes writes
}

// New returns the monitor of a keeper that has just started.
func New(id uint64, logger *slog.Logger) *Monitor {
	return &Monitor{id: id, logger: logger, peers: map[uint64]*peer{}}
}

func (m *Monitor) peer(id uint64) *peer {
	if m.peers[id] == nil {
		m.peers[id] = new(peer)
	}
	return m.peers[id]
}

// ReportFor returns what to tell a keeper now.
func (m *Monitor) ReportFor(to uint64) Report {
	return Report{
		Applied: m.applied, LostMs: m.lostMs, WriteTicks: m.writeTicks(), Lagging: m.lag != "",
		CutOff: m.reach.cutOff, NoProofs: m.facts.NoProofs, Receives: m.receives(m.peer(to)),
	}
}

// Take takes the parts of a keeper's beat.
func (m *Monitor) Take(from uint64, report Report, clocks recordtime.Beat, monoMs int64) {
	p := m.peer(from)
	p.Report, p.toldMs, p.beatTick = report, clocks.EchoMs, m.ticks
	if _, prompt := clocks.Age(monoMs); prompt {
		p.promptTick = m.ticks
	}
}

// NoteApplied is told of each entry and snapshot that the Machine has taken.
func (m *Monitor) NoteApplied(index uint64) { m.applied, m.appliedTick = index, m.ticks }

// Lag says why this keeper lagged at the last tick, if it did.
func (m *Monitor) Lag() string { return m.lag }

// Trouble says what is amiss with a keeper that does not lag, if anything.
func (m *Monitor) Trouble() string {
	switch {
	case m.reach.trouble != "":
		return m.reach.trouble
	case m.stuckFor(stoppedTicks):
		return "this keeper has stopped applying entries"
	case m.BlamesLeader(m.facts.Leader):
		return ServesThroughOthers
	}
	return ""
}

// KeepsUp reports whether a keeper does not lag, and has sound links to this one and to a majority.
func (m *Monitor) KeepsUp(id uint64) bool {
	if id == m.id {
		return m.lag == "" && !m.reach.cutOff
	}
	p := m.peer(id)
	return !p.Lagging && !p.CutOff && m.isSound(id)
}

// Tick judges the keeper anew. An error means that its disk is dead.
func (m *Monitor) Tick(facts Facts) error {
	m.ticks++
	gap := min(facts.MonoMs-m.facts.MonoMs, longestGapMs)
	m.facts = facts
	if m.lostMs <= calmMs {
		m.calmUntilMs = facts.MonoMs
	}
	m.lostMs = min(max(m.lostMs+gap-fairGapMs, 0), maxLostMs)
	if facts.Idle || !facts.Current {
		m.idleTick = m.ticks
	}
	for _, p := range m.peers {
		if p.mark <= m.applied {
			p.mark, p.markTick, p.tookTicks = p.Applied, m.ticks, 0
			if m.lag == "" {
				p.tookTicks = m.entryTicks()
			}
		}
	}
	m.tickReach()

	lag := m.findLag()
	switch {
	case lag != "" && m.lag == "":
		m.logger.Warn("lagging", "reason", lag, "applied", m.applied)
	case lag == "" && m.lag != "":
		m.logger.Info("no longer lagging", "applied", m.applied)
	}
	m.lag = lag
	return m.tickWrites()
}

// entryTicks is for how long the keeper has applied nothing, while committed entries waited.
func (m *Monitor) entryTicks() int64 { return m.ticks - max(m.appliedTick, m.idleTick) }

func (m *Monitor) stuckFor(ticks int64) bool { return m.entryTicks() >= ticks }

func (m *Monitor) findLag() string {
	if !m.facts.Current {
		return ""
	}
	others, still := m.facts.Ready, m.ticks-m.appliedTick
	// A keeper that is just as starved is slow to say so, which is why its word must be newer than the trouble.
	calm := func(id uint64) bool { return m.peer(id).LostMs <= calmMs && m.peer(id).toldMs > m.calmUntilMs }
	// A disk that is no slower than most can still be some writes behind the quickest.
	slowTicks := writesBehind * m.QuorumWriteTicks()
	aheadFor := func(ticks int64) func(uint64) bool {
		return func(id uint64) bool {
			p := m.peer(id)
			return p.mark > m.applied && m.ticks-p.markTick >= ticks+slowTicks+slowerBy*p.tookTicks
		}
	}
	// A keeper that lags goes on lagging until it has made up for it.
	lagging := m.lag != ""
	stuck := still >= stuckTicks && most(others, aheadFor(stuckTicks)) ||
		still >= behindTicks && m.facts.Behind && slices.ContainsFunc(others, aheadFor(behindTicks))
	switch {
	case m.facts.LacksTime:
		return LagNoTime
	case m.reach.trouble != "" && slices.ContainsFunc(others, m.reachesOthers): // guard: bad-links-lag
		return m.reach.trouble
	case (m.lostMs >= starvedMs || lagging && m.lostMs > calmMs) && most(others, calm):
		return lagStarved
	case stuck:
		return lagStuck
	case m.stuckFor(hungTicks):
		return fmt.Sprintf("this keeper has not finished applying the entry after %d in a minute", m.applied)
	case most(others, aheadFor(behindTicks)), lagging && most(others, aheadFor(0)):
		return lagBehind
	}
	return ""
}

func most(keepers []uint64, holds func(uint64) bool) bool {
	count := 0
	for _, keeper := range keepers {
		if holds(keeper) {
			count++
		}
	}
	return 2*count > len(keepers)
}
