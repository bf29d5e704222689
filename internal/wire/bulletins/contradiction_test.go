package bulletins

import (
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestOnlyTwoKeepersContradictAThird(t *testing.T) {
	own := bulletinOf(7, newsOf(7))
	other := changed(own, func(b *pb.Bulletin) { b.PostsRoot = []byte{1} })
	third := changed(own, func(b *pb.Bulletin) { b.Stamp++ })
	forged := changed(signedBy(other, 2), func(b *pb.Bulletin) { b.Signatures[0].Keeper = 3 })
	for name, c := range map[string]struct {
		arrivals []*pb.Bulletin
		found    bool
	}{
		"two, after its own":  {[]*pb.Bulletin{signedBy(own, 1), signedBy(other, 2), signedBy(other, 3)}, true},
		"two, before its own": {[]*pb.Bulletin{signedBy(third, 2), signedBy(third, 3), signedBy(own, 1)}, true},
		"one liar":            {[]*pb.Bulletin{signedBy(own, 1), signedBy(other, 2), signedBy(own, 3)}, false},
		"two that differ":     {[]*pb.Bulletin{signedBy(own, 1), signedBy(other, 2), signedBy(third, 3)}, false},
		"a false signature":   {[]*pb.Bulletin{signedBy(own, 1), signedBy(other, 2), forged}, false},
	} {
		found := false
		board := &Board{Network: network, Roster: func() *pb.Roster { return six.Roster }, Own: 1}
		board.OnContradiction = func(c Contradiction) { found = areAlike(c.Own, own) && six.Bulletin(c.Others) == nil }
		for _, b := range c.arrivals {
			board.Add(b.GetSignatures()[0].GetKeeper(), []*pb.Bulletin{b}, newsOf(7))
		}
		if found != c.found {
			t.Errorf("%s: a contradiction was found: %t", name, found)
		}
	}
}
