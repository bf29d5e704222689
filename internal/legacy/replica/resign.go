package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelgrid.example/assay/internal/consensus"
)

const (
	// A leader resigns after quorumTicks without a quorum, diskTicks without a
	// write finishing, or fruitlessTicks without the time or with one entry overdue, if another might.
	quorumTicks    = 30
	diskTicks      = 200
	fruitlessTicks = 5 * ticksASecond
	// An entry is overdue once it has waited maxLagMs more than a round trip to be committed.
	maxLagMs = 500
	// The limits grow by the time of slowWrites on a majority. An entry waits for one write, and takes another.
	slowWrites = 3
	// The next leader may do no better, if all disks or links are slow. So each resignation for
	// lack of commits doubles that keeper's limit, up to maxDoublings times, until forgiveTicks pass without one.
	maxDoublings = 4
	forgiveTicks = 300 * ticksASecond
	// standLastTicks is how long it then lets the others stand first.
	standLastTicks = 30 * ticksASecond
)

// tenure is how well a node leads.
type tenure struct {
	fruitfulTick int64 // when it last did not lead, knew the time, or its oldest entry was not overdue
	doublings    int
	resignedTick int64
	// hardWon is how often its limit is doubled because its election took long.
	hardWon int
	// acks has each follower's last signed acknowledgement that could commit something.
	acks []signed
	// reads is the highest count of reads in its heartbeats.
	reads uint64
}

// noteFailure has the node let others stand first, and give itself longer when it next leads.
func (t *tenure) noteFailure(now int64) {
	t.doublings, t.resignedTick = min(t.doublings+1, maxDoublings), now
}

// noteElection takes the number of terms that it took to win. Many mean slow
// disks or links at a majority, and that the next election would be as slow.
func (t *tenure) noteElection(terms int64) {
	const ordinary = 2 // one may end in a split vote
	t.hardWon = int(min(max(terms, ordinary)-ordinary, maxDoublings))
	t.acks, t.reads = nil, 0
}

func (n *Node) tickTenure() {
	t := &n.tenure
	if n.role != raft.StateLeader || n.awaitsSnapshot() {
		t.fruitfulTick = n.ticks
	} else if n.time.Agreed() {
		overdueTicks := max(n.lagMs()-maxLagMs, 0) / consensus.TickInterval.Milliseconds()
		t.fruitfulTick = max(t.fruitfulTick, n.ticks-overdueTicks)
	}
	if n.ticks-t.resignedTick > forgiveTicks {
		t.doublings = 0
	}
}

// awaitsSnapshot reports whether too few followers keep up until one has taken a snapshot. A new term would start that again.
func (n *Node) awaitsSnapshot() bool {
	wasSentOne := func(l *link) bool { return l.resendTick != 0 }
	keepingUp, installing := 1, false
	for _, l := range n.workingVoters() {
		if wasSentOne(l) {
			installing = true
		} else if n.keepsUp(l) {
			keepingUp++
		}
	}
	return installing && keepingUp < n.majority() || n.quorumNeeds(wasSentOne)
}

// fruitlessFor reports whether this node leads, and has for that long lacked the time or waited for its entries to commit.
func (n *Node) fruitlessFor(ticks int64) bool { return n.ticks-n.tenure.fruitfulTick > ticks }

func couldLead(l *link) bool { return !l.progress.cutOff && !l.progress.clockless }

// standsLast reports whether another keeper would probably lead better.
func (n *Node) standsLast() bool {
	resigned := n.tenure.doublings > 0 && n.ticks-n.tenure.resignedTick < standLastTicks
	return resigned || n.progress.lag != ""
}

// checkLeadership replaces Raft's own check, which would count untrusted
// keepers and so keep a leader that can commit nothing.
func (n *Node) checkLeadership() {
	followed := n.ticks-n.election.ledSince <= quorumTicks || n.quorate(func(l *link) standing {
		if l != n.self && n.ticks-l.answerTick > quorumTicks+n.election.slack {
			return wiped
		}
		return l.countsAs(l.standing)
	})
	slowTicks := slowWrites * n.quorumWriteTicks()
	stalled := n.ticks-n.writes.writtenTick > diskTicks+slowTicks
	blocked := n.electionWouldUnblock()
	// It cannot hand over, since its heir would first need all of its entries.
	cutOff := n.progress.lag == lagCutOff
	fruitless := n.fruitlessFor(fruitlessTicks<<max(n.tenure.doublings, n.tenure.hardWon)+slowTicks) && slices.ContainsFunc(n.workingVoters(), couldLead)
	if followed && !stalled && !blocked && !cutOff && !fruitless {
		return
	}
	if fruitless {
		n.tenure.noteFailure(n.ticks)
	}
	n.cfg.Logger.Warn("resigning as leader", "has_quorum", followed, "disk_stalled", stalled, "to_count_late_disks", blocked,
		"links_unsound", cutOff, "commits_nothing", fruitless)
	n.resign()
}

func (n *Node) resign() {
	// The first check marks every follower silent, and the second acts on it.
	for range 2 {
		n.step(&pb.Message{Type: pb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)})
	}
}
