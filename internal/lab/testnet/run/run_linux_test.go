package run_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"kestrelgrid.example/assay/internal/lab/buildtest"
	"kestrelgrid.example/assay/internal/lab/testnet/report"
	"kestrelgrid.example/assay/internal/support/testmode"
)

// binary is the real program, built once for all tests.
var binary string

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "assay-test-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	if binary, err = buildtest.Program(dir); err != nil {
		panic(err)
	}
	m.Run()
}

const network = `
keepers = 5
swarms = 2
timing = {work = "4s", validation = "6s", escalation = "10s"}
puzzle = {cost = 1}
hosts = {count = 30, weights = "lognormal:1", mean_score = 512}
`

// runCommand returns `assay run` for a scenario's text, and the folder of the run.
// At their usual low priority, the hosts would get next to no time beside other tests.
func runCommand(t *testing.T, text string) (cmd *exec.Cmd, dir string) {
	t.Helper()
	file, dir := filepath.Join(t.TempDir(), "scenario.toml"), t.TempDir()
	if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return exec.CommandContext(t.Context(), binary, "run", file, "--equal-priority", "--dir", dir, "--report", filepath.Join(dir, "report.json")), dir
}

// mustPlay plays a scenario that must keep every promise, and returns its report.
func mustPlay(t *testing.T, text string) (r report.Report) {
	t.Helper()
	cmd, dir := runCommand(t, text)
	printed, err := cmd.CombinedOutput()
	t.Logf("%s", printed)
	if err != nil {
		t.Fatal(err)
	}
	saved, _ := os.ReadFile(filepath.Join(dir, "report.json"))
	if err := json.Unmarshal(saved, &r); err != nil {
		t.Fatal(err)
	}
	return r
}

// processes returns the processes whose command line has the given text.
func processes(t *testing.T, text string) (found []procfs.Proc) {
	t.Helper()
	all, err := procfs.AllProcs()
	if err != nil {
		t.Fatal(err)
	}
	for _, proc := range all {
		if args, _ := proc.CmdLine(); len(args) > 0 && args[0] == binary && strings.Contains(strings.Join(args, " "), text) {
			found = append(found, proc)
		}
	}
	return found
}

func awaitProcesses(t *testing.T, text string, want int) {
	t.Helper()
	for giveUp := time.Now().Add(time.Minute); len(processes(t, text)) != want; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(giveUp) {
			t.Fatalf("%d processes have %q in their command line, want %d", len(processes(t, text)), text, want)
		}
	}
}

func TestEpochSettlesThroughFaultsAndCheats(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	cmd, dir := runCommand(t, network+`
group = [{behaviour = "fake", count = 3}, {behaviour = "inflate", count = 2, factor = 2.0, pick = "lightest"}]
fault = [
  {epoch = 1, at = "seal+20ms", action = "rollback", target = "leader", for = "1s"},
  {epoch = 1, at = "seal+20ms", action = "partition", target = "hosts:50%", for = "500ms"},
  {epoch = 1, at = "deadline+500ms", action = "kill", target = "follower", for = "0s"},
]`)
	out, err := cmd.CombinedOutput()
	if err != nil || bytes.Count(out, []byte("undone")) != 3 {
		t.Fatalf("%v\n%s", err, out)
	}
	var got report.Report
	text, _ := os.ReadFile(filepath.Join(dir, "report.json"))
	if err := json.Unmarshal(text, &got); err != nil || len(got.Epochs) != 1 {
		t.Fatalf("%v\n%s", err, text)
	}
	e := got.Epochs[0]
	if e.Honest.Passed+e.Honest.Upheld != 28 || e.Fake.Failed+e.Fake.Rejected != 5 || e.HonestHostsPunished != 0 || e.OpenAfterSettlement != 0 {
		t.Errorf("wrong outcomes:\n%s", text)
	}
	if got.HostProcesses != 2 || got.KeeperPeakRSSMB == 0 || got.HostPeakRSSMB == 0 || got.KeeperCPUS == 0 {
		t.Errorf("usage is missing:\n%s", text)
	}
	if got.HostConnections < got.HostProcesses {
		t.Errorf("connections were not counted:\n%s", text)
	}
	if out, err := exec.Command(binary, "audit", filepath.Join(dir, "exports", "epoch-1")).CombinedOutput(); err != nil {
		t.Errorf("the export fails its audit: %v\n%s", err, out)
	}
	if left := processes(t, dir); len(left) > 0 {
		t.Errorf("%d processes are left", len(left))
	}
}

