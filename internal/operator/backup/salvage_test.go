package backup

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestEveryKindOfDoubtfulOrderIsNamed(t *testing.T) {
	batch := &pb.Batch{Commands: []*pb.Command{
		{Kind: &pb.Command_Order{Order: &pb.Order{Id: "payout"}}},
		{Kind: &pb.Command_OwnerOrder{OwnerOrder: &pb.OwnerOrder{Owner: []byte{1}, Nonce: 7}}},
		{Kind: &pb.Command_Claim{Claim: &pb.Claim{}}},
		{Kind: &pb.Command_Instruction{Instruction: &pb.Instruction{Host: []byte{2}}}},
		{Kind: &pb.Command_Enrolment{Enrolment: &pb.Enrolment{Host: []byte{3}}}},
	}}
	got := new(Backup).doubtsAbout([]consensus.Entry{{Index: 1, Stamp: 1, Data: get(proto.Marshal(batch))}}, nil)[0].Orders
	if want := []string{"payout", "order 7 of owner 01", "an instruction of host 02", "the enrolment of host 03"}; !slices.Equal(got, want) {
		t.Errorf("it names %q", got)
	}
}
