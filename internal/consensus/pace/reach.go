package pace

// To be heard is not enough. A link can be slow, work one way, or pass beats and lose
// every large packet. So keepers probe the lane that carries batches, and each tells the
// other in its beats whether its messages arrive. A keeper that lacks sound links, or
// cannot store proofs, lags as soon as another keeper can do the job in its place.

const (
	// ProbeTicks space a keeper's probes of each other.
	ProbeTicks = second / 2
	// ProbeBytes are more than one packet of an Ethernet holds.
	ProbeBytes = 1600
	// soundTicks is how long a link stays sound without a sign of it. They outlast any pause that costs no change of leader.
	soundTicks = 3 * second
	// blameTicks let both ends of a bad link tell each other whether their other links are bad too.
	blameTicks = second
)

// Why a keeper cannot take posts.
const (
	lagCutOff   = "this keeper's links to most others are down, slow or one-way, or lose large packets"
	lagNoProofs = "this keeper cannot store openings' proofs on a majority of keepers"
)

// ServesThroughOthers is the one trouble that keeps no client from being served.
const ServesThroughOthers = "this keeper serves through the others, since its link to the leader is slow or one-way, or loses large packets"

// path is what has come from another keeper's run.
type path struct {
	met bool
	// When a beat last came, one whose round trip was short enough to read a clock by, and anything on the bulk lane.
	beatTick, promptTick, bulkTick int64
}

// Meet takes a run that is first heard from to be well connected.
func (m *Monitor) Meet(id uint64) {
	m.peers[id] = &peer{Report: Report{Receives: true}, path: path{true, m.ticks, m.ticks, m.ticks}}
}

// HearBulk is told whenever bytes come on a keeper's bulk lane.
func (m *Monitor) HearBulk(from uint64) { m.peer(from).bulkTick = m.ticks }

// receives reports whether both of a keeper's lanes reach this one.
func (m *Monitor) receives(p *peer) bool {
	return p.met && m.ticks-min(p.beatTick, p.bulkTick) <= soundTicks
}

// isSound reports whether a link carries messages of all sizes, both ways and promptly.
func (m *Monitor) isSound(id uint64) bool {
	p := m.peer(id)
	return id == m.id || m.receives(p) && p.Receives && m.ticks-p.promptTick <= soundTicks
}

// reach is whether a keeper can get posts and proofs to the others.
type reach struct {
	cutOff bool
	// trouble is why it cannot, once that has lasted for blameTicks since fineTick.
	trouble  string
	fineTick int64
	// leaderFineTick is when it last had no cause to blame the leader for their link.
	leaderFineTick int64
}

func (m *Monitor) tickReach() {
	r := &m.reach
	r.cutOff = !most(m.facts.Voters, m.isSound)
	r.trouble = m.findTrouble()
	if r.trouble == "" {
		r.fineTick = m.ticks
	}
	if m.ticks-r.fineTick <= blameTicks {
		r.trouble = ""
	}
	f := m.facts
	if !f.Current || !f.Member || r.cutOff || f.Leader == 0 || m.isSound(f.Leader) || m.peer(f.Leader).CutOff {
		r.leaderFineTick = m.ticks
	}
}

// IsCutOff reports whether this keeper lacks sound links to a majority.
func (m *Monitor) IsCutOff() bool { return m.reach.cutOff }

// BlamesLeader reports whether this keeper has sound links to a majority, and none to the leader.
// That is no reason to lag: the others pass its posts on, and a faulty leader could otherwise take any one keeper out of service.
func (m *Monitor) BlamesLeader(leader uint64) bool {
	return leader == m.facts.Leader && m.ticks-m.reach.leaderFineTick > blameTicks // it may have changed since the last tick
}

func (m *Monitor) findTrouble() string {
	switch f := m.facts; {
	case !f.Current || !f.Member:
		return ""
	case m.reach.cutOff:
		return lagCutOff
	case f.NoProofs:
		return lagNoProofs
	}
	return ""
}

// reachesOthers reports whether another keeper says that it can get posts and proofs to a majority.
func (m *Monitor) reachesOthers(id uint64) bool { return !m.peer(id).CutOff && !m.peer(id).NoProofs }
