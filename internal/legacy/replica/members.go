package replica

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/support/bounded"
)

// offerTicks spaces a leaving leader's offers of the lead.
const offerTicks = 4 * electionTicks

// membership is who keeps the record from an entry onwards.
type membership struct {
	index uint64
	conf  *pb.ConfState
}

// checkMembers takes a sorted list.
func checkMembers(ids []uint64) error {
	if len(ids) == 0 || len(ids) > consensus.MaxMembers {
		return fmt.Errorf("a record needs 1 to %d keepers, not %d", consensus.MaxMembers, len(ids))
	}
	var previous uint64
	for _, id := range ids {
		if id <= previous || id >= phantom {
			return fmt.Errorf("keeper ID %d is repeated or out of range", id)
		}
		previous = id
	}
	return nil
}

func (n *Node) voters() []uint64   { return n.members[len(n.members)-1].conf.GetVoters() }
func (n *Node) learners() []uint64 { return n.members[len(n.members)-1].conf.GetLearners() }

// lastChange is the index of the last change of members that is applied, or of a later snapshot.
func (n *Node) lastChange() uint64 { return n.members[len(n.members)-1].index }

func (n *Node) isVoter(id uint64) bool { return slices.Contains(n.voters(), id) }

func (n *Node) isMember(id uint64) bool {
	return n.isVoter(id) || slices.Contains(n.learners(), id)
}

func (n *Node) addMembership(index uint64, conf *pb.ConfState) {
	n.members = append(n.members, membership{index, conf})
	for _, id := range slices.Concat(conf.GetVoters(), conf.GetLearners()) {
		n.link(id)
	}
}

func (n *Node) resetMembers(s *pb.Snapshot) {
	n.members, n.roster = nil, nil
	n.addMembership(s.GetMetadata().GetIndex(), s.GetMetadata().GetConfState())
}

// membersAt takes an index from the last snapshot onwards.
func (n *Node) membersAt(index uint64) (conf *pb.ConfState) {
	for _, m := range n.members {
		if m.index <= index {
			conf = m.conf
		}
	}
	return conf
}

// trimMembers forgets memberships before index.
func (n *Node) trimMembers(index uint64) {
	for len(n.members) > 1 && n.members[1].index <= index {
		n.members = n.members[1:]
	}
	n.members[0].index = index
}

// applyMembers takes in the roster as it stands after a batch, and carries out a change of members if that allows it.
// Every keeper has the same roster at one entry, so all skip the same changes.
func (n *Node) applyMembers(b Batch) {
	if b.lastIndex() == 0 || b.lastIndex() < n.members[0].index {
		return // the disk is empty, or a snapshot has overtaken the batch
	}
	n.roster = b.result.wanted.Voters
	change, ok := memberChangeOf(b.entry)
	if !ok {
		return
	}
	kind, id := change.GetType(), change.GetNodeId()
	at, _ := n.chain.at(b.lastIndex())
	// Earlier releases carried out every change.
	if at.isChained() && !n.leadsTowards(b.result.wanted, kind, id) {
		n.cfg.Logger.Warn("skipped a change of keepers that the roster does not call for", "change", kind, "of", id)
		n.attestApplied()
		return
	}
	n.addMembership(b.lastIndex(), n.raft.ApplyConfChange(memberChange(kind, id)))
	n.attestApplied()
	// This commit index must be durable. Without it, a restart would wait for keepers that have been switched off.
	n.queueWrite(Write{promise: true})
	n.cfg.Logger.Info("the keepers changed", "members", n.voters(), "joining", n.learners())
}

// leadsTowards reports whether steer could make a change on its way to the wanted members.
func (n *Node) leadsTowards(wanted consensus.Members, kind pb.ConfChangeType, id uint64) bool {
	named := slices.Contains(wanted.All(), id)
	switch kind {
	case pb.ConfChangeAddLearnerNode:
		return named && !n.isVoter(id)
	case pb.ConfChangeAddNode:
		return slices.Contains(wanted.Voters, id)
	default:
		return !named && (!n.isVoter(id) || n.allVote(wanted.Voters))
	}
}

func (n *Node) allVote(ids []uint64) bool {
	return len(ids) > 0 && !slices.ContainsFunc(ids, func(id uint64) bool { return !n.isVoter(id) })
}

