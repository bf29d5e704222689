package replica

import (
	"crypto/sha256"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelgrid.example/assay/internal/consensus/recordtime"
)

const (
	// electionTicks of silence from the leader start an election. Each
	// further keeper waits staggerTicks more, which avoids split votes.
	electionTicks = 10
	staggerTicks  = 2
	// hurryTicks are what is left of the wait when there is surely no leader.
	hurryTicks = 2
	// listenTicks are added to the wait of a lone keeper that has restarted. If its disk is from before others joined, they say so meanwhile.
	// That takes them up to a fifth of a second and three round trips.
	listenTicks = 2 * ticksASecond
	// leaseTicks after hearing from a leader, a keeper helps nobody depose it.
	leaseTicks = electionTicks - hurryTicks
	// The first linearBackoffs failed elections each add electionTicks to the wait. Each further one
	// doubles it, up to doubledBackoffs times, so that it outlasts a vote on the slowest disk that may lead.
	linearBackoffs, doubledBackoffs = 3, 4
	// The gaps between keepers' turns grow with the wait, up to widestSpread times. Where every vote is
	// needed, two that stand within one round trip would otherwise spoil each election in the same way.
	widestSpread = 16
	// A keeper that has seen a long silence end waits up to maxSlackTicks
	// longer, and one tick less again every fadeTicks. A silence of more than
	// outageTicks was a fault and not load, and teaches nothing.
	maxSlackTicks = 40
	fadeTicks     = 20
	outageTicks   = 80
)

type election struct {
	idle     int64  // ticks since there was last a reason not to campaign
	jitter   int64  // a random addition to the wait, at the widest spread
	ledSince int64  // the tick at which this node became leader
	slack    int64  // ticks added to the wait for a leader, or a leader's for its quorum
	suspect  uint64 // the leader last given up on, until it is heard from
	// terms counts those since there was last a leader. Of them, repeats were begun by rivals that had begun one before.
	terms, repeats int64
	rivals         keeperSet
	// yieldedTerm is the last term for which it let another keeper stand first.
	yieldedTerm uint64
	// settledTick is when the node last had a leader, or entered a term.
	settledTick int64
	// candidateEnd is where the log of the last candidate that it considered ends, by that one's word.
	// ownEnd is the same for its own last candidacy.
	candidateEnd, ownEnd point
	// The last vote that it gave.
	votedFor leadership
	votedAt  recordtime.Reading
	// handover is the last leader's request that it stand, and votes are those for its own candidacy.
	handover signed
	votes    []signed
}

func (e *election) hearLeader() {
	e.idle, e.terms, e.repeats, e.rivals = -e.slack, 0, 0, 0
}

// noteTerm counts a term that another keeper has begun.
func (e *election) noteTerm(by uint64) {
	e.terms++
	if e.rivals&setOf(by) != 0 {
		e.repeats++
	}
	e.rivals |= setOf(by)
}

// noteSilence learns from a keeper that was slow and not dead. An election
// makes every keeper propose its posts again, so under overload a fixed
// timeout would feed the load that trips it.
func (n *Node) noteSilence(from *link) {
	e, silence := &n.election, n.ticks-from.heardTick
	if awaited := from.id == n.leader || from.id == e.suspect || n.role == raft.StateLeader; awaited && silence <= outageTicks {
		e.slack = max(e.slack, min(2*silence-electionTicks, maxSlackTicks))
	}
	if from.id == e.suspect {
		e.suspect = raft.None
	}
}

func (n *Node) fadeSlack() {
	if n.ticks%fadeTicks == 0 {
		n.election.slack = max(n.election.slack-1, 0)
	}
}

