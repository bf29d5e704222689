package upgrade_test

import (
	"flag"
	"os"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/audit"
	"kestrelgrid.example/assay/internal/setup"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

var exportsDir = flag.String("exports", "", "keep each upgraded network's exports under this `folder`")

func TestAnOpenEpochFinishesAfterAnUpgrade(t *testing.T) {
	for _, phase := range []string{"waiting", "challenge", "work", "sealed", "validation", "escalation"} {
		// The short stop leaves an epoch in its phase, and the long one outlasts every window.
		for length, down := range map[string]time.Duration{"short": time.Second, "long": 5 * 365 * 24 * time.Hour} {
			t.Run(phase+"-"+length, func(t *testing.T) {
				t.Parallel()
				upgradeAndFinish(t, phase, down)
			})
		}
	}
}

func upgradeAndFinish(t *testing.T, phase string, down time.Duration) {
	s := unpackPhase(t, phase)
	if pb.Word(s.epoch.GetPhase()) != phase || len(s.seen) != int(s.epoch.GetCounts().GetPassed()) {
		t.Fatalf("the fixture has %d verdicts, and was stopped in %v", len(s.seen), s.epoch)
	}
	n := startKeepers(t, s.layout, s.atMs+down.Milliseconds())
	n.startHosts(s.layout.Hosts())
	upgraded := n.awaitUpgrade()
	if s.epoch.GetSeal() != nil && !proto.Equal(upgraded.GetSeal(), s.epoch.GetSeal()) {
		t.Errorf("the seal is %v, and was %v", upgraded.GetSeal(), s.epoch.GetSeal())
	}
	if phase == "waiting" {
		// The operator's hold outlasts the upgrade.
		if upgraded.GetPhase() != pb.Phase_PHASE_WAITING || upgraded.GetHoldEpoch() != openEpoch {
			t.Fatalf("a held epoch became %v", upgraded)
		}
		n.release()
	}
	const further = openEpoch + 1
	n.settle(further)
	for _, seen := range s.seen {
		n.expectStillProven(seen)
	}
	n.expectAllAccepted(openEpoch)
	n.expectAllAccepted(further)

	for _, withOpenings := range []bool{true, false} {
		options := audit.Options{Network: n.Network, Receipts: s.receipts, Proofs: s.seen}
		options.WithoutOpenings = !withOpenings
		var receipts, proven int
		for _, e := range cleanAudit(t, n.saveExports(further, withOpenings), options).Epochs {
			if (e.Rules == protocol.Version) != (e.Number >= openEpoch) || e.Upgraded != (e.Number == openEpoch) {
				t.Errorf("the audit reports %+v", e)
			}
			receipts += e.Receipts
			proven += e.Proven
		}
		if receipts != len(s.receipts) || proven != len(s.seen) {
			t.Errorf("the audit bears out %d receipts and %d verdicts", receipts, proven)
		}
	}

	// What the upgraded keepers stored opens again.
	n.stop()
	again := startKeepers(t, s.layout, n.wallMs.Load())
	again.expectAllAccepted(further)
}

// expectAllAccepted wants every running host to keep its bond and its weight in a settled epoch, and to be paid.
func (n *network) expectAllAccepted(number uint64) {
	n.t.Helper()
	accepted := 0
	found, err := n.client.GetEpoch(n.ctx, &pb.GetEpochRequest{Epoch: number})
	check(n.t, err)
	// The time for hosts to come back can lengthen the work phase, and weights are for its usual length.
	e := found.GetEpoch()
	usualMs, workedMs := uint64(e.GetParams().GetWorkMs()), uint64(e.GetSealAt()-e.GetWorkAt())
	for h, err := range n.client.Hosts(n.ctx, number) {
		check(n.t, err)
		claim, p := h.GetClaim(), h.GetPayout()
		if protocol.Accepted(claim.GetVerdict().GetOutcome()) || protocol.Accepted(claim.GetResolution().GetOutcome()) {
			accepted++
		}
		if p.GetBurnt() > 0 || p.GetOffence() != pb.Offence_OFFENCE_UNSPECIFIED || p.GetReward() == 0 ||
			p.GetSlotsDone() != p.GetSlotsOwed() || p.GetNextWeight() != claim.GetScore()*usualMs/workedMs {
			n.t.Errorf("in epoch %d, %s claimed %d and got %v", number, h.GetName(), claim.GetScore(), p)
		}
	}
	if accepted != len(scores) {
		n.t.Errorf("epoch %d accepted %d claims", number, accepted)
	}
}

// saveExports writes epochs 1 to last into a folder, and returns that.
func (n *network) saveExports(last uint64, withOpenings bool) string {
	root, name, export := n.t.TempDir(), "pruned", n.client.ExportWithoutOpenings
	if withOpenings {
		name, export = "exports", n.client.Export
	}
	if *exportsDir != "" {
		root = filepath.Join(*exportsDir, filepath.Base(n.t.Name()))
	}
	dir := filepath.Join(root, name)
	check(n.t, os.MkdirAll(dir, 0o755))
	check(n.t, setup.WriteNetwork(setup.Layout(root).Network(), n.Network, n.GetKeepers()))
	for number := uint64(1); number <= last; number++ {
		check(n.t, os.WriteFile(filepath.Join(dir, epochName(number)), exportBytes(n.t, export(n.ctx, number)), 0o644))
	}
	return dir
}
