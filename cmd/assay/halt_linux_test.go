//go:build external

package main

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestARunningKeeperWhoseDiskFailsExitsWith1(t *testing.T) {
	dir, program := t.TempDir(), builtProgram(t)
	_, err := outputOf(initCommand(), "--dir", dir, "--hosts", fileHolding(t, "name,weight\na,70000\n"), "--deal", reservedAddress(t))
	noError(t, err)
	start := func(out *bytes.Buffer, args ...string) *exec.Cmd {
		cmd := exec.CommandContext(t.Context(), program, args...)
		cmd.Stderr = out
		noError(t, cmd.Start())
		t.Cleanup(func() { _ = cmd.Wait() })
		return cmd
	}
	var said bytes.Buffer
	keeper := start(&said, "keeper", "--config", filepath.Join(dir, "keeper-1", "keeper.toml"), "--peer-listen", reservedAddress(t))
	network := filepath.Join(dir, "network.json")
	_, err = outputOf(statusCommand(), "--wait", "5m", "--network", network)
	noError(t, err)

	// With no room in any file, the keeper cannot log the order.
	noError(t, unix.Prlimit(keeper.Process.Pid, unix.RLIMIT_FSIZE, new(unix.Rlimit), nil))
	start(new(bytes.Buffer), "release", "--network", network)
	if err := keeper.Wait(); !hasExitCode(err, 1) || !strings.Contains(said.String(), "keeper 1 halted") {
		t.Errorf("it ended with %v, and said %q", err, &said)
	}
}
