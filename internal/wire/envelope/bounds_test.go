package envelope

import (
	"errors"
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/support/bounded"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestASignedAnswerOfEmptyPartsIsNotDecoded(t *testing.T) {
	answer := NewAnswer(&pb.GetStatusResponse{Roster: &pb.Roster{Keepers: slices.Repeat([]*pb.Keeper{{}}, 1<<20)}}, nil)
	if err := Read(answer, nil, new(pb.GetStatusResponse)); !errors.Is(err, bounded.ErrTooLarge) {
		t.Errorf("it gives %v", err)
	}
}
