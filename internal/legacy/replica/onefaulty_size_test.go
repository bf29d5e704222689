package replica

import (
	"errors"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelgrid.example/assay/internal/support/bounded"
)

func TestAMessageOfEmptyEntriesIsNotDecoded(t *testing.T) {
	m := Message{kind: kindRaft, sender: 1, raft: &pb.Message{Entries: slices.Repeat([]*pb.Entry{{}}, 1<<20)}}
	if _, err := DecodeMessage(1, 2, must(m.Encode())); !errors.Is(err, bounded.ErrTooLarge) {
		t.Errorf("it gives %v", err)
	}
}

func TestAProposalIsCheckedInEveryKindOfMessage(t *testing.T) {
	refusal, framed := errors.New("too heavy"), frame(formatProposal, 0, []byte("heavy"))
	entries := []*pb.Entry{must(newProposal([]byte("light"))), {Data: framed}}
	for name, m := range map[string]Message{
		"a plea":    {kind: kindPlea, plea: []byte("heavy")},
		"a copy":    {kind: kindCopy, copy: proposalCopy{data: framed}},
		"an offer":  {kind: kindRaft, raft: &pb.Message{Type: pb.MsgProp.Enum(), Entries: entries}},
		"an append": {kind: kindRaft, raft: &pb.Message{Type: pb.MsgApp.Enum(), Entries: entries}},
	} {
		err := m.checkEachProposal(func(data []byte) error { return map[string]error{"heavy": refusal}[string(data)] })
		if !errors.Is(err, refusal) {
			t.Errorf("%s gives %v", name, err)
		}
	}
}
