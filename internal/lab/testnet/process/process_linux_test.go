package process

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

// TestMain lets the test binary play the children.
func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != "child" {
		os.Exit(m.Run())
	}
	switch os.Args[2] {
	case "fail":
		fmt.Fprintln(os.Stderr, "out of cheese")
		os.Exit(3)
	case "stubborn":
		signal.Ignore(syscall.SIGTERM)
	case "parent":
		p, err := Start(Spec{Binary: os.Args[0], Args: []string{"child", "stubborn"}, Log: os.DevNull})
		if err != nil || p.Ready(context.Background()) != nil || p.Pause() != nil {
			os.Exit(1)
		}
		fmt.Fprint(os.Stderr, p.cmd.Process.Pid)
	}
	fmt.Println("ready")
	if os.Args[2] == "reader" {
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(0)
	}
	time.Sleep(time.Hour)
}

func child(t *testing.T, role string) Spec {
	return Spec{Binary: os.Args[0], Args: []string{"child", role}, Log: filepath.Join(t.TempDir(), "log")}
}

func mustStart(t *testing.T, spec Spec) *Process {
	t.Helper()
	p, err := Start(spec)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Kill)
	if err := p.Ready(t.Context()); err != nil {
		t.Fatal(err)
	}
	return p
}

func stat(pid int) procfs.ProcStat {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}
	}
	s, _ := proc.Stat()
	return s
}

func TestPausedChildDiesWithItsKilledParent(t *testing.T) {
	spec := child(t, "parent")
	parent := mustStart(t, spec)
	var pid int
	if _, err := fmt.Sscan(string(tail(spec.Log)), &pid); err != nil || stat(pid).State != "T" {
		t.Fatalf("no paused child: %v", err)
	}
	parent.Kill()
	for giveUp := time.After(time.Minute); stat(pid).State != "" && stat(pid).State != "Z"; {
		select {
		case <-time.After(time.Millisecond):
		case <-giveUp:
			t.Fatal("the child outlived its parent")
		}
	}
}

func TestNiceLowersOnlyTheChild(t *testing.T) {
	before, spec := stat(os.Getpid()).Nice, child(t, "idle")
	spec.Nice = 5
	if got := stat(mustStart(t, spec).cmd.Process.Pid).Nice; got != min(before+5, 19) {
		t.Errorf("the child's nice value is %d and its parent's %d", got, before)
	}
	if got := stat(mustStart(t, child(t, "idle")).cmd.Process.Pid).Nice; got != before {
		t.Errorf("the next child's nice value is %d, not %d", got, before)
	}
}

func TestPeakMemoryIsTheChildsOwn(t *testing.T) {
	const size = 256 << 20
	ballast := strings.Repeat("x", size)
	p := mustStart(t, child(t, "idle"))
	p.Stop(t.Context())
	if peak := p.Usage().PeakRSSBytes; peak == 0 || peak >= uint64(len(strings.TrimSpace(ballast))) {
		t.Errorf("peak of %d bytes", peak)
	}
}

func TestStopFallsBackOnKill(t *testing.T) {
	p := mustStart(t, child(t, "stubborn"))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	p.Stop(ctx)
	if err := p.Wait(t.Context()); err == nil || !strings.Contains(err.Error(), "killed") {
		t.Errorf("got %v", err)
	}
}

func TestClosedInputReachesTheChild(t *testing.T) {
	p := mustStart(t, child(t, "reader"))
	p.CloseInput()
	if err := p.Wait(t.Context()); err != nil {
		t.Error(err)
	}
}

func TestCrashIsReportedWithTheLog(t *testing.T) {
	crashes := make(chan error, 1)
	if _, err := StartNode("mouse", child(t, "fail"), func(err error) { crashes <- err }); err != nil {
		t.Fatal(err)
	}
	if got := (<-crashes).Error(); !strings.Contains(got, "mouse ended by itself") || !strings.Contains(got, "out of cheese") {
		t.Error(got)
	}
}

func TestNodeRunsOnlyWhileNoFaultLasts(t *testing.T) {
	n, err := StartNode("n", child(t, "idle"), func(err error) { t.Error(err) })
	if err != nil {
		t.Fatal(err)
	}
	defer n.Kill()
	kill := func() error { n.Kill(); return nil }
	for i, step := range []struct {
		do   func() error
		want string
	}{
		{n.Pause, "paused"}, {kill, "down"}, {kill, "down"}, {n.Restart, "down"}, {n.Restart, "paused"},
		{n.Pause, "paused"}, {n.Resume, "paused"}, {n.Resume, "running"},
	} {
		if err := step.do(); err != nil {
			t.Fatal(err)
		}
		got := "down"
		if n.process != nil {
			got = map[bool]string{true: "paused", false: "running"}[stat(n.process.(*Process).cmd.Process.Pid).State == "T"]
		}
		if got != step.want || n.Running() != (got == "running") {
			t.Fatalf("after step %d it is %s, not %s", i, got, step.want)
		}
	}
}

func TestAStarvedNodeTakesTurnsAndCountsAsRunning(t *testing.T) {
	n, err := StartNode("n", child(t, "idle"), func(err error) { t.Error(err) })
	check(t, err)
	defer n.Kill()
	stopped := func() bool { return stat(n.process.(*Process).cmd.Process.Pid).State == "T" }
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- n.Starve(ctx, 0.5) }()
	for _, want := range []bool{true, false, true} {
		eventually(t, "its turn changes", func() bool { return stopped() == want })
		if !n.Running() {
			t.Error("it does not count as running")
		}
	}
	check(t, n.Pause())
	cancel()
	check(t, <-ended)
	if !stopped() {
		t.Error("the end of its starving also ended a pause")
	}
	check(t, n.Resume())
	if stopped() {
		t.Error("it is left stopped")
	}
}