// memberChangeOf reads an entry that memberChange can have made.
func memberChangeOf(e *pb.Entry) (*pb.ConfChangeSingle, bool) {
	if e.GetType() != pb.EntryConfChangeV2 {
		return nil, false
	}
	all := &pb.ConfChangeV2{}
	if err := bounded.Small.Unmarshal(e.GetData(), all); err != nil || len(all.GetChanges()) != 1 {
		return nil, false
	}
	change := all.GetChanges()[0]
	kinds := []pb.ConfChangeType{pb.ConfChangeAddLearnerNode, pb.ConfChangeAddNode, pb.ConfChangeRemoveNode}
	return change, slices.Contains(kinds, change.GetType()) && checkMembers([]uint64{change.GetNodeId()}) == nil
}

func memberChange(kind pb.ConfChangeType, id uint64) *pb.ConfChangeV2 {
	return &pb.ConfChangeV2{Changes: []*pb.ConfChangeSingle{{Type: &kind, NodeId: &id}}}
}

// ChangeMembers takes one step towards a set of keepers, if this node leads. Each
// leader repeats it until it reports that the set is reached.
func (n *Node) ChangeMembers(wanted consensus.Members) (reached bool, err error) {
	if err := errors.Join(checkMembers(wanted.Voters), checkMembers(wanted.All())); err != nil {
		return false, err
	}
	if n.self.standing == current && wanted.ReachedIn(n.Status()) {
		return true, nil
	}
	n.input(func() { n.steer(wanted) })
	return false, nil
}

// steer changes one keeper at a time. Newcomers catch up as learners and
// vote before anyone leaves, so no step lowers the number of good copies.
func (n *Node) steer(wanted consensus.Members) {
	if n.role != raft.StateLeader || n.self.standing < current || n.hasEnded() || !n.lastChangeIsKnown() {
		return
	}
	change := n.nextArrival(wanted)
	if change == nil && n.allVote(wanted.Voters) {
		change = n.nextDeparture(wanted)
	}
	if change == nil {
		return
	}
	if err := n.raft.ProposeConfChange(change); err != nil {
		n.cfg.Logger.Debug("dropped a change of keepers", "reason", err)
	}
}

// lastChangeIsKnown reports whether most voters have committed the last change. The rest take the next only on the word of one of them.
func (n *Node) lastChangeIsKnown() bool {
	last := n.lastChange()
	return most(n.voters(), func(id uint64) bool { return id == n.cfg.ID || n.link(id).report.commit.index >= last })
}

func (n *Node) nextArrival(wanted consensus.Members) *pb.ConfChangeV2 {
	all := wanted.All()
	for _, id := range n.learners() {
		if !slices.Contains(all, id) {
			return memberChange(pb.ConfChangeRemoveNode, id)
		}
	}
	for _, id := range all {
		if !n.isMember(id) {
			return memberChange(pb.ConfChangeAddLearnerNode, id)
		}
		if slices.Contains(wanted.Voters, id) && !n.isVoter(id) && n.ready(id) {
			return memberChange(pb.ConfChangeAddNode, id)
		}
	}
	return nil
}

func (n *Node) ready(id uint64) bool {
	l := n.link(id)
	return l.standing == current && n.live(l)
}

func (n *Node) works(id uint64) bool { return n.ready(id) && n.keepsUp(n.link(id)) }

// nextDeparture removes keepers that do not work first and the leader last, after it
// has handed over.
func (n *Node) nextDeparture(wanted consensus.Members) *pb.ConfChangeV2 {
	all := wanted.All()
	var leaving uint64
	var staying, working []uint64
	for _, id := range n.voters() {
		switch {
		case !slices.Contains(all, id):
			if id != n.cfg.ID && (leaving == 0 || !n.works(id)) {
				leaving = id
			}
		case n.works(id):
			staying, working = append(staying, id), append(working, id)
		default:
			staying = append(staying, id)
		}
	}
	switch {
	case len(working) <= len(staying)/2: // those that stay could not carry on
	case leaving != 0:
		return memberChange(pb.ConfChangeRemoveNode, leaving)
	case !slices.Contains(all, n.cfg.ID):
		n.passLead(working)
	}
	return nil
}

// passLead offers the lead to a candidate that holds every committed entry. Raft drops proposals
// until an offer is taken or times out, so after a failed one it pauses, and then tries another.
func (n *Node) passLead(candidates []uint64) {
	if slices.ContainsFunc(n.links, func(l *link) bool { return n.ticks < l.offerTick }) {
		return
	}
	var heir *link
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		fit := slices.Contains(candidates, id) && progress.Match >= n.hard.GetCommit()
		if l := n.link(id); fit && (heir == nil || l.offerTick <= heir.offerTick) {
			heir = l
		}
	})
	if heir != nil {
		heir.offerTick = n.ticks + offerTicks
		n.raft.TransferLeader(heir.id)
	}
}
