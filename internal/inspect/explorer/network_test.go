package explorer

import (
	"net/http"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestTheNetworkFileHasTheAuthorityOfToday(t *testing.T) {
	t.Parallel()
	s := newSite(t, keepertest.Options{})
	s.x.ReadNetwork = func() (*pb.Network, error) { return &pb.Network{CaPem: "a new authority"}, nil }
	s.expect("/network.json", http.StatusOK, "a new authority", s.Network.GetKeepers()[0].GetAddress())
}
