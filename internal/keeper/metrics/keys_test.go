package metrics

import (
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestANewQuotaChangesTheKeysChecksum(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{256}})
	for id, quota := range map[string]uint64{"small": 100, "large": 9_000_000} {
		before := keysChecksum(n.Open())
		grant := &pb.Grant{Key: n.NewHost("server").Public(), Rights: []pb.Right{pb.Right_RIGHT_HOLD}, Quota: quota}
		if err := n.Order(&pb.Order{Id: id, Grants: []*pb.Grant{grant}}).Err; err != nil || keysChecksum(n.Open()) == before {
			t.Errorf("a %s quota leaves it as it was (%v)", id, err)
		}
	}
}
