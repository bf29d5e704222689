package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// MaxMembers is the most keepers that a record may have.
const MaxMembers = 64

// membership is who keeps the record from an entry onwards.
type membership struct {
	index uint64
	conf  *pb.ConfState
}

// checkMembers takes a sorted list.
func checkMembers(ids []uint64) error {
	if len(ids) == 0 || len(ids) > MaxMembers {
		return fmt.Errorf("a record needs 1 to %d keepers, not %d", MaxMembers, len(ids))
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
	n.members = nil
	n.addMembership(s.GetMetadata().GetIndex(), s.GetMetadata().GetConfState())
}

// trimMembers forgets memberships before index and returns the one at it.
func (n *Node) trimMembers(index uint64) *pb.ConfState {
	for len(n.members) > 1 && n.members[1].index <= index {
		n.members = n.members[1:]
	}
	n.members[0].index = index
	return n.members[0].conf
}

func (n *Node) applyMembers(e *pb.Entry) error {
	change := &pb.ConfChangeV2{}
	if err := proto.Unmarshal(e.GetData(), change); err != nil {
		return fmt.Errorf("entry %d: %w", e.GetIndex(), err)
	}
	n.addMembership(e.GetIndex(), n.raft.ApplyConfChange(change))
	// This commit index must be durable. Without it, a restart would wait for keepers that have been switched off.
	n.queueWrite(Write{promise: true})
	n.cfg.Logger.Info("the keepers changed", "members", n.voters(), "joining", n.learners())
	return nil
}

func memberChange(kind pb.ConfChangeType, id uint64) *pb.ConfChangeV2 {
	return &pb.ConfChangeV2{Changes: []*pb.ConfChangeSingle{{Type: &kind, NodeId: &id}}}
}

// ChangeMembers asks the leader for one step towards a set of keepers. The
// caller repeats it until it reports that the set is reached.
func (n *Node) ChangeMembers(ids []uint64) (reached bool, err error) {
	ids = slices.Sorted(slices.Values(ids))
	if err := checkMembers(ids); err != nil {
		return false, err
	}
	if n.self.standing == current && slices.Equal(ids, n.voters()) && len(n.learners()) == 0 {
		return true, nil
	}
	n.input(func() {
		if n.role == raft.StateLeader {
			n.steer(ids)
		} else if n.leader != raft.None {
			n.send(n.leader, Message{kind: kindMembers, members: ids})
		}
	})
	return false, nil
}

// steer changes one keeper at a time. Newcomers catch up as learners and
// vote before anyone leaves, so no step lowers the number of good copies.
func (n *Node) steer(target []uint64) {
	if n.role != raft.StateLeader || n.self.standing < current {
		return
	}
	change := n.nextArrival(target)
	if change == nil && !slices.ContainsFunc(target, func(id uint64) bool { return !n.isVoter(id) }) {
		change = n.nextDeparture(target)
	}
	if change == nil {
		return
	}
	if err := n.raft.ProposeConfChange(change); err != nil {
		n.cfg.Logger.Debug("dropped a change of keepers", "reason", err)
	}
}

func (n *Node) nextArrival(target []uint64) *pb.ConfChangeV2 {
	for _, id := range n.learners() {
		if !slices.Contains(target, id) {
			return memberChange(pb.ConfChangeRemoveNode, id)
		}
	}
	for _, id := range target {
		if !n.isMember(id) {
			return memberChange(pb.ConfChangeAddLearnerNode, id)
		}
		if !n.isVoter(id) && n.ready(id) {
			return memberChange(pb.ConfChangeAddNode, id)
		}
	}
	return nil
}

func (n *Node) ready(id uint64) bool {
	l := n.link(id)
	return l.standing == current && n.live(l)
}

// nextDeparture removes absent keepers first and the leader last, after it
// has handed over.
func (n *Node) nextDeparture(target []uint64) *pb.ConfChangeV2 {
	var leaving, heir uint64
	ready := 0
	for _, id := range n.voters() {
		switch {
		case !slices.Contains(target, id):
			if id != n.cfg.ID && (leaving == 0 || !n.ready(id)) {
				leaving = id
			}
		case n.ready(id):
			ready, heir = ready+1, id
		}
	}
	switch {
	case ready <= len(target)/2: // those that stay could not carry on
	case leaving != 0:
		return memberChange(pb.ConfChangeRemoveNode, leaving)
	case !slices.Contains(target, n.cfg.ID):
		n.raft.TransferLeader(heir)
	}
	return nil
}
