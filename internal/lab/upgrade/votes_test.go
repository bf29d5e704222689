package upgrade_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/inspect/audit"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestTheFolderOfEveryFormatReachesSignedVotes(t *testing.T) {
	testmode.Full(t)
	eachFormat(t, func(t *testing.T, format uint32) {
		s := unpackPhase(t, format, "waiting")
		n := startKeepers(t, s.layout, s.atMs)
		n.startHosts(s.layout.Hosts())
		n.awaitUpgrade()
		open := uint64(openEpoch)
		for rules := max(format, protocol.Version5); rules < protocol.Version7; rules++ {
			n.activate()
			n.release()
			n.settle(open)
			open++
		}
		if format >= protocol.Version7 {
			n.release() // no activation has ended the fixture's hold
		}
		n.settle(open)
		n.expectAllAccepted(open)
		for _, seen := range s.seen {
			n.expectStillProven(seen)
		}
		options := audit.Options{Network: n.Network, WithoutOpenings: true, Receipts: s.receipts, Proofs: s.seen}
		if last := cleanAudit(t, n.saveExports(open, false), options).Epochs[open-1]; last.Rules != protocol.Version7 {
			t.Errorf("the audit reports %+v", last)
		}
		n.stop()
		n.expectNoLogOfRaft()
		startKeepers(t, s.layout, n.wallMs.Load()).expectAllAccepted(open)
	})
}

func (n *network) activate() {
	n.await("the keepers say that they know the next rules", func(*pb.GetStatusResponse) bool {
		return len(get(n.client.GetSettings(n.ctx, new(pb.GetSettingsRequest))).GetReadyKeepers()) == len(n.keepers)
	})
	get(operator.Operator{Client: n.client, Signer: n.operator()}.Activate(n.ctx, 0, patience))
}

func (n *network) expectNoLogOfRaft() {
	for _, k := range n.keepers {
		log := get(setup.PeekLog(get(get(disk.OS(n.layout.Data(k.ID()))).Sub(setup.LogFolder))))
		if log.IsRafts {
			n.t.Errorf("keeper %d is still on Raft", k.ID())
		}
		check(n.t, log.Close())
	}
}
