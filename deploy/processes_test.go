//go:build external && linux

package deploy

import (
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// patience bounds a wait for something that must happen.
const patience = 2 * time.Minute

func until(t *testing.T, what string, done func() bool) {
	t.Helper()
	for start := time.Now(); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Since(start) > patience {
			t.Fatalf("waited in vain until %s", what)
		}
	}
}

// startProcess runs a command until it is stopped, or the test ends. It must then exit with code 0.
func startProcess(t *testing.T, process *exec.Cmd) (stop func()) {
	log := get(os.Create(filepath.Join(t.TempDir(), "log")))
	process.Stdout, process.Stderr = log, log
	get(0, process.Start())
	stop = sync.OnceFunc(func() {
		_ = process.Process.Signal(syscall.SIGTERM) // Wait reports an earlier end
		if err := process.Wait(); err != nil {
			t.Errorf("%v: %v", process.Args, err)
		}
	})
	t.Cleanup(func() {
		stop()
		get(0, log.Close())
		if t.Failed() {
			t.Logf("%v:\n%s", process.Args, readText(log.Name()))
		}
	})
	return stop
}

// awaitSettlement waits until the open epoch has settled, and returns its number.
func awaitSettlement(t *testing.T, c *client.Client) uint64 {
	t.Helper()
	epoch := func() uint64 { return get(c.Watch(t.Context(), new(pb.WatchRequest))).GetEpoch().GetNumber() }
	open := epoch()
	until(t, "an epoch has settled", func() bool { return epoch() > open })
	return open
}