// startUntilPaused starts a run and returns once it has paused a keeper for good.
func startUntilPaused(t *testing.T) (cmd *exec.Cmd, dir string, stderr io.Reader) {
	t.Helper()
	cmd, dir = runCommand(t, network+`fault = [{epoch = 1, at = "work", action = "pause", target = "keeper:1"}]`)
	pipe, err := cmd.StderrPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	lines := bufio.NewReader(pipe)
	for seen := ""; !strings.Contains(seen, "fault 1"); {
		line, err := lines.ReadString('\n')
		seen += line
		if err != nil {
			t.Fatalf("the run ended early:\n%s", seen)
		}
	}
	return cmd, dir, lines
}

func TestNoProcessOutlivesTheRunner(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	for signal, wantCode := range map[syscall.Signal]int{syscall.SIGINT: 130, syscall.SIGKILL: -1} {
		cmd, dir, _ := startUntilPaused(t)
		if n := len(processes(t, dir)); n != 9 {
			t.Errorf("%d processes, not a runner, five keepers, two swarms and an observer", n)
		}
		if err := cmd.Process.Signal(signal); err != nil {
			t.Fatal(err)
		}
		if err := cmd.Wait(); cmd.ProcessState.ExitCode() != wantCode {
			t.Errorf("after %s: %v", signal, err)
		}
		awaitProcesses(t, dir, 0)
	}
}

func TestUnplannedDeathOfAKeeperFailsTheRun(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	cmd, dir, stderr := startUntilPaused(t)
	if err := syscall.Kill(processes(t, filepath.Join(dir, "keeper-2"))[0].PID, syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	out, _ := io.ReadAll(stderr)
	if err := cmd.Wait(); cmd.ProcessState.ExitCode() != 1 || !bytes.Contains(out, []byte("keeper-2 ended by itself")) {
		t.Errorf("%v\n%s", err, out)
	}
}

func TestMajorityLostForGoodIsUnavailable(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	cmd, _ := runCommand(t, network+`fault = [{epoch = 1, at = "work", action = "kill", target = "majority"}]`)
	if out, err := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != 3 || !bytes.Contains(out, []byte("2 of 5 keepers")) {
		t.Errorf("%v\n%s", err, out)
	}
}

func TestBadScenarioStartsNothing(t *testing.T) {
	testmode.Full(t)
	cmd, dir := runCommand(t, network+"keeprs = 3")
	out, err := cmd.CombinedOutput()
	entries, _ := os.ReadDir(dir)
	if cmd.ProcessState.ExitCode() != 2 || !bytes.Contains(out, []byte(`unknown key "keeprs"`)) || len(entries) > 0 {
		t.Errorf("%v, with %d files:\n%s", err, len(entries), out)
	}
}

func TestTheSoakKeepsItsLoadRunningUntilItEnds(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	cmd := exec.CommandContext(t.Context(), binary, "soak", "--runs", "1", "--load", "2", "--dir", t.TempDir())
	cmd.Env = append(os.Environ(), "GOMAXPROCS=1")
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	awaitProcesses(t, "soak spin 2", 1)
	if err := cmd.Process.Signal(syscall.SIGINT); err != nil {
		t.Fatal(err)
	}
	if err := cmd.Wait(); cmd.ProcessState.ExitCode() != 130 {
		t.Errorf("after an interrupt: %v", err)
	}
	awaitProcesses(t, "soak spin 2", 0)
}
