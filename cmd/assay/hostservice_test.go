//go:build linux

package main

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/deploy/systemd"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/setup/service"
	"kestrelgrid.example/assay/internal/support/testmode"
)

const (
	installedUnit  = "etc/systemd/system/assay-host.service"
	installedFlags = installedUnit + ".d/flags.conf"
	installedHost  = "var/lib/assay-host/"
)

// mockMachine makes the current folder that of a machine whose systemd only notes its calls. It fails them while there is a file "broken".
func mockMachine(t *testing.T) {
	root, mocks := t.TempDir(), t.TempDir()
	t.Chdir(root)
	noError(t, os.MkdirAll("run/systemd/system", 0o700))
	for _, name := range []string{"systemctl", "systemd-sysusers"} {
		script := fmt.Sprintf("#!/bin/sh\necho %s \"$@\" >>calls\n[ ! -e broken ] || { echo no bus; exit 1; }\n", name)
		noError(t, os.WriteFile(filepath.Join(mocks, name), []byte(script), 0o700))
	}
	t.Setenv("PATH", mocks)
	before := serviceMachine
	serviceMachine = service.Machine(root)
	t.Cleanup(func() { serviceMachine = before })
}

func contentOf(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	noError(t, err)
	return string(content)
}

func wantJoinToFail(t *testing.T, want string, args ...string) {
	t.Helper()
	if _, err := outputOf(hostCommand(), append([]string{"join", "--service"}, args...)...); err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("%v gives %v, want %q", args, err, want)
	}
}

func TestJoinLeavesAServiceAndIsSafeToRepeat(t *testing.T) {
	testmode.Full(t)
	c := keepertest.New(t, keepertest.Options{})
	site := httptest.NewServer(http.FileServer(http.Dir(filepath.Dir(c.Layout.Network()))))
	defer site.Close()
	mockMachine(t)
	t.Setenv("ASSAY_MAX_SCORE", "900")
	noError(t, os.WriteFile("broken", nil, 0o600))
	first := []string{site.URL + "/network.json", "--network-id", fmt.Sprintf("%x", c.Operator.Network), "--name", "rig", "--cores", "2", "--runner", `/bin/sh a\ b`}
	wantJoinToFail(t, "no bus", first...)
	key := contentOf(t, installedHost+"host.key")
	noError(t, os.Remove("broken"))
	noError(t, os.Remove("calls"))
	application, err := outputOf(hostCommand(), append([]string{"join", "--service"}, first...)...)
	if err != nil || strings.Count(application, "\n") != 1 {
		t.Errorf("it printed %q, and gave %v", application, err)
	}
	const calls = "systemd-sysusers --inline u assay\nsystemctl daemon-reload\nsystemctl enable assay-host\nsystemctl restart assay-host\nsystemctl is-active assay-host\n"
	if got := contentOf(t, "calls"); got != calls {
		t.Errorf("it ran:\n%s", got)
	}
	// With no flags, it keeps those that it had.
	t.Setenv("ASSAY_MAX_SCORE", "")
	noError(t, errorOf(outputOf(hostCommand(), "join", "--service")))
	const start = `ExecStart=/usr/local/bin/assay host --dir /var/lib/assay-host "--cores=2" "--max-score=900" "--runner=/bin/sh a\\ b"` + "\n"
	if got := contentOf(t, installedFlags); !strings.HasSuffix(got, start) {
		t.Errorf("the drop-in is:\n%s", got)
	}
	if contentOf(t, installedHost+"host.key") != key || contentOf(t, installedUnit) != string(systemd.HostUnit) || exists(defaultHostFolder) {
		t.Error("the key has changed, the unit is not the shipped one, or there is a second folder")
	}
	if info, err := os.Stat("usr/local/bin/assay"); err != nil || info.Mode() != 0o755 {
		t.Errorf("the program is %v (%v)", info, err)
	}
}

func TestAHostThatHasAKeyAndAFileButNoURLBecomesAService(t *testing.T) {
	testmode.Full(t)
	c := keepertest.New(t, keepertest.Options{})
	mockMachine(t)
	noError(t, errorOf(outputOf(hostCommand(), "init")))
	wantJoinToFail(t, "mv -T assay-host ", "--network", c.Layout.Network())
	noError(t, os.MkdirAll("var/lib", 0o700))
	noError(t, os.Rename(defaultHostFolder, installedHost))
	noError(t, errorOf(outputOf(hostCommand(), "join", "--service", "--network", c.Layout.Network())))
	if kept, err := client.ReadNetwork(installedHost + "network.json"); !proto.Equal(kept, c.Network) || exists(installedFlags) {
		t.Errorf("it has flags, or the network %v (%v)", kept, err)
	}
}

func TestAServiceThatEndsAtOnceIsReported(t *testing.T) {
	testmode.Full(t)
	c := keepertest.New(t, keepertest.Options{})
	mockMachine(t)
	noError(t, os.WriteFile(filepath.Join(os.Getenv("PATH"), "systemctl"), []byte("#!/bin/sh\n[ $1 != is-active ]\n"), 0o700))
	wantJoinToFail(t, "it has ended at once", "--name", "rig", "--network", c.Layout.Network())
}

func TestAServiceThatCouldNotRunIsRefusedBeforeAnythingIsMade(t *testing.T) {
	mockMachine(t)
	wantJoinToFail(t, "leave out --dir", "--name", "rig", "--dir", "elsewhere")
	wantJoinToFail(t, "go together", "--name", "rig", "--before-work", "/bin/sh")
	wantJoinToFail(t, "--runner", "--name", "rig", "--runner", "missing")
	noError(t, os.WriteFile("runner.sh", nil, 0o755))
	wantJoinToFail(t, "/runner.sh in place of runner.sh", "--name", "rig", "--runner", "/bin/sh runner.sh")
	wantJoinToFail(t, "/runner.sh in place of runner.sh", "--name", "rig", "--runner", "/bin/sh --file=runner.sh")
	noError(t, os.MkdirAll("usr/local/bin", 0o700))
	noError(t, os.WriteFile("usr/local/bin/assay", []byte("a keeper's release"), 0o700))
	wantJoinToFail(t, "assay differs from this release's", "--name", "rig")
	noError(t, os.RemoveAll("run"))
	wantJoinToFail(t, "systemd does not run this machine", "--name", "rig")
	if exists("var") || exists("etc") || exists("calls") || exists(defaultHostFolder) {
		t.Error("something was made")
	}
	if _, err := usablePath("/home/ann/runner", service.Run); err == nil || !bytes.Contains(systemd.HostUnit, []byte("\nProtectHome=yes\n")) {
		t.Errorf("a runner in a home folder gives %v, or the unit no longer hides those", err)
	}
}
