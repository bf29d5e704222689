package relay_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestOnlyTheOperatorRenewsARelaysCertificate(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{}, 1)
	stored := func() string { return string(get(n.Layout.Relay(1).Relay()).CertPEM()) }
	old := stored()
	_, err := operator.Operator{Client: n.Client, Signer: n.Hosts[0].Signer}.RenewRelays(t.Context(), n.Authority)
	if pb.ReasonOf(err) != pb.Reason_REASON_BAD_SIGNATURE || stored() != old {
		t.Errorf("a host's key got %v", err)
	}
	if renewed := get(n.AsOperator().RenewRelays(t.Context(), n.Authority)); len(renewed) != 1 || stored() == old {
		t.Errorf("the operator renewed %v", renewed)
	}
}
