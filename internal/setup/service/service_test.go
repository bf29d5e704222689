//go:build external && linux

package service

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestSystemdReadsTheInstalledUnitAndItsFlagsAsText(t *testing.T) {
	analyze, missing := exec.LookPath("systemd-analyze")
	m, mocks := Machine(t.TempDir()), t.TempDir()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	check(missing)
	check(os.MkdirAll(m.at(bootedMark), 0o700))
	for _, name := range []string{"systemctl", "systemd-sysusers"} {
		check(os.Symlink("/bin/true", filepath.Join(mocks, name)))
	}
	t.Setenv("PATH", mocks)
	installation, err := m.Prepare("/bin/true")
	check(err)
	check(installation.Start(t.Context(), []string{"--cores=2", `--runner=/opt/a\ b "%n" ; $HOME`}))
	// Every service needs this one.
	check(os.WriteFile(m.at("etc/systemd/system/sysinit.target"), []byte("[Unit]\n"), 0o644))

	verify := exec.Command(analyze, "verify", "--root", string(m), "--man=no", Name+".service")
	if said, err := verify.CombinedOutput(); err != nil || len(said) > 0 {
		t.Fatalf("%v: %s", err, said)
	}
	dump := exec.Command(analyze, verify.Args[1:]...)
	dump.Env = append(os.Environ(), "SYSTEMD_LOG_LEVEL=debug")
	said, err := dump.CombinedOutput()
	check(err)
	// systemd quotes it as for a shell. It makes one dollar sign of two as it starts the program.
	for _, want := range []string{
		"Command Line: " + program + " host --dir " + folder + ` --cores=2 "--runner=/opt/a\\ b \"%n\" ; \$\$HOME"` + "\n",
		"User: " + user + "\n", "StateDirectory: " + Name + "\n",
	} {
		if !strings.Contains(string(said), want) {
			t.Errorf("systemd does not say %q:\n%s", want, said)
		}
	}
}
