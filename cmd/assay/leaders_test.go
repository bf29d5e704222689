package main

import (
	"strings"
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestStatusNamesAFaultyLeaderAndItsAccusers(t *testing.T) {
	accusing := &pb.GetStatusResponse{SignedTwoHistories: []uint64{1}, SignedUnsoundBatch: []uint64{1}, Deposed: []uint64{1}}
	status := &pb.NetworkStatus{Keepers: []*pb.NetworkStatus_Report{{Keeper: 1}, {Keeper: 2, Status: accusing}, {Keeper: 3, Status: accusing}}}
	var out strings.Builder
	if err := printStatus(&out, status, nil); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"Keepers [2 3] have seen keeper 1 sign two histories", "keeper 1 sign a false batch", "Keepers [2 3] have deposed keeper 1"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("%q is not in:\n%s", want, &out)
		}
	}
}
