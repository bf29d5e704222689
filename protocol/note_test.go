package protocol

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/wire/wiretest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestALoggedNoteKeepsEveryFieldOfItsClaim(t *testing.T) {
	for _, change := range wiretest.Lies(new(pb.Claim)) {
		claim := new(pb.Claim)
		change.Tell(claim)
		e := &pb.Epoch{Number: claim.GetEpoch(), Challenge: claim.GetChallenge()}
		if back := NotedClaims(NewNotes(1, e, []*pb.Claim{claim}))[0]; !proto.Equal(back, claim) {
			t.Errorf("if %s, {%v} comes back as {%v}", change.Name, claim, back)
		}
	}
}
