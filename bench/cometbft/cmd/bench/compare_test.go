//go:build external

package main

import (
	"bytes"
	"encoding/json"
	"os/exec"
	"testing"
)

func TestCompareKeepsThePromisesThroughARestartAndEndsWithItsFigures(t *testing.T) {
	var progress bytes.Buffer
	cmd := exec.CommandContext(t.Context(), "../../../compare", "testdata/restart.toml")
	cmd.Stderr = &progress
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v\n%s%s", err, &progress, out)
	}
	lines := bytes.Split(bytes.TrimSpace(out), []byte("\n"))
	var figures map[string]float64
	if err := json.Unmarshal(lines[len(lines)-1], &figures); err != nil {
		t.Fatal(err)
	}
	for _, key := range []string{"assay_p99_s", "cometbft_p99_s", "limit_s"} {
		if figures[key] <= 0 {
			t.Errorf("the last line has no %s: %v", key, figures)
		}
	}
}