func (n *Node) tickElection() {
	e := &n.election
	e.idle++
	if e.idle >= electionTicks && n.leader != raft.None {
		e.suspect = n.leader
		n.forgetLeader()
	}
	if !n.mayCampaign() {
		if n.leader == raft.None {
			n.commitChanges()
			e.idle = min(e.idle, electionTicks-hurryTicks)
		}
		return
	}
	if e.idle >= electionTicks && e.idle >= n.patience() {
		e.idle, e.jitter = 0, n.rand.Int64N(widestSpread*electionTicks/2)
		n.openPoll()
		if err := n.raft.Campaign(); err != nil {
			n.cfg.Logger.Warn("could not campaign", "reason", err)
		}
	}
}

func (n *Node) mayCampaign() bool {
	// Raft reads every unapplied entry before it campaigns, and after a start
	// that is a whole epoch.
	replaying := n.self.standing < current && n.applied < n.hard.GetCommit()
	return n.leader == raft.None && n.self.standing > wiped && !replaying && n.isVoter(n.cfg.ID) &&
		!n.mayBeTwoChangesBehind() && !n.storesVote(n.self) && n.quorumLiveBut(n.storesVote)
}

func (n *Node) quorumLive() bool { return n.quorumLiveBut(func(*link) bool { return false }) }

// needsLeader reports whether the live keepers are no quorum without the one that this node follows.
func (n *Node) needsLeader() bool {
	return !n.quorumLiveBut(func(l *link) bool { return l.id == n.following.leader })
}

// quorumNeeds reports whether the live keepers are a quorum, but only with some of those given.
func (n *Node) quorumNeeds(some func(*link) bool) bool {
	return n.quorumLive() && !n.quorumLiveBut(some)
}

func (n *Node) quorumLiveBut(leftOut func(*link) bool) bool {
	return n.quorate(func(l *link) standing {
		if !n.live(l) || leftOut(l) {
			return wiped
		}
		return l.standing
	})
}

func (n *Node) patience() int64 {
	failed := n.election.terms
	if !n.standsLast() {
		failed -= n.election.repeats // or one faulty keeper could make all others wait long
	}
	failed = min(failed, linearBackoffs+doubledBackoffs)
	linear := min(failed, linearBackoffs)
	backoff := (1 + linear) << (failed - linear)
	spread := min(backoff, widestSpread)
	ticks := electionTicks*backoff + n.election.jitter*spread/widestSpread
	if len(n.voters()) == 1 && n.self.standing == restarted && n.disk.Index > bootstrapIndex {
		ticks += listenTicks
	}
	if n.standsLast() {
		ticks += laggingPatienceTicks
	}
	for _, id := range n.voters() {
		if l := n.link(id); id < n.cfg.ID && l.standing > wiped && n.ticks-l.heardTick < leaseTicks {
			ticks += staggerTicks * spread
		}
	}
	return ticks
}

func (n *Node) forgetLeader() {
	n.step(&pb.Message{Type: pb.MsgForgetLeader.Enum()})
	n.drain()
}

// loseLeader acts on the knowledge that the leader has restarted.
func (n *Node) loseLeader() {
	n.election.idle = max(n.election.idle, electionTicks-hurryTicks)
	n.forgetLeader()
}

func (n *Node) openPoll() {
	for _, l := range n.links {
		l.granted, l.witness = false, l.incarnation != 0
	}
}

func (n *Node) changeRole(role raft.StateType, leader uint64) {
	if leader != n.leader {
		n.cfg.Logger.Info("the leader changed", "leader", leader, "term", n.hard.GetTerm())
		n.restartReads()
		n.intake = intake{named: map[uint64]namedEntry{}}
	}
	before := n.role
	n.role, n.leader = role, leader
	if leader != raft.None {
		n.election.jitter = 0
	}
	switch role {
	case before:
	case raft.StateCandidate:
		n.election.idle, n.election.votes = 0, nil
		n.election.terms++
		last, _ := n.chain.at(n.chain.last())
		n.election.candidateEnd = logEnd(n.chain.last(), last.term)
		n.election.ownEnd = n.election.candidateEnd
		n.openPoll()
	case raft.StateLeader:
		n.tenure.noteElection(n.election.terms)
		n.election.hearLeader()
		n.election.ledSince = n.ticks
		for _, l := range n.links {
			l.acked, l.counted, l.rejoinTick = 0, 0, 0
		}
		n.proposeRejoins()
	}
}

