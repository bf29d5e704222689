//go:build external && linux && amd64

package deploy

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
)

// wine is a Windows machine of the test's own.
type wine struct {
	t   *testing.T
	env []string
	// drive is C:, where the program is and runs.
	drive string
}

func startWine(t *testing.T) *wine {
	prefix := t.TempDir()
	// Without these two libraries, Wine does not try to download Mono and Gecko.
	w := &wine{t, []string{"WINEPREFIX=" + prefix, "WINEDEBUG=-all", "WINEDLLOVERRIDES=mscoree,mshtml,winemenubuilder.exe=", "DISPLAY=", "GOOS=windows"}, filepath.Join(prefix, "drive_c")}
	// What these leave running would hold a pipe open, so their output goes nowhere.
	quietly := func(command ...string) {
		cmd := exec.Command(command[0], command[1:]...)
		cmd.Env = append(os.Environ(), w.env...)
		if err := cmd.Run(); err != nil {
			t.Fatalf("%v: %v", command, err)
		}
	}
	quietly("wineserver", "--persistent")
	t.Cleanup(func() {
		quietly("wineserver", "--kill")
		quietly("wineserver", "--wait")
	})
	quietly("wine", "wineboot", "--init")
	// Go needs ProcessPrng, which Wine 8 has only under an older name. This library has no code, and forwards the one to the other.
	system := filepath.Join(w.drive, "windows", "system32")
	if _, err := os.Stat(filepath.Join(system, "bcryptprimitives.dll")); err != nil {
		runIn(t, system, nil, "clang", "--target=x86_64-pc-windows-msvc", "-xc", "-c", os.DevNull, "-o", "empty.obj")
		runIn(t, system, nil, "lld-link", "-dll", "-noentry", "-nodefaultlib", "empty.obj", "-export:ProcessPrng=advapi32.SystemFunction036", "-out:bcryptprimitives.dll")
	}
	runIn(t, "..", w.env, "go", "build", "-buildvcs=false", "-ldflags=-s -w", "-o", w.drive, "./cmd/assay")
	return w
}

// start runs the program, and returns it with a reader of all that it has printed.
func (w *wine) start(args ...string) (_ *exec.Cmd, output func() string) {
	log := get(os.Create(filepath.Join(w.t.TempDir(), "log")))
	defer log.Close()
	cmd := exec.Command("wine", append([]string{"assay.exe"}, args...)...)
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr = w.drive, append(os.Environ(), w.env...), log, log
	get(0, cmd.Start())
	w.t.Cleanup(func() {
		if w.t.Failed() {
			w.t.Logf("%v:\n%s", args, readText(log.Name()))
		}
	})
	return cmd, func() string { return readText(log.Name()) }
}

// want runs the program to its end, and returns its output, which must have some text.
func (w *wine) want(code int, text string, args ...string) string {
	w.t.Helper()
	cmd, output := w.start(args...)
	if err := cmd.Wait(); cmd.ProcessState.ExitCode() != code || !strings.Contains(output(), text) {
		w.t.Fatalf("%v ended with %v, want %d and %q", args, err, code, text)
	}
	return output()
}

func (w *wine) write(name, text string) {
	get(0, os.WriteFile(filepath.Join(w.drive, name), []byte(text), 0o600))
}

func TestUnderWine(t *testing.T) {
	w := startWine(t)
	t.Run("the files and processes of Windows", func(t *testing.T) {
		out := runIn(t, "..", w.env, "go", "test", "-exec", "wine", "-count=1", "-vet=off", "-v", "-run", "^TestOnWindows", "./internal/storage/disk", "./internal/host/hooks", "./internal/support/stopwatch")
		if strings.Contains(out, "no tests to run") || strings.Contains(out, "SKIP") {
			t.Error(out)
		}
	})
	t.Run("other roles refuse", func(t *testing.T) {
		w.t = t
		w.want(2, "`assay keeper` needs Linux", "keeper", "--data", "data", "--keys", "keys")
		w.want(2, "systemd does not run this machine", "host", "join", "--service")
	})
	t.Run("a host joins, is paid, is killed and goes on", func(t *testing.T) {
		w.t = t
		playWindowsHost(t, w)
	})
}

