package run_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/support/testmode"
)

// From half of the work phase on, posts take so long that they miss the seal. So each host keeps the
// claim that it posted at 30%. The bounds leave a busy machine a second or so either way.
func TestSteadyHostsLoseThePayOfRaisesThatNeverArrive(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	requests := filepath.Join(t.TempDir(), "requests")
	r := mustPlay(t, modulePaths(t, fmt.Sprintf(`
steady_work = true
keepers = 1
swarms = 1
timing = {work = "10s", validation = "8s", escalation = "8s"}
puzzle = {kind = MIX, cost = 1}
hosts = {count = 4, mean_score = 10_000, runner = ["sh", "-c", 'tee -a "$0" | "$1" puzzle serve "$2"', %q, %q, MIX]}
fault = [{epoch = 1, at = "work+5s", action = "delay", target = "hosts:100%%", by = "5s", for = "4900ms"}]
`, requests, binary)))
	e := r.Epochs[0]
	if e.HonestPayLost < 0.55 || e.HonestPayLostWorst > 0.85 {
		t.Errorf("hosts lost %v of their pay, and one %v; want about 0.7", e.HonestPayLost, e.HonestPayLostWorst)
	}
	if asked, err := os.ReadFile(requests); strings.Count(string(asked), "\n") < 50 {
		t.Errorf("the hosts' runner was hardly used (%v):\n%s", err, asked)
	}
	const openedOutputs = 512
	if r.BytesSentPerHost < openedOutputs || r.BytesReceivedPerHost == 0 || e.ArchiveBytesPerHost[archive.Record] == 0 || r.WorstAckMS < 1000 {
		t.Errorf("a figure is too low to be true: %+v", r)
	}
}
