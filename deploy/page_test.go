//go:build external && linux

package deploy

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/lab/buildtest"
	"kestrelgrid.example/assay/internal/lab/testnet/run"
	"kestrelgrid.example/assay/internal/operator/backup"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const bearsEverything = "Of 6 keepers, 2 may be down. Any one site may be lost. One that lies cannot fork the record.\n"

// freePair returns a free address whose next port is free too.
func freePair(t *testing.T) string {
	for {
		address, reservation, err := run.ReservePort()
		get(0, err)
		t.Cleanup(func() { _ = reservation.Close() })
		at := netip.MustParseAddrPort(address)
		next := netip.AddrPortFrom(at.Addr(), at.Port()+1).String()
		if second, err := net.ListenPacket("udp", next); err == nil {
			t.Cleanup(func() { _ = second.Close() })
			if listener, err := net.Listen("tcp", next); err == nil && listener.Close() == nil {
				return address
			}
		}
	}
}

// buildOnce links the program for all of this package's tests.
var buildOnce = sync.OnceValues(func() (program string, err error) {
	if programFolder, err = os.MkdirTemp("", "assay-program"); err != nil {
		return "", err
	}
	return buildtest.Program(programFolder)
})

// build returns the path of the assay program, which other tests use too.
func build(t *testing.T) string {
	program, err := buildOnce()
	if err != nil {
		t.Fatal(err)
	}
	return program
}

// followPage runs a page's sh blocks in a folder, with some more variables.
func followPage(t *testing.T, page, dir string, variables ...string) {
	bin := filepath.Dir(build(t))
	var script string
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(get(os.ReadFile("../docs/"+page)), -1) {
		script += string(block[1])
	}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	shell := exec.CommandContext(ctx, "bash", "-euv", "-o", "pipefail", "-c", script)
	shell.Env = append(os.Environ(), "PATH="+bin+":"+os.Getenv("PATH"), "no_proxy=127.0.0.1", "ASSAY_WAIVE=")
	shell.Env = append(shell.Env, variables...)
	for _, name := range strings.Fields("K1 K2 K3 K4 K5 K6 K7 RELAY RELAY2 SITE") {
		shell.Env = append(shell.Env, name+"="+freePair(t))
	}
	transcript := get(os.Create(filepath.Join(dir, "page.log")))
	defer transcript.Close()
	shell.Dir, shell.Stdout, shell.Stderr, shell.SysProcAttr = dir, transcript, transcript, &syscall.SysProcAttr{Setpgid: true}
	t.Cleanup(func() {
		for _, log := range get(filepath.Glob(filepath.Join(dir, "*.log"))) {
			if t.Failed() {
				t.Logf("%s:\n%s", filepath.Base(log), get(os.ReadFile(log)))
			}
		}
	})
	get(0, shell.Start())
	defer func() { _ = syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) }() // whatever a failure left running
	if err := shell.Wait(); err != nil {
		t.Fatalf("the page's commands failed: %v", err)
	}
}

// settled is one epoch of a backup.
type settled struct {
	summary       *pb.Epoch
	before, after *pb.Checkpoint
	payouts       map[string]*pb.Payout
}

func readBackup(t *testing.T, dir string) (epochs []settled) {
	b := get(backup.Open(dir))
	defer b.Close()
	for number := uint64(1); number <= b.Epoch; number++ {
		e := settled{payouts: map[string]*pb.Payout{}}
		for item, err := range b.Export(t.Context(), number, true) {
			switch item := get(item, err).GetItem().(type) {
			case *pb.ExportResponse_Before:
				e.before = item.Before
			case *pb.ExportResponse_After:
				e.after = item.After
			case *pb.ExportResponse_Epoch:
				e.summary = item.Epoch
			case *pb.ExportResponse_Host:
				e.payouts[item.Host.GetName()] = item.Host.GetPayout()
			}
		}
		epochs = append(epochs, e)
	}
	return epochs
}

