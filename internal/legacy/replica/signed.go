package replica

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/support/canon"
)

type digest = [sha256.Size]byte

// topic is what a signature says of a term and its leader.
type topic string

const (
	topicVote     topic = "log-vote"     // the signer votes for that leader, which said that its log ends here
	topicHandover topic = "log-handover" // the signer led the term before, and asks for that leader
	topicHead     topic = "log-head"     // the signer is that leader, and its chain has this hash at this index
	topicAck      topic = "log-ack"      // the signer's disk has this hash at this index
	topicSnapshot topic = "log-snapshot" // the signer's snapshot at this index has this hash; term and leader are zero
	topicVoters   topic = "log-voters"   // the voters that the signer has applied at this index have this hash; term and leader are zero
)

// leadership is one term and the keeper that leads it, or stands in it.
type leadership struct{ term, leader uint64 }

// signed is one keeper's signed statement. Its topic and leadership follow from where it stands in a message.
type signed struct {
	keeper, index uint64
	hash          digest
	signature     [ed25519.SignatureSize]byte
}

const signedSize = 2*8 + sha256.Size + ed25519.SignatureSize

func (s *signed) statement(about topic, in leadership) []byte {
	return canon.New(string(about)).Uint(in.term).Uint(in.leader).Uint(s.keeper).Uint(s.index).Bytes(s.hash[:]).Sum()
}

func (n *Node) sign(about topic, in leadership, index uint64, hash digest) signed {
	s := signed{keeper: n.cfg.ID, index: index, hash: hash}
	// A leader sends one head to every follower, and a follower repeats its acknowledgement at each commit.
	statement, last := s.statement(about, in), &n.lastSigned
	if !slices.Equal(statement, last.statement) {
		last.statement, last.signature = statement, n.cfg.Keys.Sign(statement)
	}
	copy(s.signature[:], last.signature)
	return s
}

func (n *Node) verify(about topic, in leadership, s signed) bool {
	return n.cfg.Keys.Verify(s.keeper, s.statement(about, in), s.signature[:])
}

func hasSigner(list []signed, id uint64) bool {
	return slices.ContainsFunc(list, func(s signed) bool { return s.keeper == id })
}

// withProof wraps one of Raft's messages with the signatures by which its receiver checks it.
func (n *Node) withProof(m *pb.Message) Message {
	out := Message{kind: kindRaft, raft: m}
	underReceiver := leadership{m.GetTerm(), m.GetTo()}
	switch m.GetType() {
	case pb.MsgVote:
		if len(m.GetContext()) > 0 {
			out.signed = n.election.handover
		}
	case pb.MsgVoteResp:
		if !m.GetReject() {
			end := n.election.candidateEnd
			out.signed = n.sign(topicVote, underReceiver, end.index, end.hash)
		}
	case pb.MsgReadIndex, pb.MsgReadIndexResp:
		out.signed = repeatRead(m)
	case pb.MsgTimeoutNow:
		out.signed = n.sign(topicHandover, leadership{m.GetTerm() + 1, m.GetTo()}, 0, digest{})
	case pb.MsgAppResp:
		if at, held := n.chain.at(m.GetIndex()); held && !m.GetReject() && n.following.leadership == underReceiver {
			out.signed = n.sign(topicAck, underReceiver, m.GetIndex(), at.hash)
		}
	case pb.MsgApp:
		end := m.GetIndex() + uint64(len(m.GetEntries()))
		at, _ := n.chain.at(end)
		out.signed = n.sign(topicHead, leadership{m.GetTerm(), n.cfg.ID}, end, at.hash)
		out.votes, out.acks = n.proofsFor(n.link(m.GetTo()))
	case pb.MsgSnap:
		out.votes, out.acks = n.proofsFor(n.link(m.GetTo()))
	case pb.MsgHeartbeat:
		to := n.link(m.GetTo())
		out.votes, out.acks = n.proofsFor(to)
		if m.GetCommit() <= to.report.commit.index {
			out.acks = nil // it claims nothing that needs them
		}
	}
	return out
}

// repeatRead says a read's index and round a second time. Nothing can prove them, but a flipped bit in either would make it stale.
func repeatRead(m *pb.Message) signed {
	again := signed{index: m.GetIndex()}
	for _, e := range m.GetEntries() {
		copy(again.hash[:], e.GetData())
	}
	return again
}

// proofsFor returns those of a leader's proofs that a follower may still need.
func (n *Node) proofsFor(to *link) (votes, acks []signed) {
	if to.acked == 0 {
		votes = n.election.votes
	}
	for _, ack := range n.tenure.acks {
		if ack.keeper != to.id && ack.index > to.report.commit.index {
			acks = append(acks, ack)
		}
	}
	return votes, acks
}

func (s *signed) appendTo(data []byte) []byte {
	data = appendWords(data, s.keeper, s.index)
	return append(append(data, s.hash[:]...), s.signature[:]...)
}

// decodeSigned takes at least signedSize bytes.
func decodeSigned(data []byte) signed {
	s := signed{keeper: word(data, 0), index: word(data, 1), hash: digest(data[2*8:])}
	copy(s.signature[:], data[2*8+sha256.Size:])
	return s
}

// appendSignedList writes a count of one byte, and then each statement.
func appendSignedList(data []byte, list []signed) []byte {
	data = append(data, byte(len(list)))
	for i := range list {
		data = list[i].appendTo(data)
	}
	return data
}

func cutSignedList(data []byte) (list []signed, rest []byte, err error) {
	if len(data) == 0 || data[0] > consensus.MaxMembers || len(data) < 1+int(data[0])*signedSize {
		return nil, nil, errors.New("a list of signatures is cut short or too long")
	}
	list, rest = make([]signed, data[0]), data[1:]
	for i := range list {
		list[i], rest = decodeSigned(rest), rest[signedSize:]
	}
	return list, rest, nil
}
