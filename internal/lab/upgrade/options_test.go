package upgrade_test

import (
	"encoding/hex"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/inspect/audit"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestAMarketKeepsItsOptions(t *testing.T) {
	eachFormat(t, func(t *testing.T, format uint32) {
		if format >= protocol.Version5 {
			expectOptionsKept(t, format)
		}
	})
}

func expectOptionsKept(t *testing.T, format uint32) {
	s := unpackPhase(t, format, "options")
	n := startKeepers(t, s.layout, s.atMs)
	n.awaitUpgrade()
	expectReleasedExport(t, exportBytes(t, n.client.Export(n.ctx, openEpoch)), s.beside("seen", epochName(openEpoch)))
	cleanAudit(t, n.saveExports(openEpoch, true), audit.Options{Network: n.Network, Receipts: s.receipts})

	now := get(n.client.GetSettings(n.ctx, new(pb.GetSettingsRequest)))
	sizes := []int{len(now.GetGrants()), len(now.GetUsage()), len(now.GetNextClasses()), proto.Size(now.GetRecovery()), int(now.GetPayoutDelayMs())}
	if slices.Contains(sizes, 0) || now.GetEpoch().GetPeakPace() == 0 {
		t.Errorf("the settings are %v", now)
	}
	for _, was := range n.accountsAfter(openEpoch) {
		is := get(n.client.GetAccount(n.ctx, &pb.GetAccountRequest{Host: hex.EncodeToString(was.GetKey())})).GetAccount()
		if !proto.Equal(is, was) {
			t.Errorf("an account is %v, and was %v", is, was)
		}
	}
}
