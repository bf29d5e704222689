package envelope

import (
	"crypto/ed25519"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/wire/wiretest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// A relay and a keeper that fetches a witness pass on the same message, and neither can alter what the caller reads.
func TestNoFieldOfASignedReplyCanBeFalsifiedOnTheWay(t *testing.T) {
	roster := []*pb.Keeper{keepers[0], {Id: 2, Key: make([]byte, ed25519.PublicKeySize)}}
	request := &pb.WatchRequest{Host: signer.Public(), WitnessNonce: NewNonce()}
	want := &pb.WatchResponse{Standing: &pb.Standing{Score: 7}, Epoch: &pb.Epoch{Number: 3}, Now: 9}
	epoch, _ := proto.Marshal(want.GetEpoch())
	signed := func(answer *pb.Answer) *pb.AskResponse {
		items := []*pb.ForwardResponse_Item{{Answer: answer}, {Question: 1, Answer: answer}}
		tree := NewTree([]*pb.Question{{}, WitnessQuestion(request)}, items)
		return &pb.AskResponse{Answer: answer, Attestation: Attest(signer, &pb.Attestation{Keeper: 1, Now: 9, Epoch: epoch}, tree), Position: 1, Path: tree.Path(1)}
	}
	truth := signed(NewAnswer(&pb.WatchResponse{Standing: want.GetStanding()}, nil))
	if got, keeper, err := Witnessed(signer.Network, roster, request, truth); err != nil || keeper != 1 || !proto.Equal(got, want) {
		t.Fatalf("the true reply gives %v of keeper %d (%v)", got, keeper, err)
	}
	for _, lie := range wiretest.Lies(truth) {
		told := proto.CloneOf(truth)
		lie.Tell(told)
		if got, keeper, err := Witnessed(signer.Network, roster, request, told); err == nil && (keeper != 1 || !proto.Equal(got, want)) {
			t.Errorf("%s, and the caller has %v of keeper %d", lie.Name, got, keeper)
		}
	}
	for name, other := range map[string]*pb.WatchRequest{
		"a later request": {Host: request.GetHost(), WitnessNonce: NewNonce()},
		"another host":    {Host: roster[1].GetKey(), WitnessNonce: request.GetWitnessNonce()},
	} {
		if _, _, err := Witnessed(signer.Network, roster, other, truth); err == nil {
			t.Errorf("the reply passes for %s", name)
		}
	}
	// Any keeper signs a refusal of such a question, if a relay passes one on.
	refused := signed(NewAnswer(nil, pb.Refuse(pb.Reason_REASON_MALFORMED, "no such call")))
	if _, _, err := Witnessed(signer.Network, roster, request, refused); err == nil || pb.ReasonOf(err) != pb.Reason_REASON_UNSPECIFIED {
		t.Errorf("a signed refusal gives %v", err)
	}
}
