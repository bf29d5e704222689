package epochs

import (
	"fmt"
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestAPageOfOrdersDecodesNoOthers(t *testing.T) {
	h := playHistory(t, 0, 0)
	for i := range 100 {
		credit := []*pb.Transfer{{Host: h.net.Hosts[0].Public(), Credit: 1}}
		get(0, h.net.Order(&pb.Order{Id: fmt.Sprint(i), Transfers: credit}).Err)
	}
	h.net.Seal()
	h.settled = append(h.settled, h.net.Settle())
	s, _ := h.store(1)
	for from, want := range map[int]string{0: "[0 1 2]", 50: "[50 51 52]", 99: "[99]", 100: "[]"} {
		d, ids := s.Digests(), []string{}
		for _, o := range get(d.Orders(1, from, 3)) {
			ids = append(ids, o.GetOrder().GetId())
		}
		if fmt.Sprint(ids) != want || d.Decoded > 4 {
			t.Errorf("from %d, %d orders were decoded for %v; want %s", from, d.Decoded, ids, want)
		}
	}
}
