package protocol

import (
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestOnlyOneKeeperJoinsOrLeavesAtATime(t *testing.T) {
	keepers := func(ids ...uint64) (list []*pb.Keeper) {
		for _, id := range ids {
			list = append(list, &pb.Keeper{Id: id, Address: "a", PeerAddress: "b", Key: make([]byte, 32), Identity: []byte{byte(id)}})
		}
		return list
	}
	impostor := keepers(1, 2, 3)
	impostor[1].Identity = []byte("another")
	for name, c := range map[string]struct {
		from, to []*pb.Keeper
		allowed  bool
	}{
		"add":                  {keepers(1, 2, 3), keepers(1, 2, 3, 4), true},
		"add to one":           {keepers(1), keepers(1, 2), true},
		"replace":              {keepers(1, 2, 3), keepers(1, 2, 4), true},
		"remove":               {keepers(1, 2), keepers(2), true},
		"the same":             {keepers(1, 2, 3), keepers(1, 2, 3), true},
		"replace the only one": {keepers(1), keepers(2), false},
		"replace one of two":   {keepers(1, 2), keepers(1, 3), false},
		"add two":              {keepers(1, 2, 3), keepers(1, 2, 3, 4, 5), false},
		"remove two":           {keepers(1, 2, 3), keepers(1), false},
		"remove all":           {keepers(1), nil, false},
		"swap an identity":     {keepers(1, 2, 3), impostor, false},
	} {
		if err := CheckChange(c.from, c.to); (err == nil) != c.allowed {
			t.Errorf("%s: %v", name, err)
		}
	}
}
