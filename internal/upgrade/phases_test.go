package upgrade_test

import (
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/audit"
	"kestrelgrid.example/assay/internal/setup"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

var exportsDir = flag.String("exports", "", "keep each upgraded network's exports under this `folder`")

// phases gives the phase in which each fixture was stopped. Format 1 has only those that are named after theirs.
var phases = map[string]string{
	"waiting": "waiting", "challenge": "challenge", "work": "work", "sealed": "sealed",
	"validation": "validation", "voting": "validation", "escalation": "escalation", "undecided": "escalation",
}

func TestAnOpenEpochFinishesAfterAnUpgrade(t *testing.T) {
	eachFormat(t, func(t *testing.T, format uint32) {
		for fixture := range phases {
			if format == protocol.Version1 && fixture != phases[fixture] {
				continue
			}
			// The short stop leaves an epoch in its phase, and the long one outlasts every window.
			for length, down := range map[string]time.Duration{"short": time.Second, "long": 5 * 365 * 24 * time.Hour} {
				t.Run(fixture+"-"+length, func(t *testing.T) {
					t.Parallel()
					upgradeAndFinish(t, format, fixture, down)
				})
			}
		}
	})
}

func upgradeAndFinish(t *testing.T, format uint32, fixture string, down time.Duration) {
	s, phase := unpackPhase(t, format, fixture), phases[fixture]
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
	n.expectAllAccepted(openEpoch, missedDuties(format, fixture)...)
	n.expectAllAccepted(further)

	for _, withOpenings := range []bool{true, false} {
		options := audit.Options{Network: n.Network, Receipts: s.receipts, Proofs: s.seen}
		options.WithoutOpenings = !withOpenings
		var receipts, proven int
		for _, e := range cleanAudit(t, n.saveExports(further, withOpenings), options).Epochs {
			rules := format
			if e.Number >= openEpoch {
				rules = protocol.Version
			}
			if e.Rules != rules || e.Upgraded != (e.Number == openEpoch && format < protocol.Version) {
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

// No host comes back to this epoch, so the keepers finish it from what the log holds.
func TestAnOpenEpochWithCheatsFinishesAfterAnUpgrade(t *testing.T) {
	s := unpackPhase(t, protocol.Version2, "cheating")
	n := startKeepers(t, s.layout, s.atMs)
	number := n.awaitUpgrade().GetNumber()
	n.await("the epoch settles", func(s *pb.GetStatusResponse) bool {
		n.wallMs.Store(max(n.wallMs.Load(), s.GetAppliedAt()+stepMs/2))
		return s.GetEpoch().GetNumber() > number
	})
	cleanAudit(t, n.saveExports(number, true), audit.Options{Network: n.Network})
	for h, err := range n.client.Hosts(n.ctx, number) {
		check(t, err)
		// Of the four false claims, host-15's is inflated and fake-3's is never opened.
		name := h.GetName()
		honest := !strings.HasPrefix(name, "fake-") && name != "host-15"
		punished := !honest && name != "fake-3"
		if isAccepted(h.GetClaim()) != honest || (h.GetPayout().GetBurnt() > 0) != punished {
			t.Errorf("the epoch ends with %v", h)
		}
	}
}

func isAccepted(claim *pb.ClaimRecord) bool {
	return protocol.Accepted(claim.GetVerdict().GetOutcome()) || protocol.Accepted(claim.GetResolution().GetOutcome())
}

// missedDuties returns the hosts that were away for a whole validation window. The upgrade from rules 1 excuses that.
func missedDuties(format uint32, fixture string) []string {
	if format == protocol.Version1 {
		return nil
	}
	return map[string][]string{"escalation": {"erin"}, "undecided": {"erin", "alice"}}[fixture]
}

// expectAllAccepted wants every running host to keep its bond and its weight in a settled epoch,
// and all but the idle ones to be paid.
func (n *network) expectAllAccepted(number uint64, idle ...string) {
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
		if isAccepted(claim) {
			accepted++
		}
		weight := claim.GetScore() * usualMs / workedMs
		if e.GetTableRule() == pb.TableRule_TABLE_RULE_BLEND {
			weight = (4*h.GetSeat().GetWeight() + weight) / 5
		}
		paid := p.GetReward() > 0 && p.GetSlotsDone() == p.GetSlotsOwed()
		if p.GetBurnt() > 0 || p.GetOffence() != pb.Offence_OFFENCE_UNSPECIFIED || p.GetNextWeight() != weight ||
			!paid && !slices.Contains(idle, h.GetName()) {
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
		root = filepath.Join(*exportsDir, strings.TrimPrefix(n.t.Name(), "TestAnOpenEpochFinishesAfterAnUpgrade/"))
	}
	dir := filepath.Join(root, name)
	check(n.t, os.MkdirAll(dir, 0o755))
	check(n.t, setup.WriteNetwork(setup.Layout(root).Network(), n.Network, n.GetKeepers()))
	for number := uint64(1); number <= last; number++ {
		check(n.t, os.WriteFile(filepath.Join(dir, epochName(number)), exportBytes(n.t, export(n.ctx, number)), 0o644))
	}
	return dir
}