// playWindowsHost has keepers whose clock waits for the host, so that no load can cost it an epoch.
func playWindowsHost(t *testing.T, w *wine) {
	c := keepertest.New(t, keepertest.Options{Measured: true})
	site := httptest.NewServer(http.FileServer(http.Dir(filepath.Dir(c.Layout.Network()))))
	defer site.Close()
	joined := w.want(0, `assay-host\host.key`, "host", "join", site.URL+"/network.json", "--network-id", fmt.Sprintf("%x", c.Operator.Network), "--name", "rig")
	key, isKey := protocol.ParseKey(strings.Fields(w.want(0, "", "host", "init"))[0])
	if !isKey || !strings.Contains(joined, fmt.Sprintf("%x", key)) {
		t.Fatalf("the application is not of the key %x", key)
	}
	get(c.AsOperator().Transfer(t.Context(), "deposit", []csvfile.Amount{{Key: key[:], Name: "rig", Amount: 1 << 40}}, operator.Credit))
	c.UseModule(wasmtest.Mix())
	w.write("mix.wasm", string(wasmtest.Mix()))
	w.write("job.txt", "")
	w.write("job.cmd", "@echo %1>>job.txt\r\n")

	startHost := func(maxScore uint64) (kill func(), log func() string) {
		cmd, log := w.start("host", "--cores", "1", "--max-score", fmt.Sprint(maxScore), "--runner", `.\assay.exe puzzle serve mix.wasm`,
			"--before-work", `.\job.cmd paused`, "--after-work", `.\job.cmd resumed`)
		kill = sync.OnceFunc(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
		t.Cleanup(kill)
		return kill, log
	}
	standing := func() *pb.Standing {
		return get(c.Client.Watch(t.Context(), &pb.WatchRequest{Host: key[:], Rules: protocol.Version})).GetStanding()
	}
	// sealAndKill returns once a claim is sealed whose host was killed before that. Keepers that a
	// busy machine holds up report an outage, which can start the work again. Then it takes another epoch.
	sealAndKill := func() (epoch uint64) {
		for {
			epoch = c.RunTo(c.Epoch().GetNumber(), pb.Phase_PHASE_WORK).GetNumber()
			kill, log := startHost(keepertest.Score)
			until(t, "it has claimed", func() bool { return standing().GetScore() == keepertest.Score })
			until(t, "its runner works", func() bool { return strings.Contains(log(), "the runner passed its tests") })
			w.want(0, `"running": true`, "host", "status", "--json")
			kill()
			if c.RunTo(epoch, pb.Phase_PHASE_VALIDATION).GetNumber() == epoch && standing().GetScore() == keepertest.Score {
				return epoch
			}
		}
	}
	for range 3 {
		epoch := sealAndKill()
		kill, log := startHost(0)
		until(t, "it has opened its claim and done any duties", func() bool { return standing().GetOpened() && strings.Contains(log(), "a restart is safe") })
		c.RunTo(epoch+1, pb.Phase_PHASE_WORK)
		paid := get(c.Client.GetHost(t.Context(), &pb.GetHostRequest{Epoch: epoch, Host: "rig"})).GetHost().GetPayout()
		if paid.GetReward() == 0 || paid.GetBurnt() > 0 {
			t.Fatalf("epoch %d gave it %v", epoch, paid)
		}
		kill()
	}

	// With no limit, it keeps the customer's job paused until it is killed.
	job := func() string { return readText(filepath.Join(w.drive, "job.txt")) }
	earlier := len(job())
	kill, _ := startHost(puzzle.MaxScore)
	until(t, "the job is paused", func() bool { return strings.Contains(job()[earlier:], "paused") })
	kill()
	until(t, "the job is resumed", func() bool { return strings.HasSuffix(job(), "resumed\r\n") })
}