func TestDeploymentPageWorksAsWritten(t *testing.T) {
	dir := t.TempDir()
	followPage(t, "deployment.md", dir)
	read := func(name string) string { return string(get(os.ReadFile(filepath.Join(dir, name)))) }
	epochs := readBackup(t, filepath.Join(dir, "old-backup-b"))
	if len(epochs) < 4 {
		t.Fatalf("only %d epochs settled", len(epochs))
	}
	var left *pb.Payout
	for _, e := range epochs {
		if e.summary.GetAttempt() != epochs[0].summary.GetAttempt() || e.summary.GetDutiesExcused() || e.summary.GetParams().GetPuzzle() != "argon2id" {
			t.Errorf("an epoch had an outage, or another puzzle: %v", e.summary)
		}
		if burnt := e.after.GetTotals().GetBurnt(); burnt > 0 || e.summary.GetBackedWeight() != e.summary.GetStayingWeight() {
			t.Errorf("an epoch burnt %d, or had weight with no work behind it: %v", burnt, e.summary)
		}
		if echo := e.payouts["echo"]; echo.GetLeft() {
			left = echo
		}
		for _, name := range []string{"alpha", "bravo", "charlie", "delta"} {
			if payout := e.payouts[name]; payout.GetReward() == 0 {
				t.Errorf("%s missed epoch %d: %v", name, e.summary.GetNumber(), payout)
			}
		}
	}
	if left == nil || left.GetBond() > 0 {
		t.Errorf("echo did not leave with all its funds: %v", left)
	}
	first, last := epochs[0], epochs[len(epochs)-1]
	if first.payouts["echo"].GetReward() == 0 || last.payouts["echo"].GetNextWeight() > 0 || last.payouts["foxtrot"].GetReward() == 0 {
		t.Errorf("echo did not leave, or foxtrot did not join: %v", last.payouts)
	}
	if credited := last.after.GetTotals().GetCredited() - first.before.GetTotals().GetCredited(); credited != 2*strangersDeposit+ownersCredit {
		t.Errorf("the owner's credit, and two strangers' of which one was given twice, came to %d", credited)
	}
	checkOwner(t, dir, epochs)
	checkStranger(t, read)
	if was, is := epochs[1].summary.GetParams().GetRewardPerUnit(), last.summary.GetParams().GetRewardPerUnit(); was != 10 || is != 12 {
		t.Errorf("the reward is %d in the epoch that changed it, and %d later", was, is)
	}
	if keepers := last.after.GetRoster().GetKeepers(); len(keepers) != 6 || keepers[1].GetId() != 3 || keepers[5].GetId() != 7 {
		t.Errorf("the keepers are %v", keepers)
	}
	if !strings.Contains(read("status.txt"), bearsEverything) {
		t.Errorf("after the replacement, the status is:\n%s", read("status.txt"))
	}
	want := fmt.Sprintf(`{"name":"alpha","reward":"%d"}`, first.payouts["alpha"].GetReward())
	if !strings.Contains(read("curl.txt"), want) || read("curl.txt") != read("grpcurl.txt") {
		t.Errorf("curl read %s and grpcurl %s, want %s among them", read("curl.txt"), read("grpcurl.txt"), want)
	}
	if !strings.Contains(read("again.txt"), "0 credited now") {
		t.Errorf("the new network has forgotten an order: %s", read("again.txt"))
	}
	funds := regexp.MustCompile(`"(key|balance|bond|weight)": .*`)
	before, after := funds.FindAllString(read("alpha-before.json"), -1), funds.FindAllString(read("alpha-after.json"), -1)
	if len(before) != 4 || fmt.Sprint(before) != fmt.Sprint(after) || !strings.Contains(strings.ToLower(read("verdict.json")), "passed") {
		t.Errorf("alpha had %v, has %v in the new network, and got %s", before, after, read("verdict.json"))
	}
}

func TestPromtoolAcceptsTheAlertRulesAndTheirTests(t *testing.T) {
	runIn(t, ".", nil, "promtool", "check", "rules", "alerts.yml")
	runIn(t, ".", nil, "promtool", "test", "rules", "testdata/alerts_test.yml")
}
