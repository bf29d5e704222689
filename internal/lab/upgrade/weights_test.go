package upgrade_test

import (
	"path/filepath"
	"testing"

	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestAnUpgradeFromRules1TakesAFifthOfAnAbsentHostsWeight(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := unpackPhase(t, protocol.Version1, "waiting")
	n := startKeepers(t, s.layout, s.atMs)
	n.awaitUpgrade()
	before := get(n.client.GetAccount(n.ctx, &pb.GetAccountRequest{Host: "bob"})).GetAccount().GetWeight()
	n.release()
	// Only one host is upgraded in time, but so late that it gets only the least score.
	const name = "alice"
	h := host.New(host.Config{
		Network: protocol.NetworkID(n.Network), Key: get(keys.Load(filepath.Join(s.layout.Hosts(), name, keys.HostFile))),
		Seals: host.NewSeals(n.Network), API: n.connect(), Pool: host.NewPool(1), Log: n.logger(),
		Plan: func(uint64) host.Plan { return host.Plan{Target: s.epoch.GetParams().GetMinScore()} },
	})
	n.run(name, func() error { return h.Run(n.ctx) })
	n.await("the claim is opened", func(status *pb.GetStatusResponse) bool {
		e := status.GetEpoch()
		if e.GetPhase() == pb.Phase_PHASE_WAITING {
			n.wallMs.Store(max(n.wallMs.Load(), e.GetDueAt()))
		} else if e.GetPhase() == pb.Phase_PHASE_WORK && e.GetCounts().GetClaims() > 0 {
			n.step(status)
		}
		return e.GetCounts().GetOpened() > 0
	})
	n.settleWithoutHosts(openEpoch)
	absent := get(n.client.GetHost(n.ctx, &pb.GetHostRequest{Epoch: openEpoch, Host: "bob"})).GetHost().GetPayout()
	if absent.GetNextWeight() != protocol.NextWeight(before, 0) {
		t.Errorf("an absent host goes from %d to %d", before, absent.GetNextWeight())
	}
}
