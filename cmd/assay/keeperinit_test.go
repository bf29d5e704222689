package main

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestANewKeeperTakesNoKeysThatHaveServed(t *testing.T) {
	dir := t.TempDir()
	refused := func() bool {
		// With its context ended, the command stops where it would wait for the operator.
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		cmd := keeperInitCommand()
		cmd.SetOut(io.Discard)
		cmd.SetErr(io.Discard)
		cmd.SetArgs([]string{"--dir", dir, "--listen", "127.0.0.1:0", "keeper.example:7400"})
		err := cmd.ExecuteContext(ctx)
		return err != nil && strings.Contains(err.Error(), "have served")
	}
	for range 2 {
		if refused() {
			t.Fatal("keys that were only made are refused")
		}
	}
	if err := os.WriteFile(filepath.Join(dir, "keys", "share-2.key"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if !refused() {
		t.Error("keys with a seed share are taken for a new keeper")
	}
}
