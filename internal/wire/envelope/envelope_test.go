package envelope

import (
	"crypto/ed25519"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
)

var (
	signer  = protocol.Signer{Network: []byte("network"), Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	keepers = []*pb.Keeper{{Id: 1, Key: signer.Public()}, {Id: 2, Key: signer.Public()}}
)

func answered(t rapid.TB, count int) ([]*pb.Question, []*pb.ForwardResponse_Item) {
	questions, items := make([]*pb.Question, count), make([]*pb.ForwardResponse_Item, count)
	for i := range count {
		question, err := NewQuestion(api.NodeServiceWatchProcedure, &pb.WatchRequest{Host: make([]byte, 32)})
		if err != nil {
			t.Fatal(err)
		}
		questions[i] = question
		items[i] = &pb.ForwardResponse_Item{Question: uint32(i), Answer: NewAnswer(&pb.WatchResponse{Standing: &pb.Standing{Score: 1}}, nil)}
	}
	return questions, items
}

func TestEveryPartOfAReplyAndItsQuestionIsSigned(t *testing.T) {
	changes := map[string]func(*pb.Question, *pb.AskResponse){
		"procedure":    func(q *pb.Question, _ *pb.AskResponse) { q.Procedure += "s" },
		"request":      func(q *pb.Question, _ *pb.AskResponse) { q.Request[2]++ },
		"nonce":        func(q *pb.Question, _ *pb.AskResponse) { q.Nonce[0]++ },
		"named keeper": func(q *pb.Question, _ *pb.AskResponse) { q.Keeper = 1 },
		"content":      func(_ *pb.Question, r *pb.AskResponse) { r.Answer.Content = nil },
		"refused":      func(_ *pb.Question, r *pb.AskResponse) { r.Answer.Refused = true },
		"keeper":       func(_ *pb.Question, r *pb.AskResponse) { r.Attestation.Keeper = 2 },
		"time":         func(_ *pb.Question, r *pb.AskResponse) { r.Attestation.Now++ },
		"epoch":        func(_ *pb.Question, r *pb.AskResponse) { r.Attestation.Epoch = nil },
		"signature":    func(_ *pb.Question, r *pb.AskResponse) { r.Attestation.Signature[0]++ },
		"longer path":  func(_ *pb.Question, r *pb.AskResponse) { r.Path = append(r.Path, make([]byte, 32)...) },
		"broken path":  func(_ *pb.Question, r *pb.AskResponse) { r.Path = append(r.Path, 0) },
		"all":          func(_ *pb.Question, r *pb.AskResponse) { r.Reset() },
	}
	rapid.Check(t, func(t *rapid.T) {
		questions, items := answered(t, rapid.IntRange(1, 70).Draw(t, "count"))
		tree, i := NewTree(questions, items), rapid.IntRange(0, len(items)-1).Draw(t, "position")
		reply := &pb.AskResponse{
			Answer: items[i].GetAnswer(), Position: uint32(i), Path: tree.Path(i),
			Attestation: Attest(signer, &pb.Attestation{Keeper: 1, Now: 5, Epoch: []byte{8, 1}}, tree),
		}
		if err := Check(signer.Network, keepers, questions[i], reply); err != nil {
			t.Fatal(err)
		}
		if Check([]byte("other"), keepers, questions[i], reply) == nil {
			t.Error("it holds in another network")
		}
		if Check(signer.Network, nil, questions[i], reply) == nil {
			t.Error("it holds once its keeper is gone")
		}
		for name, change := range changes {
			question, changed := proto.CloneOf(questions[i]), proto.CloneOf(reply)
			change(question, changed)
			if Check(signer.Network, keepers, question, changed) == nil {
				t.Errorf("a change of the %s passes", name)
			}
		}
	})
}

func TestOnlyTheNamedKeeperMayAnswer(t *testing.T) {
	questions, items := answered(t, 1)
	questions[0].Keeper = 2
	reply := &pb.AskResponse{Answer: items[0].GetAnswer(), Attestation: Attest(signer, &pb.Attestation{Keeper: 1}, NewTree(questions, items))}
	if Check(signer.Network, keepers, questions[0], reply) == nil {
		t.Error("keeper 1 answered for keeper 2")
	}
}
