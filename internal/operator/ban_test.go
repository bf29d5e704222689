package operator

import (
	"reflect"
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestSharesAreOfHoldersWithinAClass(t *testing.T) {
	account := func(key, owner, class string, weight uint64) *pb.Account {
		return &pb.Account{Key: []byte(key), Owner: []byte(owner), Class: class, Weight: weight}
	}
	before := []*pb.Account{
		account("a1", "acme", "", 15), account("a2", "acme", "", 15), account("b1", "bolt", "", 20), account("b2", "bolt", "", 20),
		account("c", "", "", 15), account("d", "", "", 15), account("alone", "", "gpu", 500),
	}
	got := liftedOverAThird(before, unbanned(before, []*pb.Account{{Key: []byte("bolt")}}))
	if want := []Holder{{Key: []byte("acme"), Before: 0.3, After: 0.5}}; !reflect.DeepEqual(got, want) {
		t.Errorf("the ban lifts %+v", got)
	}
}
