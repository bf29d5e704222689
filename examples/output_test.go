//go:build external

package examples_test

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestAProgramFailsIfItsLastLineIsNotWrittenWhole(t *testing.T) {
	t.Parallel()
	if output, err := buildExamples(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	const example = `node --input-type=module -e 'import { run } from "./examples/cli.js"; await run(async () => console.log("x".repeat(5000)))'`
	for _, test := range []struct {
		line, said string
		code       int
	}{
		{example + ` >"$0" && test $(wc -c <"$0") = 5001`, "", 0},
		{example + ` >/dev/full`, "ENOSPC", 1},
		{`ulimit -f 1; ` + example + ` >"$0"`, "EFBIG", 1},
	} {
		cmd := exec.CommandContext(t.Context(), "sh", "-c", test.line, filepath.Join(t.TempDir(), "out"))
		cmd.Dir = "../verifier/dist"
		if said, err := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != test.code || !strings.Contains(string(said), test.said) {
			t.Errorf("%s ended with %v, and said %.300q", test.line, err, said)
		}
	}
}
