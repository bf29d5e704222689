package upgrade_test

import (
	"encoding/hex"
	"path/filepath"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/record/audit"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestAMarketOfVersion5KeepsItsOptions(t *testing.T) {
	t.Parallel()
	s := unpackPhase(t, protocol.Version5, "options")
	n := startKeepers(t, s.layout, s.atMs)
	n.awaitUpgrade()
	expectReleasedExport(t, exportBytes(t, n.client.Export(n.ctx, openEpoch)), filepath.Join(string(s.layout), "..", "seen", epochName(openEpoch)))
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
