package main

import (
	"encoding/json"
	"path/filepath"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/knownbug"
)

func TestKnownIssueSettlementProofVouchesTooMuch(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	c.Play()
	export := filepath.Join(t.TempDir(), "epoch-1")
	expectOn(t, c, exportCommand(), 0, "Wrote", "--epoch", "1", "--out", export)
	unchecked := func(flags ...string) []string {
		var report struct{ Unchecked []string }
		noError(t, json.Unmarshal([]byte(expectOn(t, c, auditCommand(), 0, "", append(flags, export, "--json")...)), &report))
		return report.Unchecked
	}
	settlement := fileHolding(t, expectOn(t, c, verdictCommand(), 0, "", "--epoch", "1", "--host", "host-0", "--json"))
	// The proof covers only claimants' and validators' payouts: no other account, order or setting.
	with := unchecked("--proof", settlement)
	knownbug.Want(t, len(with) > 0, "with the proof the audit leaves %q unchecked, and without it %q", with, unchecked())
}
