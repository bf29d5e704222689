//go:build mutants

package sim

import (
	"bytes"
	"os/exec"
	"testing"

	bt "kestrelgrid.example/assay/internal/lab/buildtest"
)

func TestPlantedBugsOfBansAreCaught(t *testing.T) {
	for name, bug := range map[string]bt.Mutation{
		"a banned claim counts":       bt.Rewrite("banned-claim", "$protocol.BannedIn($ban, $epoch)", "false"),
		"a banned host stays":         bt.Rewrite("banned-weight", "$stays && !$p.GetBanned()", "$stays"),
		"a banned owner enrols":       bt.Rewrite("banned-owner", "$ban != nil", "false"),
		"a banned fleet keeps weight": bt.Rewrite("banned-fleet", "$own || $owners", "$own"),
		"a ban never ends":            bt.Never("ban-ends"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			overlay, err := bt.Overlay(t.TempDir(), bug)
			if err != nil {
				t.Fatal(err)
			}
			tests := exec.CommandContext(t.Context(), "go", "test", ".", "-overlay", overlay, "-vet", "off", "-run", "BansHold")
			if out, _ := tests.CombinedOutput(); !bytes.Contains(out, []byte("bans broken")) {
				t.Fatalf("not caught:\n%.2000s", out)
			}
		})
	}
}
