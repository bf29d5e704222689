package keeper_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestAListOfTheOpenEpochStaysInTheEpochThatItBeganIn(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	var token string
	for open := uint64(1); open <= 3; open++ {
		c.RunTo(open, pb.Phase_PHASE_WORK)
		c.Seal(c.Hosts...)
		page, err := c.Client.ListHosts(t.Context(), &pb.ListHostsRequest{PageSize: 1, PageToken: token})
		if err != nil || page.GetHosts()[0].GetEpoch() != 1 {
			t.Fatalf("in epoch %d the page is %v: %v", open, page, err)
		}
		token = page.GetNextPageToken()
	}
}
