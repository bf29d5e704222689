package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelgrid.example/assay/internal/consensus"
)

// Raft trusts its peers, and panics on much that only a faulty one would send. These checks
// refuse what is wrong in any state. What depends on the node's own log is in appends.go and follow.go.

const (
	// readContextSize covers an incarnation and a round.
	readContextSize = 16
	// heartbeatContextSize covers Raft's count of reads.
	heartbeatContextSize = 8
	// maxIndex leaves room to add to an index.
	maxIndex = 1 << 62
)

func (m *Message) checkRaft() error {
	r := m.raft
	if r.GetFrom() != m.From || r.GetTo() != m.To {
		return fmt.Errorf("the message is from keeper %d to keeper %d", r.GetFrom(), r.GetTo())
	}
	// Raft takes a message with no term for its own, and skips its checks.
	forwarded := r.GetType() == pb.MsgProp || r.GetType() == pb.MsgReadIndex
	if forwarded != (r.GetTerm() == 0) {
		return fmt.Errorf("%v cannot have term %d", r.GetType(), r.GetTerm())
	}
	switch r.GetType() {
	case pb.MsgProp:
		return checkProposals(r.GetEntries())
	case pb.MsgReadIndex, pb.MsgReadIndexResp:
		if e := r.GetEntries(); len(e) != 1 || len(e[0].GetData()) != readContextSize {
			return errors.New("the message has a malformed read")
		}
		if m.signed != repeatRead(r) {
			return errors.New("the message gives two indexes or rounds for a read")
		}
	case pb.MsgHeartbeat, pb.MsgHeartbeatResp:
		size := len(r.GetContext())
		if size != 0 && size != heartbeatContextSize {
			return errors.New("the message has a malformed count of reads")
		}
	case pb.MsgApp:
		return m.checkAppend()
	case pb.MsgSnap:
		return checkSnapshot(r)
	case pb.MsgAppResp, pb.MsgVote, pb.MsgVoteResp, pb.MsgPreVote, pb.MsgPreVoteResp, pb.MsgTimeoutNow:
	default:
		return fmt.Errorf("keepers send each other no %v", r.GetType())
	}
	return nil
}

func checkProposals(entries []*pb.Entry) error {
	for _, e := range entries {
		if p, ok := proposalOf(e); !ok || len(p.Data) > consensus.MaxProposal {
			return errors.New("the message has a malformed proposal")
		}
	}
	return nil
}

// checkEachProposal checks the proposals that a message of any kind brings.
func (m *Message) checkEachProposal(check func(data []byte) error) error {
	switch m.kind {
	case kindPlea:
		return check(m.plea)
	case kindCopy:
		return check(m.copy.data[prefixSize:])
	}
	for _, e := range m.raft.GetEntries() {
		if p, isProposal := proposalOf(e); isProposal {
			if err := check(p.Data); err != nil {
				return err
			}
		}
	}
	return nil
}

func (m *Message) checkAppend() error {
	index, term := m.raft.GetIndex(), m.raft.GetLogTerm()
	if index < bootstrapIndex || index > maxIndex || term == 0 {
		return fmt.Errorf("no append follows entry %d of term %d", index, term)
	}
	for _, e := range m.raft.GetEntries() {
		if e.GetIndex() != index+1 || e.GetTerm() < term || e.GetTerm() > m.raft.GetTerm() {
			return fmt.Errorf("entry %d of term %d cannot follow entry %d of term %d", e.GetIndex(), e.GetTerm(), index, term)
		}
		if len(e.GetData()) > prefixSize+consensus.MaxProposal {
			return consensus.ErrTooLarge
		}
		_, named := nameOf(e)
		err := checkFormat(e)
		if err != nil && !named {
			return err
		}
		index, term = e.GetIndex(), e.GetTerm()
	}
	if m.signed.keeper != m.From || m.signed.index != index {
		return errors.New("the append is not signed at its end")
	}
	return nil
}

func checkSnapshot(m *pb.Message) error {
	meta := m.GetSnapshot().GetMetadata()
	if meta.GetIndex() < bootstrapIndex || meta.GetIndex() > maxIndex || meta.GetTerm() == 0 || meta.GetTerm() > m.GetTerm() {
		return fmt.Errorf("no snapshot is at entry %d of term %d", meta.GetIndex(), meta.GetTerm())
	}
	conf := meta.GetConfState()
	if len(conf.GetVotersOutgoing())+len(conf.GetLearnersNext()) > 0 || conf.GetAutoLeave() {
		return errors.New("the snapshot is in the middle of a change of several keepers")
	}
	members := consensus.Members{Voters: slices.Sorted(slices.Values(conf.GetVoters())), Joining: conf.GetLearners()}
	return cmp.Or(checkMembers(members.Voters), checkMembers(members.All()))
}
