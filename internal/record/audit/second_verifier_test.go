//go:build external

package audit

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"kestrelgrid.example/assay/internal/ledger"
)

func TestTheSecondVerifierCatchesTheSameForgeries(t *testing.T) {
	h := newHistory(t)
	h.secondVerifier = runSecondVerifier
	h.forgeAll(t)
}

func runSecondVerifier(t *testing.T, options Options, files []*file) (discrepancy bool) {
	t.Helper()
	exports, network := t.TempDir(), ""
	for i, f := range files {
		must(0, os.WriteFile(filepath.Join(exports, fmt.Sprint("export-", i)), f.bytes(), 0o600))
	}
	if options.Network != nil {
		network = filepath.Join(t.TempDir(), "network.json")
		must(0, os.WriteFile(network, must(protojson.Marshal(options.Network)), 0o600))
	}
	cmd := exec.CommandContext(t.Context(), "node", "../../../verifier/dist/src/main.js", exports, "--network="+network)
	if options.WithoutOpenings {
		cmd.Args = append(cmd.Args, "--without-openings")
	}
	said, err := cmd.CombinedOutput()
	t.Logf("the second verifier says: %s", said)
	if err != nil && cmd.ProcessState.ExitCode() != 1 {
		t.Fatal(err)
	}
	return err != nil
}

func TestTheSecondVerifierRefusesADamagedListOfKeepers(t *testing.T) {
	f := newWorld(t, ledger.CombineBLS).play()
	f.network.GetKeepers()[0].Address += "0"
	if !runSecondVerifier(t, Options{}, []*file{f}) {
		t.Error("it passed")
	}
}
