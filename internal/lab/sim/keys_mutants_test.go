//go:build mutants

package sim

import (
	"bytes"
	"os/exec"
	"testing"

	bt "kestrelgrid.example/assay/internal/lab/buildtest"
)

// No schedule lasts for a recovery key's delay, or has an owner, so the ledger's own tests must catch some of these.
func TestPlantedBugsOfKeysAreCaught(t *testing.T) {
	const simulation, rules = ".", "../../ledger"
	for name, c := range map[string]struct {
		bug     bt.Mutation
		catcher string
	}{
		"a grant has every right":        {bt.Never("grant-right"), simulation},
		"a grant never ends":             {bt.Never("grant-end"), simulation},
		"a grant has no limit":           {bt.Never("grant-limit"), simulation},
		"spending is forgotten":          {bt.Rewrite("grant-spent", "$place = $grant", "_ = $grant"), simulation},
		"a grant revives refused orders": {bt.Rewrite("grant-cutoff", "$subjects = $more", "_ = $more"), simulation},
		"no key is frozen":               {bt.Never("frozen-key"), simulation},
		"a takeover does not wait":       {bt.Rewrite("takeover-delay", "$begun && $over", "$begun"), rules},
		"a takeover can be replayed":     {bt.Never("takeover-replay"), rules},
		"an appointment does not wait":   {bt.Rewrite("appointment-delay", "$first || $countersigned", "true"), rules},
		"keepers change at any pace":     {bt.Never("keepers-pace"), rules},
		"any key signs for an owner":     {bt.Never("owner-key"), rules},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			overlay, err := bt.Overlay(t.TempDir(), c.bug)
			if err != nil {
				t.Fatal(err)
			}
			tests := exec.CommandContext(t.Context(), "go", "test", c.catcher, "-overlay", overlay, "-vet", "off", "-run", "Grants|RecoveryKey|Takeover")
			if out, _ := tests.CombinedOutput(); !bytes.Contains(out, []byte("--- FAIL")) {
				t.Fatalf("not caught:\n%.2000s", out)
			}
		})
	}
}