// logEnd is how a vote names the candidate's last entry. So a vote for a garbled request elects nobody.
func logEnd(index, term uint64) point { return point{index, sha256.Sum256(appendWords(nil, term))} }

func (n *Node) takeVoteRequest(m *pb.Message) {
	// Raft would vote again for the same candidate. But a leader that was
	// rolled back could then lead one term twice, and write two different
	// entries under one term and index.
	if m.GetType() == pb.MsgVote && m.GetTerm() == n.hard.GetTerm() && n.hard.GetVote() != raft.None { // guard: vote-once
		return
	}
	if m.GetType() == pb.MsgPreVote {
		n.yieldTo(m)
	}
	n.election.candidateEnd = logEnd(m.GetIndex(), m.GetLogTerm())
	n.link(m.GetFrom()).stoodWith = n.election.candidateEnd
	n.step(m)
	n.drain()
	if m.GetType() == pb.MsgVote && n.hard.GetVote() == m.GetFrom() && n.hard.GetTerm() == m.GetTerm() {
		n.election.idle = 0
		n.election.votedFor, n.election.votedAt = leadership{m.GetTerm(), m.GetFrom()}, n.time.TakeReading()
	}
}

// yieldTo gives up this node's turn for a keeper whose turn comes first, and that it would vote for. Turns are closer
// than distant keepers' round trips, so both would stand and split the votes. It yields once a term, as the other may be faulty.
func (n *Node) yieldTo(m *pb.Message) {
	e, next := &n.election, n.hard.GetTerm()+1
	last, _ := n.chain.at(n.chain.last())
	upToDate := m.GetLogTerm() > last.term || m.GetLogTerm() == last.term && m.GetIndex() >= n.chain.last()
	if m.GetFrom() < n.cfg.ID && m.GetTerm() == next && upToDate && e.yieldedTerm != next && n.leader == raft.None {
		e.yieldedTerm, e.idle = next, 0
		if n.role == raft.StatePreCandidate {
			n.self.granted = false
		}
	}
}

// takeVote holds votes back from Raft until they make a quorum.
func (n *Node) takeVote(from *link, message Message) {
	m, as := message.raft, message.standing
	if m.GetReject() {
		n.step(m)
		return
	}
	if m.GetType() == pb.MsgVoteResp && !n.keepVote(from, message) {
		return
	}
	role, term := raft.StateCandidate, n.hard.GetTerm()
	if m.GetType() == pb.MsgPreVoteResp {
		role, term = raft.StatePreCandidate, term+1
	}
	if n.role != role || m.GetTerm() != term {
		return
	}
	from.granted, from.grantsAs = true, from.countsAs(as)
	// Its own vote arrives once its term is durable.
	if !n.self.granted || n.self.grantsAs == wiped || !n.quorate((*link).vote) {
		return
	}
	for _, l := range n.links {
		if l.vote() > wiped && n.role == role {
			n.step(&pb.Message{Type: m.Type, From: new(l.id), To: new(n.cfg.ID), Term: &term})
			n.drain()
		}
	}
}

// keepVote checks a vote's signature, and keeps it to show. One that comes late still helps a follower that knows other voters.
func (n *Node) keepVote(from *link, m Message) bool {
	e := &n.election
	if (point{m.signed.index, m.signed.hash}) != e.ownEnd {
		return false
	}
	if m.signed.keeper != from.id || !n.verify(topicVote, leadership{n.hard.GetTerm(), n.cfg.ID}, m.signed) {
		return false
	}
	if n.isVoter(from.id) && !hasSigner(e.votes, from.id) {
		e.votes = append(e.votes, m.signed)
	}
	return true
}

func (l *link) vote() standing {
	if !l.granted {
		return wiped
	}
	return l.grantsAs
}
